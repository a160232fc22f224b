#include "control/membership/epoch_announcer.h"

#include <gtest/gtest.h>

namespace hulmesh {
namespace {

// Two neighbors on port 0, in a cluster of 4,096 machines. The sender has epoch 1.
class EpochAnnouncerTest : public testing::Test {
 protected:
  EpochAnnouncerTest() { BeginEpoch(1); }

  // Machine `epoch` is the only one that is not a member.
  void BeginEpoch(Epoch epoch) {
    EpochRecord record{.epoch = epoch, .machines = std::vector(4096, MemberRecord{7, 63})};
    record.machines.Set(epoch, {});
    sender_.HandleEpochBegin(std::exchange(sender_record_, record));
  }
  // Returns the size of the sender's announcement, and expects that it yields the sender's epoch.
  std::size_t DeliverAnnouncement() {
    const Bytes message = sender_.TakeAnnouncement(0);
    const EpochRecord* record =
        receiver_.HandleAnnouncement(0, Decode<EpochAnnouncement>(ByteView(message).subspan(1)));
    EXPECT_TRUE(record != nullptr && Encode(*record) == Encode(sender_record_));
    return message.size();
  }
  void AdoptEpoch() { receiver_.HandleEpochBegin(std::exchange(receiver_record_, sender_record_)); }

  EpochRecord sender_record_;
  EpochRecord receiver_record_;
  EpochAnnouncer sender_{sender_record_};
  EpochAnnouncer receiver_{receiver_record_};
};

TEST_F(EpochAnnouncerTest, SendsDeltaOnlyForTheNextEpochOnTheSameConnection) {
  EXPECT_GT(DeliverAnnouncement(), 40'000);
  AdoptEpoch();
  EXPECT_TRUE(receiver_.TakeAnnouncement(0).empty());
  BeginEpoch(2);
  EXPECT_LT(DeliverAnnouncement(), 100);
  BeginEpoch(4);
  EXPECT_GT(DeliverAnnouncement(), 40'000);
  sender_.HandleLinkUp(0);
  BeginEpoch(5);
  EXPECT_GT(DeliverAnnouncement(), 40'000);
}

TEST_F(EpochAnnouncerTest, AppliesDeltaToAnEpochThatWasNotAdopted) {
  DeliverAnnouncement();
  for (const Epoch epoch : {2, 3}) {
    BeginEpoch(epoch);
    EXPECT_LT(DeliverAnnouncement(), 100);
  }
}

TEST_F(EpochAnnouncerTest, SendsNothingToANeighborWithTheSameHash) {
  AdoptEpoch();
  sender_.HandleNeighborHash(0, receiver_.GetHash());
  EXPECT_TRUE(sender_.TakeAnnouncement(0).empty());
}

TEST_F(EpochAnnouncerTest, RejectsDeltaOnAnotherRecordOfTheSameEpoch) {
  DeliverAnnouncement();
  AdoptEpoch();
  receiver_record_.machines.Set(9, {8, 63});
  BeginEpoch(2);
  EXPECT_THROW(DeliverAnnouncement(), CorruptData);
}

}  // namespace
}  // namespace hulmesh
