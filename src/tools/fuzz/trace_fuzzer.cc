// Traces and routing captures: a file is rejected with InvalidArgument, or yields valid expert ids.
#include "tools/fuzz/fuzz_input.h"
#include "tools/importer/trace_builder.h"
#include "tools/workload/trace.h"

namespace hulmesh {
namespace {

std::string MakeNpyFile(const std::vector<std::size_t>& shape) {
  std::size_t element_count = 1;
  for (const std::size_t size : shape) element_count *= size;
  std::string content = MakeNpyHeader(shape);
  for (std::size_t index = 0; index < element_count; ++index) {
    content += {static_cast<char>(index % 4), '\0'};
  }
  return content;
}

void ReadTrace(const std::string& path, int expert_count) {
  const Trace trace(path);
  const ClusterConfig config{.topology = MakeTorus({2, 1, 1}),
                             .expert_count = expert_count,
                             .top_k = kMaxTopK,
                             .layer_count = trace.GetLayerCount().value_or(1)};
  for (const auto& batch : trace.MakeWorkload(config)->GenerateStep(3).expert_ids) {
    for (const ExpertId expert : batch) {
      HULMESH_CHECK(expert >= kNoExpert && expert < expert_count, "expert={}", expert);
    }
  }
}

// Returns the trace's file, or nothing if the capture is rejected.
std::optional<MemoryFile> ImportCapture(const std::string& content) {
  try {
    CaptureReader reader({.layer_count = 1, .top_k = 2});
    reader.AppendFile(content, "capture");
    Capture capture = reader.TakeCapture();
    std::ignore = RemoveUnroutedRows(capture);
    MemoryFile file("");
    WriteCaptureAsTrace(file.GetPath(), capture, /*machine_count=*/2, /*max_token_count=*/2);
    return file;
  } catch (const InvalidArgument&) {
    return std::nullopt;
  }
}

void FuzzTraces(FuzzedDataProvider& input) {
  if (input.ConsumeBool()) {
    const std::string sample =
        input.PickValueInArray({MakeNpyFile({2, 2, 3, 2}), MakeNpyFile({1, 2, 2, 3, 2})});
    try {
      ReadTrace(MemoryFile(ApplyRemainingEdits(input, sample)).GetPath(), /*expert_count=*/4);
    } catch (const InvalidArgument&) {
      // The expected result of damage.
    }
    return;
  }
  const auto sample = input.PickValueInArray<std::string>(
      {MakeNpyFile({3, 2, 2}), R"({"layer": 1, "topk_ids": [1, 2]} {"0": [[3, 1]]})",
       R"({"meta_info": {"routed_experts": "AQACAA==", "routed_experts_dtype": "uint16"}})",
       R"({"prompt_routed_experts": [[[0, 0], [1, 2]]]} [{"routed_experts": [[[0, 0], [3, -1]]]}])"});
  // Whatever the importer writes must load.
  if (const auto file = ImportCapture(ApplyRemainingEdits(input, sample))) {
    ReadTrace(file->GetPath(), kMaxExpertCount);
  }
}

}  // namespace
}  // namespace hulmesh

HULMESH_DEFINE_FUZZER(hulmesh::FuzzTraces)
