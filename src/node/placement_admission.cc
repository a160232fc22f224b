#include "node/placement_admission.h"

namespace hulmesh {
namespace {

// The margin of all other admissions covers the copies of a smaller placement.
constexpr std::uint64_t kMinAdmittedRowBytes = 192 << 10;
// These are multiples of the size of a placement's rows. A member holds the log's entries, the
// stored rows, their index by expert, and lists of its own experts.
constexpr std::uint64_t kMemberChangeFactor = 8;
// Any member can become the root, which also holds the request and a copy of the registry.
constexpr std::uint64_t kRootChangeFactor = 20;
// An encoding that doubles as it grows, its message, and that message in link queues.
constexpr std::uint64_t kCopyFactor = 6;
// The request has normally ended long before. Otherwise its node or its client has.
constexpr Duration kReservationTime = std::chrono::seconds(60);

// Returns the size of `rows` after PadPlacementRows, which rejects more padding.
std::uint64_t CountRowBytes(const PlacementRows& rows) {
  std::size_t row_length = 0;
  std::size_t slot_count = 0;
  for (const std::vector<ExpertId>& row : rows) {
    row_length = std::max(row_length, row.size());
    slot_count += row.size();
  }
  return sizeof(ExpertId) *
         std::max(slot_count, std::min(rows.size() * row_length, kMaxPaddedSlotCount));
}

}  // namespace

void PlacementAdmission::AddRequest(ConnectionId connection, ApplyPlacementRequest request) {
  if (CountRowBytes(request.rows) < kMinAdmittedRowBytes)
    return control_.ForwardToRoot(connection, EncodeClientMessage(request));
  SendQueries(requests_.emplace_back(Request{connection, std::move(request)}));
}

std::optional<Failure> PlacementAdmission::AdmitComputation() {
  const PlacementRows& rows = state_.registry.placements.GetCurrent().placement->GetRows();
  const std::uint64_t row_bytes = CountRowBytes(rows) / rows.size() * state_.config.layer_count;
  if (row_bytes < kMinAdmittedRowBytes) return std::nullopt;
  return memory_.AdmitBesideSteps(kMemberChangeFactor * row_bytes, /*host_node_bytes=*/0,
                                  "the search for a placement");
}

std::optional<Failure> PlacementAdmission::AdmitCopy() {
  const std::uint64_t row_bytes =
      CountRowBytes(state_.registry.placements.GetCurrent().placement->GetRows());
  if (row_bytes < kMinAdmittedRowBytes) return std::nullopt;
  // It may use the reservation for snapshots.
  return MemoryReservation(memory_).UseBytes(kCopyFactor * row_bytes, "a copy of the placement");
}

void PlacementAdmission::SendMessage(MachineId destination, const Message& message) {
  transport_.SendUnicast(Channel::kControl, destination,
                         Encode(ControlMessageType::kPlacementMemory, message));
}

void PlacementAdmission::SendQueries(Request& request) {
  if (!state_.is_member) return;
  request.awaited_machines = state_.view.members;
  const Query query{request.message.request_id, CountRowBytes(request.message.rows)};
  for (const MachineId member : state_.view.members.ToVector()) SendMessage(member, query);
}

void PlacementAdmission::HandleMessage(MachineId sender, ByteView message) {
  const auto decoded = Decode<Message>(message);
  if (const auto* query = std::get_if<Query>(&decoded)) return HandleQuery(sender, *query);
  HandleReply(sender, std::get<Reply>(decoded));
}

void PlacementAdmission::HandleQuery(MachineId sender, const Query& query) {
  const auto [entry, is_new] = changes_.try_emplace(query.request_id, memory_);
  entry->second.expiry_time = now_ + kReservationTime;
  std::optional<Failure> failure;
  if (is_new) {
    // A change can use the reservation for snapshots.
    const std::uint64_t member_bytes = kMemberChangeFactor * query.row_bytes;
    const std::uint64_t root_bytes = kRootChangeFactor * query.row_bytes;
    const std::uint64_t byte_count =
        root_bytes - std::min(snapshot_bytes_, root_bytes - member_bytes);
    failure = memory_.AdmitBesideSteps(byte_count, member_bytes, "the new placement");
    entry->second.memory.SetBytes(byte_count);
    if (failure) changes_.erase(entry);
  }
  SendMessage(sender, Reply{query.request_id, failure ? failure->message : ""});
}

// Only the log can refuse a request, since another node may have forwarded an earlier attempt.
void PlacementAdmission::HandleReply(MachineId sender, const Reply& reply) {
  std::erase_if(requests_, [&](Request& request) {
    if (request.message.request_id != reply.request_id) return false;
    request.awaited_machines.Erase(sender);
    if (!reply.refusal.empty()) {
      request.message = {
          .request_id = reply.request_id,
          .timeout_milliseconds = request.message.timeout_milliseconds,
          .refusal = reply.refusal + "; raise its limit on memory, or use fewer slots"};
    } else if (!request.awaited_machines.IsEmpty()) {
      return false;
    }
    control_.ForwardToRoot(request.connection, EncodeClientMessage(request.message));
    return true;
  });
}

void PlacementAdmission::HandleConnectionClosed(ConnectionId connection) {
  std::erase_if(requests_,
                [&](const Request& request) { return request.connection == connection; });
}

void PlacementAdmission::HandleEpochBegin() {
  for (Request& request : requests_) SendQueries(request);
}

void PlacementAdmission::HandleRegistryChanged() {
  const PlacementTable& table = state_.registry.placements;
  if (std::exchange(change_position_, table.GetChangePosition()) == table.GetChangePosition())
    return;
  std::uint64_t row_bytes = 0;
  for (const VersionedPlacement* stored :
       {&table.GetCurrent(), table.FindPrepared(), table.FindRetiring()}) {
    if (stored != nullptr && stored->version != 0)
      row_bytes += CountRowBytes(stored->placement->GetRows());
  }
  snapshot_bytes_ = row_bytes < kMinAdmittedRowBytes ? 0 : kCopyFactor * row_bytes;
  snapshot_memory_.SetBytes(snapshot_bytes_);
}

void PlacementAdmission::Poll() {
  const PlacementTable& table = state_.registry.placements;
  std::erase_if(changes_, [&](const auto& entry) {
    return now_ >= entry.second.expiry_time || table.FindResult(entry.first) != nullptr ||
           (table.FindPrepared() != nullptr && table.GetPreparation().request_id == entry.first);
  });
}

}  // namespace hulmesh
