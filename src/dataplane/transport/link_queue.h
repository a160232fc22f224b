#pragma once

#include <array>
#include <compare>
#include <forward_list>
#include <list>
#include <vector>

#include "base/compact_queue.h"
#include "base/job_turns.h"
#include "dataplane/transport/byte_queue.h"
#include "dataplane/transport/frame.h"
#include "protocol/link_records.h"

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
  std::size_t record_count = 0;    // Queued so far, on all links.
};

// In descending priority. kStep includes the backups of a step's results.
enum class TrafficClass : std::uint8_t { kControl, kStep, kBulk };

// The field of LinkByteCounts to which a record is added.
enum class ByteCategory : std::uint8_t { kControl, kDispatch, kCombine, kStorage };

// Says how a record is queued and counted.
struct RecordAttributes {
  TrafficClass traffic_class = TrafficClass::kControl;
  ByteCategory category = ByteCategory::kControl;
  bool outlives_epoch = false;
  bool allows_detour = false;
  bool wakes_receiver = false;  // Ends its batching delay.
  // The channel of a record that counts against the limit on stored rows, and otherwise kControl.
  Channel row_channel = Channel::kControl;
  // Within a step; lower is earlier. Each value in use can cost a partly filled chunk.
  std::uint16_t priority = 0;
  StepStream* stream = nullptr;  // Set for TrafficClass::kStep, except for a backup or a fetch.
  JobId backup_job = 0;
};

// Consecutive records that have left a queue. They have one traffic class and one stream.
struct RecordRun {
  [[nodiscard]] std::size_t& GetByteCount(ByteCategory category) {
    return byte_counts[static_cast<std::size_t>(category)];
  }

  std::array<std::size_t, 4> byte_counts{};  // By ByteCategory.
  std::size_t dispatch_record_count = 0;
  bool wakes_receiver = false;
};

// The head of a record is the concatenation of the parts.
using RecordParts = std::initializer_list<ByteView>;

// The records that wait for one link, ordered by class. Jobs take turns as JobTurns says. A job's
// backups go first, and its other records are ordered by call, priority and arrival. While bulk
// records wait, they get a fixed small share of the link, so that repair cannot starve.
// Records of one key are stored back to back in their wire form, so a hop costs one copy.
class LinkQueue {
 public:
  LinkQueue() { order_.reserve(kInlineBucketCount); }

  // `payload` must be what GetPayload returns for the record.
  void Push(const RecordAttributes& attributes, RecordParts parts, const HashedBytes& payload);
  // See ByteQueue::Append.
  void SetCacheBypass(bool bypasses_cache) { bypasses_cache_ = bypasses_cache; }

  // The next four require a queue that is not empty.
  [[nodiscard]] RecordAttributes GetFrontAttributes() const;
  [[nodiscard]] std::size_t GetFrontSize() const {
    return order_[GetFrontIndex()]->entries.GetFront().size;
  }
  // Compares the front records of two queues of one machine. Those of two jobs take turns.
  [[nodiscard]] bool IsFrontMoreUrgent(const LinkQueue& other) const;
  // Moves the front record as ByteQueue::Take does, and then others of its key while it is their
  // turn and fewer than `budget_bytes` are moved. Adds their hashes to `checksum`.
  RecordRun PopRun(std::size_t budget_bytes, ChunkedBytes& output, FrameChecksum& checksum);

  // Returns the weight of the job that has the turn, or 0 if no job waits.
  [[nodiscard]] int GetTurnWeight() const { return turns_.GetWeight(); }
  [[nodiscard]] bool IsEmpty() const { return order_.empty(); }
  [[nodiscard]] std::size_t GetByteCount() const { return byte_count_; }
  // These two count the dispatch and combine records.
  [[nodiscard]] std::size_t GetStreamByteCount() const { return stream_byte_count_; }
  [[nodiscard]] std::size_t GetStreamRecordCount() const { return stream_record_count_; }
  // Counts the records with this RecordAttributes::row_channel.
  [[nodiscard]] std::size_t GetChannelByteCount(Channel channel) const {
    return channel_byte_counts_[static_cast<std::size_t>(channel)];
  }

  [[nodiscard]] bool HasStream(const StepStream& stream) const;

  void Clear();
  void RemoveStream(const StepStream& stream);
  // Removes all records without `outlives_epoch`, but with `keeps_streams` none that has a stream.
  void EndEpoch(bool keeps_streams);

 private:
  struct PriorityKey {
    TrafficClass traffic_class = TrafficClass::kControl;
    JobId job = 0;
    bool has_stream = false;
    CallIndex index = 0;
    std::uint16_t priority = 0;
    auto operator<=>(const PriorityKey&) const = default;
  };
  struct Entry {
    std::uint64_t hash;
    std::uint32_t size;
    ByteCategory category;
    bool outlives_epoch : 1;
    bool allows_detour : 1;
    bool wakes_receiver : 1;
    Channel row_channel;
  };
  // The records of one key and stream, oldest first.
  struct Bucket {
    PriorityKey key;
    StepStream* stream = nullptr;
    CompactQueue<Entry> entries;  // Empty if the bucket is not in use.
    ByteQueue bytes;
  };
  // Control, backups and the priorities of one step.
  static constexpr std::size_t kInlineBucketCount = 7;
  static constexpr std::int64_t kTurnBytes = 8 << 10;  // A change of the job costs a step tag.
  static constexpr std::int64_t kBurstBytes = 4 * kTurnBytes;

  [[nodiscard]] std::size_t GetFrontIndex() const;
  // Returns how many bytes the bucket at `index`, which has the turn, may send before another.
  [[nodiscard]] std::size_t GetTurnBytes(std::size_t index) const;
  // Returns the index of the first bucket whose key is not below `key`.
  [[nodiscard]] std::size_t FindBucket(const PriorityKey& key) const;
  [[nodiscard]] Bucket& OpenBucket(const RecordAttributes& attributes);
  [[nodiscard]] Bucket& AllocateBucket();
  void RemoveBucket(std::size_t index);
  // Leaves the entry's bytes in the bucket.
  Entry PopEntry(Bucket& bucket);

  std::vector<Bucket*> order_;  // The buckets in use, by ascending key.
  std::size_t byte_count_ = 0;
  std::size_t stream_byte_count_ = 0;
  std::size_t stream_record_count_ = 0;
  std::array<std::size_t, static_cast<std::size_t>(Channel::kDetour)> channel_byte_counts_{};
  std::size_t popped_count_ = 0;
  std::size_t bulk_debt_bytes_ = 0;  // Of other records that go before the next bulk record.
  JobTurns turns_{kTurnBytes, kBurstBytes};  // Has the jobs with buckets of TrafficClass::kStep.
  bool bypasses_cache_ = false;
  // Each separate allocation would cost an address translation in each round.
  std::array<Bucket, kInlineBucketCount> inline_buckets_;
  std::forward_list<Bucket> extra_buckets_;
  std::vector<Bucket*> free_extra_buckets_;
};

}  // namespace hulmesh
