#include "numeric/partial_sum.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "numeric/compute_term.cc"
#include <hwy/foreach_target.h>

#include "numeric/bf16_ops-inl.h"

HWY_BEFORE_NAMESPACE();
namespace hulmesh::HWY_NAMESPACE {
namespace {

HWY_INLINE Words MultiplyAndRound(Floats values, Floats weights) {
  const Floats products = hn::Mul(values, weights);
  return hn::IfThenElse(hn::RebindMask(kWordTag, hn::IsNaN(products)),
                        hn::Set(kWordTag, std::uint32_t{kCanonicalNan} << 16U),
                        RoundToUpperHalves(products));
}

void ComputeTerm(float weight, const std::uint8_t* expert_output, int hidden_size,
                 std::uint8_t* term) {
  const Floats weights = hn::Set(kFloatTag, weight);
  const std::size_t row_bytes = std::size_t{2} * hidden_size;
  const std::size_t vector_bytes = std::size_t{4} * GetLaneCount();
  std::size_t offset = 0;
  for (; offset + vector_bytes <= row_bytes; offset += vector_bytes) {
    const Words pairs = LoadWords(expert_output + offset);
    const Words even = MultiplyAndRound(GetEvenValues(pairs), weights);
    const Words odd = MultiplyAndRound(GetOddValues(pairs), weights);
    StoreWords(InterleaveUpperHalves(even, odd), term + offset);
  }
  for (; offset < row_bytes; offset += 2) {
    const float value = ConvertBf16ToFloat(LoadUnaligned<std::uint16_t>(expert_output + offset));
    StoreUnaligned(term + offset, RoundFloatToBf16(weight * value));
  }
}

}  // namespace
}  // namespace hulmesh::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
#if HWY_ARCH_X86
#include <xmmintrin.h>
#else
#include <cfenv>
#endif

namespace hulmesh {
namespace {

// While it exists, the thread rounds to nearest even and keeps subnormal numbers, whatever mode an
// expert function has set.
class DefaultFloatMode {
 public:
  DefaultFloatMode(const DefaultFloatMode&) = delete;
  DefaultFloatMode& operator=(const DefaultFloatMode&) = delete;
#if HWY_ARCH_X86
  // Reading the register takes a few cycles, and fegetenv about a hundred.
  DefaultFloatMode() {
    if ((saved_ & kModeBits) != 0) _mm_setcsr(saved_ & ~kModeBits);
  }
  ~DefaultFloatMode() {
    if ((saved_ & kModeBits) != 0) _mm_setcsr(saved_);
  }

 private:
  static constexpr unsigned kModeBits = 0xE040;  // Flush-to-zero, rounding and denormals-are-zero.
  const unsigned saved_ = _mm_getcsr();
#else
  DefaultFloatMode() {
    std::fegetenv(&saved_);
    std::fesetenv(FE_DFL_ENV);
  }
  ~DefaultFloatMode() { std::fesetenv(&saved_); }

 private:
  std::fenv_t saved_{};
#endif
};

}  // namespace

HWY_EXPORT(ComputeTerm);

void ComputeTerm(float weight, const std::uint8_t* expert_output, int hidden_size,
                 std::uint8_t* term) {
  const DefaultFloatMode mode;
  HWY_DYNAMIC_DISPATCH(ComputeTerm)(weight, expert_output, hidden_size, term);
}

}  // namespace hulmesh
#endif
