#pragma once

#include "base/interface_counters.h"
#include "dataplane/transport/frame.h"
#include "dataplane/transport/link_counters.h"

namespace hulmesh {

// The state machine behind one connection on each port: a Node, or one of its ShardPlanes.
class LinkEndpoint {
 public:
  virtual ~LinkEndpoint() = default;

  // The driver has lost the port's connection.
  virtual void HandleLinkDown(Port port, Time now) = 0;
  // Consumes the whole frames at the start of `bytes` and returns their size. The driver passes the
  // rest again with the next bytes; it is smaller than kMaxFrameBytes.
  [[nodiscard]] virtual std::size_t HandleLinkBytes(Port port, ByteView bytes, Time now) = 0;
  // Returns the bytes that wait for the connection; 0 means that FillFrame would produce nothing.
  [[nodiscard]] virtual std::size_t GetQueuedBytes(Port port) const = 0;
  // Returns whether the next frame starts with a record that must not wait for a batch.
  [[nodiscard]] virtual bool HasUrgentRecord(Port port) const = 0;
  // Returns the share of an emulated wire that the next frame's job gets, as a multiple of that of
  // all planes. It is 0 for a plane and for a repair, which only compete for the rest.
  [[nodiscard]] virtual int GetWireWeight(Port /*port*/) const { return 0; }
  // Returns one frame, valid until any endpoint is called on this thread, or none for an empty
  // queue. The frame holds at least one record and exceeds `budget_bytes` by at most one record.
  [[nodiscard]] virtual Frame FillFrame(Port port, std::size_t budget_bytes, Time now) = 0;
  // Says whether the next frames will be sent without a copy. Their bytes are then queued outside
  // this processor's cache. Affects only speed.
  virtual void SetCacheBypass(Port port, bool bypasses_cache) = 0;
  // True if an emulated wire whose latency holds `byte_count` may take a further frame.
  [[nodiscard]] virtual bool HasWireMemory(std::size_t byte_count) = 0;
  // Queues a record of `size` bytes that the neighbor ignores, to measure the link.
  virtual void SendPadding(Port port, std::size_t size) = 0;
  // Takes the counters of this endpoint's frames after a transmission. Not called for unlimited
  // links.
  virtual void HandleInterfaceCounters(Port port, const InterfaceCounters& counters) = 0;
  // Counts only this endpoint's frames.
  [[nodiscard]] virtual LinkByteCounts GetLinkByteCounts(Port port) const = 0;
};

}  // namespace hulmesh
