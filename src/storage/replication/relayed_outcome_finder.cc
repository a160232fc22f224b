#include "storage/replication/relayed_outcome_finder.h"

namespace hulmesh {
namespace {

constexpr Duration kRelayDelay = std::chrono::milliseconds(500);

}  // namespace

void RelayedOutcomeFinder::EndEpoch() {
  for (auto& [id, lookup] : lookups_) {
    if (lookup.relay_time == kNever) lookup.relay_time = {};
  }
}

void RelayedOutcomeFinder::HandleRequest(MachineId sender, const LookupRequest& request) {
  FindLocally(request.key, [this, sender, id = request.lookup_id,
                            epoch = peers_.GetEpoch()](const Outcome* outcome) {
    // In another epoch, the id may be that of another process.
    if (epoch != peers_.GetEpoch()) return;
    peers_.SendBackupMessage(
        sender, LookupReply{id, outcome != nullptr ? std::optional(*outcome) : std::nullopt});
  });
}

void RelayedOutcomeFinder::HandleReply(const LookupReply& reply) {
  EndLookup(reply.lookup_id, reply.outcome ? &*reply.outcome : nullptr);
}

void RelayedOutcomeFinder::Poll(Time now) {
  for (auto& [id, lookup] : lookups_) {
    if (lookup.relay_time == Time{}) lookup.relay_time = now + kRelayDelay;
    if (now < lookup.relay_time) continue;
    lookup.relay_time = kNever;
    if (peers_.GetRoot() != peers_.GetMachine()) {
      peers_.SendBackupMessage(peers_.GetRoot(), LookupRequest{id, lookup.key});
    }
  }
}

Time RelayedOutcomeFinder::GetNextDeadline() const {
  Time deadline = kNever;
  for (const auto& [id, lookup] : lookups_) deadline = std::min(deadline, lookup.relay_time);
  return deadline;
}

void RelayedOutcomeFinder::StartLookup(Key key, Handler handler) {
  lookups_[++lookup_id_] = {key, std::move(handler)};
  FindLocally(key, std::bind_front(&RelayedOutcomeFinder::EndLookup, this, lookup_id_));
}

void RelayedOutcomeFinder::FindLocally(const Key& key, const Handler& handler) {
  std::visit([&](const auto& content) { local_finder_.FindOutcome(content, handler); }, key);
}

void RelayedOutcomeFinder::EndLookup(std::uint64_t lookup_id, const Outcome* outcome) {
  const auto entry = lookups_.extract(lookup_id);
  if (!entry.empty()) entry.mapped().handler(outcome);
}

}  // namespace hulmesh
