#include "base/cache_lines.h"

#include "base/backlog_copy.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "base/cache_lines.cc"
#include <hwy/foreach_target.h>
// After foreach_target.h, which includes this file once for each target.
#include <hwy/cache_control.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace hulmesh::HWY_NAMESPACE {
namespace {

HWY_INLINE void StreamLine(const std::uint8_t* source, std::uint8_t* line) {
  namespace hn = hwy::HWY_NAMESPACE;
  const hn::CappedTag<std::uint8_t, kCacheLineBytes> tag;
  for (std::size_t offset = 0; offset < kCacheLineBytes; offset += hn::Lanes(tag)) {
    hn::Stream(hn::LoadU(tag, source + offset), tag, line + offset);
  }
}

void CopyNonTemporal(ByteView bytes, std::uint8_t* destination) {
  std::size_t offset =
      std::min(bytes.size(), (0 - reinterpret_cast<std::uintptr_t>(destination)) % kCacheLineBytes);
  CopyBytes(bytes.first(offset), destination);
  // The address translations of all pages then overlap.
  for (std::size_t page_offset = 0; page_offset < bytes.size(); page_offset += 4 << 10) {
    __builtin_prefetch(&bytes[page_offset]);
    __builtin_prefetch(destination + page_offset, 0, 0);
  }
  for (; offset + kCacheLineBytes <= bytes.size(); offset += kCacheLineBytes)
    StreamLine(&bytes[offset], destination + offset);
  CopyBytes(bytes.subspan(offset), destination + offset);
}

void WriteNonTemporal(ByteView bytes, std::uint8_t* destination, std::uint8_t* history) {
  const std::size_t line_offset = reinterpret_cast<std::uintptr_t>(destination) % kCacheLineBytes;
  std::uint8_t* line = destination - line_offset;
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init): only written bytes are read.
  std::array<std::uint8_t, 2 * kCacheLineBytes> window;
  std::memcpy(window.data(), history, kCacheLineBytes);
  if (bytes.size() < kCacheLineBytes) {
    CopyBytes(bytes, &window[kCacheLineBytes]);
    std::memcpy(history, &window[bytes.size()], kCacheLineBytes);
    if (line_offset + bytes.size() < kCacheLineBytes) return;
  } else {
    std::memcpy(&window[kCacheLineBytes], bytes.data(), kCacheLineBytes);
    std::memcpy(history, bytes.last(kCacheLineBytes).data(), kCacheLineBytes);
  }
  std::size_t offset = kCacheLineBytes - line_offset;
  StreamLine(&window[offset], line);
  for (; offset + kCacheLineBytes <= bytes.size(); offset += kCacheLineBytes) {
    StreamLine(&bytes[offset], destination + offset);
  }
}

}  // namespace
}  // namespace hulmesh::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace hulmesh {
namespace {

// For fewer, the fence and the two partial lines cost more than the stores save.
constexpr std::size_t kMinNonTemporalBytes = 4 << 10;

}  // namespace

HWY_EXPORT(CopyNonTemporal);
HWY_EXPORT(WriteNonTemporal);

std::uint8_t* CopyToBacklog(ByteView bytes, std::uint8_t* destination, std::size_t backlog_bytes) {
  if (backlog_bytes < kCachedBacklogBytes || bytes.size() < kMinNonTemporalBytes)
    return CopyBytes(bytes, destination);
  HWY_DYNAMIC_DISPATCH(CopyNonTemporal)(bytes, destination);
  FinishNonTemporalCopies();
  return destination + bytes.size();
}

void NonTemporalWriter::Write(ByteView bytes, std::uint8_t* destination) {
  HWY_DYNAMIC_DISPATCH(WriteNonTemporal)(bytes, destination, history_.data());
}

void NonTemporalWriter::Flush(std::uint8_t* end) const {
  const std::size_t line_offset = reinterpret_cast<std::uintptr_t>(end) % kCacheLineBytes;
  constexpr std::array<std::uint8_t, kCacheLineBytes> kPadding{};
  if (line_offset > 0) NonTemporalWriter(*this).Write(ByteView(kPadding).subspan(line_offset), end);
}

void FinishNonTemporalCopies() { hwy::FlushStream(); }

}  // namespace hulmesh
#endif
