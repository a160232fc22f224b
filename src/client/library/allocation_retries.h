#pragma once

namespace hulmesh::internal {

// Selects, for its lifetime, whether a failed `new` of the calling thread frees the emergency
// reserve and is then repeated for 30 s before it throws. The client's own threads have no caller
// to whom they could report a failure, and a session must not be left half changed. Without this
// object, a thread behaves as with the program's own new-handler.
class AllocationRetries {
 public:
  explicit AllocationRetries(bool is_enabled);
  AllocationRetries(const AllocationRetries&) = delete;
  AllocationRetries& operator=(const AllocationRetries&) = delete;
  ~AllocationRetries();

 private:
  bool was_enabled_;
};

// Returns whether the process has its emergency reserve, which counts against resource limits but
// uses no page. It lets a call finish although the caller itself has used up such a limit.
[[nodiscard]] bool RestoreEmergencyReserve();

}  // namespace hulmesh::internal
