// Buffers, settings, results and exceptions.

#include "bindings.h"
#include "buffers.h"
#include "io/memory_usage.h"

namespace hulmesh::python {
namespace {

template <typename... Arguments>
void SetPythonError(const char* name, const Error& error, Arguments&&... arguments) {
  try {
    const py::object type = py::module_::import("hulmesh.errors").attr(name);
    const py::object message = DecodeText(error.what());
    PyErr_SetObject(type.ptr(), type(message, std::forward<Arguments>(arguments)...).ptr());
  } catch (py::error_already_set& interrupt) {
    interrupt.restore();  // Of a signal handler. pybind11 would discard it.
  }
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): pybind11 prescribes the signature.
void TranslateException(std::exception_ptr exception) {
  try {
    if (exception) std::rethrow_exception(exception);
  } catch (const StepFailed& error) {
    SetPythonError("StepFailed", error, ConvertStep(error.GetStep()),
                   static_cast<int>(error.GetKind()), error.GetMinimumLabel(),
                   error.GetNextIteration());
  } catch (const OutcomeUnknown& error) {
    SetPythonError("OutcomeUnknown", error, ConvertTicket(error.GetTicket()));
  } catch (const TokensRefused& error) {
    SetPythonError("TokensRefused", error, StepResult(error.GetResult()));
  } catch (const InvalidArgument& error) {
    SetPythonError("InvalidArgument", error);
  } catch (const RankLost& error) {
    SetPythonError("RankLost", error);
  } catch (const ResultExpired& error) {
    SetPythonError("ResultExpired", error);
  } catch (const ResultUnreachable& error) {
    SetPythonError("ResultUnreachable", error);
  } catch (const ResultLost& error) {
    SetPythonError("ResultLost", error);
  } catch (const ClientRejected& error) {
    SetPythonError("ClientRejected", error);
  } catch (const Unavailable& error) {
    SetPythonError("Unavailable", error);
  } catch (const ExpertFailed& error) {
    SetPythonError("ExpertFailed", error);
  } catch (const internal::OutOfMemory& error) {
    SetPythonError("_OutOfMemory", error);
  } catch (const Error& error) {
    SetPythonError("Error", error);
  } catch (const std::bad_alloc&) {
    SetPythonError(
        "_OutOfMemory",
        Error(fmt::format("an allocation has failed; this process has {} bytes of memory available",
                          MeasureMappableMemory())));
  }
}

SharedBytes AllocateBytes(std::size_t byte_count) {
  const std::shared_ptr<void> storage = GetArrayPool()->Allocate(byte_count);
  return {storage, {static_cast<const std::byte*>(storage.get()), byte_count}};
}

}  // namespace

std::shared_ptr<internal::MemoryPool> GetArrayPool() {
  static std::weak_ptr<internal::MemoryPool> weak_pool;
  auto pool = weak_pool.lock();
  if (!pool) weak_pool = pool = std::make_shared<internal::MemoryPool>();
  return pool;
}

void BindResults(py::module_& module) {
  py::register_local_exception_translator(TranslateException);
  py::class_<SharedBytes>(module, "SharedBytes", py::buffer_protocol())
      .def("__len__", [](const SharedBytes& shared) { return shared.bytes.size(); })
      .def_buffer([](const SharedBytes& shared) {
        static std::uint8_t empty_content;  // NumPy rejects a null address.
        void* address = const_cast<std::byte*>(shared.bytes.data());
        return py::buffer_info(
            address == nullptr ? &empty_content : static_cast<std::uint8_t*>(address),
            static_cast<py::ssize_t>(shared.bytes.size()), /*readonly=*/false);
      });
  module.def("allocate_bytes", AllocateBytes);
  py::class_<ClusterSettings>(module, "ClusterSettings")
      .def_readonly("machine_count", &ClusterSettings::machine_count)
      .def_readonly("expert_count", &ClusterSettings::expert_count)
      .def_readonly("top_k", &ClusterSettings::top_k)
      .def_readonly("hidden_size", &ClusterSettings::hidden_size)
      .def_readonly("layer_count", &ClusterSettings::layer_count)
      .def_readonly("window", &ClusterSettings::window)
      .def_readonly("is_fp8", &ClusterSettings::is_fp8)
      .def_property_readonly(
          "dispatch_dtype",
          [](const ClusterSettings& settings) { return GetDtypeName(settings.default_dtype); })
      .def_readonly("has_client_experts", &ClusterSettings::has_client_experts)
      .def_readonly("row_bytes", &ClusterSettings::row_bytes)
      .def_readonly("scale_count", &ClusterSettings::scale_count)
      .def_readonly("max_token_count", &ClusterSettings::max_token_count);
  py::class_<RankOutput>(module, "RankOutput")
      .def("get_output",
           [](const RankOutput& rank) { return ShareBytes(rank.storage, rank.output); })
      .def("get_refused_slots", [](const RankOutput& rank) {
        const auto bytes = std::as_bytes(std::span(rank.refused_slots));
        return py::bytes(reinterpret_cast<const char*>(bytes.data()), bytes.size());
      });
  py::class_<StepResult>(module, "StepResult")
      .def_property_readonly("step",
                             [](const StepResult& result) { return ConvertStep(result.step); })
      .def_readonly("lost_ranks", &StepResult::lost_ranks)
      .def("get_ranks",
           [](const StepResult& result) {
             py::list ranks;
             for (const RankOutput& output : result.outputs) ranks.append(output.rank);
             return ranks;
           })
      .def("get_output", &StepResult::operator[], py::return_value_policy::reference_internal);
}

}  // namespace hulmesh::python
