#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "protocol/client_messages.h"
#include "tools/simulator/scheduler.h"
#include "topology/cluster_config.h"

namespace hulmesh {

// From an entry in etcd to its effect at all members.
inline constexpr Duration kMaxLogDelay = std::chrono::milliseconds(100);

// Selects one of many models. Variant 0 is the built-in expert.
using ModelVariant = std::uint32_t;
inline constexpr ModelVariant kNoiseVariantCount = 4;

void RunExpertVariant(ModelVariant variant, int layer, int expert, DispatchDtype dtype,
                      const std::uint8_t* row, int hidden_size, std::uint8_t* output);

// One run of an expert on one token.
struct Execution {
  std::uint8_t slot = 0;
  MachineId machine = 0;
  ModelVariant variant = 0;
  std::optional<ClientDescription> client;  // At that time.
  bool has_weights = true;
  std::optional<std::uint64_t> position;  // Two-call mode: that of the hosting client's call.
};

struct ExpertOptions {
  ModelVariant variant = 0;  // A multiple of kNoiseVariantCount.
  // If not set, each execution adds a random number below kNoiseVariantCount to the variant.
  bool is_deterministic = true;
  Duration max_run_time{};
  Duration max_load_time{};
  std::function<void(const ExpertRequest&, const Execution&)> on_execution;
};

// The experts of one rank of a simulated client. A worker holds only the weights that it was told
// to load, and frees the others at once.
class SimulatedExperts {
 public:
  // Runs an action in the client's process after a delay, unless the connection closes first.
  using Timer = std::function<void(Duration, Scheduler::Action)>;

  // The references must outlive this object.
  SimulatedExperts(Scheduler& scheduler, const ClusterConfig& config, const ExpertOptions& options,
                   const ClientDescription& client, MachineId machine, Timer start_timer,
                   std::function<void(Bytes)> send_message);

  void HandleRequest(ByteView body);
  void HandleLoad(const LoadExperts& load);
  // Answers a request of a two-call step whose hosting call has `layer` and `position`.
  void Combine(ByteView body, int layer, std::uint64_t position);
  void RefuseRequest(const ExpertRequest& request, bool is_model_changing = false);

  [[nodiscard]] bool HasWeights(int layer, ExpertId expert) const;

  // Faults.
  void SetRaising(bool is_raising);
  void FailNextLoad() { fails_next_load_ = true; }

  // The log has recorded the worker. Unless its node never saw it detached, a load follows.
  void HandleAttachment();
  void HandleConnectionClosed();
  void HandleResumption() { resumption_time_ = scheduler_.GetTime(); }
  // Returns the time since which the node has had no reason to avoid this worker, or kNever.
  [[nodiscard]] Time GetAvailableTime() const;

 private:
  struct Load {
    LoadExperts request;
    bool ends_outage = false;
  };

  void RunExperts(const ExpertRequest& request, int layer, std::optional<std::uint64_t> position);
  void StartLoad();
  void FinishLoad();

  Scheduler& scheduler_;
  const ClusterConfig& config_;
  const ExpertOptions& options_;
  const ClientDescription& client_;
  const MachineId machine_;
  Timer start_timer_;
  std::function<void(Bytes)> send_message_;
  PlacementRows weights_;  // Per layer; each ascending.
  std::deque<Load> loads_;
  bool is_raising_ = false;
  bool expects_load_ = false;
  bool fails_next_load_ = false;
  Time confirmation_time_ = kNever;  // Of the load that ended the latest outage.
  Time resumption_time_ = -std::chrono::seconds(1);
  Time attachment_time_{};
};

}  // namespace hulmesh
