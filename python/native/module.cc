// The module, and the calls of a client that take no step.

#include <pybind11/functional.h>

#include <tuple>

#include "bindings.h"
#include "buffers.h"
#include "gil.h"

namespace hulmesh::python {
namespace {

void BindRequests(ClientClass& client_class) {
  client_class.def("get_settings", &Client::GetSettings, py::return_value_policy::copy)
      .def("get_ranks", &Client::GetRanks)
      .def(
          "wait_for_first_loads",
          [](Client& client, Seconds timeout) {
            client.WaitForFirstLoads(ConvertTimeout(timeout));
          },
          ReleaseGil())
      .def("close", &Client::Close, ReleaseGil())
      .def("abort", &Client::Abort, ReleaseGil())
      .def(
          "serve",
          [](Client& client, Seconds duration) { return client.Serve(ConvertTimeout(duration)); },
          ReleaseGil())
      .def("stop_serving", &Client::StopServing, ReleaseGil())
      .def("set_model_id",
           [](Client& client, const std::string& model_id,
              const std::function<void()>& update_weights, Seconds timeout) {
             CallWithoutGil([&] {
               client.SetModelId(model_id, WrapUpdateCallback(update_weights),
                                 ConvertTimeout(timeout));
             });
           })
      .def("get_outcome",
           [](Client& client, const TicketTuple& ticket, Seconds timeout) {
             const auto [job, index, client_id, cluster] = ticket;
             const StepTicket step_ticket{job, index, client_id, cluster};
             const StepOutcome outcome = CallWithoutGil(
                 [&] { return client.GetOutcome(step_ticket, ConvertTimeout(timeout)); });
             return std::tuple(ConvertStep(outcome.step), outcome.is_committed,
                               DecodeText(outcome.failure_reason), outcome.ranks,
                               static_cast<int>(outcome.failure_kind));
           })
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
}

}  // namespace

PYBIND11_MODULE(_native, module) {
  module.attr("__version__") = HULMESH_VERSION;
  BindResults(module);
  ClientClass client_class(module, "Client");
  BindRequests(client_class);
  BindSteps(module, client_class);
  BindConnect(module);
  module.def("begin_exit", GilRelease::BeginExit);
}

}  // namespace hulmesh::python
