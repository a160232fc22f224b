// Placement files: a file is rejected with InvalidArgument, or gives every expert a host.
#include "tools/fuzz/fuzz_input.h"
#include "tools/importer/placement_mapper.h"
#include "tools/importer/placement_reader.h"
#include "tools/workload/npy_array.h"
#include "topology/placement_file.h"

namespace hulmesh {
namespace {

constexpr int kMachineCount = 2;

void CheckHosts(const PlacementRows& rows, int expert_count, int layer_count) {
  const Placement placement(rows, kMachineCount, expert_count, layer_count);
  for (int layer = 0; layer < layer_count; ++layer) {
    for (int expert = 0; expert < expert_count; ++expert) {
      const auto hosts = placement.GetHosts(layer, expert);
      HULMESH_CHECK(!hosts.empty() && hosts.back() < kMachineCount, "expert={}", expert);
    }
  }
}

void FuzzPlacements(FuzzedDataProvider& input) {
  const bool use_importer = input.ConsumeBool();
  PlacementMapping mapping;
  if (input.ConsumeBool()) mapping.layer_count = input.ConsumeIntegralInRange(1, 3);
  if (input.ConsumeBool()) mapping.rank_count = input.ConsumeIntegralInRange(1, 4);
  const auto sample = input.PickValueInArray<std::string>(
      {R"({"physical_to_logical_map": [[0, 1, 2, -1], [2, 2, 1, 0]]})", "[[0, 0, 0], [2, 0, 1]]",
       R"({"layer_list": [{"device_list": [{"device_expert": [0, 1]}, {"device_expert": [2, 0]}]}]})",
       MakeNpyHeader(std::array<std::size_t, 2>{1, 3}) + std::string("\0\0\1\0\2\0", 6)});
  const std::string content = ApplyRemainingEdits(input, sample);
  try {
    if (!use_importer) return CheckHosts(LoadPlacementFile(MemoryFile(content).GetPath()), 3, 2);
    const MappedPlacement mapped = MapPlacement(ParseForeignPlacement(content, "placement"),
                                                MakeTorus({kMachineCount, 1, 1}), mapping);
    CheckHosts(mapped.rows, mapped.expert_count, static_cast<int>(mapped.rows.size()));
  } catch (const InvalidArgument&) {
    // The expected result of damage.
  }
}

}  // namespace
}  // namespace hulmesh

HULMESH_DEFINE_FUZZER(hulmesh::FuzzPlacements)
