// Sends one token from rank 0 through experts that this process hosts, and uses its output before
// the step is acknowledged.
//
//   hulmesh up --state-dir /tmp/example --torus 2x2x2 --top-k 2 --expert-mode client
//   exchange_example /tmp/example

#include <hulmesh/client.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <iostream>
#include <numeric>

namespace {

// Exact for the small integers of this example.
std::uint16_t ConvertToBf16(float value) { return std::bit_cast<std::uint32_t>(value) >> 16U; }
float ConvertFromBf16(std::uint32_t bits) { return std::bit_cast<float>(bits << 16U); }

// Expert e multiplies its input by e.
void RunExpert(const hulmesh::ExpertBatch& batch) {
  std::memcpy(batch.output.data(), batch.rows.data(), batch.output.size_bytes());
  for (std::uint16_t& value : batch.output) {
    value = ConvertToBf16(ConvertFromBf16(value) * static_cast<float>(batch.expert));
  }
}

bool RunExample(const char* state_directory) {
  const hulmesh::ClusterSettings settings = hulmesh::Client(state_directory).GetSettings();
  std::vector<int> ranks(settings.machine_count);
  std::iota(ranks.begin(), ranks.end(), 0);
  hulmesh::Client client(state_directory,
                         {.ranks = ranks, .expert_function = RunExpert, .model_id = "example"});

  const std::vector<std::uint16_t> x(settings.hidden_size, ConvertToBf16(2));
  const std::vector<std::int32_t> expert_ids = {4, 8};
  const std::vector<float> weights = {0.5F, 0.25F};
  const std::vector<hulmesh::TokenBatch> batches = {{.rank = 0,
                                                     .token_count = 1,
                                                     .rows = std::as_bytes(std::span(x)),
                                                     .expert_ids = expert_ids,
                                                     .weights = weights}};
  hulmesh::PendingStep step = client.Submit(batches);
  const hulmesh::StepResult outputs = step.GetOutputs();
  const std::span<const std::uint16_t> output = outputs[0].output;  // The next layer could start.

  const hulmesh::StepResult result = step.Wait();  // Now the rows are stored on two machines.
  client.Close();
  std::cout << "step " << result.step
            << ": 0.5 * (4 * 2) + 0.25 * (8 * 2) = " << ConvertFromBf16(output[0]) << '\n';
  return std::ranges::count(output, ConvertToBf16(8)) == settings.hidden_size;
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 2) {
    std::cerr << "usage: exchange_example STATE_DIR\n";
    return 2;
  }
  try {
    return RunExample(argv[1]) ? 0 : 1;
  } catch (const hulmesh::Error& error) {
    std::cerr << error.what() << '\n';
    return 1;
  }
}
