#pragma once

#include <pybind11/pybind11.h>

#include <memory>
#include <span>
#include <vector>

// Memory crosses the binding through the buffer protocol only, so that one build of the extension
// works with NumPy 1 and NumPy 2.
namespace hulmesh::python {

namespace py = pybind11;

// Bytes that Python can view for as long as it holds this object.
struct SharedBytes {
  std::shared_ptr<const void> owner;
  std::span<const std::byte> bytes;
};

template <typename Elements>
[[nodiscard]] SharedBytes ShareBytes(std::shared_ptr<const void> owner, const Elements& elements) {
  return {std::move(owner), std::as_bytes(std::span(elements))};
}

// Keeps the memory of C-contiguous Python objects in place. All methods need the GIL.
class BorrowedBuffers {
 public:
  // Returns the content of `object`, whose element type the caller has checked. None is empty, and
  // a tensor is a tuple of itself, its address and its size in bytes.
  template <typename Element>
  [[nodiscard]] std::span<const Element> Borrow(py::handle object) {
    if (object.is_none()) return {};
    if (PyTuple_Check(object.ptr())) {
      const auto& tensor = tensors_.emplace_back(py::reinterpret_borrow<py::tuple>(object));
      return {static_cast<const Element*>(PyLong_AsVoidPtr(tensor[1].ptr())),
              tensor[2].cast<std::size_t>() / sizeof(Element)};
    }
    auto view = std::make_unique<Py_buffer>();
    if (PyObject_GetBuffer(object.ptr(), view.get(), PyBUF_SIMPLE) != 0) {
      throw py::error_already_set();
    }
    const Py_buffer& borrowed = *views_.emplace_back(view.release());
    return {static_cast<const Element*>(borrowed.buf), borrowed.len / sizeof(Element)};
  }

 private:
  struct Releaser {
    void operator()(Py_buffer* view) const {
      PyBuffer_Release(view);
      delete view;
    }
  };

  std::vector<std::unique_ptr<Py_buffer, Releaser>> views_;
  std::vector<py::tuple> tensors_;
};

}  // namespace hulmesh::python
