#include "node/client_message_reader.h"

namespace hulmesh {
namespace {

constexpr std::size_t kPrefixBytes = sizeof(std::uint32_t) + sizeof(ClientMessageType);
// A message of this size needs no admission, and neither does any valid ExpertReply.
constexpr std::size_t kShortMessageBytes = 512 << 10;

}  // namespace

ClientMessageReader::ClientMessageReader(const ClusterConfig& config, MemoryAdmission& memory)
    : memory_(memory),
      max_short_bytes_(kShortMessageBytes + config.top_k * config.GetResultRowBytes()) {}

std::optional<ClientMessageReader::Message> ClientMessageReader::TakeMessage(
    ConnectionId connection, ByteView& input) {
  if (!long_messages_.contains(connection)) {
    ByteView remaining = input;
    const std::optional<ClientMessageView> view = TakeClientMessage(remaining);
    if (input.size() < kPrefixBytes) return std::nullopt;
    if (LoadUnaligned<std::uint32_t>(input.data()) <= max_short_bytes_) {
      input = remaining;
      return view ? std::optional(Message{*view}) : std::nullopt;
    }
    BeginLongMessage(connection, input);
  }
  LongMessage& entry = long_messages_.at(connection);
  Bytes& storage = entry.message.storage;
  ByteView part = input.first(std::min(input.size(), entry.missing_bytes));
  input = input.subspan(part.size());
  entry.missing_bytes -= part.size();
  entry.memory.ReturnBytes(part.size());
  if (entry.message.refusal) part = part.first(std::min(part.size(), kHeadBytes - storage.size()));
  storage.insert(storage.end(), part.begin(), part.end());
  if (entry.missing_bytes > 0) return std::nullopt;
  Message message = std::move(entry.message);
  message.view.body = message.storage;
  long_messages_.erase(connection);
  return message;
}

void ClientMessageReader::BeginLongMessage(ConnectionId connection, ByteView& input) {
  Reader reader(input);
  const std::size_t body_bytes = reader.Take<std::uint32_t>() - sizeof(ClientMessageType);
  const auto type = reader.Take<ClientMessageType>();
  // The data threads read a reply later, from the connection's memory.
  Require<CorruptData>(type != ExpertReply::kType, "expert reply has {} bytes; the limit is {}",
                       body_bytes, max_short_bytes_);
  input = reader.GetRemainingBytes();
  LongMessage& entry = long_messages_.try_emplace(connection, memory_).first->second;
  entry.missing_bytes = body_bytes;
  entry.message.view.type = type;
  // The decoded fields take as much as the message.
  entry.message.refusal = entry.memory.AdmitBytes(
      2 * body_bytes,
      type == Submit::kType ? "the expert ids and weights of its batch" : "a request of its client",
      2 * body_bytes);
  if (!entry.message.refusal) entry.message.storage.reserve(body_bytes);
}

}  // namespace hulmesh
