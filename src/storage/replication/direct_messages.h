#pragma once

#include <chrono>
#include <optional>
#include <variant>
#include <vector>

#include "storage/format/result_log_format.h"

// The protocol by which a member reads the copies of a non-member over the management network. A
// request is an encoded DirectRequest, and its response the fields of the query's Reply type.
namespace hulmesh {

// Returns the delay before `machine_count` non-members are asked again, since they may start or
// stop without a new epoch. It limits a sender to 16 requests a second.
[[nodiscard]] inline Duration ComputeSearchInterval(std::size_t machine_count) {
  return std::chrono::seconds(1 + machine_count / 16);
}

// Selects the committed copy of a result on a machine that may not know the step's outcome.
struct CopyKey {
  struct Commit {
    CallId call;
    Epoch epoch = 0;
    HULMESH_FIELDS(call, epoch)
  };
  ResultId id;
  // From the outcome. Empty if etcd has none, which implies that all holders have recorded the
  // step.
  std::optional<Commit> commit;
  HULMESH_FIELDS(id, commit)

  // Applies the rule of Outcome::Includes.
  [[nodiscard]] bool Matches(const SealRecord& record) const {
    if (record.seal.rank != id.rank) return false;
    if (!commit) return record.step == id.step;
    return record.seal.call == commit->call && record.seal.epoch == commit->epoch;
  }
};

// A copy on a non-member.
struct DirectSource {
  MachineId machine = 0;
  CopyKey key;
  HULMESH_FIELDS(machine, key)
};

struct DirectLocateQuery {
  struct Entry {
    std::optional<std::uint32_t> token_count;  // Empty if the sender has no intact copy.
    bool is_received = false;
    HULMESH_FIELDS(token_count, is_received)
  };
  struct Reply {
    std::vector<Entry> entries;  // One per key.
    Epoch latest_epoch = 0;      // Of the sender's checkpoint.
    HULMESH_FIELDS(entries, latest_epoch)
  };
  static constexpr std::size_t kMaxKeyCount = 512;
  std::vector<CopyKey> keys;
  HULMESH_FIELDS(keys)
};

// Asks for one window of a copy.
struct DirectReadQuery {
  struct Reply {
    std::optional<SealRecord> record;  // Empty if the sender has no intact copy.
    std::uint64_t order_id = 0;        // As in RowChunk.
    std::vector<StoredRow> rows;
    HULMESH_FIELDS(record, order_id, rows)
  };
  CopyKey key;
  std::uint32_t row_index = 0;
  std::uint32_t window_bytes = 0;  // As in ReadRequest. The receiver may reduce it.
  HULMESH_FIELDS(key, row_index, window_bytes)
};

// Asks for the sealed copies for which the receiver has no receipt.
struct DirectListQuery {
  struct Reply {
    std::vector<SealRecord> records;  // Ascending by copy number.
    HULMESH_FIELDS(records)
  };
  static constexpr std::size_t kMaxRecordCount = 512;
  CopyNumber first_copy = 0;
  HULMESH_FIELDS(first_copy)
};

struct DirectRequest {
  ClusterId cluster = 0;
  std::variant<DirectLocateQuery, DirectReadQuery, DirectListQuery> query;
  HULMESH_FIELDS(cluster, query)
};

}  // namespace hulmesh
