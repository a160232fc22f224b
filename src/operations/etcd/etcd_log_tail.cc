#include "operations/etcd/etcd_log_tail.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <map>
#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>
#include <set>

#include "base/check.h"
#include "io/files.h"

namespace hulmesh {
namespace {

namespace fs = std::filesystem;

// From wal.go, record.proto and raft.proto of etcd.
enum RecordType : std::uint8_t { kEntry = 2, kHardState = 3, kChecksum = 4, kSnapshot = 5 };
enum RecordField : std::uint8_t { kRecordType = 1, kRecordChecksum = 2, kRecordData = 3 };
enum EntryField : std::uint8_t { kEntryType = 1, kEntryTerm = 2, kEntryIndex = 3, kEntryData = 4 };
enum ConfChangeField : std::uint8_t { kConfChangeType = 2, kConfChangeNodeId = 3 };
constexpr std::uint64_t kConfChangeEntry = 1;
constexpr std::uint64_t kRemoveNodeChange = 1;
enum HardStateField : std::uint8_t { kHardStateTerm = 1, kHardStateCommit = 3 };
enum SnapshotField : std::uint8_t { kSnapshotIndex = 1, kSnapshotTerm = 2 };

// A record follows its size, whose highest byte describes the padding to a multiple of 8 bytes.
constexpr std::size_t kSizeBytes = sizeof(std::uint64_t);
constexpr unsigned kPaddingShift = 56;
constexpr std::uint64_t kPaddingFlag = 0x80;

struct LogScan {
  EtcdLogTail tail;
  std::map<std::uint64_t, std::uint64_t> removed_member_ids;  // By the index of the entry.
  std::uint64_t hard_state_term = 0;
  std::uint32_t checksum = 0;  // CRC-32C of the data of all records so far.
  fs::path last_path;
  std::size_t end_offset = 0;  // Of the last valid record in `last_path`.
};

std::uint32_t ExtendChecksum(std::uint32_t checksum, std::string_view data) {
  static constexpr auto kTable = [] {
    std::array<std::uint32_t, 256> table{};
    for (std::uint32_t index = 0; index < table.size(); ++index) {
      std::uint32_t value = index;
      for (int bit = 0; bit < 8; ++bit) value = (value >> 1U) ^ ((value & 1U) * 0x82f63b78U);
      table[index] = value;
    }
    return table;
  }();
  checksum = ~checksum;
  for (const char byte : data)
    checksum = kTable[(checksum ^ static_cast<std::uint8_t>(byte)) & 0xffU] ^ (checksum >> 8U);
  return ~checksum;
}

std::uint64_t ReadInteger(std::string_view message, protozero::pbf_tag_type field) {
  protozero::pbf_reader reader(message.data(), message.size());
  return reader.next(field, protozero::pbf_wire_type::varint) ? reader.get_uint64() : 0;
}

std::string_view ReadBytes(std::string_view message, protozero::pbf_tag_type field) {
  protozero::pbf_reader reader(message.data(), message.size());
  if (!reader.next(field, protozero::pbf_wire_type::length_delimited)) return {};
  const protozero::data_view view = reader.get_view();
  return {view.data(), view.size()};
}

// An entry replaces all entries from its index on.
void ApplyEntry(std::string_view entry, LogScan& scan) {
  const std::uint64_t index = ReadInteger(entry, kEntryIndex);
  scan.tail = {scan.tail.commit_index, index, ReadInteger(entry, kEntryTerm)};
  auto& removed_ids = scan.removed_member_ids;
  removed_ids.erase(removed_ids.lower_bound(index), removed_ids.end());
  if (ReadInteger(entry, kEntryType) != kConfChangeEntry) return;
  const std::string_view change = ReadBytes(entry, kEntryData);
  if (ReadInteger(change, kConfChangeType) == kRemoveNodeChange)
    removed_ids[index] = ReadInteger(change, kConfChangeNodeId);
}

// Returns false, and leaves `scan` unchanged, if the record is invalid.
bool ApplyRecord(std::string_view record, LogScan& scan) {
  try {
    const std::uint64_t type = ReadInteger(record, kRecordType);
    const auto checksum = static_cast<std::uint32_t>(ReadInteger(record, kRecordChecksum));
    const std::string_view data = ReadBytes(record, kRecordData);
    if (type != kChecksum && checksum != ExtendChecksum(scan.checksum, data)) return false;
    EtcdLogTail& tail = scan.tail;
    if (type == kEntry) {
      ApplyEntry(data, scan);
    } else if (type == kHardState) {
      scan.hard_state_term = ReadInteger(data, kHardStateTerm);
      tail.commit_index = ReadInteger(data, kHardStateCommit);
    } else if (type == kSnapshot) {  // One from the leader replaces all entries.
      std::tie(tail.last_term, tail.last_index) =
          std::max(std::pair(tail.last_term, tail.last_index),
                   std::pair(ReadInteger(data, kSnapshotTerm), ReadInteger(data, kSnapshotIndex)));
    }
    scan.checksum = checksum;
    return true;
  } catch (const protozero::exception&) {
    return false;
  }
}

LogScan ScanLog(const fs::path& directory) {
  std::set<fs::path> paths;  // The names have a sequence number, with leading zeros.
  std::error_code error;
  for (const auto& entry : fs::directory_iterator(directory, error)) {
    if (entry.path().extension() == ".wal") paths.insert(entry.path());
  }
  Require<IoError>(!paths.empty(), "{} has no log of etcd", directory.native());
  LogScan scan;
  for (const fs::path& path : paths) {
    const std::string content = ReadWholeFile(path);
    scan.last_path = path;
    for (scan.end_offset = 0; content.size() - scan.end_offset >= kSizeBytes;) {
      const std::string_view rest = std::string_view(content).substr(scan.end_offset + kSizeBytes);
      std::uint64_t size = 0;
      std::memcpy(&size, &content[scan.end_offset], kSizeBytes);
      size &= (std::uint64_t{1} << kPaddingShift) - 1;
      const std::uint64_t padded_size = size + -size % kSizeBytes;
      if (size == 0 || padded_size > rest.size() || !ApplyRecord(rest.substr(0, size), scan)) break;
      scan.end_offset += kSizeBytes + padded_size;
    }
  }
  return scan;
}

}  // namespace

EtcdLogTail ReadEtcdLogTail(const fs::path& directory) { return ScanLog(directory).tail; }

std::set<std::string> ListRemovedMemberIds(const fs::path& directory) {
  std::set<std::string> member_ids;
  for (const auto& [index, member_id] : ScanLog(directory).removed_member_ids)
    member_ids.insert(std::to_string(member_id));
  return member_ids;
}

void CommitEtcdLogTail(const fs::path& directory) {
  const LogScan scan = ScanLog(directory);
  if (scan.tail.IsEmpty()) return;
  std::string hard_state;
  protozero::pbf_writer state_writer(hard_state);
  // etcd writes the entries of a new term before the hard state that has the term.
  state_writer.add_uint64(kHardStateTerm, std::max(scan.hard_state_term, scan.tail.last_term));
  state_writer.add_uint64(kHardStateCommit, scan.tail.last_index);
  std::string record;
  protozero::pbf_writer record_writer(record);
  record_writer.add_uint64(kRecordType, kHardState);
  record_writer.add_uint32(kRecordChecksum, ExtendChecksum(scan.checksum, hard_state));
  record_writer.add_bytes(kRecordData, hard_state);
  const std::uint64_t padding = -record.size() % kSizeBytes;
  const std::uint64_t size =
      record.size() | (padding == 0 ? 0 : (kPaddingFlag | padding) << kPaddingShift);

  std::string content = ReadWholeFile(scan.last_path);
  content.resize(scan.end_offset);
  content.append(reinterpret_cast<const char*>(&size), kSizeBytes).append(record);
  content.append(padding, '\0');
  // The removal frees the space for the new file.
  fs::remove(scan.last_path);
  WritePrivateFile(scan.last_path, content, Durability::kCached);
}

}  // namespace hulmesh
