#include "tools/importer/trace_builder.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.h"
#include "tools/workload/trace.h"

namespace hulmesh {
namespace {

bool HasOnly(std::span<const ExpertId> row, ExpertId value) {
  return std::ranges::all_of(row, [&](ExpertId expert) { return expert == value; });
}

bool IsDenseLayer(const Capture& capture, std::size_t layer) {
  for (std::size_t token = 0; token < capture.GetTokenCount(); ++token) {
    const auto row = capture.GetRow(token, layer);
    if (!HasOnly(row, 0) && !HasOnly(row, kNoExpert)) return false;
  }
  return true;
}

class CaptureWorkload : public Workload {
 public:
  CaptureWorkload(const Capture& capture, std::size_t machine_count, std::size_t pass_count)
      : capture_(capture), machine_count_(machine_count), pass_count_(pass_count) {}

  [[nodiscard]] StepTokens GenerateStep(std::uint64_t step) const override {
    StepTokens tokens{.layer = static_cast<int>(step % capture_.layer_count),
                      .top_k = static_cast<int>(capture_.top_k)};
    const std::size_t first_batch = step / capture_.layer_count * machine_count_;
    for (std::size_t batch = first_batch; batch < first_batch + machine_count_; ++batch) {
      std::vector<ExpertId>& expert_ids = tokens.expert_ids.emplace_back();
      for (std::size_t token = GetFirstToken(batch); token < GetFirstToken(batch + 1); ++token) {
        const auto row = capture_.GetRow(token, tokens.layer);
        expert_ids.insert(expert_ids.end(), row.begin(), row.end());
      }
    }
    return tokens;
  }

 private:
  [[nodiscard]] std::size_t GetFirstToken(std::size_t batch) const {
    return batch * capture_.GetTokenCount() / (pass_count_ * machine_count_);
  }

  const Capture& capture_;
  std::size_t machine_count_;
  std::size_t pass_count_;
};

}  // namespace

std::vector<std::string> RemoveUnroutedRows(Capture& capture) {
  std::vector<std::size_t> dense_layers;
  std::vector<std::size_t> routed_layers;
  for (std::size_t layer = 0; layer < capture.layer_count; ++layer) {
    (IsDenseLayer(capture, layer) ? dense_layers : routed_layers).push_back(layer);
  }
  Require(!routed_layers.empty(),
          "all {} tokens have only zeros in all {} layers: no routing was captured",
          capture.GetTokenCount(), capture.layer_count);

  Capture routed{.layer_count = routed_layers.size(), .top_k = capture.top_k};
  routed.expert_ids.reserve(capture.expert_ids.size());
  std::size_t zero_row_count = 0;
  for (std::size_t token = 0; token < capture.GetTokenCount(); ++token) {
    for (const std::size_t layer : routed_layers) {
      const auto row = capture.GetRow(token, layer);
      const bool is_capture_fault = capture.top_k > 1 && HasOnly(row, 0);
      zero_row_count += is_capture_fault;
      for (const ExpertId expert : row) {
        routed.expert_ids.push_back(is_capture_fault ? kNoExpert : expert);
      }
    }
  }
  capture = std::move(routed);

  std::vector<std::string> notes;
  if (!dense_layers.empty()) {
    notes.push_back(fmt::format("Dropped dense layers, in which no token has a route: {}.",
                                fmt::join(dense_layers, ", ")));
  }
  if (zero_row_count > 0) {
    notes.push_back(fmt::format(
        "{} of {} rows in MoE layers are all zeros, which is a capture fault. They use no expert.",
        zero_row_count, capture.GetTokenCount() * capture.layer_count));
  }
  return notes;
}

void SkipTokens(std::size_t token_count, Capture& capture) {
  Require(token_count < capture.GetTokenCount(), "--skip-tokens {} leaves none of the {} tokens",
          token_count, capture.GetTokenCount());
  const auto id_count =
      static_cast<std::ptrdiff_t>(token_count * capture.layer_count * capture.top_k);
  capture.expert_ids.erase(capture.expert_ids.begin(), capture.expert_ids.begin() + id_count);
}

std::optional<std::string> DescribeIdenticalRows(const Capture& capture) {
  const std::size_t token_count = capture.GetTokenCount();
  std::size_t identical_count = 0;
  std::size_t leading_count = token_count;
  for (std::size_t layer = 0; layer < capture.layer_count; ++layer) {
    const auto is_identical = [&](std::size_t left, std::size_t right) {
      return std::ranges::is_permutation(capture.GetRow(left, layer), capture.GetRow(right, layer));
    };
    // The Boyer-Moore vote finds a row that more than half of the tokens have.
    std::size_t candidate = 0;
    for (std::size_t token = 0, vote_count = 0; token < token_count; ++token) {
      if (vote_count == 0) candidate = token;
      vote_count = is_identical(candidate, token) ? vote_count + 1 : vote_count - 1;
    }
    for (std::size_t token = 0; token < token_count; ++token) {
      if (is_identical(candidate, token)) {
        ++identical_count;
      } else {
        leading_count = std::min(leading_count, token);
      }
    }
  }
  const std::size_t row_count = token_count * capture.layer_count;
  if (token_count < 4 || 2 * identical_count <= row_count) return std::nullopt;
  std::string note = fmt::format(
      "Warning: {} of {} rows select the same experts as each other in their layer, as in a "
      "warm-up.",
      identical_count, row_count);
  if (leading_count > 1 && leading_count < token_count) {
    note +=
        fmt::format(" The first {0} tokens are such; --skip-tokens {0} drops them.", leading_count);
  }
  return note;
}

std::size_t WriteCaptureAsTrace(const std::filesystem::path& path, const Capture& capture,
                                int machine_count, int max_token_count) {
  const std::size_t pass_token_count = static_cast<std::size_t>(machine_count) * max_token_count;
  const std::size_t pass_count =
      (capture.GetTokenCount() + pass_token_count - 1) / pass_token_count;
  WriteTrace(path, CaptureWorkload(capture, machine_count, pass_count),
             pass_count * capture.layer_count, static_cast<int>(capture.layer_count));
  return pass_count;
}

}  // namespace hulmesh
