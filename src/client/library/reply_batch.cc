#include "client/library/reply_batch.h"

#include "numeric/partial_sum.h"

namespace hulmesh::internal {
namespace {

constexpr std::size_t kFlushBytes = 512 << 10;

}  // namespace

void ReplyBatch::AppendReplies(MessageStream& stream) {
  const std::size_t term_bytes = GetTermBytes();
  for (std::size_t byte_count = 0; !IsEmpty() && !stream.HasOutput() && byte_count < kFlushBytes;
       requests_ = requests_.subspan(1)) {
    const auto [request_id, slot_count] = requests_.front();
    ExpertReply reply = header_;
    reply.request_id = request_id;
    for (std::size_t slot = 0; slot < slot_count; ++slot) {
      if (outputs_[slot] == nullptr) reply.failed_slots |= SlotMask{1} << slots_[slot].slot;
    }
    const std::size_t term_count = reply.failed_slots != 0 ? 0 : slot_count;
    stream.AppendHeader(reply, term_count * term_bytes);
    for (std::size_t slot = 0; slot < term_count; ++slot) {
      ComputeTerm(slots_[slot].weight, outputs_[slot], hidden_size_,
                  stream.AppendSpace(term_bytes));
    }
    slots_ = slots_.subspan(slot_count);
    outputs_ = outputs_.subspan(slot_count);
    byte_count += term_count * term_bytes;
  }
}

void ReplyBatch::CopyBorrowedData(std::shared_ptr<void> output_storage, MemoryPool& pool) {
  auto data = std::make_unique<OwnedData>(OwnedData{{requests_.begin(), requests_.end()},
                                                    {slots_.begin(), slots_.end()},
                                                    {outputs_.begin(), outputs_.end()},
                                                    std::move(output_storage)});
  if (data->output_storage == nullptr) {
    data->output_storage = pool.Allocate(outputs_.size() * GetTermBytes());
    auto* copy = static_cast<std::uint8_t*>(data->output_storage.get());
    for (const std::uint8_t*& output : data->outputs) {
      if (output == nullptr) continue;
      std::memcpy(copy, output, GetTermBytes());
      output = std::exchange(copy, copy + GetTermBytes());
    }
  }
  requests_ = data->requests;
  slots_ = data->slots;
  outputs_ = data->outputs;
  owned_data_ = std::move(data);
}

}  // namespace hulmesh::internal
