#pragma once

#include <array>
#include <bitset>
#include <deque>
#include <list>
#include <map>
#include <utility>
#include <vector>

#include "base/shared_vector.h"
#include "dataplane/transport/detours.h"
#include "dataplane/transport/frame.h"
#include "dataplane/transport/link_counters.h"
#include "dataplane/transport/link_queue.h"
#include "dataplane/transport/path_tree.h"
#include "protocol/control_messages.h"
#include "topology/cluster_config.h"

namespace hulmesh {

// Consumes what arrives. A method may send, change the epoch and throw CorruptData.
class TransportListener {
 public:
  virtual ~TransportListener() = default;

  virtual void HandleNeighborMessage(Port port, ByteView message) = 0;
  virtual void HandleUnicast(Channel channel, MachineId sender, ByteView message) = 0;
  // Returns what a full buffer takes instead of a message of a backup, a fetch or a repair, or
  // std::nullopt to keep that. No bytes drop the message of a fetch or a repair.
  [[nodiscard]] virtual std::optional<Bytes> RemoveRows(ByteView /*message*/) {
    return std::nullopt;
  }
};

// A record of a frame whose checksum is correct.
struct ReceivedRecord {
  [[nodiscard]] RecordType GetType() const {
    return LoadUnaligned<RecordHeader>(head.data()).GetType();
  }

  ByteView head;  // All of the record that is not in `payload`.
  HashedBytes payload;
};

[[nodiscard]] inline ReceivedRecord SplitRecord(ByteView record) {
  const ByteView payload = GetPayload(record);
  return {record.first(record.size() - payload.size()),
          payload.empty() ? HashedBytes{} : MakeHashedBytes(payload)};
}

// Owns the streams and consumes their records. A method may send and throw CorruptData, but must
// not close a stream or change the epoch.
class StepRecordHandler {
 public:
  virtual ~StepRecordHandler() = default;

  // Returns nullptr if the records with this tag are to be dropped.
  [[nodiscard]] virtual StepStream* FindOrOpenStream(const StepTag& tag) = 0;
  // Takes consecutive dispatch and combine records.
  virtual void HandleStepRecords(StepStream& stream, Port port,
                                 std::span<const ReceivedRecord> records) = 0;
  // Returns a record that takes the place of one that another machine's detour sends on through
  // `port`, or an empty one to keep that.
  [[nodiscard]] virtual Bytes ReplaceDetouredRecord(StepStream& /*stream*/, Port /*port*/,
                                                    ByteView /*record*/) {
    return {};
  }
  // True if a buffer that has `byte_count` of Transport::GetRowByteCount takes further rows.
  [[nodiscard]] virtual bool HasRowSpace(std::size_t /*byte_count*/) { return true; }
};

// Queues records for the links of one machine, frames them, and forwards routed records. Within an
// epoch a record arrives exactly once, unless a link goes down, which leads to a new epoch.
// Messages of other epochs are dropped.
class Transport {
 public:
  // A step is large once this machine has queued this many of its records. While one is open, the
  // records of jobs without a large step are *urgent*. Measurements: journal/job-isolation.md.
  static constexpr std::size_t kLargeStepRecordCount = 256;

  // The references must outlive the transport.
  Transport(const ClusterConfig& config, MachineId machine, TransportListener& listener);

  // Step records are dropped while there is no handler.
  void SetStepRecordHandler(StepRecordHandler* handler) { step_handler_ = handler; }

  void HandleLinkUp(Port port) { links_[port].is_connected = true; }
  void HandleLinkDown(Port port);
  // Drops the messages of the previous epoch, and the step records of the links that it omits.
  void BeginEpoch(const EpochRecord& record, bool is_member);
  // Starts or stops the detours and tunnels around this machine's degraded links.
  void SetView(const NetworkView& view);

