#pragma once

#include <array>
#include <compare>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "routing/route.h"
#include "routing/routing_options.h"
#include "topology/cluster_config.h"
#include "topology/network_view.h"

// The routing component of one machine. The routers of all machines agree on link prices through
// messages that are opaque to the node. These messages are advisory: one that is lost or late costs
// balance, and never stops a batch. Steps of few bytes send none.
//
// A router does no I/O and reads no clock. Equal inputs give equal outputs. Not thread-safe.
namespace hulmesh {

// Names a step on all machines.
struct RoutingStepId {
  std::uint64_t job = 0;
  std::uint64_t index = 0;
  auto operator<=>(const RoutingStepId&) const = default;
  HULMESH_FIELDS(job, index)
};

// This machine's position in the spanning tree of an epoch.
struct TreePosition {
  std::optional<Port> parent_port;  // Empty at the root.
  std::vector<Port> child_ports;
};

// For the router of the neighbor behind `port`. It is sent with the priority of control messages,
// in order, and is dropped if the epoch changes before it arrives.
struct RouterMessage {
  Port port = 0;
  Bytes content;
};

// The state of one outgoing link, over all steps and all kinds of traffic.
struct LinkUsage {
  std::uint64_t sent_bytes = 0;    // Since the node's start.
  std::uint64_t queued_bytes = 0;  // Waiting to be sent.
};

// The sizes on the wire of the records that this machine queues on its links, as a source or as a
// relay. Prices follow them, and so they follow compression.
struct StepTraffic {
  struct Sizes {
    std::uint64_t bytes = 0;
    std::uint64_t count = 0;
  };

  void AddDispatch(std::size_t byte_count) {
    dispatch.bytes += byte_count;
    ++dispatch.count;
  }
  // For a record with a term or a partial sum of `slots`.
  void AddCombine(SlotMask slots, std::size_t byte_count) {
    Sizes& sizes = sums[std::popcount(slots)];
    sizes.bytes += byte_count;
    ++sizes.count;
  }

  Sizes dispatch;
  std::array<Sizes, kMaxTopK + 1> sums;  // Per number of terms.
};

// Paces and routes the tokens of one source in one step. It always uses the router's latest view.
class BatchRouter {
 public:
  virtual ~BatchRouter() = default;

  // Returns when the next token is due, or kNever after the last one. The time may be in the past,
  // and may change whenever the router handles a message or is polled. The caller may send later.
  [[nodiscard]] virtual Time GetNextSendTime() const = 0;
  // Overwrites `route` with that of the next token, which the caller sends at once. Each token of
  // the batch comes exactly once, padding and refused ones too, in an order that the router
  // selects.
  virtual void RouteNextToken(Time now, TokenRoute& route) = 0;
  // Returns the estimated time that the step needs on its busiest link; 0 on unlimited links.
  [[nodiscard]] virtual Duration GetExpectedDuration() const = 0;
};

class Router {
 public:
  virtual ~Router() = default;

  // Starts an epoch in which this machine is a member. Discards the messages that have not been
  // taken. Open batches stay valid. Precedes the first batch.
  virtual void BeginEpoch(const NetworkView& view, const TreePosition& position) = 0;
  // Changes nonzero link capacities within an epoch.
  virtual void SetView(const NetworkView& view) = 0;

  // Sets the placement for which the root computes prices: the one that new batches use. It may
  // change at any time, and is first set before the first message or poll.
  virtual void SetPlacement(std::shared_ptr<const Placement> placement) = 0;

  // Takes the content of a RouterMessage of this epoch that arrived on `port`. Throws CorruptData.
  virtual void HandleMessage(Port port, ByteView content, Time now) = 0;
  // Does a bounded amount of work, and returns the time of the next call that needs no input, or
  // kNever. Call it after the other methods in each poll of the node. It is cheap when idle.
  [[nodiscard]] virtual Time Poll(Time now, const std::array<LinkUsage, kPortCount>& links) = 0;
  // Returns and clears the messages to send. Call it after Poll.
  [[nodiscard]] virtual std::vector<RouterMessage> TakeMessages() = 0;

  // Returns the counters to which the exchange adds each record that it queues.
  [[nodiscard]] virtual StepTraffic& GetTraffic() = 0;
  // Starts this source's batch of `step`. The spans of `request` must outlive the batch, and the
  // router must too. Batches of any number of steps may be open; a new batch for the same step,
  // with its unfinished tokens, may follow in a new epoch. `is_two_call` says that no result
  // returns before all tokens have arrived.
  [[nodiscard]] virtual std::unique_ptr<BatchRouter> BeginBatch(const RoutingStepId& step,
                                                                const BatchRequest& request,
                                                                bool is_two_call, Time now) = 0;
  // Overwrites `route` with a route for the only token of `request`, for a retry. It is not paced,
  // and only it avoids the view's unresponsive links.
  virtual void RouteToken(const BatchRequest& request, TokenRoute& route) = 0;
  // Sorts `candidates`, which are other members, so that the best holder for this source's backups
  // in `layer` is first. Candidates of similar cost keep their order.
  virtual void SortBackupHolders(int layer, std::span<MachineId> candidates) = 0;

  // For the status: returns the latest cost of each LinkId in hops, or 0 for a link that is down.
  // Only the root's result is complete.
  [[nodiscard]] virtual std::vector<float> GetLinkWeights() const = 0;
};

// Returns the router of `config.policy`. `config` must outlive it. The routers of one machine's
// planes need different values of `plane_index`, so that their random choices are independent.
[[nodiscard]] std::unique_ptr<Router> MakeRouter(const ClusterConfig& config, MachineId machine,
                                                 const RoutingOptions& options = {},
                                                 int plane_index = 0);

}  // namespace hulmesh
