#pragma once

#include <functional>
#include <map>
#include <vector>

#include "control/registry/registry.h"
#include "protocol/limits.h"
#include "storage/replication/storage_environment.h"
#include "storage/replication/storage_messages.h"

namespace hulmesh {

// The first timeout of a window's read, and the wait before a repair or a removal is repeated. A
// client tries another node after twice as long without a row.
inline constexpr Duration kTransferTimeout = std::chrono::seconds(1);

// Where the reply to a request goes.
struct ReplyAddress {
  MachineId machine = 0;
  std::uint64_t request_id = 0;
};

// The result stores of one epoch, as one of them sees them, and its messages to them.
class StorePeers {
 public:
  StorePeers(MachineId machine, const Registry& registry, StorageEnvironment& environment)
      : machine_(machine), registry_(registry), environment_(environment) {}

  // Forgets all requests. `epoch` is 0 if this machine is not a member.
  void SetEpoch(ClusterId cluster, Epoch epoch, MachineId root, const MachineSet& members);
  [[nodiscard]] MachineId GetMachine() const { return machine_; }
  [[nodiscard]] Epoch GetEpoch() const { return epoch_; }
  [[nodiscard]] MachineId GetRoot() const { return root_; }
  [[nodiscard]] bool IsMember(MachineId machine) const { return members_.Contains(machine); }
  [[nodiscard]] const MachineSet& GetMemberSet() const { return members_; }
  [[nodiscard]] const std::vector<MachineId>& GetMembers() const { return member_list_; }
  // Returns the member that tracks, counts and repairs the copies of `rank`.
  [[nodiscard]] MachineId GetTracker(MachineId rank) const;

  // Does nothing outside an epoch.
  void SendBytes(MachineId destination, StoragePriority priority, ByteView message);
  // Likewise. `destination` must be another machine.
  void SendBackupBytes(JobId job, MachineId destination, std::span<const Port> path,
                       ByteView message) {
    if (IsMember(destination)) environment_.SendBackup(job, destination, path, message);
  }
  [[nodiscard]] bool HasBacklogMemory(std::size_t byte_count) {
    return environment_.HasBacklogMemory(byte_count);
  }
  [[nodiscard]] std::optional<Failure> AdmitCopy(std::uint32_t row_count) {
    return environment_.AdmitCopy(row_count);
  }
  template <typename Message>
  void SendBackupMessage(MachineId destination, const Message& message) {
    SendBytes(destination, StoragePriority::kControl, Encode(Message::kType, message));
  }
  template <typename Message>
  void SendNotice(MachineId destination, const Message& message,
                  StoragePriority priority = StoragePriority::kControl) {
    SendWithHeader(destination, priority, Message::kType, 0, message);
  }
  // `handle_reply` is not called if the epoch ends first.
  template <typename Request, typename Handler>
  void SendRequest(MachineId destination, const Request& request, Handler handle_reply) {
    reply_handlers_[++request_id_] = [handle_reply](ByteView fields) {
      handle_reply(Decode<typename Request::Reply>(fields));
    };
    SendWithHeader(destination, StoragePriority::kControl, Request::kType, request_id_, request);
  }
  template <typename Reply>
  void SendReply(const ReplyAddress& address, const Reply& reply,
                 StoragePriority priority = StoragePriority::kControl) {
    SendWithHeader(address.machine, priority, StorageMessageType::kReply, address.request_id,
                   reply);
  }
  void HandleReply(std::uint64_t request_id, ByteView fields);

  // Sends `query` over the management network. `handle_reply` gets std::nullopt if `destination`
  // gives no valid answer, and is not called if the epoch ends first.
  template <typename Query, typename Handler>
  void SendDirectQuery(MachineId destination, const Query& query, Handler handle_reply) {
    reply_handlers_[++request_id_] = [handle_reply](ByteView fields) {
      std::optional<typename Query::Reply> reply;
      try {
        reply = Decode<typename Query::Reply>(fields);
      } catch (const CorruptData&) {
        // A failed request has an empty response.
      }
      handle_reply(reply);
    };
    ++pending_direct_request_count_;
    environment_.SendDirectRequest(request_id_, destination,
                                   Encode(DirectRequest{cluster_, query}));
  }
  void HandleDirectResponse(std::uint64_t request_id, ByteView message) {
    --pending_direct_request_count_;
    HandleReply(request_id, message);
  }
  // Returns whether a search may send another query. Each takes a file descriptor, also beyond the
  // end of its epoch.
  [[nodiscard]] bool HasDirectCapacity() const {
    return pending_direct_request_count_ < kMaxDirectRequestCount;
  }

  // Messages to this machine do not pass through the environment.
  [[nodiscard]] bool HasLocalMessages() const { return !local_messages_.empty(); }
  [[nodiscard]] std::vector<Bytes> TakeLocalMessages();

 private:
  static constexpr std::size_t kMaxDirectRequestCount = 256;

  template <typename Message>
  void SendWithHeader(MachineId destination, StoragePriority priority, StorageMessageType type,
                      std::uint64_t request_id, const Message& message) {
    SendBytes(destination, priority,
              Encode(type, MessageHeader{registry_.position, request_id}, message));
  }

  const MachineId machine_;
  const Registry& registry_;
  StorageEnvironment& environment_;
  ClusterId cluster_ = 0;
  Epoch epoch_ = 0;
  MachineId root_ = kNoMachine;
  MachineSet members_;
  std::vector<MachineId> member_list_;
  std::uint64_t request_id_ = 0;
  std::map<std::uint64_t, std::function<void(ByteView)>> reply_handlers_;
  std::size_t pending_direct_request_count_ = 0;
  std::vector<Bytes> local_messages_;
};

}  // namespace hulmesh
