#include "storage/file_block.h"

#include <array>

#include "base/check.h"
#include "base/hash.h"
#include "base/serialization.h"

namespace hulmesh {
namespace {

constexpr std::uint32_t kBlockMagic = 0x4D4C5548;  // "HULM"
constexpr std::size_t kPrefixBytes = 12;
constexpr std::size_t kMaxPayloadBytes = 80 << 20;

}  // namespace

Bytes EncodeBlock(ByteView payload, std::uint32_t version) {
  Bytes block = Encode(kBlockMagic, version, payload);
  Writer(block).Write(HashBytes(block));
  return block;
}

std::optional<Bytes> ReadBlock(Disk& disk, const std::string& file_name, std::uint64_t offset) {
  std::array<std::uint8_t, kPrefixBytes> prefix{};
  if (disk.ReadFile(file_name, offset, prefix) != kPrefixBytes) return std::nullopt;
  Reader reader(prefix);
  const auto magic = reader.Take<std::uint32_t>();
  const auto version = reader.Take<std::uint32_t>();
  const std::size_t payload_size = reader.Take<std::uint32_t>();
  if (magic != kBlockMagic || payload_size > kMaxPayloadBytes) return std::nullopt;

  Bytes block(payload_size + kBlockOverheadBytes);
  if (disk.ReadFile(file_name, offset, block) != block.size()) return std::nullopt;
  const ByteView content = ByteView(block).first(kPrefixBytes + payload_size);
  if (HashBytes(content) != LoadUnaligned<std::uint64_t>(&block[content.size()])) {
    return std::nullopt;
  }
  Require<IoError>(version == kStorageFormatVersion,
                   "file {} has storage format version={}, but this program reads version {}",
                   file_name, version, kStorageFormatVersion);
  return Bytes(content.begin() + kPrefixBytes, content.end());
}

}  // namespace hulmesh
