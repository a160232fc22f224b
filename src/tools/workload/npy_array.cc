#include "tools/workload/npy_array.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <charconv>
#include <regex>

#include "base/check.h"

namespace hulmesh {
namespace {

constexpr std::string_view kMagic = "\x93NUMPY";
constexpr std::size_t kMinFileBytes = 12;
constexpr std::size_t kMaxHeaderBytes = 4096;
constexpr std::size_t kHeaderAlignment = 64;

// Removes the magic string, the version and the header from `content` and returns the header.
std::string TakeHeader(std::string_view& content, const std::string& name) {
  Require(!content.starts_with("PK"), "{} is a ZIP archive; save one array with numpy.save", name);
  Require(content.starts_with(kMagic), "{} is not a .npy file; save it with numpy.save", name);
  const int version = static_cast<std::uint8_t>(content[kMagic.size()]);
  Require(version >= 1 && version <= 3, "{} has .npy format version {}; expected 1, 2 or 3", name,
          version);
  content.remove_prefix(kMagic.size() + 2);
  const std::size_t length_bytes = version == 1 ? 2 : 4;
  std::size_t length = 0;
  std::memcpy(&length, content.data(), length_bytes);
  content.remove_prefix(length_bytes);
  Require(length <= std::min(content.size(), kMaxHeaderBytes),
          "{} has a truncated or invalid .npy header of {} bytes", name, length);
  std::string header(content.substr(0, length));
  content.remove_prefix(length);
  return header;
}

// The header is a Python dictionary literal. Returns the group that `value_pattern` captures.
std::string FindField(const std::string& header, std::string_view key,
                      std::string_view value_pattern, const std::string& name) {
  const std::regex pattern(fmt::format(R"(['"]{}['"]\s*:\s*{})", key, value_pattern));
  std::smatch match;
  Require(std::regex_search(header, match, pattern),
          "{} has no valid '{}' in its .npy header; expected a plain array of numbers", name, key);
  return match[1];
}

std::vector<std::size_t> ParseDimensions(const std::string& text, const std::string& name) {
  const std::regex number("[0-9]+");
  std::vector<std::size_t> shape;
  for (std::sregex_iterator match(text.begin(), text.end(), number), end; match != end; ++match) {
    const std::string digits = match->str();
    const auto result =
        std::from_chars(digits.data(), digits.data() + digits.size(), shape.emplace_back());
    Require(result.ec == std::errc{}, "{} has the invalid dimension {}", name, digits);
  }
  return shape;
}

}  // namespace

NpyArray::NpyArray(ByteView bytes, std::size_t file_bytes, std::string name)
    : name_(std::move(name)) {
  Require(bytes.size() >= kMinFileBytes, "{} is not a .npy file: it has {} bytes", name_,
          bytes.size());
  std::string_view content(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  const std::string header = TakeHeader(content, name_);
  header_bytes_ = bytes.size() - content.size();
  elements_ = bytes.data() + header_bytes_;
  const std::size_t data_bytes = file_bytes - header_bytes_;
  descriptor_ = FindField(header, "descr", R"(['"]([ -&(-~]*?)['"])", name_);
  ParseElementType();
  shape_ = ParseDimensions(FindField(header, "shape", R"(\(([0-9L, ]*)\))", name_), name_);
  const bool is_fortran_order = FindField(header, "fortran_order", "(True|False)", name_) == "True";

  auto required_bytes = static_cast<double>(element_bytes_);
  std::size_t stride = 1;
  strides_.resize(shape_.size());
  for (std::size_t index = 0; index < shape_.size(); ++index) {
    const std::size_t axis = is_fortran_order ? index : shape_.size() - 1 - index;
    strides_[axis] = stride;
    stride *= shape_[axis];
    required_bytes *= static_cast<double>(shape_[axis]);
  }
  Require(required_bytes <= static_cast<double>(data_bytes),
          "{} is truncated: shape [{}] needs {:.0f} bytes of data, found {}", name_,
          fmt::join(shape_, ", "), required_bytes, data_bytes);
  Require(required_bytes == static_cast<double>(data_bytes),
          "{} has {:.0f} bytes after its array; save all steps as one array", name_,
          static_cast<double>(data_bytes) - required_bytes);
}

void NpyArray::ParseElementType() {
  Require(std::regex_match(descriptor_, std::regex("[<>|=]?([iu][1248]|f[48])")),
          "{} has element type '{}'; expected an integer type or, for counts, float32 or float64",
          name_, descriptor_);
  is_big_endian_ = descriptor_.front() == '>';
  element_kind_ = descriptor_[descriptor_.size() - 2];
  element_bytes_ = descriptor_.back() - '0';
}

void NpyArray::RequireIntegers() const {
  Require(!HasFloats(), "{} has element type '{}'; expected an integer type", name_, descriptor_);
}

std::int64_t NpyArray::DecodeInteger(const std::uint8_t* element) const {
  const std::uint64_t bits = LoadBits(element);
  if (element_kind_ == 'u')
    return static_cast<std::int64_t>(std::min<std::uint64_t>(bits, INT64_MAX));
  const std::size_t unused_bits = 64 - 8 * element_bytes_;
  return static_cast<std::int64_t>(bits << unused_bits) >> unused_bits;
}

double NpyArray::GetFloat(std::size_t offset) const {
  const std::uint64_t bits = LoadBits(elements_ + offset * element_bytes_);
  if (element_bytes_ == sizeof(double)) return std::bit_cast<double>(bits);
  return std::bit_cast<float>(static_cast<std::uint32_t>(bits));
}

std::uint64_t NpyArray::LoadBits(const std::uint8_t* bytes) const {
  std::uint64_t bits = 0;
  for (std::size_t index = 0; index < element_bytes_; ++index) {
    bits = (bits << 8U) | bytes[is_big_endian_ ? index : element_bytes_ - 1 - index];
  }
  return bits;
}

std::string MakeNpyHeader(std::span<const std::size_t> shape) {
  std::string dictionary = fmt::format(
      "{{'descr': '<i2', 'fortran_order': False, 'shape': ({},), }}", fmt::join(shape, ", "));
  const std::size_t unpadded_bytes = kMagic.size() + 4 + dictionary.size() + 1;
  dictionary.append(kHeaderAlignment - unpadded_bytes % kHeaderAlignment, ' ').push_back('\n');
  const std::string version_and_length{1, 0, static_cast<char>(dictionary.size() % 256),
                                       static_cast<char>(dictionary.size() / 256)};
  return std::string(kMagic) + version_and_length + dictionary;
}

}  // namespace hulmesh
