#pragma once

#include <array>
#include <functional>
#include <mutex>
#include <optional>
#include <string_view>

#include "protocol/outcome.h"
#include "topology/cluster_config.h"

namespace hulmesh {

// Returns the number of nodes on the host of `machine`.
[[nodiscard]] int CountHostNodes(const ClusterConfig& config, MachineId machine);

// The numbers of a refusal, for another machine. It is sent as it is.
struct MemoryShortage {
  std::uint64_t machine = 0;
  std::uint64_t required_bytes = 0;
  std::uint64_t available_bytes = 0;
};

// Refuses growth that would exhaust the node's memory. It asks for the available memory only when
// the growth since the last answer has used up a credit, so small steps cost no system call. This
// class and its reservations are thread-safe.
class MemoryAdmission {
 public:
  static constexpr Duration kCreditLifetime = std::chrono::seconds(1);
  static constexpr std::size_t kMinBufferBytes = 256 << 10;
  static constexpr std::uint64_t kBufferMarginBytes = 16 << 20;
  // No admission takes these. They are for the buffers' minima, and the next regions of the pools.
  static constexpr std::uint64_t kMinMarginBytes = 8 << 20;

  // `get_available_bytes` returns what this process can still allocate and use. `node_count` nodes
  // may draw on the same memory. `min_buffer_bytes` must be positive. `get_shared_bytes`, if set,
  // is like `get_available_bytes` without the limits that apply only to this process. No buffer
  // limit includes `buffer_margin_bytes` of them.
  MemoryAdmission(std::function<std::uint64_t()> get_available_bytes, MachineId machine,
                  int node_count = 1, std::size_t min_buffer_bytes = kMinBufferBytes,
                  std::function<std::uint64_t()> get_shared_bytes = {},
                  std::uint64_t buffer_margin_bytes = kBufferMarginBytes)
      : get_available_bytes_(std::move(get_available_bytes)),
        get_shared_bytes_(std::move(get_shared_bytes)),
        machine_(machine),
        node_count_(node_count),
        min_buffer_bytes_(min_buffer_bytes),
        buffer_margin_bytes_(buffer_margin_bytes) {}

  // Ends the credits once in each kCreditLifetime. Only one thread may call it.
  void ExpireCredits(Time now);
  // Fails unless `byte_count` fit beside the steps of the last 30 to 60 s, which
  // have precedence, and the memory that the nodes of the host share has `host_node_bytes` for each
  // of them.
  [[nodiscard]] std::optional<Failure> AdmitBesideSteps(std::uint64_t byte_count,
                                                        std::uint64_t host_node_bytes,
                                                        std::string_view purpose);
  // Returns the bytes that steps have reserved or used.
  [[nodiscard]] std::uint64_t GetStepBytes();
  // Raises every margin, for the pools of further threads.
  void AddMarginBytes(std::uint64_t byte_count) { added_margin_bytes_ += byte_count; }
  // `release` runs before a refusal, on any thread, and must not call this object.
  void SetReleaseCallback(std::function<void()> release);
  // These two are for a BufferLimit. The second returns the size up to which a buffer that now has
  // `used_bytes` may grow.
  [[nodiscard]] std::size_t GetMinBufferBytes() const { return min_buffer_bytes_; }
  [[nodiscard]] std::uint64_t ComputeBufferLimit(std::uint64_t used_bytes);

 private:
  friend class MemoryReservation;

  // Checks that `required_bytes` are available, unless `credit_bytes` cover `byte_count`. Memory
  // that other nodes can use must also have `peer_bytes` left.
  [[nodiscard]] std::optional<MemoryShortage> CheckBytes(std::uint64_t byte_count,
                                                         std::uint64_t required_bytes,
                                                         std::uint64_t peer_bytes,
                                                         std::uint64_t& credit_bytes);
  // Returns by how much one kind of use may grow until the next measurement.
  [[nodiscard]] std::uint64_t ComputeCredit(std::uint64_t spare_bytes) const;

  const std::function<std::uint64_t()> get_available_bytes_;
  const std::function<std::uint64_t()> get_shared_bytes_;
  const MachineId machine_;
  const int node_count_;
  const std::size_t min_buffer_bytes_;
  const std::uint64_t buffer_margin_bytes_;
  std::uint64_t added_margin_bytes_ = 0;  // Constant once another thread exists.
  Time expiry_time_{};
  Time peak_expiry_time_{};
  std::mutex mutex_;                  // Guards the following, and the fields of all reservations.
  std::uint64_t reserved_bytes_ = 0;  // Of all reservations.
  std::uint64_t admission_credit_bytes_ = 0;
  std::uint64_t allocation_credit_bytes_ = 0;
  std::uint64_t buffer_credit_bytes_ = 0;  // Smaller buffers need no measurement.
  std::uint64_t fixed_bytes_ = 0;          // Those of `reserved_bytes_` that no step has.
  std::uint64_t used_bytes_ = 0;  // That admitted steps have allocated, and no longer reserve.
  // These two have an element for this period, and one for the previous.
  std::array<std::uint64_t, 2> step_bytes_{};         // The most that steps have reserved and used.
  std::array<std::uint64_t, 2> peer_credit_bytes_{};  // The most that the other nodes have had.
  std::function<void()> release_;
};

// Memory that is admitted but not yet allocated, which later admissions do not count as available.
// A failure names `purpose` and both numbers.
class MemoryReservation {
 public:
  explicit MemoryReservation(MemoryAdmission& admission) : admission_(admission) {}
  MemoryReservation(const MemoryReservation&) = delete;
  MemoryReservation& operator=(const MemoryReservation&) = delete;
  ~MemoryReservation() { is_fixed_ ? SetBytes(0) : ReturnAllBytes(); }

  // `unchecked_bytes` of them will be allocated without UseBytes. No node sees the reservations of
  // another, so the memory that the nodes of the host share must have those for each of them.
  [[nodiscard]] std::optional<Failure> AdmitBytes(std::uint64_t byte_count,
                                                  std::string_view purpose,
                                                  std::uint64_t unchecked_bytes = 0);
  // Returns bytes that are about to be allocated. Fails if unreserved growth, or the host's other
  // processes, have taken them meanwhile.
  [[nodiscard]] std::optional<Failure> UseBytes(std::uint64_t byte_count, std::string_view purpose);
  // Reserves exactly `byte_count`, even if they are not available, for something other than a step.
  // Such a reservation takes no other call.
  void SetBytes(std::uint64_t byte_count);
  void ReturnBytes(std::uint64_t byte_count);
  void ReturnAllBytes();
  // Of the latest failure. Only for a reservation that one thread uses.
  [[nodiscard]] const MemoryShortage& GetShortage() const { return shortage_; }

 private:
  friend class MemoryAdmission;

  [[nodiscard]] std::optional<Failure> RecordShortage(const std::optional<MemoryShortage>& shortage,
                                                      std::string_view purpose);

  MemoryAdmission& admission_;
  std::uint64_t byte_count_ = 0;
  std::uint64_t used_bytes_ = 0;
  // Half of that of its latest admission, so that the admitted growth need not fail.
  std::uint64_t margin_bytes_ = MemoryAdmission::kMinMarginBytes;
  bool has_admission_ = false;
  bool is_fixed_ = false;  // By SetBytes.
  MemoryShortage shortage_;
};

}  // namespace hulmesh
