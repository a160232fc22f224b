#pragma once

#include <mutex>

#include "client/library/group_description.h"

namespace hulmesh::internal {

// A batch for the experts consists of sets of requests with about this many bytes of rows.
inline constexpr std::size_t kRequestSetBytes = 64 << 10;

// The rows of some requests. They stay in the connection's shared memory until a thread is about to
// run their experts, or the node needs the space. Thread-safe, except for AddRow.
class RequestRows {
 public:
  // `owner` keeps the rows valid. Without one, Evict must precede the end of their validity.
  // The slots count against `budget` and `job_slot_count` until the destruction.
  RequestRows(std::shared_ptr<const void> owner, std::shared_ptr<RequestBudget> budget,
              std::shared_ptr<RequestBudget::SlotCount> job_slot_count)
      : budget_(std::move(budget)),
        job_slot_count_(std::move(job_slot_count)),
        owner_(std::move(owner)) {}
  RequestRows(const RequestRows&) = delete;
  RequestRows& operator=(const RequestRows&) = delete;
  ~RequestRows() { budget_->RemoveSlots(*job_slot_count_, slot_count_); }

  void AddRow(ByteView row, std::size_t slot_count);
  // Moves the rows into memory of `pool`.
  void Evict(MemoryPool& pool);
  // Copies each slot's row to its destination, and frees the rows. Returns the unused destinations.
  [[nodiscard]] std::span<std::uint8_t* const> MoveRows(
      std::span<std::uint8_t* const> destinations);

 private:
  const std::shared_ptr<RequestBudget> budget_;
  const std::shared_ptr<RequestBudget::SlotCount> job_slot_count_;
  std::size_t slot_count_ = 0;
  std::mutex mutex_;
  std::shared_ptr<const void> owner_;
  std::vector<ByteView> rows_;  // One for each slot.
};

// The ExpertRequests of one rank that wait for a call of the expert function. Not thread-safe.
class ExpertRequests {
 public:
  // One row for one expert.
  struct Slot {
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

  ExpertRequests() = default;
  explicit ExpertRequests(std::shared_ptr<RequestRows> rows) : row_sets_{std::move(rows)} {}

  // Requires the second constructor, and that the owner of its `rows` has the row of `request`.
  void Add(const ExpertRequest& request);
  void Append(ExpertRequests other);
  // Returns whether `other`, of the same job, fits this set and would be scheduled like it.
  [[nodiscard]] bool CanJoinSet(const ExpertRequests& other) const {
    return byte_count_ + other.byte_count_ <= kRequestSetBytes && GetLayer() == other.GetLayer() &&
           model_hash_ == other.model_hash_;
  }
  // Moves a row for each slot to `buffer`, sorted by layer, dtype and expert. Returns the index in
  // GetSlots of each of those rows.
  [[nodiscard]] std::vector<std::uint32_t> GroupRows(const ClusterSettings& settings,
                                                     std::uint8_t* buffer);

  [[nodiscard]] std::span<const Request> GetRequests() const { return requests_; }
  // Those of all requests, in order.
  [[nodiscard]] std::span<const Slot> GetSlots() const { return slots_; }
  // Of the rows of all slots.
  [[nodiscard]] std::size_t GetByteCount() const { return byte_count_; }
  // These three are those of the first request.
  [[nodiscard]] int GetLayer() const { return slots_.empty() ? 0 : slots_.front().layer; }
  [[nodiscard]] JobId GetJob() const { return job_; }
  [[nodiscard]] bool HasHighPriority() const { return has_high_priority_; }
  // Returns std::nullopt unless all requests have the same one.
  [[nodiscard]] std::optional<std::uint64_t> GetModelHash() const { return model_hash_; }

 private:
  std::vector<Request> requests_;
  JobId job_ = 0;
  bool has_high_priority_ = false;
  std::optional<std::uint64_t> model_hash_;
  std::vector<Slot> slots_;
  std::vector<std::shared_ptr<RequestRows>> row_sets_;
  std::size_t byte_count_ = 0;
};

}  // namespace hulmesh::internal
