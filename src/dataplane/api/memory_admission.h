#pragma once

#include <functional>
#include <mutex>
#include <optional>
#include <string_view>

#include "protocol/outcome.h"

namespace hulmesh {

// Refuses growth that would exhaust the node's memory. It asks for the available memory only when
// the growth since the last answer has used up a credit, so small steps cost no system call. This
// class and its reservations are thread-safe.
class MemoryAdmission {
 public:
  // `get_available_bytes` returns what this process can still allocate and use.
  MemoryAdmission(std::function<std::uint64_t()> get_available_bytes, MachineId machine)
      : get_available_bytes_(std::move(get_available_bytes)), machine_(machine) {}

 private:
  friend class MemoryReservation;

  // Checks that `required_bytes` are available, unless `credit_bytes` cover `byte_count`.
  [[nodiscard]] std::optional<Failure> CheckBytes(std::uint64_t byte_count,
                                                  std::uint64_t required_bytes,
                                                  std::uint64_t& credit_bytes,
                                                  std::string_view purpose);

  const std::function<std::uint64_t()> get_available_bytes_;
  const MachineId machine_;
  std::mutex mutex_;                  // Guards the following, and the fields of all reservations.
  std::uint64_t reserved_bytes_ = 0;  // Of all reservations.
  std::uint64_t admission_credit_bytes_ = 0;
  std::uint64_t allocation_credit_bytes_ = 0;
};

// Memory that is admitted but not yet allocated, which later admissions do not count as available.
// A failure names `purpose` and both numbers.
class MemoryReservation {
 public:
  explicit MemoryReservation(MemoryAdmission& admission) : admission_(admission) {}
  MemoryReservation(const MemoryReservation&) = delete;
  MemoryReservation& operator=(const MemoryReservation&) = delete;
  ~MemoryReservation() { ReturnAllBytes(); }

  [[nodiscard]] std::optional<Failure> AdmitBytes(std::uint64_t byte_count,
                                                  std::string_view purpose);
  // Returns bytes that are about to be allocated. Fails if unreserved growth, or the host's other
  // processes, have taken them meanwhile.
  [[nodiscard]] std::optional<Failure> UseBytes(std::uint64_t byte_count, std::string_view purpose);
  void ReturnBytes(std::uint64_t byte_count);
  void ReturnAllBytes() { ReturnBytes(UINT64_MAX); }

 private:
  MemoryAdmission& admission_;
  std::uint64_t byte_count_ = 0;
  std::uint64_t margin_bytes_ = 0;  // At its latest admission.
};

}  // namespace hulmesh