  void SendPadding(Port port, std::size_t size);
  void SendToNeighbor(Port port, ByteView message, bool outlives_epoch);
  // Like SendToNeighbor within an epoch, but the neighbor may read it as late as a token.
  void SendAdvisoryMessage(Port port, ByteView message);
  // An empty `path` selects the shortest. A message to this machine waits for DeliverLocalMessages.
  // `channel` must not be kBackup.
  void SendUnicast(Channel channel, MachineId destination, ByteView message,
                   std::span<const Port> path = {});
  // Like SendUnicast on Channel::kBackup, in the turns of `job`. `suffix` continues the message.
  void SendBackup(JobId job, MachineId destination, ByteView message, std::span<const Port> path,
                  ByteView suffix = {});
  void SendStepRecord(StepStream& stream, Port port, ByteCategory category, std::uint16_t priority,
                      RecordParts parts, const HashedBytes& payload);

  // The stream is valid until CloseStream, which also drops its queued records.
  [[nodiscard]] StepStream& OpenStream(const StepTag& tag);
  void CloseStream(StepStream& stream);

  // These five have the contracts of the LinkEndpoint methods with the same names.
  [[nodiscard]] std::size_t HandleLinkBytes(Port port, ByteView bytes);
  [[nodiscard]] std::size_t GetQueuedBytes(Port port) const;
  [[nodiscard]] bool HasUrgentRecord(Port port) const;
  [[nodiscard]] Frame FillFrame(Port port, std::size_t budget_bytes);
  void SetCacheBypass(Port port, bool bypasses_cache) {
    links_[port].queue.SetCacheBypass(bypasses_cache);
  }

  [[nodiscard]] const LinkQueue& GetQueue(Port port) const { return links_[port].queue; }
  // Returns the size of the dispatch and combine records in all queues.
  [[nodiscard]] std::size_t GetStreamByteCount() const {
    std::size_t byte_count = 0;
    for (const Link& link : links_) byte_count += link.queue.GetStreamByteCount();
    return byte_count;
  }
  // Returns the size of the records of fetches, repairs and other machines' backups that wait in
  // the queues, or behind a tunnel for earlier records.
  [[nodiscard]] std::size_t GetRowByteCount() const;

  // Returns the ports of the degraded links whose detours or tunnels cross one of the ascending
  // `links`, or pass through one of `relays`.
  [[nodiscard]] std::bitset<kPortCount> FindBypassedPorts(std::span<const LinkId> links,
                                                          const MachineSet& relays) const;
  // Returns the ports that have taken a token, or a routed record that a step may wait for, since
  // the previous call and their latest input.
  [[nodiscard]] std::bitset<kPortCount> TakeAwaitedPorts() {
    return std::exchange(awaited_ports_, {});
  }
  // Takes those of a plane, whose connections share the links of this transport.
  void AddAwaitedPorts(std::bitset<kPortCount> ports) { awaited_ports_ |= ports; }

  // True if one of the latest kLargeStepRecordCount step records was urgent.
  [[nodiscard]] bool HasUrgentTraffic() const {
    return records_since_urgent_count_ < kLargeStepRecordCount;
  }
  [[nodiscard]] Epoch GetEpoch() const { return epoch_; }
  // Returns the epoch from which this machine has been a member, if it is one.
  [[nodiscard]] Epoch GetAdmissionEpoch() const { return admission_epoch_; }
  [[nodiscard]] bool HasLocalMessages() const { return !local_messages_.empty(); }
  void DeliverLocalMessages();
  [[nodiscard]] const LinkByteCounts& GetByteCounts(Port port) const { return links_[port].counts; }

 private:
  // The messages of one link and traffic class in this epoch, without backups.
  struct Sequence {
    std::uint64_t sent_count = 0;
    std::uint64_t received_count = 0;
    std::map<std::uint64_t, Bytes> early_records;  // By number.
    std::size_t early_byte_count = 0;
  };
  struct Link {
    [[nodiscard]] Sequence& GetSequence(TrafficClass traffic_class) {
      return sequences[static_cast<std::size_t>(traffic_class)];
    }

