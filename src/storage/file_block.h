#pragma once

#include <optional>
#include <string>

#include "storage/disk.h"

// A block is the unit of metadata in all files: magic, format version, payload size, payload, and
// a checksum of those four.
namespace hulmesh {

inline constexpr std::uint32_t kStorageFormatVersion = 1;
inline constexpr std::size_t kBlockOverheadBytes = 20;

[[nodiscard]] Bytes EncodeBlock(ByteView payload, std::uint32_t version = kStorageFormatVersion);

// Returns the payload of the block at `offset`, or std::nullopt if it is absent or corrupt. Throws
// IoError for an intact block of another format version, so that such data is never overwritten.
[[nodiscard]] std::optional<Bytes> ReadBlock(Disk& disk, const std::string& file_name,
                                             std::uint64_t offset);

}  // namespace hulmesh
