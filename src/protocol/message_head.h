#pragma once

#include "protocol/client_messages.h"

namespace hulmesh {

// Returns the encoding of `message`, whose last field is an empty ByteView, as if that field had
// `payload_bytes`, without those. It is valid until the thread's next call for this type.
template <typename Message>
[[nodiscard]] ByteView EncodeMessageHead(const Message& message, std::size_t payload_bytes) {
  thread_local Bytes head;
  head.clear();
  AppendClientMessage(message, head);
  const std::size_t size_offset = head.size() - sizeof(std::uint32_t);
  StoreUnaligned(head.data(), static_cast<std::uint32_t>(size_offset + payload_bytes));
  StoreUnaligned(&head[size_offset], static_cast<std::uint32_t>(payload_bytes));
  return head;
}

}  // namespace hulmesh
