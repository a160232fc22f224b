#include "tools/workload/trace.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <numeric>
#include <utility>

#include "base/check.h"
#include "base/parallel.h"
#include "io/file_descriptor.h"

namespace hulmesh {
namespace {

NpyArray ReadHeader(const std::filesystem::path& path) {
  std::error_code error;
  const std::size_t file_bytes = std::filesystem::file_size(path, error);
  Require<IoError>(!error, "cannot read {}: {}", path.string(), error.message());
  std::ifstream file(path, std::ios::binary);
  CheckSystemCall(file ? 0 : -1, "open {}", path.string());
  Bytes prefix(std::min(file_bytes, NpyArray::kMaxPrefixBytes));
  file.read(reinterpret_cast<char*>(prefix.data()), std::ssize(prefix));
  return {ByteView(prefix).first(file.gcount()), file_bytes, path.string()};
}

}  // namespace

class Trace::RepeatingWorkload : public Workload {
 public:
  RepeatingWorkload(Trace trace, const ClusterConfig& config)
      : trace_(std::move(trace)),
        elements_(trace_.ReadElements()),
        expert_count_(config.expert_count),
        top_k_(config.top_k),
        layer_count_(config.layer_count) {}

  [[nodiscard]] StepTokens GenerateStep(std::uint64_t step) const override {
    StepTokens tokens{.layer = static_cast<int>(step % layer_count_), .top_k = top_k_};
    tokens.expert_ids.resize(trace_.GetSizeFromEnd(3));
    RunInParallel(tokens.expert_ids.size(), [&](std::size_t machine) {
      tokens.expert_ids[machine] =
          trace_.ReadBatch(elements_, step % trace_.GetStepCount(), machine, expert_count_, top_k_);
    });
    return tokens;
  }

