#include "dataplane/api/memory_admission.h"

#include "base/chunk_pool.h"

namespace hulmesh {
namespace {

constexpr std::uint64_t kMaxCreditBytes = 16 << 20;
// Beside large batches, this much stays free for link queues, sums and storage buffers.
constexpr std::uint64_t kMaxMarginBytes = 32 << 20;

}  // namespace

std::optional<Failure> MemoryAdmission::CheckBytes(std::uint64_t byte_count,
                                                   std::uint64_t required_bytes,
                                                   std::uint64_t& credit_bytes,
                                                   std::string_view purpose) {
  if (byte_count <= credit_bytes) {
    credit_bytes -= byte_count;
    return std::nullopt;
  }
  std::uint64_t available_bytes = get_available_bytes_();
  if (required_bytes > available_bytes) {
    // The pools keep the row blocks of earlier steps. The second call releases all free ones.
    SharedChunkPool::ReleaseUnusedMemory();
    SharedChunkPool::ReleaseUnusedMemory();
    available_bytes = get_available_bytes_();
  }
  if (required_bytes > available_bytes) {
    credit_bytes = 0;
    return Failure{FailureCode::kNoCapacity,
                   fmt::format("rank={} needs {} bytes of memory for {}, but its node has {} "
                               "bytes available",
                               machine_, required_bytes, purpose, available_bytes)};
  }
  credit_bytes = std::min(kMaxCreditBytes, (available_bytes - required_bytes) / 2);
  return std::nullopt;
}

std::optional<Failure> MemoryReservation::AdmitBytes(std::uint64_t byte_count,
                                                     std::string_view purpose) {
  const std::lock_guard lock(admission_.mutex_);
  const std::uint64_t total_bytes = admission_.reserved_bytes_ + byte_count;
  margin_bytes_ = std::min(total_bytes, kMaxMarginBytes);
  std::optional<Failure> failure = admission_.CheckBytes(
      byte_count, total_bytes + margin_bytes_, admission_.admission_credit_bytes_, purpose);
  if (failure) {
    if (admission_.reserved_bytes_ > byte_count_) {
      failure->message += fmt::format("; other steps in flight account for {} bytes of that need",
                                      admission_.reserved_bytes_ - byte_count_);
    }
    return failure;
  }
  byte_count_ += byte_count;
  admission_.reserved_bytes_ = total_bytes;
  return std::nullopt;
}

// The reserved bytes do not count here: a limit on the address space has counted a batch already.
std::optional<Failure> MemoryReservation::UseBytes(std::uint64_t byte_count,
                                                   std::string_view purpose) {
  ReturnBytes(byte_count);
  const std::lock_guard lock(admission_.mutex_);
  return admission_.CheckBytes(byte_count, byte_count + margin_bytes_ / 2,
                               admission_.allocation_credit_bytes_, purpose);
}

void MemoryReservation::ReturnBytes(std::uint64_t byte_count) {
  const std::lock_guard lock(admission_.mutex_);
  byte_count = std::min(byte_count, byte_count_);
  byte_count_ -= byte_count;
  admission_.reserved_bytes_ -= byte_count;
}

}  // namespace hulmesh
