#pragma once

#include <vector>

#include "base/serialization.h"
#include "base/shared_value.h"

namespace hulmesh {

// A vector with an entry for each machine or link, which is often copied and seldom changed. Equal
// ones share their memory, as in ShareValue. A change takes linear time, and invalidates all
// references. It is encoded as a vector.
template <typename Element>
class SharedVector {
 public:
  using Elements = std::vector<Element>;

  SharedVector() = default;
  // NOLINTBEGIN(google-explicit-constructor, readability-identifier-naming): it replaces a vector.
  SharedVector(Elements elements)
      : elements_(elements.empty() ? nullptr : ShareValue(std::move(elements))) {}
  SharedVector(std::initializer_list<Element> elements) : SharedVector(Elements(elements)) {}
  operator const Elements&() const { return Get(); }
  [[nodiscard]] const Element* begin() const { return elements_ ? elements_->data() : nullptr; }
  [[nodiscard]] const Element* end() const { return begin() + size(); }
  [[nodiscard]] std::size_t size() const { return elements_ ? elements_->size() : 0; }
  [[nodiscard]] bool empty() const { return !elements_; }
  [[nodiscard]] const Element& at(std::size_t index) const { return Get().at(index); }
  // NOLINTEND(google-explicit-constructor, readability-identifier-naming)
  const Element& operator[](std::size_t index) const { return (*elements_)[index]; }
  bool operator==(const SharedVector& other) const {
    return elements_ == other.elements_ || Get() == other.Get();
  }
  [[nodiscard]] const Elements& Get() const {
    static const Elements kEmpty;
    return elements_ ? *elements_ : kEmpty;
  }

  // Passes a copy of the elements to `change`, and then takes that copy.
  void Update(const auto& change) {
    Elements elements = Get();
    change(elements);
    *this = std::move(elements);
  }
  // `change` must not read this vector.
  void UpdateEach(const auto& change) {
    Update([&](Elements& elements) { std::ranges::for_each(elements, change); });
  }
  void Set(std::size_t index, Element element) {
    Update([&](Elements& elements) { elements.at(index) = element; });
  }

  void VisitFields(const auto& visitor) { Update(visitor); }
  void VisitFields(const auto& visitor) const { visitor(Get()); }

 private:
  std::shared_ptr<const Elements> elements_;
};

}  // namespace hulmesh
