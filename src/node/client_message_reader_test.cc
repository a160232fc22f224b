#include "node/client_message_reader.h"

#include <gmock/gmock.h>

namespace hulmesh {
namespace {

class ClientMessageReaderTest : public testing::Test {
 protected:
  // Passes `input` in parts of `part_bytes`, as a connection does that keeps the unconsumed ones.
  std::vector<ClientMessageReader::Message> ReadMessages(ByteView input, std::size_t part_bytes) {
    std::vector<ClientMessageReader::Message> messages;
    ByteView unconsumed = input.first(0);
    for (std::size_t end = 0; end < input.size();) {
      const std::size_t begin = end - unconsumed.size();
      end = std::min(end + part_bytes, input.size());
      unconsumed = input.subspan(begin, end - begin);
      while (auto message = reader_.TakeMessage(1, unconsumed))
        messages.push_back(std::move(*message));
      EXPECT_LT(unconsumed.size(), 16U);
    }
    return messages;
  }
  [[nodiscard]] bool HasReservation() {
    return MemoryReservation(memory_)
               .AdmitBytes(available_bytes_, "all")
               .value()
               .message.find("other steps") != std::string::npos;
  }
  [[nodiscard]] Bytes EncodeInput() const {
    const Bytes heartbeat = EncodeClientMessage(Heartbeat{});
    return ConcatenateBytes({{heartbeat, EncodeClientMessage(submit_), heartbeat}});
  }

  const Submit submit_{.index = 7, .weights = std::vector<float>(1 << 18, 3)};
  std::uint64_t available_bytes_ = 1 << 30;
  MemoryAdmission memory_{[this] { return available_bytes_; }, 0};
  ClientMessageReader reader_{ClusterConfig{.hidden_size = 4}, memory_};
};

TEST_F(ClientMessageReaderTest, JoinsThePartsOfALongMessage) {
  const Bytes input = EncodeInput();
  for (const std::size_t part_bytes : {7, 100'000, 2'000'000}) {
    const auto messages = ReadMessages(input, part_bytes);
    ASSERT_EQ(messages.size(), 3U);
    EXPECT_FALSE(messages[1].refusal);
    EXPECT_EQ(Decode<Submit>(messages[1].view.body).weights, submit_.weights);
    EXPECT_FALSE(HasReservation());
  }
}

TEST_F(ClientMessageReaderTest, KeepsOnlyTheHeadOfAMessageThatDoesNotFit) {
  available_bytes_ = 2 << 20;
  const Bytes input = EncodeInput();
  for (const std::size_t part_bytes : {7, 100'000, 2'000'000}) {
    const auto messages = ReadMessages(input, part_bytes);
    ASSERT_EQ(messages.size(), 3U);
    EXPECT_THAT(messages[1].refusal.value().message, testing::HasSubstr("has 2097152 bytes"));
    EXPECT_EQ(messages[1].storage.size(), ClientMessageReader::kHeadBytes);
    EXPECT_EQ(Reader(messages[1].view.body).Take<CallIndex>(), submit_.index);
    EXPECT_EQ(messages[2].view.type, Heartbeat::kType);
  }
}

TEST_F(ClientMessageReaderTest, ClosedConnectionReturnsItsReservation) {
  const Bytes input = EncodeInput();
  ReadMessages(ByteView(input).first(1000), 1000);
  EXPECT_TRUE(HasReservation());
  reader_.HandleClosed(1);
  EXPECT_FALSE(HasReservation());
}

TEST_F(ClientMessageReaderTest, RejectsALongExpertReply) {
  const Bytes terms(1 << 20);
  EXPECT_THROW(ReadMessages(EncodeClientMessage(ExpertReply{.terms = terms}), 1000), CorruptData);
}

}  // namespace
}  // namespace hulmesh
