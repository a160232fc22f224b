#pragma once

#include <deque>
#include <functional>

#include "base/shared_vector.h"
#include "dataplane/shard/data_shard.h"
#include "dataplane/transport/link_endpoint.h"
#include "node/plane_messages.h"
#include "storage/replication/row_removal.h"

namespace hulmesh {

// The shard of one data thread, with a transport and a router of its own. The planes with
// the same index form a network beside that of the Nodes, with an equal share of each link's rate.
// Like a Node, it is a state machine without sockets, clock or threads. Its driver repeats: apply
// the Node's input, deliver link bytes, call Poll, drain the links, and pass the output on.
//
// Its buffers come from the pools of the thread that constructs it, so only that thread may call
// or destroy it.
class ShardPlane final : public LinkEndpoint, private TransportListener, private ShardEnvironment {
 public:
  // Sends messages to a client, before all that the Node sends later, or returns false. Its result
  // must be the same throughout an open connection.
  using ClientWriter =
      std::function<bool(ConnectionId connection, ByteView messages, ByteView row)>;

  // `memory` is the Node's, and must outlive the plane. The messages that `write_to_client` does
  // not take pass through the Node.
  ShardPlane(const ClusterConfig& config, MachineId machine, int shard_index,
             MemoryAdmission& memory, Time now, ClientWriter write_to_client = {});

  // All messages of one Node::TakePlaneInput must be applied before the next link bytes or Poll.
  // Otherwise a record could open a relay between the end of an epoch and the start of the next.
  void ApplyInput(PlaneInput input, Time now);
  void Poll(Time now);
  [[nodiscard]] Time GetNextDeadline() const;
  [[nodiscard]] std::vector<PlaneOutput> TakeOutput() { return std::exchange(output_, {}); }

  // Returns the session whose connection the driver must use, or 0 for none. The connection of a
  // later session stays unread until then.
  [[nodiscard]] std::uint32_t GetSession(Port port) const { return links_[port].session; }
  [[nodiscard]] std::size_t GetOpenTokenCount() const { return shard_.GetOpenTokenCount(); }
  [[nodiscard]] bool AreCallsCheap() const { return shard_.AreCallsCheap(); }
  [[nodiscard]] StepProgress GetStepProgress() const { return shard_.GetProgress(); }
  [[nodiscard]] bool HasStepInFlight() const { return shard_.HasStepInFlight(); }

  void HandleLinkDown(Port port, Time now) override;
  [[nodiscard]] std::size_t HandleLinkBytes(Port port, ByteView bytes, Time now) override;
  [[nodiscard]] std::size_t GetQueuedBytes(Port port) const override {
    return transport_.GetQueuedBytes(port);
  }
  [[nodiscard]] bool HasUrgentRecord(Port port) const override {
    return transport_.HasUrgentRecord(port);
  }
  [[nodiscard]] Frame FillFrame(Port port, std::size_t budget_bytes, Time /*now*/) override {
    return transport_.FillFrame(port, budget_bytes);
  }
  void SetCacheBypass(Port port, bool bypasses_cache) override {
    transport_.SetCacheBypass(port, bypasses_cache);
  }
  [[nodiscard]] bool HasWireMemory(std::size_t byte_count) override {
    return held_frame_limit_.HasSpace(byte_count);
  }
  void SendPadding(Port port, std::size_t size) override { transport_.SendPadding(port, size); }
  void HandleInterfaceCounters(Port port, const InterfaceCounters& counters) override;
  [[nodiscard]] LinkByteCounts GetLinkByteCounts(Port port) const override {
    return transport_.GetByteCounts(port);
  }

 private:
  struct HeldFrame {
    Bytes bytes;
    std::uint64_t check_number = 0;  // Of the ClientsChecked that it awaits, or 0.
  };
  struct Link {
    std::uint32_t session = 0;
    std::deque<HeldFrame> held_frames;
    std::size_t held_bytes = 0;
  };

  void HandleNeighborMessage(Port port, ByteView message) override;
  void HandleUnicast(Channel channel, MachineId sender, ByteView message) override;
  [[nodiscard]] std::optional<Bytes> RemoveRows(ByteView message) override {
    return RemoveStoredRows(message);
  }
  void SendToClient(ConnectionId connection, ByteView messages, ByteView row) override;
  void StoreResult(const SourceId& source, const TokenResult& result,
                   const BackupPaths& paths) override;

  void Apply(ShardCommand command);
  void Apply(const plane_input::BeginEpoch& input);
  void Apply(const plane_input::SetView& input);
  void Apply(plane_input::SetPlacement input);
  void Apply(const plane_input::SetLinkRate& input) {
    config_.link_bytes_per_second = input.bytes_per_second / plane_count_;
  }
  void Apply(const plane_input::SetLinkSession& input);
  void Apply(const plane_input::ExpertReplyBody& input);
  void Apply(const plane_input::ExpertCallsEnded& input);
  void Apply(const plane_input::SendBackup& input);
  void Apply(const plane_input::ClientsChecked& input) { answered_check_number_ = input.number; }

  // Has the contract of HandleLinkBytes, but throws CorruptData.
  [[nodiscard]] std::size_t HandleOrHoldFrames(Port port, ByteView bytes);
  [[nodiscard]] bool CanHandleFrame(ByteView frame, std::uint64_t check_number) const;
  void ReleaseHeldFrames(Port port);
  void FailLink(Port port, LogLevel level, std::string reason);
  [[nodiscard]] bool HasBlockSpace();
  void ReportState();
  void OutputResults(plane_output::EncodedResults results);

  ClusterConfig config_;  // With this plane's share of the link rate.
  const int plane_count_;
  const int shard_index_;
  const ClientWriter write_to_client_;
  Time now_;
  Transport transport_;
  const std::unique_ptr<Router> router_;
  DataShard shard_;
  std::array<Link, kPortCount> links_;
  BufferLimit held_frame_limit_;  // For each link, and for each wire.
  // The blocks that the node may not have taken yet, with their sizes.
  std::deque<std::pair<std::weak_ptr<const RowBlock>, std::size_t>> received_blocks_;
  std::size_t received_block_bytes_ = 0;
  BufferLimit received_block_limit_;
  bool has_snapshot_ = false;
  bool has_new_command_ = false;  // Since the latest Poll.
  bool is_worker_paused_ = false;
  std::uint64_t requested_check_number_ = 0;
  std::uint64_t answered_check_number_ = 0;
  bool is_member_ = false;
  bool is_root_ = false;
  SharedVector<float> link_capacities_;  // Of the latest view.
  Time router_deadline_ = kNever;
  std::array<InterfaceCounters, kPortCount> interfaces_{};
  bool has_unreported_work_ = false;
  Time next_report_time_{};
  std::vector<plane_output::EncodedResults> open_results_;  // At most one for each source.
  std::vector<ShardEvent> events_;
  std::vector<PlaneOutput> output_;
};

}  // namespace hulmesh
