#include "tools/importer/input_formats.h"

#include <fmt/format.h>
#include <sodium.h>
#include <zip.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <regex>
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
  return {ByteView(reinterpret_cast<const std::uint8_t*>(content.data()), content.size()),
          content.size(), name};
}

nlohmann::json ConvertNpyToJson(std::string_view content, const std::string& name,
                                std::size_t max_axis_count, std::string_view expected_shape) {
  const NpyArray array = ParseNpyFile(content, name);
  const std::vector<std::size_t>& shape = array.GetShape();
  Require(!shape.empty() && shape.size() <= max_axis_count && std::ranges::min(shape) > 0,
          "{} has shape [{}]; expected {}", name, fmt::join(shape, ", "), expected_shape);
  return ConvertAxis(array, 0, 0);
}

bool HasIntegerType(std::string_view content) {
  static const std::regex kPattern(R"('descr': *'[<>|=]?[iu][1248]')");
  const std::string_view header = content.substr(0, NpyArray::kMaxPrefixBytes);
  return std::regex_search(header.begin(), header.end(), kPattern);
}

bool IsZipArchive(std::string_view content) { return content.starts_with("PK"); }

void VisitZipEntries(std::string_view content, const std::string& name,
                     const std::function<void(std::string_view, std::string)>& visit) {
  constexpr std::size_t kChunkBytes = 1 << 20;
  constexpr std::size_t kMaxArrayBytes = std::size_t{16} << 30U;
  const std::unique_ptr<zip_source_t, decltype(&zip_source_free)> source(
      zip_source_buffer_create(content.data(), content.size(), 0, nullptr), zip_source_free);
  const std::unique_ptr<zip_t, decltype(&zip_discard)> archive(
      zip_open_from_source(source.get(), ZIP_RDONLY, nullptr), zip_discard);
  Require(archive != nullptr,
          "{} is a truncated or invalid ZIP archive; save its array with numpy.save", name);
  zip_source_keep(source.get());  // The archive has taken one reference.
  for (zip_int64_t index = 0; index < zip_get_num_entries(archive.get(), 0); ++index) {
    zip_stat_t entry{};
    const std::unique_ptr<zip_file_t, decltype(&zip_fclose)> file(
        zip_fopen_index(archive.get(), index, 0), zip_fclose);
    Require(file && zip_stat_index(archive.get(), index, 0, &entry) == 0,
            "cannot read entry {} of {}: {}", index, name, zip_strerror(archive.get()));
    const std::string_view entry_name = entry.name;
    std::string member;
    for (zip_int64_t count = 1; count > 0;) {
      const std::size_t size = member.size();
      Require(std::max<std::size_t>(size, entry.size) <= kMaxArrayBytes,
              "{:.100} in {} exceeds the limit of {} bytes", entry_name, name, kMaxArrayBytes);
      member.resize(size + std::min<std::size_t>(kChunkBytes, entry.size + 1));
      count = zip_fread(file.get(), &member[size], member.size() - size);
      Require(count >= 0, "cannot read {:.100} in {}: {}", entry_name, name,
              zip_file_strerror(file.get()));
      member.resize(size + count);
    }
    visit(entry_name, std::move(member));
  }
}

void VisitNpzArrays(std::string_view content, const std::string& name,
                    const std::function<void(const std::string&, std::string_view)>& visit) {
  constexpr std::string_view kSuffix = ".npy";
  VisitZipEntries(content, name, [&](std::string_view entry_name, const std::string& bytes) {
    Require(entry_name.ends_with(kSuffix),
            "{} is not a .npz file, since it contains {:.100}; save its array with numpy.save",
            name, entry_name);
    visit(std::string(entry_name.substr(0, entry_name.size() - kSuffix.size())), bytes);
  });
}

void RejectBinaryFormats(std::string_view content, const std::string& name) {
  Require(!content.starts_with("\x1f\x8b"), "{} is compressed with gzip; run gunzip on it first",
          name);
  Require(
      !content.starts_with('\x80'),
      "{} is a plain pickle, or a .pt file from before PyTorch 1.6; save its array with numpy.save",
      name);
}

void VisitJsonDocuments(std::string_view content, const std::string& name,
                        const std::function<void(const nlohmann::json&)>& visit) {
  RejectBinaryFormats(content, name);
  std::istringstream stream{std::string(content)};
  std::size_t document_number = 1;
  do {
    try {
      nlohmann::json document;
      stream >> document;
      visit(document);
    } catch (const nlohmann::json::exception& error) {
      throw InvalidArgument(
          fmt::format("cannot read {} as .npy or UTF-8 JSON (other text, such as CSV, is not "
                      "read): document {}: {:.300}",
                      name, document_number, error.what()));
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
