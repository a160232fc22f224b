#pragma once

#include <deque>
#include <future>
#include <thread>

#include "io/mailbox.h"
#include "io/yielding_poller.h"
#include "net/link/plane_links.h"
#include "runtime/client_server.h"
#include "runtime/cpu_contention.h"
#include "runtime/polling_policy.h"

namespace hulmesh {

// How one node uses the CPUs of its host for its planes.
struct DataThreadPlan {
  int thread_count = 0;  // Plane i runs on thread i % thread_count.
  bool reserves_memory = false;
};

// All hosts of a cluster have the same number of planes, whatever their CPUs. So on one of several,
// the planes share the threads for which the node has a CPU.
[[nodiscard]] DataThreadPlan PlanDataThreads(const ClusterConfig& config, int local_node_count,
                                             int cpu_count);

// Runs ShardPlanes and their connections on a thread of their own, which constructs and destroys
// them. All methods are for the node's thread.
class DataThread {
 public:
  // The references must outlive the object.
  DataThread(const ClusterConfig& config, MachineId machine, const DataThreadPlan& plan, int index,
             Node& node, const LinkSet& node_links, ClientServer& clients, PollingPolicy& polling,
             CpuContention& contention, YieldingPoller poller);
  DataThread(const DataThread&) = delete;
  DataThread& operator=(const DataThread&) = delete;
  ~DataThread();

  // These three are as in Mailbox.
  void AddTo(PollSet& poll_set) const { output_.AddTo(poll_set); }
  [[nodiscard]] bool HasOutput() const { return output_.HasMessages(); }
  [[nodiscard]] bool PrepareToWait() { return output_.PrepareToWait(); }
  // Passes the planes' output to the node. Rethrows the exception that has ended them.
  void DeliverOutput(const PollSet& poll_set);

  void SendConnection(PlaneConnection connection);
  void SendLayout(const PollingLayout& layout) { Send(layout); }
  // Passes the node's input to the planes. Blocks while the thread is stalled, so that the
  // neighbors see the stall as one of the node's event loop.
  void SendInput(Time now);
  // Runs `task` for each plane on the thread, between two of its rounds, and waits for it.
  void RunTask(const std::function<void(PlaneLinks&)>& task);

 private:
  struct Plane;
  template <typename Message>
  struct Batch {
    int shard_index = 0;
    std::vector<Message> messages;
  };
  using Task = std::packaged_task<void(std::deque<Plane>&)>;
  // std::monostate only wakes the thread.
  using Input =
      std::variant<std::monostate, Batch<PlaneInput>, PlaneConnection, PollingLayout, Task>;

  void Send(Input input);
  void Run(const std::stop_token& stop_token);
  void RunPlanes(const std::stop_token& stop_token);
  void HandleInput(Input& input, std::deque<Plane>& planes);

  const ClusterConfig& config_;
  const MachineId machine_;
  const int index_;
  const int thread_count_;
  Node& node_;
  MemoryAdmission& memory_;
  const LinkSet& node_links_;
  ClientServer& clients_;
  PollingPolicy& polling_;
  CpuContention& contention_;
  YieldingPoller poller_;  // Only the thread uses it.
  Mailbox<Input> input_;
  Mailbox<Batch<PlaneOutput>> output_;
  Time send_time_{};            // Of the latest input.
  std::exception_ptr failure_;  // Written once, before `has_failed_`.
  std::atomic<bool> has_failed_ = false;
  std::jthread reserve_thread_;
  std::jthread thread_;  // Last, because it uses the other members.
};

}  // namespace hulmesh
