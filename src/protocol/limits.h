#pragma once

#include <chrono>
#include <cstddef>
#include <string_view>

#include "base/types.h"
#include "topology/cluster_config.h"

// The limits and timeouts on which several components must agree.
namespace hulmesh {

// Undecided calls of one job at one node. Rejected and cancelled calls can exceed the window.
inline constexpr std::size_t kMaxOpenCallCount = std::size_t{2} * kMaxWindow;
static_assert(kMaxWindow >= kMaxLayerCount, "a window must be able to hold a whole pass");

// Jobs that the log records at once. Above it, a new job ends the oldest one without a live client.
// A model's process has a job of its own, and another one while it fixes the placement.
inline constexpr std::size_t kMaxJobCount = std::size_t{4} * kMaxMachineCount;

// Of a failure's message, a model id and the description of a process.
inline constexpr std::size_t kMaxTextBytes = 1024;
// The clients that have the rank of one machine.
inline constexpr std::size_t kMaxClientCount = 256;

// The direct requests that a node serves at a time.
inline constexpr std::size_t kMaxServedDirectRequestCount = 64;

// With less free space, the status reports a disk.
inline constexpr std::uint64_t kLowDiskBytes = 256 << 20;

// A link or a client that is silent for this long, plus an allowance for delays, has failed.
inline constexpr Duration kSilenceTimeout = std::chrono::milliseconds(700);
// A process that shows that it runs, but sends no message for this long, has hung.
inline constexpr Duration kHangTimeout = std::chrono::seconds(30);
// Waits for a CPU of up to this time are normal at full load.
inline constexpr Duration kNormalSchedulingDelay = std::chrono::milliseconds(100);
// A client that serves experts or has peers writes to each connection at least this often.
inline constexpr Duration kClientHeartbeatInterval = std::chrono::milliseconds(150);
static_assert(kSilenceTimeout > 4 * kClientHeartbeatInterval);

// An event loop ignores its sockets for this long at most, so a link's kernel queue must cover it.
inline constexpr Duration kMaxBatchingDelay = std::chrono::milliseconds(20);
// A status may rest on observations of this age.
inline constexpr Duration kMaxStatusAge = std::chrono::seconds(1);
// Receipts, counts and step summaries that arise within this time share a message.
inline constexpr Duration kNoticeInterval = std::chrono::milliseconds(100);
// The root delays a write that is not urgent by this much at most, so that later ones share it. A
// commit costs etcd, every disk and every node the same CPU time, however many calls it covers.
// Measurements: journal/pipelined-layers.md.
inline constexpr Duration kMaxCommitDelay = std::chrono::milliseconds(300);

// The Skip::next_index of a joining client, whose timeout takes effect only if all of its peers are
// paused.
inline constexpr CallIndex kJoinerSkipIndex = 0;
// The Combine::timeout_milliseconds of a client that has discarded the call and polls for its
// outcome. The call gets no timeout, and fails only if one of its clients is paused now.
inline constexpr std::uint32_t kPollCombineTimeout = 0;

// A client that has lost its node reconnects within this time once the node serves again.
inline constexpr Duration kReconnectTimeout = std::chrono::seconds(1);
// A new job waits this long for a worker of an expert that no other worker serves.
inline constexpr Duration kWorkerStartTimeout = std::chrono::seconds(3);

}  // namespace hulmesh
