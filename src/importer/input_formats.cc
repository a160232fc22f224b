#include "importer/input_formats.h"

#include <sodium.h>

#include <nlohmann/json.hpp>
#include <sstream>

#include "base/check.h"

namespace hulmesh {

bool IsNpyFile(std::string_view content) { return content.starts_with("\x93NUMPY"); }

NpyArray ParseNpyFile(std::string_view content, const std::string& name) {
  return {ByteView(reinterpret_cast<const std::uint8_t*>(content.data()), content.size()), name};
}

void VisitJsonDocuments(std::string_view content, const std::string& name,
                        const std::function<void(const nlohmann::json&)>& visit) {
  Require(!content.starts_with("PK"),
          "{} is a ZIP archive, such as a .pt or .npz file; save its array with numpy.save", name);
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
