// The exchange of `hulmesh bench` on MPI, with the same tokens, placement and expert kernel. A
// token goes directly to each host of its experts, which returns their float32 sum as one BF16 row.
// So a result is rounded twice, and is not the exact sum. Nothing is relayed, hashed or stored.
//
// A machine is several processes, its shards, which divide its tokens. docs/benchmarking.md has the
// method, and `scripts/measure 'mpi/*'` runs it.

#include <mpi.h>
#include <sys/mman.h>

#include <CLI/CLI.hpp>
#include <algorithm>

#include "base/check.h"
#include "io/clock.h"
#include "numeric/builtin_expert.h"
#include "numeric/float_formats.h"
#include "tools/workload/reference_sum.h"
#include "tools/workload/token_values.h"
#include "tools/workload/workload.h"

namespace hulmesh {
namespace {

constexpr int kTopK = 8;
constexpr int kWarmupPassCount = 2;
constexpr int kDispatchTag = 0;
constexpr int kCombineTag = 1;

struct PeerOptions {
  std::string torus = "2x2x2";
  int token_count = 4096;
  int hidden_size = 7168;
  int layer_count = 1;
  int pass_count = 5;
  int chunk_token_count = 16;
  bool overlaps_chunks = false;
};

// Precedes the row of a dispatched token.
struct alignas(64) TokenHeader {
  std::array<float, kTopK> weights;
  std::array<ExpertId, kTopK> experts;
  std::array<MachineId, kTopK> hosts;  // Ascending.
};

// Rows on transparent huge pages, which are all touched.
class RowBuffer {
 public:
  RowBuffer(std::size_t row_count, std::size_t row_bytes) : row_bytes_(row_bytes) {
    constexpr std::size_t kPageBytes = 2 << 20;
    const std::size_t size = (row_count * row_bytes / kPageBytes + 1) * kPageBytes;
    bytes_.reset(static_cast<std::uint8_t*>(std::aligned_alloc(kPageBytes, size)));
    HULMESH_CHECK(bytes_ != nullptr, "cannot allocate {} bytes", size);
    madvise(bytes_.get(), size, MADV_HUGEPAGE);
    std::memset(bytes_.get(), 0, size);
  }
  [[nodiscard]] std::uint8_t* GetRow(std::size_t index) const {
    return bytes_.get() + index * row_bytes_;
  }

 private:
  std::size_t row_bytes_;
  std::unique_ptr<std::uint8_t, decltype(&std::free)> bytes_{nullptr, std::free};
};

const TokenHeader& GetHeader(const std::uint8_t* token) {
  return *reinterpret_cast<const TokenHeader*>(token);
}

// Calls `visit(host)` for each distinct host of `token`.
template <typename Visitor>
void VisitHosts(const std::uint8_t* token, Visitor visit) {
  const auto& hosts = GetHeader(token).hosts;
  for (int slot = 0; slot < kTopK; ++slot) {
    if (slot == 0 || hosts[slot] != hosts[slot - 1]) visit(hosts[slot]);
  }
}

// Adds finite BF16 `rows` in float32, and rounds the sum. Requires a multiple of 128 values.
void AddRows(std::span<const std::uint8_t* const> rows, int hidden_size, std::uint8_t* output) {
  constexpr int kPairCount = 64;
  const auto round_sum = [](float sum) {
    const auto bits = std::bit_cast<std::uint32_t>(sum);
    return bits + 0x7FFF + (bits >> 16 & 1);
  };
  for (std::ptrdiff_t offset = 0; offset < 2L * hidden_size; offset += 4L * kPairCount) {
    std::array<float, kPairCount> even{};
    std::array<float, kPairCount> odd{};
    for (const std::uint8_t* row : rows) {
      for (std::ptrdiff_t index = 0; index < kPairCount; ++index) {
        const auto pair = LoadUnaligned<std::uint32_t>(row + offset + 4 * index);
        even[index] += std::bit_cast<float>(pair << 16);
        odd[index] += std::bit_cast<float>(pair & 0xFFFF0000);
      }
    }
    for (std::ptrdiff_t index = 0; index < kPairCount; ++index) {
      StoreUnaligned(output + offset + 4 * index,
                     round_sum(even[index]) >> 16 | (round_sum(odd[index]) & 0xFFFF0000));
    }
  }
}

// One shard of one machine. It divides a batch into chunks that fit the cache. A message's size
// gives its row count, so no counts are exchanged.
class PeerShard {
 public:
  PeerShard(const ClusterConfig& config, const PeerOptions& options, MPI_Comm machines)
      : config_(config), options_(options), machines_(machines) {
    MPI_Comm_rank(machines, &machine_);
  }

