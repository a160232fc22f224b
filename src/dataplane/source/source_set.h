#pragma once

#include <map>

#include "dataplane/source/source.h"

namespace hulmesh {

// The sources of one shard that are not over. Each job's sources send oldest first. A round visits
// none that only waits for answers, and of those that wait for their job's window only the first.
class SourceSet {
 public:
  using Sources = std::map<CallId, Source*>;

  explicit SourceSet(ShardContext& context) : context_(context) {}

  // Returns the window that a new source of `job` shares with the others.
  [[nodiscard]] std::shared_ptr<SendWindow> OpenWindow(JobId job) const;
  void AddSource(const CallId& call, Source& source);
  // Must precede the destruction of the sources of the calls in [first, end).
  void RemoveSources(const CallId& first, const CallId& end);
  void RemoveSource(const CallId& call) { RemoveSources(call, {call.job, call.index + 1}); }

  [[nodiscard]] const Sources& GetSources() const { return sources_; }
  [[nodiscard]] Source* FindSource(const CallId& call) const;
  // Returns the progress of the job whose oldest step is closest to its end.
  [[nodiscard]] StepProgress GetProgress() const;

  void Poll();
  [[nodiscard]] Time GetNextDeadline() const;

 private:
  void HandleWokenCalls();

  ShardContext& context_;
  Sources sources_;
  Sources retrying_sources_;  // Those with scheduled tokens.
  Sources routing_sources_;   // Those whose router has tokens left.
};

}  // namespace hulmesh
