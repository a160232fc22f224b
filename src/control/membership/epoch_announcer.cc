#include "control/membership/epoch_announcer.h"

#include <utility>

#include "base/hash.h"

namespace hulmesh {

void EpochAnnouncer::HandleEpochBegin(const EpochRecord& previous_record) {
  delta_ = {.record = record_, .hash = HashBytes(Encode(record_))};
  delta_.record.machines = {};
  has_delta_ = previous_record.epoch != 0 && previous_record.epoch + 1 == record_.epoch;
  for (MachineId machine = 0; has_delta_ && machine < record_.machines.size(); ++machine) {
    if (record_.machines[machine] != previous_record.machines[machine])
      delta_.changes.push_back({machine, record_.machines[machine]});
  }
  for (Neighbor& neighbor : neighbors_) {
    if (neighbor.unadopted_record.epoch <= record_.epoch) neighbor.unadopted_record = {};
  }
}

void EpochAnnouncer::HandleNeighborHash(Port port, std::uint64_t hash) {
  if (hash == GetHash()) neighbors_[port].epoch = std::max(neighbors_[port].epoch, record_.epoch);
}

const EpochRecord* EpochAnnouncer::HandleAnnouncement(Port port, EpochAnnouncement announcement) {
  Neighbor& neighbor = neighbors_[port];
  EpochRecord& record = announcement.record;
  neighbor.epoch = std::max(neighbor.epoch, record.epoch);
  if (record.epoch <= record_.epoch) return nullptr;
  if (record.machines.empty()) {
    std::vector<MemberRecord> machines =
        (record.epoch == record_.epoch + 1 ? record_ : neighbor.unadopted_record).machines;
    for (const auto& [machine, member] : announcement.changes) {
      if (machine < machines.size()) machines[machine] = member;
    }
    record.machines = std::move(machines);
  }
  Require<CorruptData>(HashBytes(Encode(record)) == announcement.hash,
                       "the announcement of epoch={} fails its hash", record.epoch);
  return &(neighbor.unadopted_record = std::move(record));
}

Bytes EpochAnnouncer::TakeAnnouncement(Port port) {
  Epoch& neighbor_epoch = neighbors_[port].epoch;
  if (neighbor_epoch >= record_.epoch) return {};
  if (std::exchange(neighbor_epoch, record_.epoch) + 1 == record_.epoch && has_delta_)
    return EncodeControlMessage(delta_);
  return EncodeControlMessage(EpochAnnouncement{.record = record_, .hash = GetHash()});
}

}  // namespace hulmesh
