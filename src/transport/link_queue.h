#pragma once

#include <array>
#include <compare>
#include <list>
#include <memory>
#include <vector>

#include "protocol/link_records.h"
#include "transport/byte_queue.h"
#include "transport/frame.h"

namespace hulmesh {

// What one link has sent for one step.
struct StepLinkLoad {
  std::uint64_t dispatch_bytes = 0;
  std::uint64_t combine_bytes = 0;
  std::size_t peak_queue_bytes = 0;
};

// The transport's state for one step.
struct StepStream {
  StepTag tag;
  void* owner = nullptr;  // For the StepRecordHandler.
  std::list<StepStream>::iterator position;
  std::array<StepLinkLoad, kPortCount> loads;
  bool predates_slowdown = false;  // A link of this machine lost capacity while it was open.
};

// In descending priority.
enum class TrafficClass : std::uint8_t { kControl, kBackup, kStep, kBulk };

// The field of LinkByteCounts to which a record is added.
enum class ByteCategory : std::uint8_t { kControl, kDispatch, kCombine, kStorage };

// Says how a record is queued and counted.
struct RecordAttributes {
  TrafficClass traffic_class = TrafficClass::kControl;
  ByteCategory category = ByteCategory::kControl;
  bool outlives_epoch = false;
  bool allows_detour = false;
  // Within a step; lower is earlier. Each value in use costs a partly filled chunk.
  std::uint16_t priority = 0;
  StepStream* stream = nullptr;  // Set for TrafficClass::kStep.
};

// The head of a record is the concatenation of the parts.
using RecordParts = std::initializer_list<ByteView>;

// The records that wait for one link, ordered by class. Jobs take turns with equal bytes, and the
// records of one job are ordered by call, priority and arrival. While bulk records wait, they get a
// fixed small share of the link, so that repair and fetch cannot starve.
// Records of one rank are stored back to back in their wire form, so a hop costs one copy.
class LinkQueue {
 public:
  // `payload` must be what GetPayload returns for the record.
  void Push(const RecordAttributes& attributes, RecordParts parts, const HashedBytes& payload);
  // See ByteQueue::Append.
  void SetCacheBypass(bool bypasses_cache) { bypasses_cache_ = bypasses_cache; }

  // The next four require a queue that is not empty.
  [[nodiscard]] RecordAttributes GetFrontAttributes() const;
  [[nodiscard]] std::size_t GetFrontSize() const {
    return buckets_[GetFrontIndex()].records->GetFront().size;
  }
  // Compares the front records of two queues of one machine. Those of two jobs take turns.
  [[nodiscard]] bool IsFrontMoreUrgent(const LinkQueue& other) const;
  // Moves the front record as ByteQueue::Take does, and returns its HashRecord.
  std::uint64_t Pop(ChunkedBytes& output);

  [[nodiscard]] bool IsEmpty() const { return bucket_count_ == 0; }
  [[nodiscard]] std::size_t GetByteCount() const { return byte_count_; }

  void Clear();
  void RemoveStream(const StepStream& stream);
  // Removes all records without `outlives_epoch`.
  void EndEpoch();

 private:
  struct Rank {
    TrafficClass traffic_class = TrafficClass::kControl;
    JobId job = 0;
    CallIndex index = 0;
    std::uint16_t priority = 0;
    auto operator<=>(const Rank&) const = default;
  };
  struct Entry {
    std::uint64_t hash;
    std::uint32_t size;
    ByteCategory category;
    bool outlives_epoch;
    bool allows_detour;
  };
  // The records of one rank, oldest first.
  struct RankRecords {
    [[nodiscard]] const Entry& GetFront() const { return entries[front_index]; }

    StepStream* stream = nullptr;
    std::vector<Entry> entries;
    std::uint32_t front_index = 0;
    ByteQueue bytes;
  };
  struct Bucket {
    Rank rank;
    std::unique_ptr<RankRecords> records = std::make_unique<RankRecords>();
  };

  [[nodiscard]] std::size_t GetFrontIndex() const;
  // Returns the index of the first bucket whose rank is not below `rank`.
  [[nodiscard]] std::size_t FindBucket(const Rank& rank) const;
  [[nodiscard]] RankRecords& OpenBucket(const Rank& rank, StepStream* stream);
  void RemoveBucket(std::size_t index);

  // The first `bucket_count_` have records and ascend by rank. The others are kept for reuse.
  std::vector<Bucket> buckets_;
  std::size_t bucket_count_ = 0;
  std::size_t byte_count_ = 0;
  std::size_t popped_count_ = 0;
  std::size_t bulk_debt_bytes_ = 0;  // Of other records that go before the next bulk record.
  JobId turn_job_ = 0;               // The first job from this one on has the turn.
  std::size_t turn_bytes_ = 0;       // Sent in this turn.
  bool bypasses_cache_ = false;
};

}  // namespace hulmesh
