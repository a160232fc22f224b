// hulmesh._native: the C++ client with untyped buffers. The Python modules add dtypes and shapes.

#include <pybind11/functional.h>
#include <pybind11/pybind11.h>
#include <pybind11/stl.h>
#include <unistd.h>

#include <algorithm>
#include <tuple>

#include "buffers.h"
#include "client/memory_pool.h"
#include "gil.h"
#include "hulmesh/client.h"

namespace hulmesh::python {
namespace {

using Seconds = std::optional<double>;
using TicketTuple = std::tuple<std::uint64_t, std::uint32_t, std::uint64_t>;
// rank, token_count, rows, scales, expert ids, bytes per expert id, weights
using BatchTuple =
    std::tuple<int, std::size_t, py::object, py::object, py::object, int, py::object>;
using ExpertCallback = std::function<py::object(int layer, int expert, SharedBytes rows)>;
using ReleaseGil = py::call_guard<GilRelease>;

std::optional<Timeout> ConvertTimeout(Seconds seconds) {
  return seconds ? std::optional(Timeout(*seconds)) : std::nullopt;
}

TicketTuple ConvertTicket(const StepTicket& ticket) {
  return {ticket.group, ticket.sequence, ticket.earliest_step};
}

// Destructors that wait for the client's threads must let those threads take the GIL. A forked
// child does not have the threads, so it destroys nothing.
struct DeleteWithoutGil {
  template <typename Value>
  void operator()(Value* value) const {
    if (getpid() == process_id) CallWithoutGil([&] { delete value; });
  }

