#pragma once

#include <utility>
#include <vector>

#include "control/registry/registry.h"

namespace hulmesh {

// The root's next log entries, and the state that follows from all entries proposed in this epoch.
// Each of them is recorded, or else the epoch ends.
class LogProposal {
 public:
  explicit LogProposal(Registry registry) : registry_(std::move(registry)) {}

  // The positions in it omit the entries of other proposers. AddEntry invalidates its pointers.
  [[nodiscard]] const Registry& GetState() const { return registry_; }
  void AddEntry(LogEntry entry) { registry_.ApplyEntry(entries_.emplace_back(std::move(entry))); }
  [[nodiscard]] std::vector<LogEntry> TakeEntries() { return std::exchange(entries_, {}); }

 private:
  Registry registry_;
  std::vector<LogEntry> entries_;
};

}  // namespace hulmesh
