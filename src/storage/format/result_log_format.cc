#include "storage/format/result_log_format.h"

#include <charconv>
#include <string_view>

namespace hulmesh {
namespace {

constexpr std::string_view kSegmentPrefix = "log-";
constexpr std::size_t kChecksumBytes = 8;
constexpr std::uint64_t kHeaderChecksumMask = 0xFFFF;

template <typename... Fields>
void EncodeFields(LogRecordType type, ByteView tail, EncodedRecord& output,
                  const Fields&... fields) {
  output.head.resize(kLogRecordHeaderBytes);
  Writer writer(output.head);
  (writer.Write(fields), ...);
  output.tail = tail;
  HULMESH_CHECK(output.GetSize() <= kMaxLogRecordBytes, "record size={}", output.GetSize());
  StoreUnaligned(&output.head[kChecksumBytes], static_cast<std::uint32_t>(output.GetSize() << 8U) |
                                                   static_cast<std::uint8_t>(type));
}

std::uint64_t HashHeader(std::uint64_t nonce, std::uint64_t offset, ByteView head) {
  return MixBits(nonce + (offset << 32U) + LoadUnaligned<std::uint32_t>(&head[kChecksumBytes]));
}

std::uint64_t ComputeChecksum(std::uint64_t nonce, std::uint64_t offset, ByteView head) {
  return HashHeader(nonce, offset, head) ^
         (HashBytes(head.subspan(kLogRecordHeaderBytes)) & ~kHeaderChecksumMask);
}

}  // namespace

void EncodeRecord(const RowRecord& record, EncodedRecord& output) {
  const StoredRow& row = record.row;
  EncodeFields(LogRecordType::kRow, row.bytes, output, record.copy, row.token_index,
               row.refused_slots, row.hash, row.encoding,
               static_cast<std::uint32_t>(row.bytes.size()));
}

void EncodeRecord(const SealRecord& record, EncodedRecord& output) {
  EncodeFields(LogRecordType::kSeal, {}, output, record);
}

void EncodeRecord(const StateRecord& record, EncodedRecord& output) {
  EncodeFields(LogRecordType::kState, {}, output, record, record.expiry);
}

void SetRecordChecksum(std::uint64_t nonce, std::uint64_t offset, EncodedRecord& record) {
  StoreUnaligned(record.head.data(), ComputeChecksum(nonce, offset, record.head));
}

std::optional<LogRecordView> ParseRecord(std::uint64_t nonce, std::uint64_t offset,
                                         ByteView bytes) {
  if (bytes.size() < kLogRecordHeaderBytes) return std::nullopt;
  const LogRecordType type{bytes[kChecksumBytes]};
  if (type < LogRecordType::kRow || type > LogRecordType::kState) return std::nullopt;
  const std::size_t size = LoadUnaligned<std::uint32_t>(&bytes[kChecksumBytes]) >> 8U;
  const std::size_t head_size = type == LogRecordType::kRow ? kRowRecordHeadBytes : size;
  if (size < kLogRecordHeaderBytes || size < head_size || size > bytes.size()) return std::nullopt;
  // The low bits of the checksum depend on the header alone. Otherwise a search through stale
  // content would hash most of the segment at each of its false starts.
  const auto checksum = LoadUnaligned<std::uint64_t>(bytes.data());
  if (((checksum ^ HashHeader(nonce, offset, bytes)) & kHeaderChecksumMask) != 0 ||
      checksum != ComputeChecksum(nonce, offset, bytes.first(head_size))) {
    return std::nullopt;
  }
  return LogRecordView{type, bytes.subspan(kLogRecordHeaderBytes, size - kLogRecordHeaderBytes)};
}

std::string MakeSegmentName(std::uint64_t file_number) {
  return fmt::format("{}{}", kSegmentPrefix, file_number);
}

std::optional<std::uint64_t> ParseSegmentName(const std::string& name) {
  if (!name.starts_with(kSegmentPrefix)) return std::nullopt;
  std::uint64_t number = 0;
  std::from_chars(name.data() + kSegmentPrefix.size(), name.data() + name.size(), number);
  return name == MakeSegmentName(number) ? std::optional(number) : std::nullopt;
}

}  // namespace hulmesh
