#pragma once

#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/types.h"

namespace hulmesh {

// A view of a NumPy .npy file of numbers. Thread-safe.
class NpyArray {
 public:
  static constexpr std::size_t kMaxPrefixBytes = 8192;  // Includes any valid header.

  // Parses a file of `file_bytes` bytes that starts with `bytes`. Only GetInteger and GetFloat need
  // all of the file, and need it to outlive the array. Accepts format versions 1 to 3, all integer
  // types, float32 and float64, both byte orders, and C and Fortran order. `name` appears in error
  // messages. Throws InvalidArgument.
  NpyArray(ByteView bytes, std::size_t file_bytes, std::string name);

  [[nodiscard]] const std::string& GetName() const { return name_; }
  [[nodiscard]] const std::vector<std::size_t>& GetShape() const { return shape_; }
  // Per axis: the distance between consecutive elements, in elements.
  [[nodiscard]] const std::vector<std::size_t>& GetStrides() const { return strides_; }
  [[nodiscard]] std::size_t GetHeaderBytes() const { return header_bytes_; }
  [[nodiscard]] std::size_t GetElementBytes() const { return element_bytes_; }
  [[nodiscard]] bool HasFloats() const { return element_kind_ == 'f'; }
  // Throws InvalidArgument for an array of floats.
  void RequireIntegers() const;
  // Requires an array of integers. An unsigned value above INT64_MAX is reduced to it.
  [[nodiscard]] std::int64_t DecodeInteger(const std::uint8_t* element) const;
  [[nodiscard]] std::int64_t GetInteger(std::size_t offset) const {
    return DecodeInteger(elements_ + offset * element_bytes_);
  }
  // Requires an array of floats.
  [[nodiscard]] double GetFloat(std::size_t offset) const;

 private:
  void ParseElementType();
  [[nodiscard]] std::uint64_t LoadBits(const std::uint8_t* bytes) const;

  std::string name_;
  std::size_t header_bytes_ = 0;
  const std::uint8_t* elements_ = nullptr;
  std::vector<std::size_t> shape_;
  std::vector<std::size_t> strides_;
  std::size_t element_bytes_ = 0;
  std::string descriptor_;  // Such as "<i4": byte order, kind and size.
  char element_kind_ = 'i';
  bool is_big_endian_ = false;
};

// Returns the bytes that precede the elements in a .npy file of int16 in C order.
[[nodiscard]] std::string MakeNpyHeader(std::span<const std::size_t> shape);

}  // namespace hulmesh