 private:
  Trace trace_;
  std::vector<ExpertId> elements_;
  int expert_count_;
  int top_k_;
  int layer_count_;
};

Trace::Trace(const std::filesystem::path& path)
    : array_(ReadHeader(path)), write_time_(std::filesystem::last_write_time(path)) {
  array_.RequireIntegers();
  const std::vector<std::size_t>& shape = array_.GetShape();
  Require(shape.size() == 4 || shape.size() == 5,
          "trace {} has shape [{}]; expected [steps, machines, tokens, top_k] or "
          "[passes, layers, machines, tokens, top_k]",
          array_.GetName(), fmt::join(shape, ", "));
  Require(std::ranges::min(shape) > 0, "trace {} is empty: its shape is [{}]", array_.GetName(),
          fmt::join(shape, ", "));
  Require(GetSizeFromEnd(1) <= kMaxTopK, "trace {} has top_k={}; the limit is {}", array_.GetName(),
          GetSizeFromEnd(1), kMaxTopK);
  Require(GetSizeFromEnd(2) <= kMaxBatchTokenCount,
          "trace {} has {} tokens a machine; the limit is {}", array_.GetName(), GetSizeFromEnd(2),
          kMaxBatchTokenCount);
  Require(shape.size() == 4 || shape[1] <= kMaxLayerCount,
          "trace {} has {} layers; the limit is {}", array_.GetName(), shape[1], kMaxLayerCount);
}

std::size_t Trace::GetStepCount() const {
  return array_.GetShape()[0] * GetLayerCount().value_or(1);
}

std::optional<int> Trace::GetLayerCount() const {
  if (array_.GetShape().size() == 4) return std::nullopt;
  return static_cast<int>(array_.GetShape()[1]);
}

std::unique_ptr<Workload> Trace::MakeWorkload(const ClusterConfig& config) const {
  const std::size_t machine_count = GetSizeFromEnd(3);
  Require(machine_count == static_cast<std::size_t>(config.GetMachineCount()),
          "trace {} has {} machines, but {} has {}; give the same --torus as to "
          "`hulmesh import trace`",
          array_.GetName(), machine_count, config.topology.GetName(), config.GetMachineCount());
  Require(GetTopK() <= config.top_k, "trace {} has top_k={}, which exceeds --top-k {}",
          array_.GetName(), GetTopK(), config.top_k);
  Require(GetLayerCount().value_or(config.layer_count) == config.layer_count,
          "trace {} has {} layers, but --layers is {}", array_.GetName(),
          GetLayerCount().value_or(0), config.layer_count);
  auto workload = std::make_unique<RepeatingWorkload>(*this, config);
  for (std::size_t step = 0; step < GetStepCount(); ++step)
    std::ignore = workload->GenerateStep(step);
  return workload;
}

std::vector<ExpertId> Trace::ReadElements() const {
  constexpr std::size_t kChunkElementCount = 1 << 16;
  const std::string& name = array_.GetName();
  std::vector<ExpertId> elements(std::reduce(array_.GetShape().begin(), array_.GetShape().end(),
                                             std::size_t{1}, std::multiplies()));
  std::ifstream file(name, std::ios::binary);
  file.seekg(static_cast<std::streamoff>(array_.GetHeaderBytes()));
  Bytes chunk;
  for (std::size_t first = 0; first < elements.size(); first += kChunkElementCount) {
    const std::size_t count = std::min(kChunkElementCount, elements.size() - first);
    chunk.resize(count * array_.GetElementBytes());
    if (!file.read(reinterpret_cast<char*>(chunk.data()), std::ssize(chunk))) break;
    for (std::size_t index = 0; index < count; ++index) {
      const std::int64_t expert = array_.DecodeInteger(&chunk[index * array_.GetElementBytes()]);
      Require(std::in_range<ExpertId>(expert),
              "trace {} has expert id {} in element {}; expected -1 or an id below {}", name,
              expert, first + index, kMaxExpertCount);
      elements[first + index] = static_cast<ExpertId>(expert);
    }
  }
  std::error_code error;
  Require<IoError>(file && std::filesystem::last_write_time(name, error) == write_time_,
                   "trace {} changed while it was read", name);
  return elements;
}

std::vector<ExpertId> Trace::ReadBatch(std::span<const ExpertId> elements, std::size_t step,
                                       std::size_t machine, int expert_count, int top_k) const {
  const std::vector<std::size_t>& all_strides = array_.GetStrides();
  const auto strides = std::span(all_strides).last(3);
  const std::size_t layer_count = GetLayerCount().value_or(1);
  const std::size_t start = step / layer_count * all_strides[0] +
                            step % layer_count * all_strides[1] + machine * strides[0];
  const std::size_t token_count = GetSizeFromEnd(2);
  const std::size_t slot_count = GetSizeFromEnd(1);
  std::vector<ExpertId> expert_ids(token_count * top_k, kNoExpert);
  for (std::size_t token = 0; token < token_count; ++token) {
    for (std::size_t slot = 0; slot < slot_count; ++slot) {
      const ExpertId expert = elements[start + token * strides[1] + slot * strides[2]];
      Require(expert >= kNoExpert && expert < expert_count,
              "trace {} has expert id {} in step {}, machine {}, token {}, slot {}; expected -1 or "
              "an id below --experts {}",
              array_.GetName(), expert, step, machine, token, slot, expert_count);
      expert_ids[token * top_k + slot] = expert;
    }
  }
  return expert_ids;
}

void WriteTrace(const std::filesystem::path& path, const Workload& workload, std::size_t step_count,
                int layer_count) {
  StepTokens tokens;
  std::size_t token_count = 1;
  for (std::size_t step = 0; step < step_count; ++step) {
    tokens = workload.GenerateStep(step);
    for (int machine = 0; machine < tokens.GetMachineCount(); ++machine) {
      token_count = std::max(token_count, tokens.GetTokenCount(machine));
    }
  }
  const std::size_t top_k = tokens.top_k;
  std::vector<std::size_t> shape{step_count, tokens.expert_ids.size(), token_count, top_k};
  if (step_count % layer_count == 0) {
    shape[0] = layer_count;
    shape.insert(shape.begin(), step_count / layer_count);
  }

  std::ofstream file(path, std::ios::binary);
  CheckSystemCall(file ? 0 : -1, "create {}", path.string());
  file << MakeNpyHeader(shape);
  for (std::size_t step = 0; step < step_count; ++step) {
    tokens = workload.GenerateStep(step);
    for (std::vector<ExpertId>& batch : tokens.expert_ids) {
      batch.resize(token_count * top_k, kNoExpert);
      file.write(reinterpret_cast<const char*>(batch.data()),
                 static_cast<std::streamsize>(batch.size() * sizeof(ExpertId)));
    }
  }
  file.close();
  CheckSystemCall(file ? 0 : -1, "write {}", path.string());
}

}  // namespace hulmesh
