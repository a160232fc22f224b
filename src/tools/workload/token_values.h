#pragma once

#include <vector>

#include "tools/workload/random.h"
#include "topology/cluster_config.h"

namespace hulmesh {

// The inputs of one machine's tokens, other than their expert ids.
struct TokenValues {
  Bytes rows;                  // [token_count] dispatch rows.
  std::vector<float> weights;  // [token_count, top_k]
};

// Generates activations and gate weights at the speed of a memory copy. Activations are normal with
// rare large outliers. Each block of a row is a slice, at a random offset, of one large quantized
// pool; an FP8 block also gets its own scale. Thread-safe.
class TokenValueGenerator {
 public:
  TokenValueGenerator(const ClusterConfig& config, std::uint64_t seed);

  // The result depends only on the arguments and the seed. Reuses the memory of `values`.
  void GenerateValues(std::uint64_t step, MachineId machine, std::size_t token_count,
                      TokenValues& values) const;

 private:
  void GenerateRow(Random& random, std::uint8_t* row) const;

  DispatchDtype dtype_;
  std::size_t hidden_size_;
  std::size_t top_k_;
  std::uint64_t seed_;
  Bytes pool_;  // One long dispatch row.
};

}  // namespace hulmesh
