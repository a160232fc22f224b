#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "control/registry/result_retention.h"
#include "protocol/client_messages.h"
#include "storage/format/row_block.h"
#include "storage/replication/direct_messages.h"

// The protocol between result stores. A transmission is a StorageMessageType byte and then:
// - for a backup message, its fields; further backup messages may follow;
// - for any other, a MessageHeader and its fields.
namespace hulmesh {

enum class StorageMessageType : std::uint8_t {
  // Backup messages.
  kBackupRow = 1,
  kBackupSeal,
  kBackupInquiry,
  kBackupCancellation,
  kBackupReply,
  kBackupReservation,
  kLookupRequest,
  kLookupReply,
  kBackupProbe,
  kBackupCredit,
  kBackupBlock,  // Only between data threads.
  kBackupDrop,
  kBackupResendRequest,
  // All others.
  kReply = 32,
  kReceiptNotice,
  kInventory,
  kInventoryComplete,
  kRepairStart,
  kCountReport,
  kCopyMissing,
  kRepairRequest,
  kReadRequest,
  kRowChunk,
  kLocateRequest,
  kListRequest,
  kLogReleaseRequest,
  kPing,
  kReclaimRequest,
  kReclaimCommand,
  kPinNotice,
};

// The results of the sender's rank in one call.
struct BackupId {
  CallId call;
  std::uint32_t attempt = 0;  // Differs for each BeginResults, also across processes.
  HULMESH_FIELDS(call, attempt)
};

// Announces a copy, so that the holder syncs it together with its other copies of the call. It is
// optional: the first message of a backup that reaches a holder makes it reserve the space.
struct BackupReservation {
  static constexpr auto kType = StorageMessageType::kBackupReservation;
  BackupId id;
  std::uint32_t row_count = 0;
  HULMESH_FIELDS(id, row_count)
};

struct BackupRow {
  static constexpr auto kType = StorageMessageType::kBackupRow;
  BackupId id;
  std::uint32_t row_count = 0;
  StoredRow row;
  HULMESH_FIELDS(id, row_count, row)
};

// Results of this machine's rank that one of its planes has encoded.
struct ResultBlock {
  int shard_index = 0;
  std::shared_ptr<RowBlock> rows;
  Epoch epoch = 0;    // In which `paths` are valid.
  BackupPaths paths;  // Of the last row.
};

// Rows that pass between the data threads of two machines. On their connections, its fields are
// followed by the block's records.
struct BackupBlock {
  static constexpr auto kType = StorageMessageType::kBackupBlock;
  BackupId id;
  std::uint32_t row_count = 0;  // Of the whole backup.
  std::shared_ptr<RowBlock> rows;
  std::uint32_t first_token_index = 0;
  HULMESH_FIELDS(id, row_count, first_token_index)
};

// From a holder, for a row or a block that a relay has dropped.
struct BackupResendRequest {
  static constexpr auto kType = StorageMessageType::kBackupResendRequest;
  BackupId id;
  std::uint32_t token_index = 0;
  bool is_block = false;  // The request is for all rows of the token's block.
  HULMESH_FIELDS(id, token_index, is_block)
};

// A relay without memory sends this on to the holder instead of a row or a block. It waits in the
// same queue, so the source does not send again before that queue has drained.
struct BackupDrop {
  static constexpr auto kType = StorageMessageType::kBackupDrop;
  BackupResendRequest request;
  std::uint64_t byte_count = 0;  // As counted for kBackupWindowBytes.
  HULMESH_FIELDS(request, byte_count)
};

// May overtake rows. Answered with kConfirmed.
struct BackupSeal {
  static constexpr auto kType = StorageMessageType::kBackupSeal;
  std::uint32_t attempt = 0;
  Seal seal;
  RangeSet received_steps;  // As in ReceiptNotice.
  HULMESH_FIELDS(attempt, seal, received_steps)
};

// Asks a holder that joins a backup late, or in a new epoch, for its rows. Answered with kAccepted.
// A holder that has refused the copy decides anew.
struct BackupInquiry {
  static constexpr auto kType = StorageMessageType::kBackupInquiry;
  BackupId id;
  std::uint32_t row_count = 0;
  bool accepts_slow_disk = false;
  bool accepts_stalled_disk = false;  // Among the slow ones.
  HULMESH_FIELDS(id, row_count, accepts_slow_disk, accepts_stalled_disk)
};

// In one epoch, a source has at most about this many bytes of rows without credit at each holder,
// for all its backups. A row counts with the size of its record in the result log.
inline constexpr std::uint64_t kBackupWindowBytes = 16 << 20;

// From a holder whose disk has no backlog, for rows that it has stored or discarded. That for
// dropped rows comes only with later rows, so the window shrinks to what the relays take.
struct BackupCredit {
  static constexpr auto kType = StorageMessageType::kBackupCredit;
  std::uint64_t byte_count = 0;
  HULMESH_FIELDS(byte_count)
};

// Asks a machine that might replace an overdue holder to write and sync one row. Answered with
// kProbed when that sync has completed.
struct BackupProbe {
  static constexpr auto kType = StorageMessageType::kBackupProbe;
  BackupId id;
  HULMESH_FIELDS(id)
};

// No outcome is going to count the receiver's copy.
struct BackupCancellation {
  static constexpr auto kType = StorageMessageType::kBackupCancellation;
  BackupId id;
  bool is_slow = false;  // The receiver's replacement has confirmed first.
  HULMESH_FIELDS(id, is_slow)
};

// kSyncing says that a seal has waited long for the disk, and is repeated at growing intervals.
// kAccepted is repeated after a backlog in which the holder has discarded rows for lack of memory.
// kDiskStalled is a kDiskSlow of a disk that makes no progress.
enum class BackupStatus : std::uint8_t {
  kAccepted,
  kConfirmed,
  kDiskFull,
  kDiskSlow,
  kDiskStalled,
  kSyncing,
  kProbed
};

struct BackupReply {
  static constexpr auto kType = StorageMessageType::kBackupReply;
  BackupId id;
  BackupStatus status = BackupStatus::kAccepted;
  ByteView token_bitmap;         // kAccepted: bit i % 8 of byte i / 8 is set if it has token i.
  std::uint64_t free_bytes = 0;  // kDiskFull.
  std::uint32_t sync_milliseconds = 0;  // The wait of the seal or probe for its sync.
  // kConfirmed and kSyncing: for how long the disk has been busy since the copy began. kProbed:
  // since its first copy of the call began.
  std::uint32_t disk_milliseconds = 0;
  std::string memory_error;  // kDiskFull: set if the copy's index does not fit the memory instead.
  HULMESH_FIELDS(id, status, token_bitmap, free_bytes, sync_milliseconds, disk_milliseconds,
                 memory_error)
};

// To the root, from a member to which etcd does not answer. It counts as a backup message, like its
// reply, since the others wait until the member has identified its copies.
struct LookupRequest {
  static constexpr auto kType = StorageMessageType::kLookupRequest;
  std::uint64_t lookup_id = 0;
  std::variant<CallId, StepId> key;
  HULMESH_FIELDS(lookup_id, key)
};

struct LookupReply {
  static constexpr auto kType = StorageMessageType::kLookupReply;
  std::uint64_t lookup_id = 0;
  std::optional<Outcome> outcome;
  HULMESH_FIELDS(lookup_id, outcome)
};

[[nodiscard]] inline bool ContainsToken(ByteView token_bitmap, std::uint32_t token_index) {
  return token_index / 8 < token_bitmap.size() &&
         ((token_bitmap[token_index / 8] >> (token_index % 8)) & 1U) != 0;
}

// The receiver handles the message once it has applied the log up to `position`, and has identified
// its copies. A request gets one kReply with its `request_id` and the fields of its Reply type.
struct MessageHeader {
  LogPosition position = 0;
  std::uint64_t request_id = 0;
  HULMESH_FIELDS(position, request_id)
};

struct EmptyReply {
  HULMESH_FIELDS()
};

struct ReceiptNotice {
  static constexpr auto kType = StorageMessageType::kReceiptNotice;
  Receipt receipt;
  HULMESH_FIELDS(receipt)
};

struct CopyDescription {
  ResultId id;
  JobId job = 0;
  std::uint32_t token_count = 0;
  HULMESH_FIELDS(id, job, token_count)
};

// Some of the synced copies that the sender has of one rank, for the machine that tracks that rank.
// Inventories start an epoch, and a later one reports a copy for which no request waits.
struct Inventory {
  static constexpr auto kType = StorageMessageType::kInventory;
  using Reply = EmptyReply;
  Receipt receipt;
  std::vector<CopyDescription> copies;
  // The sender lacks `copies`: it has listed those of a non-member, or has dropped corrupt ones.
  bool lacks_copies = false;
  HULMESH_FIELDS(receipt, copies, lacks_copies)
};

// To the root: all inventories of the sender are answered.
struct InventoryComplete {
  static constexpr auto kType = StorageMessageType::kInventoryComplete;
  std::optional<ExpiredSteps> unlogged_expiry;  // As in CopyCatalog.
  std::uint64_t file_system_id = 0;             // As in Disk.
  HULMESH_FIELDS(unlogged_expiry, file_system_id)
};

// From the root: the inventories of all members are complete, and the log has their expiry.
struct RepairStart {
  static constexpr auto kType = StorageMessageType::kRepairStart;
  std::vector<std::uint16_t> file_system_indexes;  // As in HolderPolicy.
  HULMESH_FIELDS(file_system_indexes)
};

// To the root, whenever it changes.
struct CountReport {
  static constexpr auto kType = StorageMessageType::kCountReport;
  ResultCounts counts;                  // For the ranks that the sender tracks.
  std::vector<MachineId> slow_disks;    // The sender's, or that of a holder of its rank.
  bool is_etcd_short_of_space = false;  // On the sender's file system.
  bool has_result_without_member_copy = false;
  bool has_unresolved_copies = false;  // See CopyCatalog.
  HULMESH_FIELDS(counts, slow_disks, is_etcd_short_of_space, has_result_without_member_copy,
                 has_unresolved_copies)
  bool operator==(const CountReport&) const = default;
};

// To the rank's tracker: the sender has no intact copy.
struct CopyMissing {
  static constexpr auto kType = StorageMessageType::kCopyMissing;
  ResultId id;
  HULMESH_FIELDS(id)
};

// From the result's tracker, about the receiver's copy.
struct RepairRequest {
  static constexpr auto kType = StorageMessageType::kRepairRequest;
  enum class Action : std::uint8_t {
    kDownload,  // From one of `holders` or `direct_source`, unless it has one.
    kVerify,    // Read it from the disk. kSynced says that it is intact and durable.
    kDrop,      // Answered with kUnavailable.
  };
  enum class Reply : std::uint8_t { kSynced, kDiskFull, kDiskSlow, kSourceSlow, kUnavailable };
  ResultId id;
  std::vector<MachineId> holders;
  bool accepts_slow_disk = false;
  std::uint8_t timeout_count = 0;  // As in ReadRequest; also for the receiver's sync.
  Action action = Action::kDownload;
  std::optional<DirectSource> direct_source;
  HULMESH_FIELDS(id, holders, accepts_slow_disk, timeout_count, action, direct_source)
};

// Asks for one window of a committed copy. RowChunks precede the reply, unless a full link queue
// has dropped them. The reply waits in that queue, so the next request follows the queue's pace.
struct ReadRequest {
  static constexpr auto kType = StorageMessageType::kReadRequest;
  struct Reply {
    std::optional<Seal> seal;  // Empty if the sender has no intact copy, or `is_disk_slow`.
    bool is_disk_slow = false;
    std::uint32_t end_row_index = 0;  // Of the window.
    HULMESH_FIELDS(seal, is_disk_slow, end_row_index)
  };
  std::uint64_t download_id = 0;
  ResultId id;
  std::uint32_t row_index = 0;  // In the receiver's order.
  std::uint8_t timeout_count =
      0;  // Of the earlier attempts. Each doubles the timeout for the disk.
  std::uint32_t window_bytes = 0;  // The window ends with the row that reaches this size.
  bool is_fetch = false;
  HULMESH_FIELDS(download_id, id, row_index, timeout_count, window_bytes, is_fetch)
};

struct RowChunk {
  static constexpr auto kType = StorageMessageType::kRowChunk;
  std::uint64_t download_id = 0;
  Seal seal;
  std::uint64_t order_id = 0;  // Two chunks with the same one have the same order of rows.
  std::uint32_t row_index = 0;
  ByteView rows;  // Encoded StoredRows.
  HULMESH_FIELDS(download_id, seal, order_id, row_index, rows)
};

struct LocateRequest {
  static constexpr auto kType = StorageMessageType::kLocateRequest;
  struct Reply {
    std::vector<MachineId> holders;  // As far as the sender knows.
    bool is_received = false;
    bool may_be_received = false;  // The sender has forgotten the receipts of this age.
    bool is_tracked = false;       // The sender is the tracker, and counts the result as retained.
    bool is_released = false;      // Or expired. Only the sender's files show it.
    HULMESH_FIELDS(holders, is_received, may_be_received, is_tracked, is_released)
  };
  ResultId id;
  // Of a step that a recovery has skipped. The receiver may not have seen its import yet.
  std::optional<Outcome> imported_outcome;
  HULMESH_FIELDS(id, imported_outcome)
};

// Asks for the results of the ranks that the receiver tracks, in a limited number of steps.
struct ListRequest {
  static constexpr auto kType = StorageMessageType::kListRequest;
  struct Reply {
    std::vector<StoredStep> steps;
    HULMESH_FIELDS(steps)
  };
  static constexpr std::size_t kMaxStepCount = 256;
  StepId first_step = 0;
  HULMESH_FIELDS(first_step)
};

// To the root. Answered once a new log entry has recorded `steps` as released. With no steps, the
// reply shows that the receiver has all outcomes that preceded the request.
struct LogReleaseRequest {
  static constexpr auto kType = StorageMessageType::kLogReleaseRequest;
  using Reply = EmptyReply;
  RangeSet steps;
  HULMESH_FIELDS(steps)
};

// To the root: disks have refused a copy. Answered once all members have answered a ReclaimCommand.
struct ReclaimRequest {
  static constexpr auto kType = StorageMessageType::kReclaimRequest;
  struct Reply {
    bool has_freed_space = false;
    HULMESH_FIELDS(has_freed_space)
  };
  std::uint64_t required_bytes = 0;
  HULMESH_FIELDS(required_bytes)
};

// From the root. Answered once the receiver has ended its ResultLog::StartReclamation, and the
// removal of surplus copies.
struct ReclaimCommand {
  static constexpr auto kType = StorageMessageType::kReclaimCommand;
  using Reply = ReclaimRequest::Reply;
  std::uint64_t required_bytes = 0;
  HULMESH_FIELDS(required_bytes)
};

// To the root, which records a MemberOutcomesPinned for the sender.
struct PinNotice {
  static constexpr auto kType = StorageMessageType::kPinNotice;
  RangeSet::Range steps;
  HULMESH_FIELDS(steps)
};

struct Ping {
  static constexpr auto kType = StorageMessageType::kPing;
  using Reply = EmptyReply;
  HULMESH_FIELDS()
};

}  // namespace hulmesh
