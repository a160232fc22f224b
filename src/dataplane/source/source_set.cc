#include "dataplane/source/source_set.h"

namespace hulmesh {
namespace {

// Returns the first entry of the job after that of `entry`.
template <typename Sources, typename Iterator>
Iterator SkipJob(Sources& sources, Iterator entry) {
  return sources.upper_bound({entry->first.job, UINT64_MAX});
}

}  // namespace

std::shared_ptr<SendWindow> SourceSet::OpenWindow(JobId job) const {
  const auto found = sources_.lower_bound({job, 0});
  return found != sources_.end() && found->first.job == job ? found->second->GetWindow()
                                                            : std::make_shared<SendWindow>();
}

void SourceSet::AddSource(const CallId& call, Source& source) {
  RemoveSource(call);
  sources_[call] = &source;
}

void SourceSet::RemoveSources(const CallId& first, const CallId& end) {
  for (Sources* sources : {&sources_, &retrying_sources_, &routing_sources_})
    sources->erase(sources->lower_bound(first), sources->lower_bound(end));
}

Source* SourceSet::FindSource(const CallId& call) const {
  const auto found = sources_.find(call);
  return found == sources_.end() ? nullptr : found->second;
}

StepProgress SourceSet::GetProgress() const {
  std::optional<StepProgress> first;
  for (auto entry = sources_.begin(); entry != sources_.end(); entry = SkipJob(sources_, entry)) {
    const std::optional<StepProgress> progress = entry->second->GetProgress();
    if (progress && (!first || progress->remaining_time < first->remaining_time)) first = progress;
  }
  return first.value_or(StepProgress{});
}

void SourceSet::HandleWokenCalls() {
  for (const CallId& call : context_.woken_calls) {
    Source* const source = FindSource(call);
    if (source == nullptr) continue;
    if (source->HasEnded()) {
      source->Close();
      RemoveSource(call);
      continue;
    }
    if (source->HasRetries()) retrying_sources_.emplace(call, source);
    if (source->HasNewTokens()) routing_sources_.emplace(call, source);
  }
  context_.woken_calls.clear();
}

void SourceSet::Poll() {
  HandleWokenCalls();
  for (auto entry = retrying_sources_.begin(); entry != retrying_sources_.end();) {
    entry->second->SendRetries();
    entry = entry->second->HasRetries() ? std::next(entry) : retrying_sources_.erase(entry);
  }
  for (auto entry = routing_sources_.begin(); entry != routing_sources_.end();) {
    Source& source = *entry->second;
    source.SendNewTokens();
    if (!source.HasNewTokens()) {
      entry = routing_sources_.erase(entry);
    } else if (source.GetNextSendTime() <= context_.now ||
               source.GetLaterCallsOpenTime() > context_.now) {
      entry = SkipJob(routing_sources_, entry);
    } else {
      ++entry;
    }
  }
  HandleWokenCalls();
}

Time SourceSet::GetNextDeadline() const {
  if (!context_.woken_calls.empty()) return context_.now;
  Time deadline = kNever;
  for (const auto& [call, source] : retrying_sources_)
    deadline = std::min(deadline, source->GetNextRetryTime());
  for (auto entry = routing_sources_.begin();
       entry != routing_sources_.end() && deadline > context_.now;) {
    deadline = std::min(deadline, entry->second->GetNextSendTime());
    const Time open_time = entry->second->GetLaterCallsOpenTime();
    if (open_time > context_.now) deadline = std::min(deadline, open_time);
    entry = open_time > context_.now ? SkipJob(routing_sources_, entry) : std::next(entry);
  }
  return deadline;
}

}  // namespace hulmesh
