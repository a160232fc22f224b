#pragma once

#include <mutex>
#include <optional>

#include "client/library/memory_pool.h"
#include "protocol/client_messages.h"

namespace hulmesh::internal {

// Replies whose terms are written only when the shared memory has space for them, and so only once.
// The rows of the terms are borrowed until ShareRows or CopyRows. One thread may call CopyRows
// while another calls IsEmpty, GetPartBytes and WritePart.
class ReplyBatch {
 public:
  // `header` has the fields that all replies share.
  ReplyBatch(const ExpertReply& header, int hidden_size)
      : header_(header), hidden_size_(hidden_size) {}

  void AddReply(std::uint64_t request_id, SlotMask failed_slots = 0) {
    replies_.push_back({request_id, failed_slots});
  }
  // Adds a BF16 row to the latest reply: an expert's output, or without `weight` a term.
  void AddTerm(const std::uint8_t* row, std::optional<float> weight = std::nullopt) {
    ++replies_.back().term_count;
    terms_.push_back({row, weight});
  }

  [[nodiscard]] bool IsEmpty() const { return next_reply_ == replies_.size(); }
  [[nodiscard]] std::size_t GetByteCount() const { return terms_.size() * GetTermBytes(); }
  // Returns the size of the next replies: as many as `max_byte_count` holds, but at least one.
  [[nodiscard]] std::size_t GetPartBytes(std::size_t max_byte_count) const;
  // Encodes the next replies. `output` has a size from GetPartBytes, and `backlog_bytes` is as in
  // CopyToBacklog.
  void WritePart(std::span<std::uint8_t> output, std::size_t backlog_bytes);
  // `storage` owns all rows, and nobody changes them.
  void ShareRows(std::shared_ptr<void> storage) { storage_ = std::move(storage); }
  // Copies the unwritten rows to `storage`, which has GetByteCount bytes.
  void CopyRows(std::shared_ptr<void> storage);

 private:
  struct Reply {
    std::uint64_t request_id = 0;
    SlotMask failed_slots = 0;
    std::uint32_t term_count = 0;
  };
  struct Term {
    const std::uint8_t* row = nullptr;
    std::optional<float> weight;
  };

  [[nodiscard]] std::size_t GetTermBytes() const { return std::size_t{2} * hidden_size_; }

  const ExpertReply header_;
  const int hidden_size_;
  std::vector<Reply> replies_;
  std::size_t next_reply_ = 0;
  std::shared_ptr<void> storage_;
  std::mutex mutex_;  // Guards `next_term_`, and the changes of `terms_` in CopyRows.
  std::vector<Term> terms_;
  std::size_t next_term_ = 0;
};

// Its destruction copies the rows of `replies` that have not yet been written to the node.
class BorrowedTerms {
 public:
  BorrowedTerms(const std::shared_ptr<ReplyBatch>& replies, MemoryPool& pool)
      : replies_(replies), storage_(pool.AllocateSparse(replies->GetByteCount())) {}
  BorrowedTerms(const BorrowedTerms&) = delete;
  BorrowedTerms& operator=(const BorrowedTerms&) = delete;
  ~BorrowedTerms() {
    if (const auto replies = replies_.lock()) replies->CopyRows(std::move(storage_));
  }

 private:
  std::weak_ptr<ReplyBatch> replies_;
  std::shared_ptr<void> storage_;  // Allocated early, so that the destructor cannot fail.
};

}  // namespace hulmesh::internal