    LinkQueue queue;
    std::array<Sequence, 3> sequences;
    std::vector<Port> tunnel_path;  // To the neighbor; empty until the link is slow in this epoch.
    LinkByteCounts counts;
    float capacity = 1;                    // In the last view.
    std::size_t detoured_token_bytes = 0;  // Since the last view.
    bool is_connected = false;
    bool is_in_epoch = false;  // Live in the current epoch, and connected since it began.
  };
  struct LocalMessage {
    Channel channel;
    Bytes message;
  };

  void Enqueue(Port port, const RecordAttributes& attributes, RecordParts parts,
               const HashedBytes& payload = {});
  // Returns the attributes of an epoch message, a step record or a routed record, without a stream.
  [[nodiscard]] static RecordAttributes ClassifyRecord(ByteView record);
  void UpdateTunnels(const NetworkView& view);
  // Only the paths of ordered messages must stay the same within an epoch.
  [[nodiscard]] const PathTree& GetPaths(bool is_ordered);
  void EnqueueInOrder(Port port, const RecordAttributes& attributes, RecordParts parts);
  // `number` is set for a record from a tunnel.
  void DeliverInOrder(Port port, ByteView record, std::optional<std::uint64_t> number);
  // Takes one message or consecutive step records. `stream` is their step, or nullptr.
  void HandleRecords(Port port, std::span<const ReceivedRecord> records, StepStream* stream,
                     std::optional<std::uint64_t> number = std::nullopt);
  // Hands the records of one frame to their consumers.
  void HandleFrame(Port port, Epoch epoch, std::span<const ReceivedRecord> records);
  void HandleRouted(ByteView record, StepStream* stream);
  void SendRouted(Channel channel, MachineId destination, std::span<const Port> path,
                  ByteView prefix, ByteView message);
  // The record continues with `suffix`; `content` includes the channel's header.
  void ForwardRouted(RoutedHeader header, ByteView path, ByteView content, StepStream* stream,
                     ByteView suffix = {});
  // Both return std::nullopt unless a buffer with `byte_count` has no space for the rows of a
  // message or a routed record. The second keeps the bytes that follow the record.
  [[nodiscard]] std::optional<Bytes> ReplaceMessage(ByteView message, std::size_t byte_count);
  [[nodiscard]] std::optional<Bytes> ReplaceRecord(ByteView record, std::size_t byte_count);
  // Returns true if only a detour may send the front record of `port`.
  [[nodiscard]] bool IsWaitingForDetour(Port port) const;
  [[nodiscard]] bool IsAheadOfOtherDetours(const Detour& detour) const;
  // Returns the detour through `port` whose record should be sent before the port's own.
  [[nodiscard]] const Detour* SelectDetour(Port port) const;
  // Returns the bytes that turn a record for `port` into a routed one, which takes `path`.
  [[nodiscard]] Bytes MakeDetourPrefix(Port port, std::span<const Port> path,
                                       std::uint16_t priority, std::size_t record_size) const;
  void CountSentBytes(Port port, const RecordAttributes& first_record, RecordRun run);

  const ClusterConfig& config_;
  const MachineId machine_;
  TransportListener& listener_;
  StepRecordHandler* step_handler_ = nullptr;
  Epoch epoch_ = 0;
  Epoch admission_epoch_ = 0;
  bool is_member_ = false;
  std::array<Link, kPortCount> links_;
  SharedVector<std::uint8_t> link_costs_;
  std::optional<PathTree> unicast_paths_;  // Computed on first use in an epoch.
  std::vector<std::uint8_t> view_costs_;   // Empty unless a link of the latest view is slow.
  std::optional<PathTree> view_paths_;     // By those costs, and computed on first use.
  std::vector<Detour> detours_;
  std::bitset<kPortCount> awaited_ports_;
  std::list<StepStream> streams_;       // In the order of their opening.
  std::vector<JobId> large_step_jobs_;  // One for each open large step.
  std::uint64_t records_since_urgent_count_ = kLargeStepRecordCount;
  std::uint64_t closed_stream_generation_ = 0;  // Changes when StepStream pointers become invalid.
  std::deque<LocalMessage> local_messages_;
};

}  // namespace hulmesh
