#include "numeric/partial_sum.h"

#include <array>
#include <cmath>
#include <limits>

#include "numeric/exact_value.h"
#include "numeric/sum_kernels.h"

namespace hulmesh {
namespace {

// Reads single elements of one validated input, in ascending order of their indexes.
class ElementCursor {
 public:
  ElementCursor() = default;
  ElementCursor(const PartialSumView& input, int hidden_size, ByteView exceptions)
      : input_(input), payload_offset_(1 + GetBlockCount(hidden_size)), exceptions_(exceptions) {}

  // Requires that no index with an exception is skipped.
  void AddElement(int index, ExactValue& sum) {
    const std::uint8_t* bytes = input_.bytes.data();
    if (input_.is_single_term) {
      sum.AddBf16(LoadUnaligned<std::uint16_t>(bytes + std::ptrdiff_t{2} * index));
      return;
    }
    if (!exceptions_.empty() && LoadUnaligned<std::uint16_t>(exceptions_.data()) == index) {
      Reader reader(exceptions_.subspan(sizeof(std::uint16_t)));
      sum.Add(ExactValue::Decode(reader));
      exceptions_ = reader.GetRemainingBytes();
      return;
    }
    std::size_t skipped_bytes = 0;
    for (int block = block_; block < index / kBlockSize; ++block) {
      skipped_bytes += BlockHeader::Decode(bytes[1 + block]).GetPayloadBytes();
    }
    payload_offset_ += skipped_bytes;
    block_ = index / kBlockSize;
    const BlockHeader header = BlockHeader::Decode(bytes[1 + block_]);
    if (header.width == 0) return;
    sum.AddScaledInteger(
        ReadPackedInteger(bytes + payload_offset_, header.width, index % kBlockSize),
        header.GetUnitExponent(bytes[0]));
  }

 private:
  PartialSumView input_;
  int block_ = 0;
  std::size_t payload_offset_ = 0;
  ByteView exceptions_;
};

// Adds rows in float32, and the elements for which that is not exact as wide integers.
class RowAccumulator {
 public:
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init): the first input assigns `row_`.
  RowAccumulator(std::span<const PartialSumView> inputs, int hidden_size)
      : hidden_size_(hidden_size), input_count_(inputs.size()) {
    HULMESH_CHECK(!inputs.empty() && inputs.size() <= kMaxTopK && hidden_size <= kMaxHiddenSize,
                  "input_count={} hidden_size={}", inputs.size(), hidden_size);
    for (std::size_t index = 0; index < inputs.size(); ++index) {
      const Accumulation mode = index == 0 ? Accumulation::kAssign : Accumulation::kAdd;
      cursors_[index] = {inputs[index], hidden_size, AccumulateInput(mode, inputs[index])};
    }
  }

  std::size_t Encode(std::uint8_t* output) {
    std::uint8_t* end = EncodeBlocks(row_, hidden_size_, output);
    VisitExceptions([&](int index, const ExactValue& sum) {
      StoreUnaligned(end, static_cast<std::uint16_t>(index));
      end = sum.Encode(end + sizeof(std::uint16_t));
    });
    return end - output;
  }

  void Round(std::uint8_t* result) {
    RoundBlocks(row_, hidden_size_, result);
    VisitExceptions([&](int index, const ExactValue& sum) {
      StoreUnaligned(result + std::ptrdiff_t{2} * index, sum.RoundToBf16());
    });
  }

 private:
  // Validates `input` and returns its exceptions.
  ByteView AccumulateInput(Accumulation mode, const PartialSumView& input) {
    if (input.is_single_term) {
      Require<CorruptData>(input.bytes.size() == std::size_t{2} * hidden_size_,
                           "term has {} bytes; expected 2 * hidden_size={}", input.bytes.size(),
                           hidden_size_);
      AccumulateTerm(mode, input.bytes.data(), hidden_size_, row_);
      return {};
    }
    const ByteView exceptions = AccumulateBlocks(mode, input.bytes, hidden_size_, row_);
    Reader reader(exceptions);
    for (int previous_index = -1; !reader.GetRemainingBytes().empty();) {
      const int index = reader.Take<std::uint16_t>();
      Require<CorruptData>(index > previous_index && index < hidden_size_,
                           "partial sum has exception index {} outside ({}, hidden_size={})", index,
                           previous_index, hidden_size_);
      static_cast<void>(ExactValue::Decode(reader));
      row_.values[index] = std::numeric_limits<float>::quiet_NaN();
      previous_index = index;
    }
    return exceptions;
  }

  template <typename Visitor>
  void VisitExceptions(Visitor visit) {
    const int block_count = GetBlockCount(hidden_size_);
    for (int block = 0; block < block_count; ++block) {
      for (unsigned mask = row_.exception_masks[block]; mask != 0; mask &= mask - 1) [[unlikely]] {
          const int index = block * kBlockSize + std::countr_zero(mask);
          if (index >= hidden_size_) return;
          ExactValue sum;
          for (std::size_t input = 0; input < input_count_; ++input) {
            cursors_[input].AddElement(index, sum);
          }
          visit(index, sum);
        }
    }
  }

  FloatRow row_;
  int hidden_size_;
  std::size_t input_count_;
  std::array<ElementCursor, kMaxTopK> cursors_;
};

}  // namespace

std::size_t GetMaxPartialSumBytes(int hidden_size) {
  const std::size_t max_block_bytes = 1 + BlockHeader{.width = kMaxWidth}.GetPayloadBytes();
  const std::size_t max_exception_bytes = sizeof(std::uint16_t) + ExactValue::kMaxEncodedBytes;
  return 1 + max_block_bytes * GetBlockCount(hidden_size) + max_exception_bytes * hidden_size +
         kPayloadAccessBytes;
}

std::size_t MergePartialSums(std::span<const PartialSumView> inputs, int hidden_size,
                             std::uint8_t* output) {
  return RowAccumulator(inputs, hidden_size).Encode(output);
}

void RoundPartialSums(std::span<const PartialSumView> inputs, int hidden_size,
                      std::uint8_t* result) {
  if (inputs.empty()) {
    std::fill_n(result, 2 * hidden_size, 0);
    return;
  }
  RowAccumulator(inputs, hidden_size).Round(result);
}

double EstimatePartialSumBytes(int term_count, int hidden_size) {
  if (term_count <= 1) return 2.0 * hidden_size;
  // A fit to measured sizes, with router weights that are log-normal with sigma 0.5.
  const double doublings = std::log2(term_count / 2.0);
  const double bits_per_element = 16.36 + doublings * (1.9 - 0.067 * doublings);
  return 1 + bits_per_element * kBlockSize * GetBlockCount(hidden_size) / 8;
}

}  // namespace hulmesh
