#include "client/library/memory_pool.h"

#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <map>
#include <mutex>
#include <utility>

#include "base/backlog_copy.h"
#include "io/memory_usage.h"

namespace hulmesh::internal {
namespace {

constexpr std::size_t kMinPooledBytes = 128 << 10;
// A measurement costs as much as the page faults of a smaller mapping.
constexpr std::size_t kMinAdmittedBytes = 1 << 20;
// For the allocations that are not admitted.
constexpr std::size_t kMarginBytes = 8 << 20;
constexpr std::size_t kMinSegmentBytes = 16 << 10;
constexpr std::size_t kMaxSegmentBytes = 4 << 20;

// Guards all pools. A fork waits for it, so the child can use and destroy those that it inherits.
// It is never destroyed, since other threads may free rows while the process exits.
std::mutex& GetPoolMutex() {
  static std::mutex* const mutex = new std::mutex;
  return *mutex;
}

[[maybe_unused]] const int kForkHandlerResult =
    pthread_atfork([] { GetPoolMutex().lock(); }, [] { GetPoolMutex().unlock(); },
                   [] { GetPoolMutex().unlock(); });

// The bytes that the users of all pools' mappings will write, by address. Guarded by GetPoolMutex.
struct Reservations {
  std::map<void*, std::size_t> byte_counts;
  std::size_t total_bytes = 0;
  std::map<void*, std::size_t> ring_byte_counts;
};

std::atomic<std::size_t> small_output_bytes = 0;  // Those in use, which have no mapping.

Reservations& GetReservations() {
  static auto* const reservations = new Reservations;
  return *reservations;
}

void AddReservation(void* address, std::size_t byte_count) {
  const std::lock_guard lock(GetPoolMutex());
  GetReservations().byte_counts.emplace(address, byte_count);
  GetReservations().total_bytes += byte_count;
}

void RemoveReservation(void* address) {
  const std::lock_guard lock(GetPoolMutex());
  GetReservations().total_bytes -= GetReservations().byte_counts.extract(address).mapped();
}

// Unwritten bytes need half as many again: a worker's buffers fill with them.
std::uint64_t AddHeadroom(std::uint64_t unwritten_bytes) {
  return unwritten_bytes + unwritten_bytes / 2;
}

std::size_t GetReservedBytes() {
  const std::lock_guard lock(GetPoolMutex());
  return GetReservations().total_bytes;
}

// The kernel counts a page against the host or a control group only once it is written.
std::uint64_t CountUnwrittenBytes(const std::map<void*, std::size_t>& byte_counts) {
  const std::size_t page_bytes = sysconf(_SC_PAGESIZE);
  const auto is_unwritten = [](unsigned char flags) { return (flags & 1) == 0; };
  std::uint64_t unwritten_bytes = 0;
  std::vector<unsigned char> page_flags;
  const std::lock_guard lock(GetPoolMutex());
  for (const auto& [address, byte_count] : byte_counts) {
    page_flags.resize((byte_count + page_bytes - 1) / page_bytes);
    if (mincore(address, byte_count, page_flags.data()) != 0) continue;  // A fork omits the rings.
    unwritten_bytes += page_bytes * std::ranges::count_if(page_flags, is_unwritten);
  }
  return unwritten_bytes;
}

// A ring's pages are written only up to its backlog, which the open steps' outputs bound.
std::uint64_t GetMaxBacklogBytes(std::uint64_t unwritten_bytes, std::size_t new_bytes) {
  return unwritten_bytes + small_output_bytes + new_bytes;
}

std::uint64_t MeasureUnreservedMemory(std::size_t new_bytes, bool has_headroom) {
  const std::uint64_t row_bytes = CountUnwrittenBytes(GetReservations().byte_counts);
  const std::uint64_t unwritten_bytes =
      (has_headroom ? AddHeadroom(row_bytes) : row_bytes) +
      std::min(CountUnwrittenBytes(GetReservations().ring_byte_counts),
               GetMaxBacklogBytes(row_bytes, new_bytes));
  const std::uint64_t physical_bytes = MeasurePhysicalMemory();
  return std::min(MeasureMappableMemory(),
                  physical_bytes - std::min(physical_bytes, unwritten_bytes));
}

// Returns whether the process can write `byte_count` bytes more than it has reserved.
bool AdmitBytes(std::size_t byte_count, bool is_output) {
  static std::atomic<std::size_t> unmeasured_bytes = 0;  // Of outputs.
  if ((is_output ? unmeasured_bytes += byte_count : byte_count) < kMinAdmittedBytes) return true;
  const bool is_admitted =
      byte_count + kMarginBytes + AddHeadroom(GetReservedBytes()) +
              GetMaxBacklogBytes(GetReservedBytes(), byte_count) <=
          MeasureMappableMemory() ||
      byte_count + kMarginBytes <= MeasureUnreservedMemory(byte_count, /*has_headroom=*/is_output);
  if (is_admitted) unmeasured_bytes = 0;
  return is_admitted;
}

[[noreturn]] void ThrowOutOfMemory(std::size_t byte_count, bool is_output) {
  throw OutOfMemory(fmt::format(
      "the client needs {} bytes of memory for rows, but its process has {} bytes available",
      byte_count + kMarginBytes, MeasureUnreservedMemory(byte_count, /*has_headroom=*/is_output)));
}

// Writes the pages at once, and measures only when such outputs reach a new maximum together.
std::shared_ptr<void> AllocateSmallOutput(std::size_t byte_count) {
  constexpr std::size_t kMinPageBytes = 4096;
  static std::atomic<std::size_t> admitted_bytes = kMinAdmittedBytes;
  if (small_output_bytes + byte_count > admitted_bytes) {
    if (!AdmitBytes(kMinAdmittedBytes, /*is_output=*/true))
      ThrowOutOfMemory(kMinAdmittedBytes, /*is_output=*/true);
    admitted_bytes += kMinAdmittedBytes;
  }
  auto* const bytes = static_cast<std::uint8_t*>(operator new(byte_count));
  for (std::size_t offset = 0; offset < byte_count; offset += kMinPageBytes) bytes[offset] = 0;
  small_output_bytes += byte_count;
  return {bytes, [byte_count](void* address) {
            small_output_bytes -= byte_count;
            operator delete(address);
          }};
}

}  // namespace

std::shared_ptr<void> ReserveRingPages(std::span<std::uint8_t> ring) {
  std::shared_ptr<void> reservation(ring.data(), [](void* address) {
    const std::lock_guard lock(GetPoolMutex());
    GetReservations().ring_byte_counts.erase(address);
  });
  const std::lock_guard lock(GetPoolMutex());
  GetReservations().ring_byte_counts[ring.data()] = ring.size();
  return reservation;
}

void MemoryPool::Unmapper::operator()(void* address) const { munmap(address, byte_count); }

std::shared_ptr<void> MemoryPool::AllocateBytes(std::size_t byte_count, std::size_t written_bytes,
                                                bool is_output) {
  if (byte_count < kMinPooledBytes) {
    if (is_output) return AllocateSmallOutput(byte_count);
    return {operator new(byte_count), [](void* address) { operator delete(address); }};
  }
  // Pages that are never touched cost nothing, and steps of similar sizes share a size class.
  Mapping mapping = TakeFreeMapping(std::bit_ceil(byte_count));
  if (mapping && written_bytes > mapping.get_deleter().admitted_bytes &&
      !AdmitBytes(written_bytes - mapping.get_deleter().admitted_bytes, is_output)) {
    ReturnMapping(std::exchange(mapping, {nullptr, Unmapper{0}}));
  }
  if (!mapping) mapping = CreateMapping(byte_count, written_bytes, is_output);
  Unmapper unmapper = mapping.get_deleter();
  unmapper.admitted_bytes = std::max(unmapper.admitted_bytes, written_bytes);
  AddReservation(mapping.get(), written_bytes);
  return {mapping.release(), [weak_pool = weak_from_this(), unmapper](void* address) {
            RemoveReservation(address);
            Mapping returned(address, unmapper);
            if (const auto pool = weak_pool.lock()) pool->ReturnMapping(std::move(returned));
          }};
}

MemoryPool::Mapping MemoryPool::TakeFreeMapping(std::size_t byte_count) {
  const std::lock_guard lock(GetPoolMutex());
  // The latest one is most likely in the cache.
  const auto found = std::find_if(
      free_mappings_.rbegin(), free_mappings_.rend(),
      [&](const Mapping& mapping) { return mapping.get_deleter().byte_count == byte_count; });
  if (found == free_mappings_.rend()) return {nullptr, Unmapper{0}};
  Mapping mapping = std::move(*found);
  free_mappings_.erase(std::next(found).base());
  free_bytes_ -= byte_count;
  peak_used_bytes_ = std::max(peak_used_bytes_, used_bytes_ += byte_count);
  return mapping;
}

// In a control group, the mapping would succeed and the kernel would kill the process later.
MemoryPool::Mapping MemoryPool::CreateMapping(std::size_t byte_count, std::size_t written_bytes,
                                              bool is_output) {
  for (const std::size_t size : {std::bit_ceil(byte_count), byte_count}) {
    if (AdmitBytes(written_bytes, is_output)) {
      void* const address =
          mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
      if (address != MAP_FAILED) {
        const std::lock_guard lock(GetPoolMutex());
        peak_used_bytes_ = std::max(peak_used_bytes_, used_bytes_ += size);
        return {address, Unmapper{size}};
      }
    }
    UnmapFreeMappings();
  }
  ThrowOutOfMemory(byte_count, is_output);
}

void MemoryPool::UnmapFreeMappings() {
  const std::lock_guard lock(GetPoolMutex());
  free_mappings_.clear();
  free_bytes_ = 0;
}

std::uint64_t MemoryPool::MeasureAvailableBytes() {
  const auto measure_bytes = [] {
    const std::uint64_t byte_count = MeasureMappableMemory();
    const std::uint64_t reserved_bytes = GetReservedBytes();
    // Counting the unwritten pages takes longer, and changes little then.
    if (8 * reserved_bytes <= byte_count) return byte_count - reserved_bytes;
    return MeasureUnreservedMemory(0, /*has_headroom=*/false);
  };
  const std::uint64_t byte_count = measure_bytes();
  if (const std::lock_guard lock(GetPoolMutex()); 2 * free_bytes_ <= byte_count) return byte_count;
  UnmapFreeMappings();
  return measure_bytes();
}

void MemoryPool::ReturnMapping(Mapping mapping) {
  const std::lock_guard lock(GetPoolMutex());
  used_bytes_ -= mapping.get_deleter().byte_count;
  free_bytes_ += mapping.get_deleter().byte_count;
  free_mappings_.push_back(std::move(mapping));
  // Steps of different sizes alternate, and the size classes below the peak add up to it again.
  for (; free_bytes_ > 2 * peak_used_bytes_; free_mappings_.pop_front()) {
    free_bytes_ -= free_mappings_.front().get_deleter().byte_count;
  }
}

void MessageLog::Append(ByteView message, MemoryPool& pool) {
  if (segments_.empty() || segments_.back().size() + message.size() > last_capacity_) {
    const std::size_t capacity = std::bit_ceil(std::max(
        std::clamp(2 * last_capacity_, kMinSegmentBytes, kMaxSegmentBytes), message.size()));
    storage_.push_back(pool.Allocate(capacity));
    last_capacity_ = capacity;
    segments_.emplace_back(static_cast<std::uint8_t*>(storage_.back().get()), 0);
  }
  std::span<std::uint8_t>& segment = segments_.back();
  CopyToBacklog(message, segment.data() + segment.size(), byte_count_);
  segment = {segment.data(), segment.size() + message.size()};
  byte_count_ += message.size();
}

}  // namespace hulmesh::internal
