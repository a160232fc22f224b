#include "dataplane/api/memory_admission.h"

#include <malloc.h>

#include <algorithm>
#include <utility>

#include "base/chunk_pool.h"

namespace hulmesh {
namespace {

constexpr std::uint64_t kMaxCreditBytes = 16 << 20;
// Beside large batches, this much stays free for link queues, sums and storage buffers.
constexpr std::uint64_t kMaxMarginBytes = 32 << 20;
// A node has a credit for admissions, one for allocations, and one for each kind of buffer.
constexpr std::uint64_t kCreditsPerNode = 8;
constexpr Duration kStepPeakPeriod = std::chrono::seconds(30);

std::uint64_t ComputeMargin(std::uint64_t reserved_bytes) {
  return std::clamp(reserved_bytes, MemoryAdmission::kMinMarginBytes, kMaxMarginBytes);
}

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
  peer_credit_bytes_ = {0, peer_credit_bytes_[0]};
  if (now < peak_expiry_time_) return;
  peak_expiry_time_ = now + kStepPeakPeriod;
  step_bytes_ = {reserved_bytes_ - fixed_bytes_ + used_bytes_, step_bytes_[0]};
}

std::uint64_t MemoryAdmission::GetStepBytes() {
  const std::lock_guard lock(mutex_);
  return reserved_bytes_ - fixed_bytes_ + used_bytes_;
}

void MemoryAdmission::SetReleaseCallback(std::function<void()> release) {
  const std::lock_guard lock(mutex_);
  release_ = std::move(release);
}

std::optional<Failure> MemoryAdmission::AdmitBesideSteps(std::uint64_t byte_count,
                                                         std::uint64_t host_node_bytes,
                                                         std::string_view purpose) {
  const std::uint64_t host_bytes = node_count_ * host_node_bytes;
  if (const std::uint64_t shared_bytes = get_shared_bytes_ ? get_shared_bytes_() : UINT64_MAX;
      node_count_ > 1 && host_bytes > shared_bytes) {
    return Failure{FailureCode::kNoCapacity,
                   fmt::format("the {} nodes on the host of rank={} need {} bytes of memory for "
                               "{}, but have {} bytes available",
                               node_count_, machine_, host_bytes, purpose, shared_bytes)};
  }
  MemoryReservation reservation(*this);
  const std::lock_guard lock(mutex_);
  const std::uint64_t total_bytes = fixed_bytes_ + std::ranges::max(step_bytes_) + byte_count;
  std::uint64_t credit_bytes = 0;
  // The used bytes are missing from the available ones already.
  return reservation.RecordShortage(
      CheckBytes(byte_count, total_bytes - used_bytes_ + ComputeMargin(total_bytes),
                 /*peer_bytes=*/0, credit_bytes),
      fmt::format("{} and its recent steps", purpose));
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
      available_bytes -
      std::min(available_bytes, reserved_bytes_ + buffer_margin_bytes_ + added_margin_bytes_);
  buffer_credit_bytes_ = std::min(kMaxCreditBytes, ComputeCredit(spare_bytes));
  // A large buffer doubles, which keeps the measurements few.
  const std::uint64_t growth_bytes =
      std::max(buffer_credit_bytes_, std::min(used_bytes, ComputeCredit(spare_bytes)));
  return std::min(used_bytes + growth_bytes, spare_bytes / 2);
}

std::optional<MemoryShortage> MemoryAdmission::CheckBytes(std::uint64_t byte_count,
                                                          std::uint64_t required_bytes,
                                                          std::uint64_t peer_bytes,
                                                          std::uint64_t& credit_bytes) {
  if (byte_count <= credit_bytes) {
    credit_bytes -= byte_count;
    return std::nullopt;
  }
  required_bytes += added_margin_bytes_;
  std::uint64_t available_bytes = get_available_bytes_();
  const bool has_peer_space = required_bytes + peer_bytes > available_bytes && get_shared_bytes_ &&
                              required_bytes + peer_bytes <= get_shared_bytes_();
  if (!has_peer_space) required_bytes += peer_bytes;
  if (required_bytes > available_bytes) {
    // The pools keep the row blocks of earlier steps. The second call releases all free ones.
    SharedChunkPool::ReleaseUnusedMemory();
    SharedChunkPool::ReleaseUnusedMemory();
    if (release_) release_();
    malloc_trim(0);  // The host and the control groups count the free heap until then.
    available_bytes = get_available_bytes_();
  }
  if (required_bytes > available_bytes) {
    credit_bytes = 0;
    return MemoryShortage{machine_, required_bytes, available_bytes};
  }
  credit_bytes = std::min(kMaxCreditBytes, ComputeCredit(available_bytes - required_bytes));
  peer_credit_bytes_[0] = std::max(peer_credit_bytes_[0], (node_count_ - 1) * credit_bytes);
  return std::nullopt;
}

std::optional<Failure> MemoryReservation::AdmitBytes(std::uint64_t byte_count,
                                                     std::string_view purpose,
                                                     std::uint64_t unchecked_bytes) {
  const std::lock_guard lock(admission_.mutex_);
  const std::uint64_t total_bytes = admission_.reserved_bytes_ + byte_count;
  const std::uint64_t margin_bytes = ComputeMargin(total_bytes);
  margin_bytes_ = margin_bytes / 2;
  std::optional<Failure> failure =
      RecordShortage(admission_.CheckBytes(byte_count, total_bytes + margin_bytes,
                                           (admission_.node_count_ - 1) * unchecked_bytes,
                                           admission_.admission_credit_bytes_),
                     purpose);
  if (failure) {
    if (admission_.reserved_bytes_ > byte_count_) {
      failure->message +=
          fmt::format("; other steps in flight and the placement account for {} bytes of that need",
                      admission_.reserved_bytes_ - byte_count_);
    }
    return failure;
  }
  byte_count_ += byte_count;
  has_admission_ = true;
  admission_.reserved_bytes_ = total_bytes;
  admission_.step_bytes_[0] = std::max(
      admission_.step_bytes_[0], total_bytes - admission_.fixed_bytes_ + admission_.used_bytes_);
  return std::nullopt;
}

// The reserved bytes do not count here: a limit on the address space has counted a batch already.
std::optional<Failure> MemoryReservation::UseBytes(std::uint64_t byte_count,
                                                   std::string_view purpose) {
  const std::lock_guard lock(admission_.mutex_);
  const std::uint64_t used_bytes = std::min(byte_count, byte_count_);
  byte_count_ -= used_bytes;
  admission_.reserved_bytes_ -= used_bytes;
  used_bytes_ += used_bytes;
  admission_.used_bytes_ += used_bytes;
  return RecordShortage(
      admission_.CheckBytes(byte_count, byte_count + margin_bytes_,
                            has_admission_ ? std::ranges::max(admission_.peer_credit_bytes_) : 0,
                            admission_.allocation_credit_bytes_),
      purpose);
}

std::optional<Failure> MemoryReservation::RecordShortage(
    const std::optional<MemoryShortage>& shortage, std::string_view purpose) {
  if (!shortage) return std::nullopt;
  shortage_ = *shortage;
  return Failure{
      FailureCode::kNoCapacity,
      fmt::format("rank={} needs {} bytes of memory for {}, but its node has {} bytes "
                  "available",
                  shortage_.machine, shortage_.required_bytes, purpose, shortage_.available_bytes)};
}

void MemoryReservation::SetBytes(std::uint64_t byte_count) {
  const std::lock_guard lock(admission_.mutex_);
  is_fixed_ = true;
  const std::uint64_t added_bytes = byte_count - std::exchange(byte_count_, byte_count);  // Wraps.
  admission_.reserved_bytes_ += added_bytes;
  admission_.fixed_bytes_ += added_bytes;
}

void MemoryReservation::ReturnAllBytes() {
  const std::lock_guard lock(admission_.mutex_);
  admission_.reserved_bytes_ -= std::exchange(byte_count_, 0);
  admission_.used_bytes_ -= std::exchange(used_bytes_, 0);
}

void MemoryReservation::ReturnBytes(std::uint64_t byte_count) {
  const std::lock_guard lock(admission_.mutex_);
  byte_count = std::min(byte_count, byte_count_);
  byte_count_ -= byte_count;
  admission_.reserved_bytes_ -= byte_count;
}

}  // namespace hulmesh
