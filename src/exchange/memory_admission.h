#pragma once

#include <optional>
#include <string_view>

#include "exchange/exchange_host.h"
#include "protocol/outcome.h"

namespace hulmesh {

// Refuses growth that would exhaust the node's memory. It asks the host only when the growth since
// the last answer has used up a credit, so small steps cost no system call.
class MemoryAdmission {
 public:
  MemoryAdmission(ExchangeHost& host, MachineId machine) : host_(host), machine_(machine) {}

  // Returns a failure that names `purpose` and both numbers, unless `byte_count` more bytes fit.
  [[nodiscard]] std::optional<Failure> AdmitBytes(std::uint64_t byte_count,
                                                  std::string_view purpose);

 private:
  ExchangeHost& host_;
  const MachineId machine_;
  std::uint64_t credit_bytes_ = 0;
};

}  // namespace hulmesh
