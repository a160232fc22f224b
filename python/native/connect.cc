// Creates a client, and calls a worker's Python functions from the client's threads.

#include <pthread.h>
#include <pybind11/functional.h>

#include <cstring>

#include "bindings.h"
#include "buffers.h"
#include "gil.h"

namespace hulmesh::python {
namespace {

// Takes the layer, the expert or a pair of experts and row counts, the rows, their dtype,
// and the hidden size. Returns the output, for BorrowedBuffers.
using ExpertCallback = std::function<py::object(int, py::object, SharedBytes, const char*, int)>;

// Keeps a thread's Python state between calls, which is costly to create and holds the thread-local
// variables of the worker's functions.
void AdoptThread() {
  struct PythonThreadState {
    py::gil_scoped_acquire acquire;
    py::gil_scoped_release release;
  };
  thread_local const PythonThreadState thread_state;
  GilRelease::SetClientThread(true);
}

// Counts a call of a worker's Python function, none of which may run when the interpreter ends.
class RunningCallback {
 public:
  RunningCallback() {
    ++running_count;
    if (!is_stopped) return;
    --running_count;
    throw Error("the Python interpreter is exiting");
  }
  RunningCallback(const RunningCallback&) = delete;
  RunningCallback& operator=(const RunningCallback&) = delete;
  ~RunningCallback() { --running_count; }

  // Lets no further call begin, and waits for the running ones. Throws on an interrupt.
  static void StopAll() {
    is_stopped = true;
    while (running_count > 0) {
      CallWithoutGil([] { std::this_thread::sleep_for(std::chrono::milliseconds(10)); });
      if (PyErr_CheckSignals() != 0) throw py::error_already_set();
    }
  }

  // The calls of the parent do not run in a forked child.
  static void HandleFork() { running_count = 0; }

 private:
  static inline std::atomic<int> running_count;
  static inline std::atomic<bool> is_stopped;
};

py::object ConvertExperts(const ExpertBatch& batch) { return py::int_(batch.expert); }

py::object ConvertExperts(const GroupedExpertBatch& batch) {
  return py::make_tuple(std::vector(batch.experts.begin(), batch.experts.end()),
                        std::vector(batch.row_counts.begin(), batch.row_counts.end()));
}

void StoreOutput(const ExpertBatch& batch, std::span<const std::uint16_t> output) {
  std::memcpy(batch.output.data(), output.data(), output.size_bytes());
}

void StoreOutput(const GroupedExpertBatch& batch, std::span<const std::uint16_t> output) {
  batch.send_output(output);
}

template <typename Batch>
std::function<void(const Batch&)> WrapExpertCallback(const ExpertCallback& callback) {
  if (!callback) return {};
  return [callback](const Batch& batch) {
    const RunningCallback running;
    AdoptThread();
    const py::gil_scoped_acquire acquire;
    const py::object rows =
        callback(batch.layer, ConvertExperts(batch), ShareBytes(batch.storage, batch.rows),
                 GetDtypeName(batch.dtype), batch.hidden_size);
    BorrowedBuffers buffers;
    const auto output = buffers.Borrow<std::uint16_t>(rows);
    if (output.size() != batch.output.size())
      throw InvalidArgument("the output has the wrong size");
    const auto copy_output = [&] { StoreOutput(batch, output); };
    // Getting the GIL back can take longer than a small copy.
    constexpr std::size_t kMaxBytesWithGil = 256 << 10;
    output.size_bytes() > kMaxBytesWithGil ? CallWithoutGil(copy_output) : copy_output();
  };
}

WeightCallback WrapWeightCallback(const WeightCallback& callback) {
  if (!callback) return {};
  return [callback](int rank, const PlacementMap& experts) {
    const RunningCallback running;
    AdoptThread();
    callback(rank, experts);
  };
}

void CloseClient(Client& client) { client.Close(); }

void AbortClient(Client& client) { client.Abort(); }

std::shared_ptr<Client> Connect(const std::string& state_directory, ClientOptions options) {
  // Only the main thread handles signals.
  const py::module_ threading = py::module_::import("threading");
  const auto main_thread = threading.attr("main_thread")().attr("ident").cast<std::uint64_t>();
  options.check_interrupt = [main_thread] {
    if (PyThread_get_thread_ident() != main_thread) return;
    const py::gil_scoped_acquire acquire;
    if (PyErr_CheckSignals() != 0) throw py::error_already_set();
  };
  options.waits_for_first_loads = false;
  const InterruptibleDeleter<Client, CloseClient, AbortClient> deleter;
  return {CallWithoutGil([&] { return new Client(state_directory, options); }),
          [deleter, pool = GetArrayPool()](Client* client) { deleter(client); }};
}

}  // namespace

std::function<void()> WrapUpdateCallback(const std::function<void()>& callback) {
  if (!callback) return {};
  return [&callback] {
    // The exit would otherwise suspend the thread in a call that `callback` makes, and wait for it.
    struct ClientThreadScope {
      ~ClientThreadScope() { GilRelease::SetClientThread(was_client_thread); }
      const bool was_client_thread = GilRelease::SetClientThread(true);
    };
    const RunningCallback running;
    const ClientThreadScope scope;
    callback();
  };
}

void BindConnect(py::module_& module) {
  py::class_<ClientOptions>(module, "ClientOptions")
      .def(py::init())
      .def_readwrite("ranks", &ClientOptions::ranks)
      .def_readwrite("world", &ClientOptions::world)
      .def_readwrite("group_name", &ClientOptions::group_name)
      .def_readwrite("launch_id", &ClientOptions::launch_id)
      .def_readwrite("model_id", &ClientOptions::model_id)
      .def_readwrite("has_fixed_placement", &ClientOptions::has_fixed_placement)
      .def_readwrite("expert_concurrency", &ClientOptions::expert_concurrency)
      .def_readwrite("expert_slot_count", &ClientOptions::expert_slot_count)
      .def_readwrite("is_durable", &ClientOptions::is_durable)
      .def("set_high_priority", [](ClientOptions& options) { options.priority = Priority::kHigh; })
      .def("set_timeout",
           [](ClientOptions& options, double seconds) { options.timeout = Timeout(seconds); })
      .def("set_expert_callbacks",
           [](ClientOptions& options, const ExpertCallback& single, const ExpertCallback& grouped) {
             options.expert_function = WrapExpertCallback<ExpertBatch>(single);
             options.grouped_expert_function = WrapExpertCallback<GroupedExpertBatch>(grouped);
           })
      .def("set_weight_callbacks", [](ClientOptions& options, const WeightCallback& prepare,
                                      const WeightCallback& load, const WeightCallback& drop) {
        options.placement_callback = WrapWeightCallback(prepare);
        options.load_experts = WrapWeightCallback(load);
        options.drop_experts = WrapWeightCallback(drop);
      });
  module.def("connect", Connect);
  module.def("find_launch_id", [] { return DecodeText(FindLaunchId()); });
  module.def("stop_callbacks", RunningCallback::StopAll);
  pthread_atfork(nullptr, nullptr, RunningCallback::HandleFork);
  pthread_atfork(nullptr, nullptr, GilRelease::HandleFork);
}

}  // namespace hulmesh::python
