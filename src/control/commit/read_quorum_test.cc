#include "control/commit/read_quorum.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <random>

namespace hulmesh {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using Query = ReadQuorum::Query;

constexpr int kMemberCount = 3;

std::vector<KeyValue> MakeHead(std::uint64_t value) {
  return {{"head", {static_cast<std::uint8_t>(value)}}};
}

class ReadQuorumTest : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_THAT(quorum_.TakeQueries(), ElementsAre(Query{0, 0}, Query{1, 0}, Query{2, 0}));
  }
  // Returns -1 without a result.
  [[nodiscard]] int GetHead() const {
    const auto& result = quorum_.GetResult();
    return result ? result->at(0).value.at(0) : -1;
  }

  ReadQuorum quorum_{kMemberCount};
};

TEST_F(ReadQuorumTest, CompletesWithoutWaitingForThirdMember) {
  quorum_.HandleValues(2, 7, MakeHead(7));
  EXPECT_EQ(GetHead(), -1);
  quorum_.HandleValues(0, 7, MakeHead(7));
  EXPECT_EQ(GetHead(), 7);
  EXPECT_FALSE(quorum_.HasReturnedResult(1));
  EXPECT_FALSE(quorum_.IsOutvoted(1));
}

TEST_F(ReadQuorumTest, OutvotesMemberThatLacksKey) {
  quorum_.HandleValues(0, 7, {});
  quorum_.HandleValues(1, 7, MakeHead(7));
  EXPECT_EQ(GetHead(), -1);
  quorum_.HandleValues(2, 7, MakeHead(7));
  EXPECT_EQ(GetHead(), 7);
  EXPECT_TRUE(quorum_.IsOutvoted(0));
}

TEST_F(ReadQuorumTest, ComparesAtHigherRevisionAfterConcurrentWrite) {
  quorum_.HandleValues(0, 7, MakeHead(7));
  quorum_.HandleValues(1, 8, MakeHead(8));
  EXPECT_THAT(quorum_.TakeQueries(), ElementsAre(Query{0, 8}));
  quorum_.HandleValues(0, 8, MakeHead(8));
  EXPECT_EQ(GetHead(), 8);
  EXPECT_FALSE(quorum_.IsOutvoted(0));
}

TEST_F(ReadQuorumTest, FailsIfOnlyTwoMembersAnswerAndDiffer) {
  quorum_.HandleFailure(2);
  quorum_.HandleValues(0, 7, {});
  quorum_.HandleValues(1, 7, MakeHead(7));
  EXPECT_THAT(quorum_.TakeQueries(), IsEmpty());
  EXPECT_FALSE(quorum_.IsBusy());
  EXPECT_FALSE(quorum_.GetResult());
}

TEST_F(ReadQuorumTest, TwoMarkedMembersDoNotOutvoteTheThird) {
  for (const int member : {0, 1}) {
    quorum_.HandleCorruptionMark(member);
    quorum_.HandleValues(member, 7, {});
  }
  EXPECT_FALSE(quorum_.GetResult());
  quorum_.HandleValues(2, 7, MakeHead(7));
  EXPECT_THAT(quorum_.TakeQueries(), IsEmpty());
  EXPECT_EQ(GetHead(), 7);
}

TEST_F(ReadQuorumTest, AcceptsUnanimousAnswerOfMarkedMembers) {
  for (const int member : {0, 1, 2}) {
    EXPECT_FALSE(quorum_.GetResult());
    quorum_.HandleCorruptionMark(member);
    quorum_.HandleValues(member, 7, MakeHead(7));
  }
  EXPECT_EQ(GetHead(), 7);
}

TEST(ReadQuorumAfterWriteTest, AnswerToWriteIsNotTheOnlyVote) {
  ReadQuorum quorum(kMemberCount);
  quorum.HandleValues(0, 7, MakeHead(6));
  EXPECT_THAT(quorum.TakeQueries(), ElementsAre(Query{0, 0}, Query{1, 0}, Query{2, 0}));
  quorum.HandleFailure(0);
  quorum.HandleChecksumError(1);
  quorum.HandleFailure(2);
  EXPECT_THAT(quorum.TakeQueries(), IsEmpty());
  EXPECT_FALSE(quorum.GetResult());
}

TEST_F(ReadQuorumTest, TrustsTheUnmarkedOfTwoMembers) {
  quorum_.HandleFailure(2);
  quorum_.HandleCorruptionMark(0);
  quorum_.HandleValues(0, 7, {});
  quorum_.HandleValues(1, 7, MakeHead(7));
  EXPECT_THAT(quorum_.TakeQueries(), IsEmpty());
  EXPECT_EQ(GetHead(), 7);
}

TEST_F(ReadQuorumTest, MarkedMemberAndTheReceiverOfItsSnapshotOutvoteNoMember) {
  quorum_.HandleCorruptionMark(0);
  for (const int member : {0, 2}) quorum_.HandleValues(member, 7, MakeHead(6));
  quorum_.HandleValues(1, 7, MakeHead(7));
  EXPECT_THAT(quorum_.TakeQueries(), IsEmpty());
  EXPECT_FALSE(quorum_.GetResult());
}

