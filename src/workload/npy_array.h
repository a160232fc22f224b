#pragma once

#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/types.h"

namespace hulmesh {

// A NumPy .npy file of integers, mapped into memory. Thread-safe.
class NpyArray {
 public:
  // Accepts format versions 1 to 3, all integer types, both byte orders, and C and Fortran order.
  // Throws IoError or InvalidArgument.
  explicit NpyArray(const std::filesystem::path& path);
  // Parses `bytes`, which must outlive the array. `name` appears in error messages.
  NpyArray(ByteView bytes, const std::string& name) { Parse(bytes, name); }

  [[nodiscard]] const std::vector<std::size_t>& GetShape() const { return shape_; }
  // Per axis: the distance between consecutive elements, in elements.
  [[nodiscard]] const std::vector<std::size_t>& GetStrides() const { return strides_; }
  // An unsigned value above INT64_MAX is reduced to it.
  [[nodiscard]] std::int64_t GetElement(std::size_t offset) const;

 private:
  void Parse(ByteView bytes, const std::string& name);
  void ParseElementType(std::string_view descriptor, const std::string& name);

  std::shared_ptr<const std::uint8_t> mapping_;
  const std::uint8_t* elements_ = nullptr;
  std::vector<std::size_t> shape_;
  std::vector<std::size_t> strides_;
  std::size_t element_bytes_ = 0;
  bool is_signed_ = false;
  bool is_big_endian_ = false;
};

// Returns the bytes that precede the elements in a .npy file of int16 in C order.
[[nodiscard]] std::string MakeNpyHeader(std::span<const std::size_t> shape);

}  // namespace hulmesh
