#include "control/jobs/job_messages.h"

namespace hulmesh {
namespace {

std::string DescribeShape(const CallShape& shape, bool names_label) {
  if (shape.role != CallRole::kOrdinary) {
    return fmt::format("rank {} {} iteration {}", shape.rank,
                       shape.IsIterationEntry() ? "enters" : "commits", shape.label);
  }
  return fmt::format("rank {} called {} with layer={}{}", shape.rank,
                     shape.is_two_call ? "dispatch" : "exchange", shape.layer,
                     names_label ? fmt::format(" and label={}", shape.label) : "");
}

// One of the calls is the entry or the commit of an iteration.
std::optional<Failure> FindIterationMismatch(const CallShape& left, const CallShape& right) {
  if (left.role == right.role && left.label == right.label) return std::nullopt;
  Failure failure{FailureCode::kMismatch,
                  fmt::format("{}, but {}", DescribeShape(left, left.label != 0),
                              DescribeShape(right, right.label != 0))};
  if (left.IsIterationEntry() && right.IsIterationEntry()) {
    failure.code = FailureCode::kOutdatedIteration;
    failure.minimum_label = std::max(left.label, right.label);
  }
  if (left.role == CallRole::kOrdinary) failure.minimum_label = left.label;
  if (right.role == CallRole::kOrdinary) failure.minimum_label = right.label;
  return failure;
}

}  // namespace

std::optional<Failure> FindMismatch(const CallShape& left, const CallShape& right) {
  if (left.role != CallRole::kOrdinary || right.role != CallRole::kOrdinary)
    return FindIterationMismatch(left, right);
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
