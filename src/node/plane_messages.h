#pragma once

#include <bitset>
#include <string>
#include <variant>

#include "base/interface_counters.h"
#include "base/log_level.h"
#include "dataplane/api/shard_events.h"
#include "protocol/epoch_record.h"
#include "routing/router.h"
#include "storage/replication/storage_messages.h"

// The messages between a Node and one of its ShardPlanes. They own their bytes, or share immutable
// objects, so they can cross threads. Each direction keeps its order, and may be late by any time.
namespace hulmesh {
namespace plane_input {

struct BeginEpoch {
  EpochRecord record;
  bool is_member = false;
  NetworkView view;
  TreePosition position;
};

struct SetView {
  NetworkView view;
};

struct SetPlacement {
  std::shared_ptr<const Placement> placement;
};

struct SetLinkRate {
  double bytes_per_second = 0;  // Nominal, and for all planes together.
};

struct SetLinkSession {
  Port port = 0;
  std::uint32_t session = 0;  // 0 if the link is down.
};

struct ExpertReplyBody {
  ConnectionId connection = 0;
  ByteView body;
  std::shared_ptr<const void> owner;  // Keeps `body` valid.
};

struct ExpertCallsEnded {
  ConnectionId connection = 0;
};

// Answers the ClientCheckRequested with this number.
struct ClientsChecked {
  std::uint64_t number = 0;
};

struct SendBackup {
  MachineId destination = 0;
  std::vector<Port> path;
  BackupBlock block;
};

}  // namespace plane_input

using PlaneInput =
    std::variant<ShardCommand, plane_input::BeginEpoch, plane_input::SetView,
                 plane_input::SetPlacement, plane_input::SetLinkRate, plane_input::SetLinkSession,
                 plane_input::ExpertReplyBody, plane_input::ExpertCallsEnded,
                 plane_input::ClientsChecked, plane_input::SendBackup>;

namespace plane_output {

struct ClientMessages {
  ConnectionId connection = 0;
  Bytes messages;
};

// The client has sent a malformed reply.
struct ClientRefused {
  ConnectionId connection = 0;
  std::string reason;
};

// Asks for the snapshots that result from the client input that is ready.
struct ClientCheckRequested {
  std::uint64_t number = 0;  // Consecutive, from 1.
};

struct EncodedResults {
  SourceId source;
  ResultBlock block;
};

struct BackupReceived {
  Epoch epoch = 0;
  MachineId sender = 0;
  BackupBlock block;
};

struct BackupDropped {
  Epoch epoch = 0;
  MachineId sender = 0;
  BackupDrop drop;
};

// The plane has stopped using its connection of this session.
struct LinkFailed {
  Port port = 0;
  std::uint32_t session = 0;
  LogLevel level = LogLevel::kDebug;
  std::string reason;
};

// Advisory, and periodic while the plane is busy.
struct Counters {
  std::array<InterfaceCounters, kPortCount> interfaces{};
  std::size_t open_token_count = 0;
  std::bitset<kPortCount> awaited_ports;  // As from Transport::TakeAwaitedPorts.
  std::vector<float> link_weights;        // Only from the root's first plane.
};

}  // namespace plane_output

using PlaneOutput =
    std::variant<ShardEvent, plane_output::ClientMessages, plane_output::ClientRefused,
                 plane_output::EncodedResults, plane_output::BackupReceived,
                 plane_output::BackupDropped, plane_output::LinkFailed, plane_output::Counters,
                 plane_output::ClientCheckRequested>;

}  // namespace hulmesh
