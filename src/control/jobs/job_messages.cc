#include "control/jobs/job_messages.h"

namespace hulmesh {
namespace {

std::string DescribeShape(const CallShape& shape, bool names_label) {
  return fmt::format("rank {} called {} with layer={}{}", shape.rank,
                     shape.is_two_call ? "dispatch" : "exchange", shape.layer,
                     names_label ? fmt::format(" and label={}", shape.label) : "");
}

}  // namespace

std::optional<Failure> FindMismatch(const CallShape& left, const CallShape& right) {
  const bool has_other_label = left.label != right.label;
  if (left.layer == right.layer && left.is_two_call == right.is_two_call && !has_other_label) {
    if (!left.dtype || !right.dtype || left.dtype == right.dtype) return std::nullopt;
    const auto [first, second] =
        std::minmax(left, right, [](auto& one, auto& other) { return one.dtype < other.dtype; });
    return Failure{
        FailureCode::kMismatch,
        fmt::format("rank {} called dispatch with dtype={}, but rank {} with dtype={}", first.rank,
                    GetRowLayout(*first.dtype).name, second.rank, GetRowLayout(*second.dtype).name),
        left.label};
  }
  return Failure{FailureCode::kMismatch,
                 fmt::format("{}, but {}", DescribeShape(left, has_other_label),
                             DescribeShape(right, has_other_label)),
                 std::min(left.label, right.label)};
}

}  // namespace hulmesh