  [[nodiscard]] std::size_t GetTokenBytes() const { return token_bytes_; }

  // All machines must pass the same `token_count`.
  void RunStep(int layer, const std::uint8_t* tokens, int token_count, std::uint8_t* results) {
    const int chunk_size = options_.chunk_token_count;
    const int chunk_count = (token_count + chunk_size - 1) / chunk_size;
    const int lag = options_.overlaps_chunks ? 1 : 0;
    const auto get_chunk = [&](int index) -> Chunk& { return chunks_[index % (2 * lag + 1)]; };
    for (int index = 0; index < chunk_count + 2 * lag; ++index) {
      if (const int first = index * chunk_size; index < chunk_count) {
        Chunk& chunk = get_chunk(index);
        chunk.tokens = tokens + first * token_bytes_;
        chunk.results = results + first * result_bytes_;
        chunk.token_count = std::min(chunk_size, token_count - first);
        SendTokens(chunk);
      }
      if (index >= lag && index - lag < chunk_count) RunExperts(layer, get_chunk(index - lag));
      if (index >= 2 * lag) AddReplies(get_chunk(index - 2 * lag));
    }
  }

 private:
  // A buffer has room for a chunk of each machine.
  struct Chunk {
    RowBuffer sent_tokens, received_tokens, sent_sums, received_sums;
    std::vector<MPI_Request> token_requests;  // By machine.
    std::vector<MPI_Request> other_requests;
    const std::uint8_t* tokens = nullptr;
    std::uint8_t* results = nullptr;
    int token_count = 0;
  };

  [[nodiscard]] Chunk MakeChunk() const {
    const std::size_t row_count = GetFirstRow(config_.GetMachineCount());
    return {{row_count, token_bytes_},
            {row_count, token_bytes_},
            {row_count, result_bytes_},
            {row_count, result_bytes_},
            std::vector(config_.GetMachineCount(), MPI_REQUEST_NULL)};
  }
  [[nodiscard]] int GetFirstRow(int machine) const { return machine * options_.chunk_token_count; }

  void SendTokens(Chunk& chunk) {
    const int machine_count = config_.GetMachineCount();
    row_counts_.assign(machine_count, 0);
    for (int index = 0; index < chunk.token_count; ++index) {
      const std::uint8_t* token = chunk.tokens + index * token_bytes_;
      VisitHosts(token, [&](int host) {
        if (host == machine_) return;
        std::memcpy(chunk.sent_tokens.GetRow(GetFirstRow(host) + row_counts_[host]++), token,
                    token_bytes_);
      });
    }
    for (int distance = 1; distance < machine_count; ++distance) {
      const int peer = (machine_ + distance) % machine_count;
      const int first = GetFirstRow(peer);
      MPI_Irecv(chunk.received_tokens.GetRow(first), GetFirstRow(1) * token_bytes_, MPI_BYTE, peer,
                kDispatchTag, machines_, &chunk.token_requests[peer]);
      MPI_Isend(chunk.sent_tokens.GetRow(first), row_counts_[peer] * token_bytes_, MPI_BYTE, peer,
                kDispatchTag, machines_, &chunk.other_requests.emplace_back());
      if (row_counts_[peer] == 0) continue;
      MPI_Irecv(chunk.received_sums.GetRow(first), row_counts_[peer] * result_bytes_, MPI_BYTE,
                peer, kCombineTag, machines_, &chunk.other_requests.emplace_back());
    }
  }

