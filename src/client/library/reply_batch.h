#pragma once

#include "client/library/expert_requests.h"
#include "client/library/message_stream.h"

namespace hulmesh::internal {

// The replies to some ExpertRequests. Their terms are computed from the experts' outputs only when
// the shared memory has space for them, so they are written once. Not thread-safe.
class ReplyBatch {
 public:
  // Borrows its arguments until CopyBorrowedData. `outputs` has a row of `hidden_size` BF16 values
  // for each slot of `requests`, or null if the expert failed. `header` has the fields that all
  // replies share.
  ReplyBatch(const ExpertRequests& requests, std::span<const std::uint8_t* const> outputs,
             const ExpertReply& header, int hidden_size)
      : requests_(requests.GetRequests()),
        slots_(requests.GetSlots()),
        outputs_(outputs),
        header_(header),
        hidden_size_(hidden_size) {}

  [[nodiscard]] bool IsEmpty() const { return requests_.empty(); }
  // Appends replies until `stream` has output that does not fit, or enough for the node to read
  // while more is written.
  void AppendReplies(MessageStream& stream);
  // Copies what the remaining replies need, except that it shares the output rows if
  // `output_storage` owns them. Their owner must then not change them.
  void CopyBorrowedData(std::shared_ptr<void> output_storage, MemoryPool& pool);

 private:
  struct OwnedData {
    std::vector<ExpertRequests::Request> requests;
    std::vector<ExpertRequests::Slot> slots;
    std::vector<const std::uint8_t*> outputs;
    std::shared_ptr<void> output_storage;
  };

  [[nodiscard]] std::size_t GetTermBytes() const { return std::size_t{2} * hidden_size_; }

  // These three are those of the remaining replies.
  std::span<const ExpertRequests::Request> requests_;
  std::span<const ExpertRequests::Slot> slots_;
  std::span<const std::uint8_t* const> outputs_;
  ExpertReply header_;
  int hidden_size_;
  std::unique_ptr<OwnedData> owned_data_;
};

}  // namespace hulmesh::internal
