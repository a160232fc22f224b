#include "importer/input_formats.h"

#include <fmt/format.h>
#include <sodium.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <sstream>

#include "base/check.h"

namespace hulmesh {
namespace {

nlohmann::json ConvertAxis(const NpyArray& array, std::size_t axis, std::size_t offset) {
  if (axis == array.GetShape().size()) {
    if (array.HasFloats()) return array.GetFloat(offset);
    return array.GetInteger(offset);
  }
  nlohmann::json list = nlohmann::json::array();
  for (std::size_t index = 0; index < array.GetShape()[axis]; ++index) {
    list.push_back(ConvertAxis(array, axis + 1, offset + index * array.GetStrides()[axis]));
  }
  return list;
}

}  // namespace

bool IsNpyFile(std::string_view content) { return content.starts_with("\x93NUMPY"); }

NpyArray ParseNpyFile(std::string_view content, const std::string& name) {
  return {ByteView(reinterpret_cast<const std::uint8_t*>(content.data()), content.size()), name};
}

nlohmann::json ConvertNpyToJson(std::string_view content, const std::string& name,
                                std::size_t max_axis_count, std::string_view expected_shape) {
  const NpyArray array = ParseNpyFile(content, name);
  const std::vector<std::size_t>& shape = array.GetShape();
  Require(!shape.empty() && shape.size() <= max_axis_count && std::ranges::min(shape) > 0,
          "{} has shape [{}]; expected {}", name, fmt::join(shape, ", "), expected_shape);
  return ConvertAxis(array, 0, 0);
}

void RejectZipArchive(std::string_view content, const std::string& name) {
  Require(!content.starts_with("PK"),
          "{} is a ZIP archive, such as a .pt or .npz file; save its array with numpy.save", name);
}

void VisitJsonDocuments(std::string_view content, const std::string& name,
                        const std::function<void(const nlohmann::json&)>& visit) {
  RejectZipArchive(content, name);
  std::istringstream stream{std::string(content)};
  std::size_t document_number = 1;
  do {
    try {
      nlohmann::json document;
      stream >> document;
      visit(document);
    } catch (const nlohmann::json::exception& error) {
      throw InvalidArgument(
          fmt::format("cannot read {} as .npy or UTF-8 JSON: document {}: {:.300}", name,
                      document_number, error.what()));
    }
    ++document_number;
  } while (!(stream >> std::ws).eof());
}

std::string DecodeBase64(const std::string& text, const std::string& name) {
  std::string bytes(text.size(), '\0');
  std::size_t size = 0;
  const int result =
      sodium_base642bin(reinterpret_cast<unsigned char*>(bytes.data()), bytes.size(), text.data(),
                        text.size(), "\r\n", &size, nullptr, sodium_base64_VARIANT_ORIGINAL);
  Require(result == 0, "{} is not valid base64", name);
  bytes.resize(size);
  return bytes;
}

}  // namespace hulmesh
