#include "dataplane/api/buffer_limit.h"

namespace hulmesh {
namespace {

// A renewal can cost several system calls, and a full buffer asks for each record.
constexpr Duration kRefusalTime = std::chrono::milliseconds(10);

}  // namespace

bool BufferLimit::RenewLimit(std::size_t used_bytes) {
  if (now_ < next_renewal_time_) return false;
  limit_bytes_ = memory_.ComputeBufferLimit(used_bytes * sharing_count_) / sharing_count_;
  expiry_time_ = now_ + MemoryAdmission::kCreditLifetime;
  if (used_bytes < limit_bytes_) return true;
  next_renewal_time_ = now_ + kRefusalTime;
  return false;
}

}  // namespace hulmesh
