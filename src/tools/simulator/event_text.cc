#include "tools/simulator/event_text.h"

#include <fmt/format.h>

namespace hulmesh {
namespace {

std::string Describe(const MachineRanges& ranks) { return ranks.ToSet().ToString(); }

std::string Describe(const CallId& call) {
  return fmt::format("job={} index={}", call.job, call.index);
}

std::string Describe(const Failure& failure) {
  return fmt::format("code={} ({})", static_cast<int>(failure.code), failure.message);
}

struct EntryDescriber {
  std::string operator()(const EpochRecord& record) const {
    return fmt::format("epoch={} root={} members={}", record.epoch, record.root,
                       record.GetMembers().ToString());
  }
  std::string operator()(const CallDecided& entry) const {
    const Outcome& outcome = entry.outcome;
    return fmt::format("step={} {}: {}", outcome.step, Describe(outcome.call),
                       outcome.failure
                           ? fmt::format("failed, is_consequence={} {}", entry.is_consequence,
                                         Describe(*outcome.failure))
                           : fmt::format("committed, ranks={} refused_count={}",
                                         Describe(outcome.ranks), outcome.totals.refused_count));
  }
  std::string operator()(const JobCreated& entry) const {
    return fmt::format("JobCreated job={} world={}", entry.job, Describe(entry.world));
  }
  std::string operator()(const ClientAttached& entry) const {
    return fmt::format("ClientAttached job={} {} number={} ranks={} is_joining={} next_index={}",
                       entry.job, entry.client.process, entry.attach_number,
                       Describe(entry.connected_ranks), entry.is_joining, entry.next_index);
  }
  std::string operator()(const RanksLost& entry) const {
    return fmt::format("RanksLost job={} ranks={} end_index={} used_end_index={} has_left={}",
                       entry.job, Describe(entry.ranks), entry.end_index, entry.used_end_index,
                       entry.has_client_left);
  }
  std::string operator()(const JobStarted& entry) const {
    return fmt::format("JobStarted job={} model_id={}", entry.job, entry.model_id);
  }
  std::string operator()(const CallRejected& entry) const {
    return fmt::format("CallRejected {} {}", Describe(entry.call), Describe(entry.failure));
  }
  std::string operator()(const JobEnded& entry) const {
    return fmt::format("JobEnded job={}", entry.job);
  }
  std::string operator()(const WorkersDetached& entry) const {
    return fmt::format("WorkersDetached machines={}", Describe(entry.machines));
  }
  std::string operator()(const ServingTimeAdvanced& entry) const {
    return fmt::format("ServingTimeAdvanced milliseconds={}", entry.milliseconds);
  }
  std::string operator()(const PlacementPrepared& /*entry*/) const { return "PlacementPrepared"; }
  std::string operator()(const PlacementSwitched& /*entry*/) const { return "PlacementSwitched"; }
  std::string operator()(const PlacementRetired& /*entry*/) const { return "PlacementRetired"; }
  std::string operator()(const PlacementAbandoned& entry) const {
    return "PlacementAbandoned " + entry.error;
  }
  template <typename Entry>
  std::string operator()(const Entry& /*entry*/) const {
    return fmt::format("an entry of type {}", type_index);
  }

  std::size_t type_index = 0;
};

std::string DescribeAttachment(const ClientMessageView& message) {
  switch (message.type) {
    case Hello::kType:
      return "Hello";
    case Welcome::kType:
      return "Welcome";
    case Leave::kType:
      return "Leave";
    case Attach::kType: {
      const auto attach = Decode<Attach>(message.body);
      return fmt::format("Attach number={} job={} ranks={} next_index={}", attach.attach_number,
                         attach.job, Describe(attach.connected_ranks), attach.next_index);
    }
    case AttachReply::kType: {
      const auto reply = Decode<AttachReply>(message.body);
      return fmt::format("AttachReply number={} status={} job={} {}", reply.attach_number,
                         static_cast<int>(reply.status), reply.job, reply.error);
    }
    case RankState::kType: {
      const auto state = Decode<RankState>(message.body);
      return fmt::format("RankState job={} number={} {} begin_index={} start_index={} join_step={}",
                         state.job, state.attach_number,
                         std::array{"awaited", "active", "joining", "lost"}.at(
                             static_cast<std::size_t>(state.status)),
                         state.begin_index,
                         state.start_index ? std::to_string(*state.start_index) : "none",
                         state.join_failure ? std::to_string(state.join_failure->step) : "none");
    }
    case FatalError::kType:
      return "FatalError " + Decode<FatalError>(message.body).reason;
    case LoadExperts::kType:
      return fmt::format("LoadExperts [{}]",
                         fmt::join(Decode<LoadExperts>(message.body).experts.at(0), ", "));
    case ExpertsLoaded::kType:
      return "ExpertsLoaded";
    default:
      return "";
  }
}

}  // namespace

std::string DescribeEntry(const LogEntry& entry) {
  return std::visit(EntryDescriber{entry.index()}, entry);
}

std::string DescribeMessage(const ClientMessageView& message) {
  switch (message.type) {
    case Submit::kType: {
      const auto submit = Decode<Submit>(message.body);
      return fmt::format("Submit index={} tokens={} error_end={} failed_end={} timeout_ms={} {}",
                         submit.index, submit.token_count, submit.error_end_index,
                         submit.failed_end_index, submit.timeout_milliseconds, submit.rejection);
    }
    case Combine::kType:
      return fmt::format("Combine index={}", Decode<Combine>(message.body).index);
    case Cancel::kType:
      return fmt::format("Cancel index={}", Decode<Cancel>(message.body).index);
    case Skip::kType:
      return fmt::format("Skip next_index={}", Decode<Skip>(message.body).next_index);
    case DispatchComplete::kType:
      return fmt::format("DispatchComplete index={}", Decode<DispatchComplete>(message.body).index);
    case Sealed::kType: {
      const auto seal = Decode<Sealed>(message.body);
      return fmt::format("Sealed index={} epoch={}", seal.index, seal.epoch);
    }
    case OutcomeNotice::kType:
      return "OutcomeNotice " + Describe(Decode<OutcomeNotice>(message.body).outcome.call);
    case RejectionNotice::kType:
      return "RejectionNotice " + Describe(Decode<RejectionNotice>(message.body).call);
    case OutcomeQuery::kType:
      return "OutcomeQuery " + Describe(Decode<OutcomeQuery>(message.body).call);
    case CallAbandoned::kType:
      return "CallAbandoned " + Describe(Decode<CallAbandoned>(message.body).call);
    case OutcomeExpired::kType:
      return "OutcomeExpired " + Describe(Decode<OutcomeExpired>(message.body).call);
    default:
      return DescribeAttachment(message);
  }
}

}  // namespace hulmesh
