#include "client/library/reply_batch.h"

#include "base/backlog_copy.h"
#include "numeric/partial_sum.h"
#include "protocol/message_head.h"

namespace hulmesh::internal {

std::size_t ReplyBatch::GetPartBytes(std::size_t max_byte_count) const {
  static const std::size_t kHeadBytes = EncodeMessageHead(ExpertReply{}, 0).size();
  std::size_t byte_count = 0;
  for (const Reply& reply : std::span(replies_).subspan(next_reply_)) {
    const std::size_t end = byte_count + kHeadBytes + reply.term_count * GetTermBytes();
    if (byte_count > 0 && end > max_byte_count) break;
    byte_count = end;
  }
  return byte_count;
}

void ReplyBatch::WritePart(std::span<std::uint8_t> output, std::size_t backlog_bytes) {
  const std::lock_guard lock(mutex_);
  const std::size_t term_bytes = GetTermBytes();
  ExpertReply header = header_;
  for (std::uint8_t* end = output.data(); end < output.data() + output.size();) {
    const Reply& reply = replies_[next_reply_++];
    header.request_id = reply.request_id;
    header.failed_slots = reply.failed_slots;
    end = CopyBytes(EncodeMessageHead(header, reply.term_count * term_bytes), end);
    for (const auto& [row, weight] : std::span(terms_).subspan(next_term_, reply.term_count)) {
      if (!weight) {
        CopyToBacklog({row, term_bytes}, end, backlog_bytes);
      } else if (backlog_bytes < kCachedBacklogBytes) {
        ComputeTerm(*weight, row, hidden_size_, end);
      } else {
        thread_local Bytes term;
        term.resize(term_bytes);
        ComputeTerm(*weight, row, hidden_size_, term.data());
        CopyToBacklog(term, end, backlog_bytes);
      }
      end += term_bytes;
    }
    next_term_ += reply.term_count;
  }
}

// It begins with the last row, so the rows that are written meanwhile need no copy.
void ReplyBatch::CopyRows(std::shared_ptr<void> storage) {
  storage_ = std::move(storage);
  auto* copy = static_cast<std::uint8_t*>(storage_.get());
  std::unique_lock lock(mutex_);
  for (std::size_t end = terms_.size(); end > next_term_; --end, copy += GetTermBytes()) {
    lock.unlock();
    std::memcpy(copy, terms_[end - 1].row, GetTermBytes());
    lock.lock();
    terms_[end - 1].row = copy;
  }
}

}  // namespace hulmesh::internal
