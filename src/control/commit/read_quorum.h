#pragma once

#include <optional>
#include <vector>

#include "protocol/etcd_messages.h"

namespace hulmesh {

// One read that is complete once two etcd members have returned the same values. Each member
// answers from its own database, in which a corrupt key looks absent or has an earlier value. The
// result is linearizable if at most one corrupt member lacks a mark. Uses no socket or clock.
// Design: journal/etcd-corruption.md.
class ReadQuorum {
 public:
  using Revision = std::uint64_t;
  static constexpr Revision kLatestRevision = 0;

  struct Query {
    int member = 0;
    // Of the values to read. Without it, the query is for the number of members in the cluster.
    std::optional<Revision> revision;

    bool operator==(const Query&) const = default;
  };

  explicit ReadQuorum(int member_count) : members_(member_count) {}

  // Returns the queries to send. Each must end in one call of a handler. A read must pass through
  // the Raft log, so that an intact member has each revision that another has returned.
  [[nodiscard]] std::vector<Query> TakeQueries();

  // `revision` is that of `values`. The answer to a write may precede the first TakeQueries. It has
  // no marks, so the member is queried too.
  void HandleValues(int member, Revision revision, std::vector<KeyValue> values);
  // The member has not reached the query's `revision`.
  void HandleMissingRevision(int member, Revision revision);
  void HandleMemberCount(int member, int member_count);
  void HandleChecksumError(int member);
  // Precedes HandleValues if the answer has a corrupt key, or the mark with which the others have
  // reported `member` as corrupt.
  void HandleCorruptionMark(int member) { members_[member].is_marked = true; }
  void HandleFailure(int member);

  [[nodiscard]] const std::optional<std::vector<KeyValue>>& GetResult() const { return result_; }
  // Whether a query is open. Those after the result only classify the remaining member.
  [[nodiscard]] bool IsBusy() const;
  [[nodiscard]] bool HasReturnedResult(int member) const;
  // Whether the member contradicts two others at one revision.
  [[nodiscard]] bool IsOutvoted(int member) const;
  [[nodiscard]] int CountAnsweringMembers() const;

 private:
  struct Answer {
    Revision revision = 0;
    std::optional<std::vector<KeyValue>> values;  // Absent if the member lacks `revision`.
  };
  struct Member {
    std::vector<Answer> answers;
    bool is_busy = false;
    bool has_failed = false;
    bool has_query_answer = false;
    bool is_marked = false;  // It has no vote, since it may have passed its database to another.

    [[nodiscard]] bool HasAnswerAt(Revision revision) const;
  };

  [[nodiscard]] std::optional<Query> SelectQuery(int member);
  void AcceptUnanimousAnswer();

  std::vector<Member> members_;
  int cluster_member_count_ = static_cast<int>(members_.size());
  std::optional<std::vector<KeyValue>> result_;
  // At which members are compared whose latest values differ, or kLatestRevision.
  Revision common_revision_ = kLatestRevision;
  bool has_queried_member_count_ = false;
  bool has_checksum_error_ = false;
};

}  // namespace hulmesh