TEST_F(ReadQuorumTest, AcceptsSingleAnswerOnlyFromClusterOfOneMember) {
  quorum_.HandleValues(0, 7, MakeHead(7));
  quorum_.HandleFailure(1);
  quorum_.HandleFailure(2);
  EXPECT_THAT(quorum_.TakeQueries(), ElementsAre(Query{0}));
  ReadQuorum full_cluster = quorum_;
  full_cluster.HandleMemberCount(0, kMemberCount);
  EXPECT_THAT(full_cluster.TakeQueries(), IsEmpty());
  EXPECT_FALSE(full_cluster.GetResult());
  quorum_.HandleMemberCount(0, 1);
  EXPECT_EQ(GetHead(), 7);
}

TEST_F(ReadQuorumTest, AcceptsSingleAnswerAfterChecksumErrorOnceThirdMemberFails) {
  quorum_.HandleChecksumError(0);
  quorum_.HandleValues(1, 7, MakeHead(7));
  EXPECT_THAT(quorum_.TakeQueries(), ElementsAre(Query{1}));
  quorum_.HandleMemberCount(1, kMemberCount);
  EXPECT_THAT(quorum_.TakeQueries(), IsEmpty());
  EXPECT_EQ(GetHead(), -1);
  quorum_.HandleFailure(2);
  EXPECT_THAT(quorum_.TakeQueries(), IsEmpty());
  EXPECT_EQ(GetHead(), 7);
}

enum class Corruption : std::uint8_t { kNone, kAbsentKey, kOldValue, kOldRevision, kExtraWrites };

// The head's value equals the revision, which other writers raise between the answers.
TEST(ReadQuorumRandomTest, ResultIsLinearizableAndOnlyCorruptMemberIsOutvoted) {
  constexpr std::uint64_t kStartRevision = 20;
  for (unsigned seed = 0; seed < 20'000; ++seed) {
    std::mt19937 random(seed);
    const auto corruption = static_cast<Corruption>(seed % 5);
    const bool has_writer = random() % 2 == 0;
    const int failed_member = static_cast<int>(random() % 6);  // Or none. Member 0 is corrupt.
    std::uint64_t revision = kStartRevision;
    ReadQuorum quorum(kMemberCount);
    std::vector<Query> queries = quorum.TakeQueries();
    while (!queries.empty()) {
      std::ranges::shuffle(queries, random);
      const Query query = queries.back();
      queries.pop_back();
      if (has_writer) revision += random() % 3;
      const Corruption kind = query.member == 0 ? corruption : Corruption::kNone;
      const std::array<std::uint64_t, 5> latest_revisions = {revision, revision, revision,
                                                             kStartRevision - 1, revision + 2};
      const std::uint64_t latest = latest_revisions.at(static_cast<int>(kind));
      if (query.member == failed_member) {
        quorum.HandleFailure(query.member);
      } else if (!query.revision) {
        quorum.HandleMemberCount(query.member, kMemberCount);
      } else if (*query.revision > latest) {
        quorum.HandleMissingRevision(query.member, *query.revision);
      } else {
        const std::uint64_t at = *query.revision == 0 ? latest : *query.revision;
        const std::array<std::vector<KeyValue>, 5> values = {
            MakeHead(at), {}, MakeHead(kStartRevision - 1), MakeHead(at), MakeHead(at + 100)};
        quorum.HandleValues(query.member, at, values.at(static_cast<int>(kind)));
      }
      for (const Query& next : quorum.TakeQueries()) queries.push_back(next);
    }
    ASSERT_FALSE(quorum.IsBusy()) << "seed=" << seed;
    ASSERT_FALSE(quorum.IsOutvoted(1) || quorum.IsOutvoted(2)) << "seed=" << seed;
    const auto& result = quorum.GetResult();
    if (corruption == Corruption::kNone) {
      ASSERT_FALSE(quorum.IsOutvoted(0)) << "seed=" << seed;
    }
    // The caller repeats a read whose common revision no intact member had reached.
    if (corruption == Corruption::kNone || failed_member == 0 ||
        (failed_member >= kMemberCount &&
         !(has_writer && corruption == Corruption::kExtraWrites))) {
      ASSERT_TRUE(result) << "seed=" << seed;
    }
    if (!result) continue;
    ASSERT_EQ(result->size(), 1) << "seed=" << seed;
    ASSERT_GE(result->at(0).value.at(0), kStartRevision) << "seed=" << seed;
    ASSERT_LE(result->at(0).value.at(0), revision) << "seed=" << seed;
    if (corruption != Corruption::kNone && failed_member != 0) {
      ASSERT_TRUE(quorum.IsOutvoted(0)) << "seed=" << seed;
    }
  }
}

}  // namespace
}  // namespace hulmesh
