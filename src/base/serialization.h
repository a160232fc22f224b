#pragma once

#include <array>
#include <optional>
#include <string>
#include <tuple>
#include <type_traits>
#include <variant>
#include <vector>

#include "base/check.h"
#include "base/types.h"

// Declares the serialized members of a struct, in wire order. As templates, the functions cost no
// compilation time in a file that does not use them.
#define HULMESH_FIELDS(...)                                       \
  void VisitFields(const auto& visitor) { visitor(__VA_ARGS__); } \
  void VisitFields(const auto& visitor) const { visitor(__VA_ARGS__); }

namespace hulmesh {

// Encoding: numbers and enums are little-endian at their own width; strings, vectors and ByteViews
// have a uint32 count first; an optional has a bool first, and a variant a uint8 index; a struct is
// its fields in order.
template <typename Value>
concept Scalar =
    (std::is_arithmetic_v<Value> && !std::is_same_v<Value, bool>) || std::is_enum_v<Value>;

// Appends encoded values to a buffer that it does not own.
class Writer {
 public:
  explicit Writer(Bytes& output) : output_(output) {}

  template <Scalar Value>
  void Write(Value value) {
    Append(&value, sizeof(value));
  }
  void Write(bool value) { Write(static_cast<std::uint8_t>(value)); }
  void Write(ByteView bytes) { WriteSequence(bytes); }
  void Write(const std::string& text) { WriteSequence(text); }
  template <typename Element>
  void Write(const std::vector<Element>& elements) {
    WriteSequence(elements);
  }
  template <typename Element, std::size_t kSize>
  void Write(const std::array<Element, kSize>& elements) {
    for (const Element& element : elements) Write(element);
  }
  template <typename Value>
  void Write(const std::optional<Value>& value) {
    Write(value.has_value());
    if (value) Write(*value);
  }
  template <typename... Alternatives>
  void Write(const std::variant<Alternatives...>& value) {
    Write(static_cast<std::uint8_t>(value.index()));
    std::visit([&](const auto& alternative) { this->Write(alternative); }, value);
  }
  template <typename Struct>
  auto Write(const Struct& value) -> decltype(value.VisitFields(0)) {
    value.VisitFields([&](const auto&... fields) { (this->Write(fields), ...); });
  }

 private:
  template <typename Sequence>
  void WriteSequence(const Sequence& elements) {
    Write(static_cast<std::uint32_t>(elements.size()));
    if constexpr (Scalar<typename Sequence::value_type>) {
      Append(elements.data(), elements.size() * sizeof(typename Sequence::value_type));
    } else {
      for (const auto& element : elements) Write(element);
    }
  }
  void Append(const void* data, std::size_t size);

  Bytes& output_;
};

// Decodes values. Throws CorruptData on truncated input, before it allocates for a count. A decoded
// ByteView points into the input. The values of enums are not validated.
class Reader {
 public:
  explicit Reader(ByteView input) : input_(input) {}

  template <Scalar Value>
  void Read(Value& value) {
    value = LoadUnaligned<Value>(TakeBytes(sizeof(Value)).data());
  }
  void Read(bool& value) { value = Take<std::uint8_t>() != 0; }
  void Read(ByteView& bytes) { bytes = TakeBytes(Take<std::uint32_t>()); }
  void Read(std::string& text) {
    const auto bytes = Take<ByteView>();
    text.assign(bytes.begin(), bytes.end());
  }
  template <typename Element>
  void Read(std::vector<Element>& elements) {
    const std::size_t count = Take<std::uint32_t>();
    elements.clear();
    if constexpr (Scalar<Element>) {
      const ByteView bytes = TakeBytes(count * sizeof(Element));
      elements.resize(count);
      if (count > 0) std::memcpy(elements.data(), bytes.data(), bytes.size());
    } else {
      for (std::size_t index = 0; index < count; ++index) Read(elements.emplace_back());
    }
  }
  template <typename Element, std::size_t kSize>
  void Read(std::array<Element, kSize>& elements) {
    for (Element& element : elements) Read(element);
  }
  template <typename Value>
  void Read(std::optional<Value>& value) {
    value.reset();
    if (Take<bool>()) value = Take<Value>();
  }
  template <typename... Alternatives>
  void Read(std::variant<Alternatives...>& value) {
    const std::size_t index = Take<std::uint8_t>();
    Require<CorruptData>(index < sizeof...(Alternatives), "variant index={} is outside [0, {})",
                         index, sizeof...(Alternatives));
    std::size_t candidate = 0;
    ((candidate++ == index ? this->Read(value.template emplace<Alternatives>()) : void()), ...);
  }
  template <typename Struct>
  auto Read(Struct& value) -> decltype(value.VisitFields(0)) {
    value.VisitFields([&](auto&... fields) { (this->Read(fields), ...); });
  }

  template <typename Value>
  Value Take() {
    Value value{};
    Read(value);
    return value;
  }
  ByteView TakeBytes(std::size_t size) {
    Require<CorruptData>(size <= input_.size(), "message is truncated: expected {} bytes, found {}",
                         size, input_.size());
    const ByteView bytes = input_.first(size);
    input_ = input_.subspan(size);
    return bytes;
  }
  [[nodiscard]] ByteView GetRemainingBytes() const { return input_; }

 private:
  ByteView input_;
};

template <typename... Values>
[[nodiscard]] Bytes Encode(const Values&... values) {
  Bytes output;
  Writer writer(output);
  (writer.Write(values), ...);
  return output;
}

// Decodes all of `input` as one value, and reuses the memory that `value` owns. Throws CorruptData.
template <typename Value>
void DecodeInto(ByteView input, Value& value) {
  Reader reader(input);
  reader.Read(value);
  Require<CorruptData>(reader.GetRemainingBytes().empty(), "message has {} trailing bytes",
                       reader.GetRemainingBytes().size());
}

template <typename Value>
[[nodiscard]] Value Decode(ByteView input) {
  Value value{};
  DecodeInto(input, value);
  return value;
}

}  // namespace hulmesh
