#pragma once

#include <pybind11/pybind11.h>
#include <pybind11/stl.h>

#include <memory>
#include <optional>
#include <tuple>
#include <utility>

#include "client/library/group_description.h"
#include "client/library/memory_pool.h"
#include "hulmesh/client.h"

// The parts of hulmesh._native: the C++ client with untyped buffers. The Python modules add dtypes
// and shapes.
namespace hulmesh::python {

using Seconds = std::optional<double>;
using TicketTuple = std::tuple<std::uint64_t, std::uint64_t, std::uint64_t, std::uint64_t>;
using ClientClass = pybind11::class_<Client, std::shared_ptr<Client>>;

[[nodiscard]] inline std::optional<Timeout> ConvertTimeout(Seconds seconds) {
  return seconds ? std::optional(Timeout(*seconds)) : std::nullopt;
}

[[nodiscard]] inline std::optional<std::uint64_t> ConvertStep(std::uint64_t step) {
  return step == kNoStep ? std::nullopt : std::optional(step);
}

[[nodiscard]] inline const char* GetDtypeName(Dtype dtype) {
  return GetRowLayout(internal::ConvertDtype(dtype)).name;
}

[[nodiscard]] inline TicketTuple ConvertTicket(const StepTicket& ticket) {
  return {ticket.job, ticket.index, ticket.client, ticket.cluster};
}

// Replaces invalid UTF-8, which a C++ client or an earlier release may have stored. Needs the GIL.
[[nodiscard]] inline pybind11::object DecodeText(std::string_view text) {
  return pybind11::reinterpret_steal<pybind11::object>(
      PyUnicode_DecodeUTF8(text.data(), static_cast<pybind11::ssize_t>(text.size()), "replace"));
}

// Returns the pool for copies of arrays, which lasts as long as any client. Needs the GIL.
[[nodiscard]] std::shared_ptr<internal::MemoryPool> GetArrayPool();

void BindResults(pybind11::module_& module);
void BindSteps(pybind11::module_& module, ClientClass& client_class);

// Makes the exit of the interpreter wait for `callback`, which must outlive the result.
[[nodiscard]] std::function<void()> WrapUpdateCallback(const std::function<void()>& callback);

void BindConnect(pybind11::module_& module);

}  // namespace hulmesh::python
