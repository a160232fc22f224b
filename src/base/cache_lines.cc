#include "base/cache_lines.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "base/cache_lines.cc"
#include <hwy/foreach_target.h>
// After foreach_target.h, which includes this file once for each target.
#include <hwy/cache_control.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace hulmesh::HWY_NAMESPACE {
namespace {

void CopyNonTemporal(ByteView lines, std::uint8_t* destination) {
  namespace hn = hwy::HWY_NAMESPACE;
  const hn::CappedTag<std::uint8_t, kCacheLineBytes> tag;
  for (std::size_t offset = 0; offset < lines.size(); offset += hn::Lanes(tag)) {
    hn::Stream(hn::LoadU(tag, &lines[offset]), tag, destination + offset);
  }
}

}  // namespace
}  // namespace hulmesh::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace hulmesh {

HWY_EXPORT(CopyNonTemporal);

void CopyNonTemporal(ByteView lines, std::uint8_t* destination) {
  HWY_DYNAMIC_DISPATCH(CopyNonTemporal)(lines, destination);
}

void FinishNonTemporalCopies() { hwy::FlushStream(); }

}  // namespace hulmesh
#endif
