#include "storage/format/file_block.h"

#include "base/check.h"
#include "base/hash.h"
#include "base/serialization.h"

namespace hulmesh {
namespace {

constexpr std::uint32_t kBlockMagic = 0x4D4C5548;  // "HULM"
constexpr std::size_t kPrefixBytes = 12;

}  // namespace

Bytes EncodeBlock(std::uint32_t version, ByteView payload) {
  Bytes block = Encode(kBlockMagic, version, payload);
  Writer(block).Write(HashBytes(block));
  return block;
}

std::optional<ByteView> DecodeBlock(std::uint32_t version, ByteView bytes,
                                    const std::string& file_name) {
  if (bytes.size() < kBlockOverheadBytes) return std::nullopt;
  Reader reader(bytes);
  const auto magic = reader.Take<std::uint32_t>();
  const auto stored_version = reader.Take<std::uint32_t>();
  const std::size_t payload_size = reader.Take<std::uint32_t>();
  if (magic != kBlockMagic || payload_size > bytes.size() - kBlockOverheadBytes) {
    return std::nullopt;
  }
  const ByteView payload = reader.TakeBytes(payload_size);
  if (reader.Take<std::uint64_t>() != HashBytes(bytes.first(kPrefixBytes + payload_size))) {
    return std::nullopt;
  }
  Require<IoError>(stored_version == version,
                   "file {} has storage format version={}, but this program expects version {}",
                   file_name, stored_version, version);
  return payload;
}

}  // namespace hulmesh
