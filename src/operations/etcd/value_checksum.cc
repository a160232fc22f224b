#include "operations/etcd/value_checksum.h"

#include <nlohmann/json.hpp>

#include "base/check.h"
#include "base/hash.h"
#include "operations/etcd/etcd_protobuf.h"

namespace hulmesh {
namespace {

constexpr std::uint64_t kChecksumMagic = 0x9b6d'31c8'5fe2'a74d;
constexpr std::size_t kChecksumBytes = 2 * sizeof(std::uint64_t);
constexpr const char* kChecksumField = "checksum";

std::uint64_t ComputeChecksum(std::string_view key, ByteView content) {
  return MixBits(HashBytes(Bytes(key.begin(), key.end()))) ^ HashBytes(content);
}

}  // namespace

Bytes AppendChecksum(std::string_view key, Bytes value) {
  const Bytes checksum = Encode(ComputeChecksum(key, value), kChecksumMagic);
  value.insert(value.end(), checksum.begin(), checksum.end());
  return value;
}

bool RemoveChecksum(std::string_view key, Bytes& value) {
  if (value.size() < kChecksumBytes) return false;
  const std::size_t content_size = value.size() - kChecksumBytes;
  Reader reader(ByteView(value).subspan(content_size));
  const bool has_hash =
      reader.Take<std::uint64_t>() == ComputeChecksum(key, ByteView(value).first(content_size));
  const bool has_magic = reader.Take<std::uint64_t>() == kChecksumMagic;
  Require<CorruptData>(has_hash == has_magic, "its value of key={} is corrupt", key);
  if (has_hash) value.resize(content_size);
  return has_hash;
}

std::string EncodeJsonRecord(std::string_view key, nlohmann::json record) {
  const std::uint64_t checksum = ComputeChecksum(key, Encode(record.dump()));
  record[kChecksumField] = checksum;
  return record.dump();
}

RecordIntegrity VerifyJsonRecord(std::string_view key, const std::string& value) {
  if (value.empty()) return RecordIntegrity::kVerified;
  nlohmann::json record = nlohmann::json::parse(value, nullptr, /*allow_exceptions=*/false);
  if (!record.is_object()) return RecordIntegrity::kCorrupt;
  if (record.erase(kChecksumField) == 0) return RecordIntegrity::kUnverified;
  return EncodeJsonRecord(key, std::move(record)) == value ? RecordIntegrity::kVerified
                                                           : RecordIntegrity::kCorrupt;
}

bool IsEntryCorrupt(std::string_view full_key, Bytes value) {
  std::string_view key = full_key;
  if (key.starts_with(kEtcdKeyPrefix)) key.remove_prefix(kEtcdKeyPrefix.size());
  try {
    if (RemoveChecksum(key, value)) return false;
  } catch (const CorruptData&) {
    return true;
  }
  const std::string text(value.begin(), value.end());
  const bool is_record = key.starts_with(kDeploymentPrefix) ||
                         text.find(fmt::format("\"{}\":", kChecksumField)) != std::string::npos;
  return is_record && VerifyJsonRecord(key, text) == RecordIntegrity::kCorrupt;
}

}  // namespace hulmesh