  pid_t process_id = getpid();
};

// A PendingStep or DispatchHandle, with what has to outlive it.
template <typename Operation>
struct ActiveStep {
  std::shared_ptr<Client> client;
  BorrowedBuffers inputs;
  std::unique_ptr<Operation, DeleteWithoutGil> operation;
};

std::vector<TokenBatch> BorrowBatches(const std::vector<BatchTuple>& tuples,
                                      BorrowedBuffers& buffers) {
  std::vector<TokenBatch> batches;
  batches.reserve(tuples.size());
  for (const auto& [rank, token_count, rows, scales, ids, id_bytes, weights] : tuples) {
    batches.push_back({.rank = rank,
                       .token_count = token_count,
                       .rows = buffers.Borrow<std::byte>(rows),
                       .scales = buffers.Borrow<float>(scales),
                       .expert_ids = id_bytes == 2   ? ExpertIdSpan(buffers.Borrow<int16_t>(ids))
                                     : id_bytes == 4 ? ExpertIdSpan(buffers.Borrow<int32_t>(ids))
                                                     : ExpertIdSpan(buffers.Borrow<int64_t>(ids)),
                       .weights = buffers.Borrow<float>(weights)});
  }
  return batches;
}

template <auto Method>
auto StartStep(const std::shared_ptr<Client>& client, const std::vector<BatchTuple>& tuples,
               int layer, Seconds timeout, bool allow_refused) {
  const StepOptions options{layer, ConvertTimeout(timeout), allow_refused};
  using Operation = decltype((*client.*Method)({}, options));
  auto step = std::make_shared<ActiveStep<Operation>>();
  step->client = client;
  const std::vector<TokenBatch> batches = BorrowBatches(tuples, step->inputs);
  step->operation.reset(
      CallWithoutGil([&] { return new Operation((*client.*Method)(batches, options)); }));
  return step;
}

// Keeps a thread's Python state between calls, which is costly to create and holds the expert
// function's thread-local variables.
struct PythonThreadState {
  py::gil_scoped_acquire acquire;
  py::gil_scoped_release release;
};

void CallExpert(const ExpertCallback& callback, const ExpertBatch& batch) {
  thread_local const PythonThreadState thread_state;
  const py::gil_scoped_acquire acquire;
  BorrowedBuffers buffers;
  const auto output = buffers.Borrow<std::uint16_t>(
      callback(batch.layer, batch.expert, ShareBytes(batch.storage, batch.rows)));
  if (output.size() != batch.output.size()) throw InvalidArgument("the output has the wrong size");
  CallWithoutGil([&] { std::copy(output.begin(), output.end(), batch.output.begin()); });
}

// Returns the pool for copies of arrays, which lasts as long as any client. Needs the GIL.
std::shared_ptr<internal::MemoryPool> GetArrayPool() {
  static std::weak_ptr<internal::MemoryPool> weak_pool;
  auto pool = weak_pool.lock();
  if (!pool) weak_pool = pool = std::make_shared<internal::MemoryPool>();
  return pool;
}

SharedBytes AllocateBytes(std::size_t byte_count) {
  const std::shared_ptr<void> storage = GetArrayPool()->Allocate(byte_count);
  return {storage, {static_cast<const std::byte*>(storage.get()), byte_count}};
}

std::shared_ptr<Client> Connect(const std::string& state_directory, std::vector<int> ranks,
                                std::vector<int> world, std::string group_name,
                                const ExpertCallback& expert_callback,
                                const PlacementCallback& placement_callback, int expert_concurrency,
                                double timeout) {
  ClientOptions options{.ranks = std::move(ranks),
                        .world = std::move(world),
                        .group_name = std::move(group_name),
                        .placement_callback = placement_callback,
                        .expert_concurrency = expert_concurrency,
                        .timeout = Timeout(timeout)};
  if (expert_callback) options.expert_function = std::bind_front(CallExpert, expert_callback);
  // Only the main thread handles signals.
  const py::module_ threading = py::module_::import("threading");
  const auto main_thread = threading.attr("main_thread")().attr("ident").cast<std::uint64_t>();
  options.check_interrupt = [main_thread] {
    if (PyThread_get_thread_ident() != main_thread) return;
    const py::gil_scoped_acquire acquire;
    if (PyErr_CheckSignals() != 0) throw py::error_already_set();
  };
  return {
      CallWithoutGil([&] { return new Client(state_directory, options); }),
      [deleter = DeleteWithoutGil(), pool = GetArrayPool()](Client* client) { deleter(client); }};
}

template <typename... Arguments>
void SetPythonError(const char* name, const Error& error, Arguments&&... arguments) {
  const py::object type = py::module_::import("hulmesh.errors").attr(name);
  PyErr_SetObject(type.ptr(), type(error.what(), std::forward<Arguments>(arguments)...).ptr());
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): pybind11 prescribes the signature.
void TranslateException(std::exception_ptr exception) {
  try {
    if (exception) std::rethrow_exception(exception);
  } catch (const StepFailed& error) {
    SetPythonError("StepFailed", error, error.GetStep());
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
  } catch (const ResultLost& error) {
    SetPythonError("ResultLost", error);
  } catch (const Unavailable& error) {
    SetPythonError("Unavailable", error);
  } catch (const ExpertFailed& error) {
    SetPythonError("ExpertFailed", error);
  } catch (const Error& error) {
    SetPythonError("Error", error);
  }
}

void BindResults(py::module_& module) {
  py::class_<SharedBytes>(module, "SharedBytes", py::buffer_protocol())
      .def_buffer([](const SharedBytes& shared) {
        static std::uint8_t empty_content;  // NumPy rejects a null address.
        void* address = const_cast<std::byte*>(shared.bytes.data());
        return py::buffer_info(
            address == nullptr ? &empty_content : static_cast<std::uint8_t*>(address),
            static_cast<py::ssize_t>(shared.bytes.size()), /*readonly=*/false);
      });
  py::class_<ClusterSettings>(module, "ClusterSettings")
      .def_readonly("machine_count", &ClusterSettings::machine_count)
      .def_readonly("expert_count", &ClusterSettings::expert_count)
      .def_readonly("top_k", &ClusterSettings::top_k)
      .def_readonly("hidden_size", &ClusterSettings::hidden_size)
      .def_readonly("layer_count", &ClusterSettings::layer_count)
      .def_readonly("window", &ClusterSettings::window)
      .def_readonly("is_fp8", &ClusterSettings::is_fp8)
      .def_readonly("has_client_experts", &ClusterSettings::has_client_experts)
      .def_readonly("row_bytes", &ClusterSettings::row_bytes)
      .def_readonly("scale_count", &ClusterSettings::scale_count)
      .def_readonly("max_token_count", &ClusterSettings::max_token_count);
  py::class_<RankOutput>(module, "RankOutput")
      .def("get_output",
           [](const RankOutput& rank) { return ShareBytes(rank.storage, rank.output); })
      .def("get_refused_slots", [](const RankOutput& rank) {
        const auto masks = std::make_shared<std::vector<std::uint32_t>>(rank.refused_slots);
        return ShareBytes(masks, *masks);
      });
  py::class_<StepResult>(module, "StepResult")
      .def_readonly("step", &StepResult::step)
      .def_readonly("lost_ranks", &StepResult::lost_ranks)
      .def("get_ranks",
           [](const StepResult& result) {
             py::list ranks;
             for (const RankOutput& output : result.outputs) ranks.append(output.rank);
             return ranks;
           })
      .def("get_output", &StepResult::operator[], py::return_value_policy::reference_internal);
}

void BindSteps(py::module_& module) {
  using Pending = ActiveStep<PendingStep>;
  py::class_<Pending, std::shared_ptr<Pending>>(module, "PendingStep")
      .def("get_ticket", [](Pending& step) { return ConvertTicket(step.operation->GetTicket()); })
      .def(
          "wait_for",
          [](Pending& step, double seconds) { return step.operation->WaitFor(Timeout(seconds)); },
          ReleaseGil())
      .def(
          "wait", [](Pending& step) { return step.operation->Wait(); }, ReleaseGil())
      .def(
          "cancel", [](Pending& step) { step.operation->Cancel(); }, ReleaseGil());

  using Dispatch = ActiveStep<DispatchHandle>;
  py::class_<Dispatch, std::shared_ptr<Dispatch>>(module, "DispatchHandle")
      .def("get_received",
           [](Dispatch& step) {
             py::list ranks;
             for (const auto& tokens : step.operation->GetReceived()) {
               const auto& owner = step.operation->ShareReceived();
               ranks.append(py::make_tuple(tokens.rank, ShareBytes(owner, tokens.rows),
                                           ShareBytes(owner, tokens.expert_ids),
                                           ShareBytes(owner, tokens.weights),
                                           ShareBytes(owner, tokens.source_ranks),
                                           ShareBytes(owner, tokens.token_indexes)));
             }
             return ranks;
           })
      .def("combine", [](Dispatch& step, const std::vector<std::pair<int, py::object>>& entries,
                         Seconds timeout) {
        BorrowedBuffers buffers;
        std::vector<ExpertTerms> terms;
        terms.reserve(entries.size());
        for (const auto& [rank, rows] : entries) {
          terms.push_back({rank, buffers.Borrow<std::uint16_t>(rows)});
        }
        return CallWithoutGil(
            [&] { return step.client->Combine(*step.operation, terms, ConvertTimeout(timeout)); });
      });
}

void BindClient(py::module_& module) {
  py::class_<Client, std::shared_ptr<Client>>(module, "Client")
      .def("get_settings", &Client::GetSettings, py::return_value_policy::copy)
      .def("get_ranks", &Client::GetRanks)
      .def("submit", StartStep<&Client::Submit>)
      .def("dispatch", StartStep<&Client::Dispatch>)
      .def(
          "reject_step",
          [](Client& client, const std::string& reason, Seconds timeout) {
            client.RejectStep(reason, {.timeout = ConvertTimeout(timeout)});
          },
          ReleaseGil())
      .def(
          "serve",
          [](Client& client, Seconds duration) { return client.Serve(ConvertTimeout(duration)); },
          ReleaseGil())
      .def("stop_serving", &Client::StopServing, ReleaseGil())
      .def(
          "get_outcome",
          [](Client& client, const TicketTuple& ticket, Seconds timeout) {
            const auto [group, sequence, earliest_step] = ticket;
            const StepOutcome outcome =
                client.GetOutcome({group, sequence, earliest_step}, ConvertTimeout(timeout));
            return std::tuple(outcome.step, outcome.is_committed, outcome.failure_reason,
                              outcome.ranks);
          },
          ReleaseGil())
      .def(
          "fetch",
          [](Client& client, std::uint64_t step, int rank, Seconds timeout) {
            return client.Fetch(step, rank, ConvertTimeout(timeout));
          },
          ReleaseGil())
      .def(
          "release",
          [](Client& client, std::uint64_t step, Seconds timeout) {
            client.Release(step, ConvertTimeout(timeout));
          },
          ReleaseGil())
      .def(
          "get_placement",
          [](Client& client, Seconds timeout) {
            return client.GetPlacement(ConvertTimeout(timeout));
          },
          ReleaseGil())
      .def(
          "apply_placement",
          [](Client& client, const PlacementMap& placement, Seconds timeout) {
            client.ApplyPlacement(placement, ConvertTimeout(timeout));
          },
          ReleaseGil());
  module.def("connect", Connect);
  module.def("allocate_bytes", AllocateBytes);
}

}  // namespace

PYBIND11_MODULE(_native, module) {
  py::register_local_exception_translator(TranslateException);
  BindResults(module);
  BindSteps(module);
  BindClient(module);
}

}  // namespace hulmesh::python
