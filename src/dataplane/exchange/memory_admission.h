#pragma once

#include <optional>
#include <string_view>

#include "dataplane/exchange/exchange_host.h"
#include "protocol/outcome.h"

namespace hulmesh {

// Refuses growth that would exhaust the node's memory. It asks the host only when the growth since
// the last answer has used up a credit, so small steps cost no system call.
class MemoryAdmission {
 public:
  MemoryAdmission(ExchangeHost& host, MachineId machine) : host_(host), machine_(machine) {}

 private:
  friend class MemoryReservation;

  // Checks that `required_bytes` are available, unless `credit_bytes` cover `byte_count`.
  [[nodiscard]] std::optional<Failure> CheckBytes(std::uint64_t byte_count,
                                                  std::uint64_t required_bytes,
                                                  std::uint64_t& credit_bytes,
                                                  std::string_view purpose);

  ExchangeHost& host_;
  const MachineId machine_;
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
  void ReturnAllBytes() { ReturnBytes(byte_count_); }

 private:
  MemoryAdmission& admission_;
  std::uint64_t byte_count_ = 0;
  std::uint64_t margin_bytes_ = 0;  // At its latest admission.
};

}  // namespace hulmesh
