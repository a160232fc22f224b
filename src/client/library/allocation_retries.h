#pragma once

namespace hulmesh::internal {

// Selects, for its lifetime, whether a failed `new` of the calling thread is repeated for 30 s
// before it throws. The client's own threads have no caller to whom they could report a failure,
// and the program's other threads may use up a resource limit for a moment. Without this object, a
// thread behaves as with the program's own new-handler.
class AllocationRetries {
 public:
  explicit AllocationRetries(bool is_enabled);
  AllocationRetries(const AllocationRetries&) = delete;
  AllocationRetries& operator=(const AllocationRetries&) = delete;
  ~AllocationRetries();

 private:
  bool was_enabled_;
};

}  // namespace hulmesh::internal
