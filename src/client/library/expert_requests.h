#pragma once

#include "client/library/group_description.h"

namespace hulmesh::internal {

// The ExpertRequests of one rank that wait for a call of the expert function. Not thread-safe.
class ExpertRequests {
 public:
  // One row for one expert.
  struct Slot {
    const std::uint8_t* row = nullptr;
    float weight = 0;
    std::uint16_t layer = 0;
    ExpertId expert = 0;
    std::uint8_t slot = 0;
    DispatchDtype dtype = DispatchDtype::kBf16;
  };
  struct Request {
    std::uint64_t request_id = 0;
    std::uint32_t slot_count = 0;
  };

  // Borrows the row of `request` until CopyBorrowedRows or GroupRows.
  void Add(const ExpertRequest& request);
  // Requires that neither object borrows rows.
  void Append(ExpertRequests other);
  void CopyBorrowedRows(const GroupDescription& group);
  // Copies a row for each slot into one buffer, sorted by layer, dtype and expert. Does nothing if
  // no request has been added since the previous call.
  void GroupRows(const GroupDescription& group);

  [[nodiscard]] std::span<const Request> GetRequests() const { return requests_; }
  // Those of all requests, in order.
  [[nodiscard]] std::span<const Slot> GetSlots() const { return slots_; }
  [[nodiscard]] std::size_t GetByteCount() const { return byte_count_; }
  // Returns std::nullopt unless all requests have the same one.
  [[nodiscard]] std::optional<std::uint64_t> GetModelHash() const { return model_hash_; }
  // After GroupRows: the index in GetSlots of each row of the buffer, and the buffer's owner.
  [[nodiscard]] std::span<const std::uint32_t> GetSlotIndexes() const { return slot_indexes_; }
  [[nodiscard]] const std::shared_ptr<void>& GetStorage() const { return storage_.front(); }

 private:
  std::vector<Request> requests_;
  std::optional<std::uint64_t> model_hash_;
  std::vector<Slot> slots_;
  std::vector<std::uint32_t> slot_indexes_;
  std::vector<std::shared_ptr<void>> storage_;
  std::size_t byte_count_ = 0;  // Of the rows of all slots.
  std::size_t owned_slot_count_ = 0;
  std::size_t borrowed_byte_count_ = 0;  // Of the rows of the requests after those slots.
};

}  // namespace hulmesh::internal