  // Answers the other machines in the order of their arrival, and then runs its own tokens.
  void RunExperts(int layer, Chunk& chunk) {
    for (int count = 1; count < config_.GetMachineCount(); ++count) {
      int peer = 0;
      int byte_count = 0;
      MPI_Status status;
      MPI_Waitany(config_.GetMachineCount(), chunk.token_requests.data(), &peer, &status);
      MPI_Get_count(&status, MPI_BYTE, &byte_count);
      const int first = GetFirstRow(peer);
      const int row_count = byte_count / static_cast<int>(token_bytes_);
      if (row_count == 0) continue;
      for (int row = first; row < first + row_count; ++row) {
        AddLocalTerms(layer, chunk.received_tokens.GetRow(row), chunk.sent_sums.GetRow(row));
      }
      MPI_Isend(chunk.sent_sums.GetRow(first), row_count * result_bytes_, MPI_BYTE, peer,
                kCombineTag, machines_, &chunk.other_requests.emplace_back());
    }
    for (int index = 0, row = GetFirstRow(machine_); index < chunk.token_count; ++index) {
      const std::uint8_t* token = chunk.tokens + index * token_bytes_;
      if (std::ranges::count(GetHeader(token).hosts, machine_) > 0)
        AddLocalTerms(layer, token, chunk.received_sums.GetRow(row++));
    }
  }

  void AddLocalTerms(int layer, const std::uint8_t* token, std::uint8_t* sum) {
    const TokenHeader& header = GetHeader(token);
    const std::size_t first_slot = std::ranges::find(header.hosts, machine_) - header.hosts.begin();
    const std::size_t count = std::ranges::count(header.hosts, machine_);
    const RowSummary row =
        SummarizeRow(config_.dispatch_dtype, token + sizeof(header), config_.hidden_size);
    std::array<const std::uint8_t*, kTopK> terms{};
    for (std::size_t index = 0; index < count; ++index) {
      const std::size_t slot = first_slot + index;
      std::uint8_t* term = count == 1 ? sum : terms_.GetRow(index);
      ComputeBuiltinTerm(layer, header.experts[slot], header.weights[slot], row,
                         config_.hidden_size, term);
      terms[index] = term;
    }
    if (count > 1) AddRows({terms.data(), count}, config_.hidden_size, sum);
  }

  void AddReplies(Chunk& chunk) {
    MPI_Waitall(static_cast<int>(chunk.other_requests.size()), chunk.other_requests.data(),
                MPI_STATUSES_IGNORE);
    chunk.other_requests.clear();
    row_counts_.assign(config_.GetMachineCount(), 0);
    for (int index = 0; index < chunk.token_count; ++index) {
      std::array<const std::uint8_t*, kTopK> sums{};
      std::size_t count = 0;
      VisitHosts(chunk.tokens + index * token_bytes_, [&](int host) {
        sums[count++] = chunk.received_sums.GetRow(GetFirstRow(host) + row_counts_[host]++);
      });
      AddRows({sums.data(), count}, config_.hidden_size, chunk.results + index * result_bytes_);
    }
  }

