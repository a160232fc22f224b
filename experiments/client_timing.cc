// Times the C++ client on a running cluster; client_timing.py compares it with Python.
// Usage: client_timing STATE_DIR MODE TOKENS_PER_RANK STEP_COUNT
// MODE is exchange, submit, fetch, expert_fn or two_call.
// Prints the median milliseconds of a whole call, of its CPU time and of its phases as JSON.

#include <fmt/core.h>

#include <algorithm>
#include <cstring>
#include <ctime>
#include <map>
#include <nlohmann/json.hpp>
#include <numeric>
#include <random>

#include "hulmesh/client.h"
#include "numeric/float_formats.h"

namespace hulmesh {
namespace {

using Clock = std::chrono::steady_clock;

struct RankInput {
  std::vector<std::byte> rows;
  std::vector<std::int64_t> expert_ids;
  std::vector<float> weights;
};

RankInput GenerateInput(const ClusterSettings& settings, std::size_t token_count,
                        std::mt19937& random) {
  RankInput input{.rows = std::vector<std::byte>(token_count * settings.row_bytes),
                  .weights = std::vector<float>(token_count * settings.top_k)};
  std::normal_distribution<float> normal;
  std::vector<float> values(settings.hidden_size);
  for (std::size_t token = 0; token < token_count; ++token) {
    if (token == 0) std::ranges::generate(values, [&] { return normal(random); });
    std::rotate(values.begin(), values.begin() + 1, values.end());
    EncodeDispatchRow(settings.is_fp8 ? DispatchDtype::kFp8 : DispatchDtype::kBf16, values,
                      reinterpret_cast<std::uint8_t*>(&input.rows[token * settings.row_bytes]));
  }
  std::ranges::generate(input.weights,
                        [&] { return std::uniform_real_distribution<float>()(random); });
  std::vector<std::int64_t> experts(settings.expert_count);
  std::iota(experts.begin(), experts.end(), 0);
  for (std::size_t token = 0; token < token_count; ++token) {
    std::shuffle(experts.begin(), experts.end(), random);
    input.expert_ids.insert(input.expert_ids.end(), &experts[0], &experts[settings.top_k]);
  }
  return input;
}

void RunIdentityExpert(const ExpertBatch& batch) {
  std::memcpy(batch.output.data(), batch.rows.data(), batch.rows.size());
}

StepResult RunTwoCallStep(Client& client, std::span<const TokenBatch> batches) {
  DispatchHandle handle = client.Dispatch(batches);
  std::vector<ExpertTerms> terms;
  for (const ReceivedTokens& tokens : handle.GetReceived()) {
    const auto* rows = reinterpret_cast<const std::uint16_t*>(tokens.rows.data());
    terms.push_back({tokens.rank, {rows, tokens.rows.size() / 2}});
  }
  return client.Combine(handle, terms);
}

void TimeSteps(const char* state_directory, const std::string& mode, std::size_t token_count,
               int step_count) {
  const ClusterSettings settings = Client(state_directory).GetSettings();
  ClientOptions options{.ranks = std::vector<int>(settings.machine_count)};
  std::iota(options.ranks.begin(), options.ranks.end(), 0);
  if (mode == "expert_fn") options.expert_function = RunIdentityExpert;
  Client client(state_directory, options);

  std::mt19937 random(1);
  std::vector<RankInput> inputs;
  std::vector<TokenBatch> batches;
  for (const int rank : options.ranks) {
    const RankInput& input = inputs.emplace_back(GenerateInput(settings, token_count, random));
    batches.push_back({rank, token_count, input.rows, {}, input.expert_ids, input.weights, {}});
  }
  const std::uint64_t stored_step = mode == "fetch" ? client.Exchange(batches).step : 0;
  std::map<std::string, std::vector<double>> samples;
  for (int step = 0; step < step_count; ++step) {
    const std::clock_t cpu_start = std::clock();
    const auto start = Clock::now();
    StepTimes times;
    if (mode == "fetch") {
      std::ignore = client.Fetch(stored_step, 0);
    } else {  // Exchange is Submit followed by Wait.
      times =
          (mode == "two_call" ? RunTwoCallStep(client, batches) : client.Exchange(batches)).times;
    }
    const auto end = Clock::now();
    const auto add_sample = [&](const char* name, Clock::duration duration) {
      samples[name].push_back(std::chrono::duration<double, std::milli>(duration).count());
    };
    samples["cpu"].push_back(1e3 * static_cast<double>(std::clock() - cpu_start) / CLOCKS_PER_SEC);
    add_sample("call", end - start);
    if (mode == "fetch") continue;
    add_sample("upload", times.upload_end - start);
    add_sample("until_first_row", times.first_result_row - start);
    add_sample("last_row_to_first_notice", times.first_notice - times.last_result_row);
    add_sample("first_to_last_notice", times.last_notice - times.first_notice);
    add_sample("last_notice_to_return", end - times.last_notice);
  }
  nlohmann::json medians;
  for (auto& [name, values] : samples) {
    std::sort(values.begin(), values.end());
    medians[name] = values[values.size() / 2];
  }
  fmt::print("{}\n", medians.dump());
}

}  // namespace
}  // namespace hulmesh

int main(int argc, char** argv) {
  if (argc != 5) return 2;
  hulmesh::TimeSteps(argv[1], argv[2], std::stoul(argv[3]), std::stoi(argv[4]));
}
