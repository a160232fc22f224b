#pragma once

#include <vector>

#include "storage/segment.h"
#include "storage/step_set.h"

// The protocol between result stores. One transmission holds one or more messages, each a
// StorageMessageType byte and the fields.
namespace hulmesh {

enum class StorageMessageType : std::uint8_t {
  kBackupRecord = 1,
  kBackupConfirmation,
  kInventoryRequest,
  kInventoryReply,
  kReceipt,
  kOffer,
  kOfferReply,
  kOfferRequest,
  kReadRequest,
  kReadReply,
  kQuery,
  kQueryReply,
};

// One token of the sender's rank. Records arrive in any order.
struct BackupRecord {
  static constexpr auto kType = StorageMessageType::kBackupRecord;
  CallId key;
  std::uint32_t attempt = 0;
  std::uint32_t token_count = 0;
  TokenResult result;
  HULMESH_FIELDS(key, attempt, token_count, result)
};

// The sender has all tokens of the attempt in a file.
struct BackupConfirmation {
  static constexpr auto kType = StorageMessageType::kBackupConfirmation;
  CallId key;
  std::uint32_t attempt = 0;
  std::uint64_t digest = 0;
  HULMESH_FIELDS(key, attempt, digest)
};

// Sent after an epoch change. Answered with a BackupConfirmation or an InventoryReply.
struct InventoryRequest {
  static constexpr auto kType = StorageMessageType::kInventoryRequest;
  CallId key;
  std::uint32_t attempt = 0;
  HULMESH_FIELDS(key, attempt)
};

struct InventoryReply {
  static constexpr auto kType = StorageMessageType::kInventoryReply;
  CallId key;
  std::uint32_t attempt = 0;
  ByteView token_bitmap;  // As in Segment::GetTokenBitmap; empty if the sender has no token.
  HULMESH_FIELDS(key, attempt, token_bitmap)
};

// The steps whose results the client of `rank` has received.
struct Receipt {
  static constexpr auto kType = StorageMessageType::kReceipt;
  MachineId rank = 0;
  StepSet steps;
  HULMESH_FIELDS(rank, steps)
};

// The sender has these committed copies of one rank, and the receiver is a holder of that rank.
struct Offer {
  static constexpr auto kType = StorageMessageType::kOffer;
  Receipt receipt;
  std::vector<CommitRecord> commits;
  HULMESH_FIELDS(receipt, commits)
};

// Each offered step appears in one reply, once the sender no longer needs it.
struct OfferReply {
  static constexpr auto kType = StorageMessageType::kOfferReply;
  Receipt receipt;
  std::vector<StepId> settled_steps;   // Stored at the sender, or expired.
  std::vector<StepId> released_steps;  // A subset of `settled_steps`.
  HULMESH_FIELDS(receipt, settled_steps, released_steps)
};

// The sender has found its copy of `id` corrupt and asks for an Offer.
struct OfferRequest {
  static constexpr auto kType = StorageMessageType::kOfferRequest;
  ResultId id;
  HULMESH_FIELDS(id)
};

// Asks for one window of a committed copy. Answered with one or more ReadReplies.
struct ReadRequest {
  static constexpr auto kType = StorageMessageType::kReadRequest;
  std::uint64_t download_id = 0;
  ResultId id;
  std::uint64_t offset = 0;  // In the receiver's segment file.
  HULMESH_FIELDS(download_id, id, offset)
};

enum class ReadStatus : std::uint8_t { kInsideWindow, kEndOfWindow, kEndOfCopy, kUnavailable };

struct ReadReply {
  static constexpr auto kType = StorageMessageType::kReadReply;
  std::uint64_t download_id = 0;
  ReadStatus status = ReadStatus::kUnavailable;
  std::uint64_t next_offset = 0;
  CommitRecord commit;
  ByteView results;  // Encoded TokenResults.
  HULMESH_FIELDS(download_id, status, next_offset, commit, results)
};

enum class QueryKind : std::uint8_t {
  kIsDecided,  // Answered with kYes or kNo.
  kHasCopy,    // Answered with kYes, kNo or kExpired once the receiver has the step's outcome.
  kRelease,    // Answered with kYes once the release is in the receiver's ledger file.
};

struct Query {
  static constexpr auto kType = StorageMessageType::kQuery;
  std::uint64_t round_id = 0;
  QueryKind kind = QueryKind::kIsDecided;
  ResultId id;
  HULMESH_FIELDS(round_id, kind, id)
};

enum class QueryAnswer : std::uint8_t { kNo, kYes, kExpired };

struct QueryReply {
  static constexpr auto kType = StorageMessageType::kQueryReply;
  std::uint64_t round_id = 0;
  QueryAnswer answer = QueryAnswer::kNo;
  HULMESH_FIELDS(round_id, answer)
};

template <typename Message>
void AppendStorageMessage(const Message& message, Bytes& output) {
  Writer writer(output);
  writer.Write(Message::kType);
  writer.Write(message);
}

}  // namespace hulmesh
