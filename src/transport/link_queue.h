#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <vector>

#include "base/slab.h"
#include "protocol/link_records.h"
#include "transport/shared_buffer.h"

namespace hulmesh {

// What one link has sent for one step.
struct StepLinkLoad {
  std::uint64_t dispatch_bytes = 0;
  std::uint64_t combine_bytes = 0;
  std::size_t peak_queue_bytes = 0;
  Time last_send_time{};
};

// The transport's state for one step. Valid until the step is closed or the epoch ends.
struct StepStream {
  StepTag tag;
  std::uint32_t order = 0;  // Streams that opened earlier are sent first.
  Time open_time{};
  std::size_t queued_record_count = 0;
  std::array<StepLinkLoad, kPortCount> loads;
};

// In descending priority.
enum class TrafficClass : std::uint8_t { kControl, kBackup, kStep, kBulk };

// The field of LinkByteCounts to which a record is added.
enum class ByteCategory : std::uint8_t { kControl, kDispatch, kCombine, kStorage };

// A record that waits for a link: a short header and up to two parts of a shared buffer.
struct QueuedRecord {
  static constexpr std::size_t kMaxHeaderBytes = 15;

  template <typename Header>
  void SetHeader(const Header& value) {
    static_assert(sizeof(Header) <= kMaxHeaderBytes);
    StoreUnaligned(header.data(), value);
    header_size = sizeof(Header);
  }
  void SetBody(SharedBuffer body) {
    buffer = std::move(body);
    parts = {buffer.GetView(), ByteView{}};
  }
  [[nodiscard]] std::size_t GetSize() const {
    return header_size + parts[0].size() + parts[1].size();
  }
  // Returns the end of the written bytes.
  std::uint8_t* CopyTo(std::uint8_t* output) const {
    output = std::copy_n(header.data(), header_size, output);
    for (const ByteView part : parts) output = std::copy(part.begin(), part.end(), output);
    return output;
  }

  std::array<std::uint8_t, kMaxHeaderBytes> header{};
  std::uint8_t header_size = 0;
  TrafficClass traffic_class = TrafficClass::kControl;
  ByteCategory category = ByteCategory::kControl;
  bool outlives_epoch = false;
  bool allows_detour = false;
  std::uint16_t priority = 0;    // Within a step; lower is earlier. Below 1024.
  StepStream* stream = nullptr;  // Set for TrafficClass::kStep.
  SharedBuffer buffer;
  std::array<ByteView, 2> parts;
};

// The records that wait for one link, ordered by class, step, priority and arrival. While bulk
// records wait, they get a fixed small share of the link, so that repair and fetch cannot starve.
class LinkQueue {
 public:
  void Push(QueuedRecord&& record);
  // The next three require a queue that is not empty.
  [[nodiscard]] const QueuedRecord& GetFront() const { return records_[GetFrontEntry().index]; }
  // Lower is earlier. Comparable between the queues of one machine.
  [[nodiscard]] std::uint32_t GetFrontRank() const { return GetFrontEntry().key >> 32U; }
  void Pop();

  [[nodiscard]] bool IsEmpty() const { return heap_.empty() && bulk_entries_.empty(); }
  [[nodiscard]] std::size_t GetByteCount() const { return byte_count_; }

  template <typename Predicate>
  void RemoveIf(Predicate predicate) {
    const auto release_if_selected = [&](const Entry& entry) {
      if (!predicate(records_[entry.index])) return false;
      ReleaseRecord(entry.index);
      return true;
    };
    std::erase_if(bulk_entries_, release_if_selected);
    std::erase_if(heap_, release_if_selected);
    std::make_heap(heap_.begin(), heap_.end());
  }

 private:
  struct Entry {
    std::uint64_t key = 0;
    std::uint32_t index = 0;
    bool operator<(const Entry& other) const { return key > other.key; }
  };

  [[nodiscard]] bool IsBulkNext() const {
    return !bulk_entries_.empty() && (heap_.empty() || bulk_debt_bytes_ == 0);
  }
  [[nodiscard]] const Entry& GetFrontEntry() const {
    return IsBulkNext() ? bulk_entries_.front() : heap_.front();
  }
  // Returns the size of the record.
  std::size_t ReleaseRecord(std::uint32_t index);

  std::vector<Entry> heap_;
  std::deque<Entry> bulk_entries_;
  Slab<QueuedRecord> records_;
  std::uint32_t arrival_count_ = 0;  // Since the heap was last empty.
  std::size_t byte_count_ = 0;
  std::size_t bulk_debt_bytes_ = 0;  // Of other records that go before the next bulk record.
};

}  // namespace hulmesh
