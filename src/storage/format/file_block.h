#pragma once

#include <optional>
#include <string>

#include "base/types.h"

// A block is the magic, a format version, a payload with its size, and a checksum. Every stored
// file of every version starts with one.
namespace hulmesh {

inline constexpr std::size_t kBlockOverheadBytes = 20;

[[nodiscard]] Bytes EncodeBlock(std::uint32_t version, ByteView payload);
// Returns the payload of the block at the start of `bytes`, or std::nullopt if it is corrupt.
// Throws IoError, naming `file_name`, for an intact block of another version.
[[nodiscard]] std::optional<ByteView> DecodeBlock(std::uint32_t version, ByteView bytes,
                                                  const std::string& file_name);

}  // namespace hulmesh
