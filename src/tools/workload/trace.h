#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <vector>

#include "tools/workload/npy_array.h"
#include "tools/workload/workload.h"

namespace hulmesh {

// Recorded expert ids: a .npy file of [steps, machines, tokens, top_k] or
// [passes, layers, machines, tokens, top_k], in which -1 is an unused slot.
class Trace {
 public:
  // Throws IoError or InvalidArgument.
  explicit Trace(const std::filesystem::path& path);

  [[nodiscard]] std::size_t GetStepCount() const;
  // Empty if the file has no layer axis.
  [[nodiscard]] std::optional<int> GetLayerCount() const;
  [[nodiscard]] int GetTopK() const { return static_cast<int>(GetSizeFromEnd(1)); }

  // Returns the trace as a workload that repeats. A token gets unused slots up to `config.top_k`.
  // Copies the ids into memory, so a later change of the file has no effect. Throws IoError, or
  // InvalidArgument unless the trace fits `config`.
  [[nodiscard]] std::unique_ptr<Workload> MakeWorkload(const ClusterConfig& config) const;

 private:
  class RepeatingWorkload;

  // Axis 1 is top_k, axis 2 the tokens and axis 3 the machines.
  [[nodiscard]] std::size_t GetSizeFromEnd(std::size_t axis) const {
    return array_.GetShape()[array_.GetShape().size() - axis];
  }
  // Returns all elements in the file's order.
  [[nodiscard]] std::vector<ExpertId> ReadElements() const;
  [[nodiscard]] std::vector<ExpertId> ReadBatch(std::span<const ExpertId> elements,
                                                std::size_t step, std::size_t machine,
                                                int expert_count, int top_k) const;

  NpyArray array_;  // Only the header.
  std::filesystem::file_time_type write_time_;
};

// Writes the first `step_count` steps of `workload` as a trace, with a layer axis if they are whole
// passes. Short batches are padded with tokens that use no expert. Throws IoError.
void WriteTrace(const std::filesystem::path& path, const Workload& workload, std::size_t step_count,
                int layer_count);

}  // namespace hulmesh
