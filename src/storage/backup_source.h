#pragma once

#include <map>
#include <optional>
#include <vector>

#include "storage/store_context.h"

namespace hulmesh {

// Writes this rank's results, streams them to its holders and collects their confirmations.
class BackupSource {
 public:
  BackupSource(StoreContext& context, std::uint64_t incarnation);

  // Voids all confirmations and asks the holders of the new epoch what they have.
  void BeginEpoch();
  void BeginResults(const CallId& key, std::uint32_t token_count);
  void AppendResult(const CallId& key, const TokenResult& result, const BackupPaths& paths);
  [[nodiscard]] std::optional<RankResult> GetConfirmedResult(const CallId& key) const;
  // Ends the attempt. A complete copy stays pending, since it may have been reported.
  void EndResults(const CallId& key);

  void HandleConfirmation(MachineId sender, const BackupConfirmation& confirmation);
  void HandleInventory(MachineId sender, const InventoryReply& inventory);

  // The holders learn of it with the next backup record or with SendReceipts.
  void MarkReceived(StepId step);
  void SendReceipts();

 private:
  struct Attempt {
    std::uint32_t id = 0;
    PendingCopy* copy = nullptr;  // nullptr for a rank without tokens.
    // The records before this offset were sent in earlier epochs.
    std::uint64_t epoch_start_offset = Segment::kFirstRecordOffset;
    std::array<std::optional<std::uint64_t>, kMaxCopyCount - 1> confirmed_digests;
  };

  [[nodiscard]] Attempt* FindAttempt(const CallId& key, std::uint32_t id);
  void SendRecord(std::size_t holder_index, const Segment& segment, const TokenResult& result,
                  std::span<const Port> path);

  StoreContext& context_;
  std::uint32_t next_attempt_id_;
  std::map<CallId, Attempt> attempts_;
  std::vector<MachineId> holders_;  // Without this machine.
  std::array<bool, kMaxCopyCount - 1> needs_receipt_{};
  Bytes message_buffer_;
};

}  // namespace hulmesh
