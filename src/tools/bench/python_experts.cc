#include <algorithm>
#include <deque>
#include <mutex>
#include <unordered_map>

#include "base/hash.h"
#include "numeric/float_formats.h"
#include "tools/bench/bench_experts.h"
#include "tools/bench/python_process.h"

namespace hulmesh {
namespace {

// A function's output may depend on the other rows of its batch, so it cannot be run again for the
// check. The host records each output instead.
class PythonExperts : public BenchExperts {
 public:
  PythonExperts(const ClusterConfig& config, const PythonExpertOptions& options) : config_(config) {
    for (int index = 0; index < options.process_count; ++index) {
      workers_.emplace_back(options, config);
    }
    for (Worker& worker : workers_) worker.process.WaitUntilReady();
  }

  void ServeBatch(const ExpertBatch& batch) override {
    Worker& worker = workers_[batch.expert % workers_.size()];
    const std::lock_guard lock(worker.mutex);
    worker.process.RunBatch(batch);
    const auto* const rows = reinterpret_cast<const std::uint8_t*>(batch.rows.data());
    for (std::size_t row = 0; row < batch.row_count; ++row) {
      const auto output = batch.output.subspan(row * config_.hidden_size, config_.hidden_size);
      worker
          .outputs[HashCall(batch.layer, batch.expert, rows + row * config_.GetDispatchRowBytes())]
          .assign(output.begin(), output.end());
    }
  }

  // An expert that never got the row yields NaN, which makes its token a mismatch.
  void GetOutput(int layer, int expert, const std::uint8_t* row,
                 std::span<std::uint16_t> output) const override {
    const std::uint64_t key = HashCall(layer, expert, row);
    const Worker& worker = workers_[expert % workers_.size()];
    const std::lock_guard lock(worker.mutex);
    if (const auto found = worker.outputs.find(key); found != worker.outputs.end()) {
      std::ranges::copy(found->second, output.begin());
    } else {
      std::ranges::fill(output, kCanonicalNan);
    }
  }

  [[nodiscard]] std::size_t GetBytesPerToken() const override {
    return config_.top_k * config_.GetResultRowBytes();
  }

  void ForgetOutputs() override {
    for (Worker& worker : workers_) {
      const std::lock_guard lock(worker.mutex);
      worker.outputs.clear();
    }
  }

 private:
  // Serves a fixed share of the experts, so that it loads only their weights.
  struct Worker {
    Worker(const PythonExpertOptions& options, const ClusterConfig& config)
        : process(options.interpreter, options.function, config) {}

    mutable std::mutex mutex;
    PythonProcess process;
    std::unordered_map<std::uint64_t, std::vector<std::uint16_t>> outputs;  // By HashCall.
  };

  [[nodiscard]] std::uint64_t HashCall(int layer, int expert, const std::uint8_t* row) const {
    return HashBytes({row, config_.GetDispatchRowBytes()}) +
           MixBits(static_cast<std::uint64_t>(layer) * kMaxExpertCount + expert);
  }

  const ClusterConfig& config_;
  std::deque<Worker> workers_;
};

}  // namespace

std::unique_ptr<BenchExperts> MakePythonExperts(const ClusterConfig& config,
                                                const PythonExpertOptions& options) {
  return std::make_unique<PythonExperts>(config, options);
}

}  // namespace hulmesh
