#include "tools/bench/bench_experts.h"

#include "tools/workload/result_checker.h"

namespace hulmesh {
namespace {

class BuiltinExperts : public BenchExperts {
 public:
  explicit BuiltinExperts(const ClusterConfig& config)
      : config_(config), run_expert_(MakeBuiltinOracle(config)) {}

  void ServeBatch(const ExpertBatch& batch) override {
    const auto* const rows = reinterpret_cast<const std::uint8_t*>(batch.rows.data());
    for (std::size_t row = 0; row < batch.row_count; ++row) {
      run_expert_(batch.layer, batch.expert, rows + row * config_.GetDispatchRowBytes(),
                  batch.output.subspan(row * config_.hidden_size, config_.hidden_size));
    }
  }

  void GetOutput(int layer, int expert, const std::uint8_t* row,
                 std::span<std::uint16_t> output) const override {
    run_expert_(layer, expert, row, output);
  }

 private:
  const ClusterConfig& config_;
  ExpertOracle run_expert_;
};

}  // namespace

std::unique_ptr<BenchExperts> MakeBuiltinExperts(const ClusterConfig& config) {
  return std::make_unique<BuiltinExperts>(config);
}

}  // namespace hulmesh
