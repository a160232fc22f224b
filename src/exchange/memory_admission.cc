#include "exchange/memory_admission.h"

namespace hulmesh {
namespace {

constexpr std::uint64_t kMaxCreditBytes = 16 << 20;
// Beside a large batch, this much stays free for link queues, sums and storage buffers.
constexpr std::uint64_t kMaxMarginBytes = 64 << 20;

}  // namespace

std::optional<Failure> MemoryAdmission::AdmitBytes(std::uint64_t byte_count,
                                                   std::string_view purpose) {
  if (byte_count <= credit_bytes_) {
    credit_bytes_ -= byte_count;
    return std::nullopt;
  }
  const std::uint64_t required_bytes = byte_count + std::min(byte_count, kMaxMarginBytes);
  const std::uint64_t available_bytes = host_.GetAvailableMemory();
  if (required_bytes > available_bytes) {
    return Failure{FailureCode::kNoCapacity,
                   fmt::format("rank={} needs {} bytes of memory for {}, but its node has {} "
                               "bytes available",
                               machine_, required_bytes, purpose, available_bytes)};
  }
  credit_bytes_ = std::min(kMaxCreditBytes, (available_bytes - required_bytes) / 2);
  return std::nullopt;
}

}  // namespace hulmesh