  const ClusterConfig& config_;
  const PeerOptions& options_;
  MPI_Comm machines_;
  int machine_ = 0;
  std::size_t token_bytes_ = sizeof(TokenHeader) + (config_.GetDispatchRowBytes() + 63) / 64 * 64;
  std::size_t result_bytes_ = config_.GetResultRowBytes();
  RowBuffer terms_{kTopK, result_bytes_};
  std::array<Chunk, 3> chunks_{MakeChunk(), MakeChunk(), MakeChunk()};
  std::vector<int> row_counts_;  // By machine.
};

// Writes token `index` of a machine's batch, with its slots sorted by their hosts.
void WriteToken(const ClusterConfig& config, const Placement& placement, int layer,
                std::span<const ExpertId> experts, const TokenValues& values, std::size_t index,
                std::uint8_t* token) {
  std::array<std::tuple<MachineId, ExpertId, float>, kTopK> slots;
  for (int slot = 0; slot < kTopK; ++slot) {
    const auto hosts = placement.GetHosts(layer, experts[slot]);
    slots[slot] = {hosts[index % hosts.size()], experts[slot],
                   values.weights[index * kTopK + slot]};
  }
  std::ranges::sort(slots);
  TokenHeader& header = *new (token) TokenHeader;
  for (int slot = 0; slot < kTopK; ++slot) {
    std::tie(header.hosts[slot], header.experts[slot], header.weights[slot]) = slots[slot];
  }
  const std::size_t row_bytes = config.GetDispatchRowBytes();
  std::memcpy(token + sizeof(header), &values.rows[index * row_bytes], row_bytes);
}

struct ResultCounts {
  std::uint64_t verified_count = 0;
  std::uint64_t wrong_count = 0;
  std::uint64_t inexact_element_count = 0;  // That differ from Hulmesh's result.
};

// Compares `result` with a scalar computation of the same roundings, and with the exact sum.
void CheckResult(const ClusterConfig& config, int layer, const std::uint8_t* token,
                 const std::uint8_t* result, ReferenceSum& exact_sum, ResultCounts& counts) {
  const TokenHeader& header = GetHeader(token);
  const auto round_value = [](float value) { return ConvertBf16ToFloat(RoundFloatToBf16(value)); };
  std::vector<float> host_sums(config.hidden_size);
  std::vector<float> totals(config.hidden_size);
  for (int slot = 0; slot < kTopK; ++slot) {
    const float weight = header.weights[slot];
    const std::span<std::uint16_t> output = exact_sum.AddTerm(weight);
    RunBuiltinExpert(layer, header.experts[slot], config.dispatch_dtype, token + sizeof(header),
                     config.hidden_size, reinterpret_cast<std::uint8_t*>(output.data()));
    for (std::size_t index = 0; index < totals.size(); ++index) {
      host_sums[index] += round_value(weight * ConvertBf16ToFloat(output[index]));
    }
    if (slot + 1 < kTopK && header.hosts[slot + 1] == header.hosts[slot]) continue;
    for (std::size_t index = 0; index < totals.size(); ++index) {
      totals[index] += round_value(std::exchange(host_sums[index], 0));
    }
  }
  const std::span<const std::uint16_t> exact = exact_sum.TakeSum();
  int wrong_element_count = 0;
  int inexact_element_count = 0;
  for (std::size_t index = 0; index < totals.size(); ++index) {
    const auto actual = LoadUnaligned<std::uint16_t>(result + 2 * index);
    wrong_element_count += actual != RoundFloatToBf16(totals[index]) ? 1 : 0;
    inexact_element_count += actual != exact[index] ? 1 : 0;
  }
  ++(wrong_element_count == 0 ? counts.verified_count : counts.wrong_count);
  counts.inexact_element_count += inexact_element_count;
}

// Returns whether all results are right.
bool RunPasses(const PeerOptions& options) {
  const WorkloadSpec spec{.token_count = options.token_count};
  ClusterConfig config = MakeWorkloadConfig(spec, ParseShape(options.torus));
  config.hidden_size = options.hidden_size;
  config.layer_count = options.layer_count;
  int rank = 0;
  int rank_count = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  const int shard_count = rank_count / config.GetMachineCount();
  Require(
      rank_count % config.GetMachineCount() == 0 && options.token_count % shard_count == 0 &&
          options.hidden_size % 128 == 0,
      "expected an equal number of the {} processes for each machine, which divides --tokens={}, "
      "and --hidden={} a multiple of 128",
      rank_count, options.token_count, options.hidden_size);
  const MachineId machine = rank % config.GetMachineCount();
  const int shard_index = rank / config.GetMachineCount();
  MPI_Comm machines = MPI_COMM_NULL;
  MPI_Comm_split(MPI_COMM_WORLD, shard_index, machine, &machines);

  const std::unique_ptr<Workload> workload = MakeWorkload(spec, config);
  const Placement placement = config.MakePlacement();
  const TokenValueGenerator generator(config, spec.seed);
  PeerShard shard(config, options, machines);
  const int token_count = options.token_count / shard_count;
  const int row_count = token_count * options.layer_count;
  const RowBuffer tokens(row_count, shard.GetTokenBytes());
  const RowBuffer results(row_count, config.GetResultRowBytes());
  TokenValues values;
  ReferenceSum exact_sum(config.hidden_size);
  ResultCounts counts;
  std::vector<double> pass_seconds;
  for (int pass = 0; pass < kWarmupPassCount + options.pass_count; ++pass) {
    for (int layer = 0, row = 0; layer < options.layer_count; ++layer) {
      const int step = pass * options.layer_count + layer;
      const StepTokens experts = workload->GenerateStep(step);
      generator.GenerateValues(step, machine, options.token_count, values);
      for (int index = shard_index; index < options.token_count; index += shard_count) {
        WriteToken(config, placement, layer, experts.GetToken(machine, index), values, index,
                   tokens.GetRow(row++));
      }
    }
    MPI_Barrier(MPI_COMM_WORLD);
    // From the first start to the last end. The processes of one host share a clock.
    std::array<std::int64_t, 2> times{-ReadClock().count()};
    for (int row = 0; row < row_count; row += token_count) {
      shard.RunStep(row / token_count, tokens.GetRow(row), token_count, results.GetRow(row));
    }
    times[1] = ReadClock().count();
    MPI_Allreduce(MPI_IN_PLACE, times.data(), 2, MPI_INT64_T, MPI_MAX, MPI_COMM_WORLD);
    if (pass < kWarmupPassCount) continue;
    pass_seconds.push_back(std::chrono::duration<double>(Duration(times[0] + times[1])).count());
    for (int row = 0; row < row_count; ++row) {
      CheckResult(config, row / token_count, tokens.GetRow(row), results.GetRow(row), exact_sum,
                  counts);
    }
  }
  MPI_Allreduce(MPI_IN_PLACE, &counts, 3, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
  std::ranges::sort(pass_seconds);
  if (rank == 0) {
    const std::uint64_t element_count =
        (counts.verified_count + counts.wrong_count) * config.hidden_size;
    fmt::print("p50 {:.1f} max {:.1f} ms | verified {} wrong {} | {}% of elements inexact\n",
               1e3 * pass_seconds[pass_seconds.size() / 2], 1e3 * pass_seconds.back(),
               counts.verified_count, counts.wrong_count,
               100 * counts.inexact_element_count / element_count);
  }
  return counts.wrong_count == 0;
}

}  // namespace
}  // namespace hulmesh

int main(int argc, char** argv) {
  hulmesh::PeerOptions options;
  CLI::App app("Times the exchange of `hulmesh bench` on MPI. Start it with mpirun, on one host.");
  app.add_option("--torus", options.torus, "Gives the machines and the placement");
  app.add_option("--tokens", options.token_count, "Of a machine in a step")
      ->check(CLI::PositiveNumber);
  app.add_option("--hidden", options.hidden_size)->check(CLI::PositiveNumber);
  app.add_option("--layers", options.layer_count, "Steps in a pass")->check(CLI::PositiveNumber);
  app.add_option("--passes", options.pass_count, "Timed, after two others")
      ->check(CLI::PositiveNumber);
  app.add_option("--chunk", options.chunk_token_count, "Tokens that a process sends at a time")
      ->check(CLI::PositiveNumber);
  // Off by default because it was slower in each measured case (journal/baselines.md). Try it on a
  // network with a longer round trip than loopback's.
  app.add_flag("--overlap", options.overlaps_chunks, "Keep three chunks in flight");
  CLI11_PARSE(app, argc, argv);
  MPI_Init(nullptr, nullptr);
  try {
    const bool is_correct = hulmesh::RunPasses(options);
    MPI_Finalize();
    return is_correct ? 0 : 1;
  } catch (const std::exception& error) {
    fmt::print(stderr, "mpi_peer: {}\n", error.what());
    return MPI_Abort(MPI_COMM_WORLD, 1);
  }
}
