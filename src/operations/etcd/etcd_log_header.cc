#include "operations/etcd/etcd_log_header.h"

#include <algorithm>
#include <fstream>
#include <protozero/pbf_reader.hpp>

#include "base/check.h"
#include "io/files.h"

namespace hulmesh {
namespace {

namespace fs = std::filesystem;

constexpr const char* kFirstFileName = "0000000000000000-0000000000000000.wal";
// A new log has a checksum, the metadata and an empty snapshot. A later file starts with the same
// first two records.
constexpr int kCreationRecordCount = 3;
constexpr std::size_t kMaxHeaderRecordBytes = 1024;

// Field numbers from record.proto and etcdserver.proto of etcd.
enum RecordField : std::uint8_t { kRecordData = 3 };
enum MetadataField : std::uint8_t { kMetadataMemberId = 1, kMetadataClusterId = 2 };

fs::path FindLatestFile(const fs::path& directory) {
  fs::path latest;  // The names have a sequence number, with leading zeros.
  std::error_code error;
  for (const auto& entry : fs::directory_iterator(directory, error)) {
    if (entry.path().extension() == ".wal") latest = std::max(latest, entry.path());
  }
  Require<IoError>(!latest.empty(), "{} has no log of etcd", directory.native());
  return latest;
}

// A record follows its size, whose highest byte describes the padding to a multiple of 8 bytes.
std::string ReadRecord(std::ifstream& file, const fs::path& path) {
  std::uint64_t size = 0;
  file.read(reinterpret_cast<char*>(&size), sizeof(size));
  size &= ~std::uint64_t{0} >> 8U;
  Require<IoError>(file && size > 0 && size <= kMaxHeaderRecordBytes,
                   "the header of {} has a record of size={}", path.native(), size);
  std::string record(size, '\0');
  file.read(record.data(), std::ssize(record)).ignore(static_cast<std::streamsize>(-size % 8));
  Require<IoError>(file.good(), "cannot read the header of {}", path.native());
  return record;
}

}  // namespace

EtcdLogHeader ReadEtcdLogHeader(const fs::path& directory) {
  const fs::path path = FindLatestFile(directory);
  std::ifstream file(path, std::ios::binary);
  std::ignore = ReadRecord(file, path);
  const std::string bytes = ReadRecord(file, path);
  constexpr auto kVarint = protozero::pbf_wire_type::varint;
  EtcdLogHeader header;
  try {
    protozero::pbf_reader record(bytes);
    if (record.next(kRecordData, protozero::pbf_wire_type::length_delimited)) {
      protozero::pbf_reader metadata = record.get_message();
      if (metadata.next(kMetadataMemberId, kVarint)) {
        header.member_id = std::to_string(metadata.get_uint64());
      }
      if (metadata.next(kMetadataClusterId, kVarint)) {
        header.cluster_id = std::to_string(metadata.get_uint64());
      }
    }
  } catch (const protozero::exception&) {
    // The check below reports it.
  }
  Require<IoError>(!header.cluster_id.empty(), "the header of {} has no ids", path.native());
  return header;
}

bool IsEtcdLogUnused(const fs::path& directory) {
  const fs::path path = FindLatestFile(directory);
  if (path.filename() != kFirstFileName) return false;
  std::ifstream file(path, std::ios::binary);
  for (int index = 0; index < kCreationRecordCount; ++index) std::ignore = ReadRecord(file, path);
  const auto header_size = static_cast<std::size_t>(file.tellg());
  return ReadWholeFile(path).find_first_not_of('\0', header_size) == std::string::npos;
}

}  // namespace hulmesh
