#pragma once

#include <map>
#include <vector>

#include "storage/copy_catalog.h"
#include "storage/result_store.h"
#include "storage/retention_ledger.h"
#include "storage/storage_messages.h"
#include "topology/copy_holders.h"

namespace hulmesh {

// The state that the roles of one result store share.
struct StoreContext {
  const ClusterConfig& config;
  MachineId machine;
  StorageHost& host;
  RetentionLedger ledger;
  CopyCatalog catalog;

  Epoch epoch = 0;  // 0 while this machine is not a member.
  MachineSet members;
  std::uint64_t base_step_count = 0;
  std::map<MachineId, std::vector<MachineId>> holder_cache;  // For the current epoch.

  // True for a member that has the outcomes of all earlier epochs.
  [[nodiscard]] bool IsCaughtUp() const {
    return epoch != 0 && host.GetDecidedStepCount() >= base_step_count;
  }
  [[nodiscard]] bool IsDecided(StepId step) const { return step < host.GetDecidedStepCount(); }

  // Requires a member.
  const std::vector<MachineId>& GetHolders(MachineId rank) {
    const auto [entry, is_new] = holder_cache.try_emplace(rank);
    if (is_new) entry->second = SelectCopyHolders(config, members, rank);
    return entry->second;
  }

  [[nodiscard]] Receipt MakeReceipt(MachineId rank) const {
    return {rank, ledger.GetReceivedSteps(rank)};
  }
  void ApplyReceipt(const Receipt& receipt) {
    Require<CorruptData>(receipt.rank < config.GetMachineCount(),
                         "receipt rank={} is outside [0, {})", receipt.rank,
                         config.GetMachineCount());
    ledger.MergeReceivedSteps(receipt.rank, receipt.steps);
    catalog.DropExpired(ledger);
  }

  template <typename Message>
  void SendMessage(MachineId destination, const Message& message,
                   StoragePriority priority = StoragePriority::kControl) {
    host.SendStorageMessage(destination, priority, {}, Encode(Message::kType, message));
  }
};

}  // namespace hulmesh
