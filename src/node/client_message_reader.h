#pragma once

#include <map>
#include <optional>

#include "dataplane/api/memory_admission.h"
#include "protocol/client_messages.h"

namespace hulmesh {

// Divides the input of a node's clients into messages. A long one is admitted as soon as its size
// is known, so that neither its connection's buffer nor its decoding can exhaust the memory.
class ClientMessageReader {
 public:
  // Of a refused message.
  static constexpr std::size_t kHeadBytes = 256;

  struct Message {
    ClientMessageView view;
    std::optional<Failure> refusal;  // If set, `view.body` has only its first kHeadBytes.
    Bytes storage;                   // Of `view.body`, unless that is in the input.
  };

  // `memory` must outlive the reader.
  ClientMessageReader(const ClusterConfig& config, MemoryAdmission& memory);

  // Removes the first message from `input`. Returns std::nullopt if it is incomplete, and then
  // removes only the bytes of a long one. Throws CorruptData if its size is invalid.
  [[nodiscard]] std::optional<Message> TakeMessage(ConnectionId connection, ByteView& input);
  void HandleClosed(ConnectionId connection) { long_messages_.erase(connection); }

 private:
  struct LongMessage {
    explicit LongMessage(MemoryAdmission& admission) : memory(admission) {}

    MemoryReservation memory;
    std::size_t missing_bytes = 0;
    Message message;
  };

  void BeginLongMessage(ConnectionId connection, ByteView& input);

  MemoryAdmission& memory_;
  const std::size_t max_short_bytes_;
  std::map<ConnectionId, LongMessage> long_messages_;
};

}  // namespace hulmesh
