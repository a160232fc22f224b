#include "control/commit/read_quorum.h"

#include <algorithm>
#include <utility>

namespace hulmesh {
namespace {

bool AreEqual(const std::vector<KeyValue>& left, const std::vector<KeyValue>& right) {
  return std::ranges::equal(left, right, [](const KeyValue& first, const KeyValue& second) {
    return first.key == second.key && first.value == second.value;
  });
}

}  // namespace

bool ReadQuorum::Member::HasAnswerAt(Revision revision) const {
  return std::ranges::count(answers, revision, &Answer::revision) != 0;
}

std::vector<ReadQuorum::Query> ReadQuorum::TakeQueries() {
  std::vector<Query> queries;
  for (int member = 0; member < std::ssize(members_); ++member) {
    if (const std::optional<Query> query = SelectQuery(member)) {
      queries.push_back(*query);
      members_[member].is_busy = true;
    }
  }
  // A checksum or a mark has identified the corrupt member, so the only other one that answers is
  // intact.
  const auto has_vote = [](const Member& member) {
    return member.has_query_answer && !member.is_marked;
  };
  if (!result_ && !IsBusy() &&
      (has_checksum_error_ || std::ranges::any_of(members_, &Member::is_marked)) &&
      std::ranges::count_if(members_, has_vote) == 1) {
    result_ = std::ranges::find_if(members_, has_vote)->answers.front().values;
  }
  return queries;
}

std::optional<ReadQuorum::Query> ReadQuorum::SelectQuery(int member) {
  const Member& state = members_[member];
  if (state.is_busy || state.has_failed || HasReturnedResult(member)) return std::nullopt;
  if (!state.has_query_answer) return Query{member, kLatestRevision};
  if (common_revision_ != kLatestRevision && !state.HasAnswerAt(common_revision_)) {
    return Query{member, common_revision_};
  }
  // After `hulmesh recover`, the cluster has one member until the others join.
  if (CountAnsweringMembers() == 1 && !std::exchange(has_queried_member_count_, true)) {
    return Query{member};
  }
  return std::nullopt;
}

void ReadQuorum::HandleValues(int member, Revision revision, std::vector<KeyValue> values) {
  for (int other = 0; other < std::ssize(members_); ++other) {
    for (const Answer& answer : members_[other].answers) {
      if (other == member || result_ || members_[other].is_marked || members_[member].is_marked)
        break;
      if (answer.values && AreEqual(*answer.values, values)) {
        result_ = values;
        common_revision_ = answer.revision == revision ? revision : kLatestRevision;
      } else if (common_revision_ == kLatestRevision) {
        // A member that has stopped applying writes agrees with the others at its own revision.
        // One of these two is intact, so the higher revision has all writes before the read.
        common_revision_ = std::max(answer.revision, revision);
      }
    }
  }
  members_[member].answers.push_back({revision, std::move(values)});
  members_[member].has_query_answer |= std::exchange(members_[member].is_busy, false);
  AcceptUnanimousAnswer();
}

// No member could correct it, even if all are marked.
void ReadQuorum::AcceptUnanimousAnswer() {
  for (const Member& member : members_) {
    if (result_ || member.answers.empty()) continue;
    result_ = member.answers.front().values;
    int count = 0;
    for (int other = 0; other < std::ssize(members_); ++other) count += HasReturnedResult(other);
    if (count < cluster_member_count_) result_.reset();
  }
}

void ReadQuorum::HandleMissingRevision(int member, Revision revision) {
  members_[member].answers.push_back({revision});
  members_[member].is_busy = false;
}

void ReadQuorum::HandleMemberCount(int member, int member_count) {
  cluster_member_count_ = member_count;
  members_[member].is_busy = false;
  AcceptUnanimousAnswer();
}

void ReadQuorum::HandleChecksumError(int member) {
  has_checksum_error_ = true;
  members_[member] = {.has_failed = true};
}

void ReadQuorum::HandleFailure(int member) {
  members_[member].has_failed = true;
  members_[member].is_busy = false;
}

bool ReadQuorum::IsBusy() const { return std::ranges::any_of(members_, &Member::is_busy); }

bool ReadQuorum::HasReturnedResult(int member) const {
  return result_ && std::ranges::any_of(members_[member].answers, [&](const Answer& answer) {
           return answer.values && AreEqual(*answer.values, *result_);
         });
}

bool ReadQuorum::IsOutvoted(int member) const {
  return result_ && members_[member].HasAnswerAt(common_revision_) && !HasReturnedResult(member);
}

int ReadQuorum::CountAnsweringMembers() const {
  return static_cast<int>(std::ranges::count_if(
      members_, [](const Member& member) { return !member.answers.empty(); }));
}

}  // namespace hulmesh
