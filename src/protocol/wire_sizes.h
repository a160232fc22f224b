#pragma once

#include <cstddef>
#include <cstdint>

// Sizes of the headers on a link, shared by the encoders and by byte counting without sockets.
namespace hulmesh {

// Between a client and its node, and between two nodes. Both ends must have the same.
inline constexpr std::uint32_t kProtocolVersion = 6;
inline constexpr std::uint32_t kLinkProtocolVersion = 9;

inline constexpr std::size_t kFrameHeaderBytes = 16;
inline constexpr std::size_t kMaxFrameBytes = 4 << 20;
inline constexpr std::size_t kMaxRecordBytes = 3 * kMaxFrameBytes / 4 - (16 << 10);
// Precedes the records of one step within a frame.
inline constexpr std::size_t kStepTagRecordBytes = 44;

// A dispatch record is the header, the subtree below the link, and the row.
inline constexpr std::size_t kDispatchHeaderBytes = 14;
inline constexpr std::size_t kRouteNodeBytes = 1;
inline constexpr std::size_t kRouteSlotBytes = 7;
// A combine record is the header and the encoded partial sum.
inline constexpr std::size_t kCombineHeaderBytes = 12;
// A routed record (backup, detour or unicast) is the header, 1 byte per hop, and its content.
inline constexpr std::size_t kRoutedHeaderBytes = 11;

}  // namespace hulmesh
