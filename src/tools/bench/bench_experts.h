#pragma once

#include <memory>
#include <string>

#include "hulmesh/types.h"
#include "topology/cluster_config.h"

namespace hulmesh {

// The experts of a benchmark: what the client serves with `--expert-mode client`, and what the
// checker expects. All methods are thread-safe.
class BenchExperts {
 public:
  virtual ~BenchExperts() = default;

  virtual void ServeBatch(const ExpertBatch& batch) = 0;
  // See ExpertOracle.
  virtual void GetOutput(int layer, int expert, const std::uint8_t* row,
                         std::span<std::uint16_t> output) const = 0;
  // Returns the memory that the host keeps for each token until ForgetOutputs.
  [[nodiscard]] virtual std::size_t GetBytesPerToken() const { return 0; }
  virtual void ForgetOutputs() {}
};

struct PythonExpertOptions {
  std::string function;  // "module:function", which takes (layer, expert, rows) and returns rows.
  std::string interpreter = "/usr/bin/python3";
  int process_count = 4;
};

// `config` must outlive the host.
[[nodiscard]] std::unique_ptr<BenchExperts> MakeBuiltinExperts(const ClusterConfig& config);

// Throws Error if the function cannot be imported.
[[nodiscard]] std::unique_ptr<BenchExperts> MakePythonExperts(const ClusterConfig& config,
                                                              const PythonExpertOptions& options);

}  // namespace hulmesh
