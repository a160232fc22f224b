#pragma once

#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/types.h"

namespace hulmesh {

// A NumPy .npy file of numbers, mapped into memory. Thread-safe.
class NpyArray {
 public:
  // Accepts format versions 1 to 3, all integer types, float32 and float64, both byte orders, and C
  // and Fortran order. Throws IoError or InvalidArgument.
  explicit NpyArray(const std::filesystem::path& path);
  // Parses `bytes`, which must outlive the array. `name` appears in error messages.
  NpyArray(ByteView bytes, std::string name) : name_(std::move(name)) { Parse(bytes); }

  [[nodiscard]] const std::string& GetName() const { return name_; }
  [[nodiscard]] const std::vector<std::size_t>& GetShape() const { return shape_; }
  // Per axis: the distance between consecutive elements, in elements.
  [[nodiscard]] const std::vector<std::size_t>& GetStrides() const { return strides_; }
  [[nodiscard]] bool HasFloats() const { return element_kind_ == 'f'; }
  // Throws InvalidArgument for an array of floats.
  void RequireIntegers() const;
  // Requires an array of integers. An unsigned value above INT64_MAX is reduced to it.
  [[nodiscard]] std::int64_t GetInteger(std::size_t offset) const;
  // Requires an array of floats.
  [[nodiscard]] double GetFloat(std::size_t offset) const;

 private:
  void Parse(ByteView bytes);
  void ParseElementType();
  [[nodiscard]] std::uint64_t LoadBits(std::size_t offset) const;

  std::string name_;
  std::shared_ptr<const std::uint8_t> mapping_;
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
