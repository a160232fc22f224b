#include "dataplane/api/memory_admission.h"

#include <malloc.h>

#include <algorithm>

#include "base/chunk_pool.h"

namespace hulmesh {
namespace {

constexpr std::uint64_t kMaxCreditBytes = 16 << 20;
// Beside large batches, this much stays free for link queues, sums and storage buffers.
constexpr std::uint64_t kMaxMarginBytes = 32 << 20;
// A node has a credit for admissions, one for allocations, and one for each kind of buffer.
constexpr std::uint64_t kCreditsPerNode = 8;

}  // namespace

int CountHostNodes(const ClusterConfig& config, MachineId machine) {
  if (config.host_indexes.empty()) return config.GetMachineCount();
  return static_cast<int>(std::ranges::count(config.host_indexes, config.host_indexes[machine]));
}

void MemoryAdmission::ExpireCredits(Time now) {
  if (now < expiry_time_) return;
  expiry_time_ = now + kCreditLifetime;
  const std::lock_guard lock(mutex_);
  admission_credit_bytes_ = allocation_credit_bytes_ = buffer_credit_bytes_ = 0;
}

std::uint64_t MemoryAdmission::ComputeCredit(std::uint64_t spare_bytes) const {
  return spare_bytes / kCreditsPerNode / node_count_;
}

// A buffer stays below half of what it leaves free, so the other kinds and the sources keep a part.
std::uint64_t MemoryAdmission::ComputeBufferLimit(std::uint64_t used_bytes) {
  const std::lock_guard lock(mutex_);
  if (used_bytes < buffer_credit_bytes_) return buffer_credit_bytes_;
  const std::uint64_t available_bytes = get_available_bytes_();
  const std::uint64_t spare_bytes =
      available_bytes - std::min(available_bytes, reserved_bytes_ + buffer_margin_bytes_);
  buffer_credit_bytes_ = std::min(kMaxCreditBytes, ComputeCredit(spare_bytes));
  // A large buffer doubles, which keeps the measurements few.
  const std::uint64_t growth_bytes =
      std::max(buffer_credit_bytes_, std::min(used_bytes, ComputeCredit(spare_bytes)));
  return std::min(used_bytes + growth_bytes, spare_bytes / 2);
}

std::optional<Failure> MemoryAdmission::CheckBytes(std::uint64_t byte_count,
                                                   std::uint64_t required_bytes,
                                                   std::uint64_t peer_bytes,
                                                   std::uint64_t& credit_bytes,
                                                   std::string_view purpose) {
  if (byte_count <= credit_bytes) {
    credit_bytes -= byte_count;
    return std::nullopt;
  }
  std::uint64_t available_bytes = get_available_bytes_();
  const bool has_peer_space = required_bytes + peer_bytes > available_bytes && get_shared_bytes_ &&
                              required_bytes + peer_bytes <= get_shared_bytes_();
  if (!has_peer_space) required_bytes += peer_bytes;
  if (required_bytes > available_bytes) {
    // The pools keep the row blocks of earlier steps. The second call releases all free ones.
    SharedChunkPool::ReleaseUnusedMemory();
    SharedChunkPool::ReleaseUnusedMemory();
    malloc_trim(0);  // The host and the control groups count the free heap until then.
    available_bytes = get_available_bytes_();
  }
  if (required_bytes > available_bytes) {
    credit_bytes = 0;
    return Failure{FailureCode::kNoCapacity,
                   fmt::format("rank={} needs {} bytes of memory for {}, but its node has {} "
                               "bytes available",
                               machine_, required_bytes, purpose, available_bytes)};
  }
  credit_bytes = std::min(kMaxCreditBytes, ComputeCredit(available_bytes - required_bytes));
  if (&credit_bytes == &admission_credit_bytes_)
    peer_credit_bytes_ = (node_count_ - 1) * credit_bytes;
  return std::nullopt;
}

std::optional<Failure> MemoryReservation::AdmitBytes(std::uint64_t byte_count,
                                                     std::string_view purpose) {
  const std::lock_guard lock(admission_.mutex_);
  const std::uint64_t total_bytes = admission_.reserved_bytes_ + byte_count;
  margin_bytes_ = std::min(total_bytes, kMaxMarginBytes);
  std::optional<Failure> failure =
      admission_.CheckBytes(byte_count, total_bytes + margin_bytes_, /*peer_bytes=*/0,
                            admission_.admission_credit_bytes_, purpose);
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
                               admission_.peer_credit_bytes_, admission_.allocation_credit_bytes_,
                               purpose);
}

void MemoryReservation::ReturnBytes(std::uint64_t byte_count) {
  const std::lock_guard lock(admission_.mutex_);
  byte_count = std::min(byte_count, byte_count_);
  byte_count_ -= byte_count;
  admission_.reserved_bytes_ -= byte_count;
}

}  // namespace hulmesh
