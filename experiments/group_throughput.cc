// Times small steps of several groups on a running cluster with client-hosted identity experts, and
// checks every row. group_throughput.py starts the cluster.
// Usage: group_throughput STATE_DIR GROUP_COUNT TOKENS_PER_RANK exchange|pipelined SECONDS
// Prints the steps a second and the times of a pass over all layers as JSON.

#include <fmt/core.h>

#include <algorithm>
#include <barrier>
#include <cstring>
#include <future>
#include <nlohmann/json.hpp>
#include <numeric>
#include <random>

#include "base/check.h"
#include "hulmesh/client.h"

namespace hulmesh {
namespace {

using Clock = std::chrono::steady_clock;

struct Options {
  const char* state_directory = nullptr;
  int group_count = 0;
  std::size_t token_count = 0;
  bool is_pipelined = false;
  std::chrono::duration<double> duration{};
};

// With equal weights that sum to 1, each output equals its input.
struct RankInput {
  RankInput(const ClusterSettings& settings, std::size_t token_count, std::mt19937& random)
      : rows(token_count * settings.hidden_size),
        weights(token_count * settings.top_k, 1.0F / static_cast<float>(settings.top_k)) {
    std::ranges::generate(rows, [&] { return 0x3C00 + random() % 0x400; });
    std::vector<std::int64_t> experts(settings.expert_count);
    std::iota(experts.begin(), experts.end(), 0);
    for (std::size_t token = 0; token < token_count; ++token) {
      std::shuffle(experts.begin(), experts.end(), random);
      expert_ids.insert(expert_ids.end(), experts.begin(), experts.begin() + settings.top_k);
    }
  }

  std::vector<std::uint16_t> rows;
  std::vector<std::int64_t> expert_ids;
  std::vector<float> weights;
};

// Runs passes until the duration has passed, and returns their milliseconds.
std::vector<double> RunGroup(const Options& options, const ClusterSettings& settings, int group,
                             std::barrier<>& barrier) {
  ClientOptions client_options{.ranks =
                                   std::vector<int>(settings.machine_count / options.group_count)};
  std::iota(client_options.ranks.begin(), client_options.ranks.end(),
            group * client_options.ranks.size());
  client_options.model_id = "identity";
  client_options.expert_function = [](const ExpertBatch& batch) {
    std::memcpy(batch.output.data(), batch.rows.data(), batch.rows.size());
  };
  Client client(options.state_directory, client_options);

  std::mt19937 random(group);
  std::vector<std::vector<RankInput>> inputs(settings.layer_count);
  std::vector<std::vector<TokenBatch>> batches(settings.layer_count);
  for (int layer = 0; layer < settings.layer_count; ++layer) {
    for (const int rank : client_options.ranks) {
      const RankInput& input = inputs[layer].emplace_back(settings, options.token_count, random);
      batches[layer].push_back({rank,
                                options.token_count,
                                std::as_bytes(std::span(input.rows)),
                                {},
                                input.expert_ids,
                                input.weights,
                                {}});
    }
  }

  barrier.arrive_and_wait();
  std::vector<double> pass_times;
  for (const auto end = Clock::now() + options.duration; Clock::now() < end;) {
    const auto start = Clock::now();
    std::vector<PendingStep> steps;
    for (int layer = 0; layer < settings.layer_count; ++layer) {
      PendingStep& step = steps.emplace_back(client.Submit(batches[layer], {.layer = layer}));
      const StepResult result = options.is_pipelined ? step.GetOutputs() : step.Wait();
      for (std::size_t index = 0; index < inputs[layer].size(); ++index) {
        HULMESH_CHECK(
            std::ranges::equal(result.outputs.at(index).output, inputs[layer][index].rows),
            "group={} has a wrong row in layer={}", group, layer);
      }
    }
    client.Synchronize();
    pass_times.push_back(std::chrono::duration<double, std::milli>(Clock::now() - start).count());
  }
  barrier.arrive_and_wait();  // The other groups need this one's experts.
  return pass_times;
}

void TimeGroups(const Options& options) {
  const ClusterSettings settings = Client(options.state_directory).GetSettings();
  std::barrier barrier(options.group_count);
  std::vector<std::future<std::vector<double>>> groups;
  groups.reserve(options.group_count);
  for (int group = 0; group < options.group_count; ++group) {
    groups.push_back(std::async(
        std::launch::async, [&, group] { return RunGroup(options, settings, group, barrier); }));
  }
  std::vector<double> pass_times;
  double longest_milliseconds = 0;
  for (auto& group : groups) {
    const std::vector<double> times = group.get();
    pass_times.insert(pass_times.end(), times.begin(), times.end());
    longest_milliseconds = std::max(longest_milliseconds, std::reduce(times.begin(), times.end()));
  }
  std::ranges::sort(pass_times);
  const auto step_count = static_cast<double>(pass_times.size() * settings.layer_count);
  const nlohmann::json report{
      {"steps_per_second", std::lround(1e3 * step_count / longest_milliseconds)},
      {"pass_ms_p50", std::lround(pass_times[pass_times.size() / 2])},
      {"pass_ms_max", std::lround(pass_times.back())}};
  fmt::print("{}\n", report.dump());
}

}  // namespace
}  // namespace hulmesh

int main(int argc, char** argv) {
  if (argc != 6) return 2;
  hulmesh::TimeGroups({argv[1], std::stoi(argv[2]), std::stoul(argv[3]),
                       std::string_view(argv[4]) == "pipelined",
                       std::chrono::duration<double>(std::stod(argv[5]))});
}
