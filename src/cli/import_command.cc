#include <fmt/core.h>

#include <memory>

#include "cli/command_registry.h"
#include "cli/output_files.h"
#include "io/files.h"
#include "tools/importer/capture_reader.h"
#include "tools/importer/placement_mapper.h"
#include "tools/importer/placement_reader.h"
#include "tools/importer/trace_builder.h"
#include "topology/placement_file.h"
#include "topology/topology_builders.h"

namespace hulmesh {
namespace {

struct ImportOptions {
  std::vector<std::filesystem::path> input_paths;
  std::filesystem::path output_path;
  std::string topology = "8x8x8";
  PlacementMapping mapping;
  CaptureOptions capture;
  std::string first_axis;
  std::size_t skipped_token_count = 0;
  int max_token_count = 293;
};

void PrintNotes(const std::vector<std::string>& notes) {
  for (const std::string& note : notes) fmt::print("{}\n", note);
}

void ImportPlacement(const ImportOptions& options, const Topology& topology) {
  const std::filesystem::path& path = options.input_paths.front();
  const MappedPlacement placement = MapPlacement(
      ParseForeignPlacement(ReadWholeFile(path), path.string(), options.mapping.layer_count),
      topology, options.mapping);
  WritePlacementFile(options.output_path, placement.rows);
  PrintNotes(placement.notes);
  const std::size_t row_count = placement.rows.size();
  fmt::print("Wrote {0}. Use it with: --placement {0} --experts {1}{2}\n",
             options.output_path.string(), placement.expert_count,
             row_count > 1 ? fmt::format(" --layers {}", row_count) : "");
}

void ImportTrace(const ImportOptions& options, const Topology& topology) {
  CaptureOptions capture_options = options.capture;
  if (!options.first_axis.empty())
    capture_options.has_layers_first = options.first_axis == "layers";
  CaptureReader reader(capture_options);
  for (const std::filesystem::path& path : options.input_paths) {
    reader.AppendFile(ReadWholeFile(path), path.string());
  }
  Capture capture = reader.TakeCapture();
  PrintNotes({reader.GetNotes().begin(), reader.GetNotes().end()});
  SkipTokens(options.skipped_token_count, capture);
  PrintNotes(RemoveUnroutedRows(capture));
  if (const auto warning = DescribeIdenticalRows(capture)) PrintNotes({*warning});
  const std::size_t pass_count = WriteCaptureAsTrace(
      options.output_path, capture, topology.GetMachineCount(), options.max_token_count);
  const int largest_id = std::ranges::max(capture.expert_ids);
  const bool is_torus = topology.GetName() == FormatShape(topology.GetShape());
  fmt::print(
      "Read {0} tokens of {1} layers with top-k {2}; the largest expert id is {3}, so the model "
      "has "
      "at least {4} experts.\n"
      "Wrote {5}. Replay it once with: --trace {5} {6} {7} --experts {4} --steps {8}\n",
      capture.GetTokenCount(), capture.layer_count, capture.top_k, largest_id, largest_id + 1,
      options.output_path.string(), is_torus ? "--torus" : "--topology", options.topology,
      pass_count * capture.layer_count);
}

void AddSharedOptions(CLI::App& command, ImportOptions& options) {
  command.add_option("-o,--output", options.output_path, "File to write")->required();
  command.add_option("--torus,--topology", options.topology, "Topology of the target cluster");
}

CLI::App* AddPlacementCommand(CLI::App& parent, ImportOptions& options) {
  CLI::App* command = parent.add_subcommand(
      "placement",
      "Map a placement of SGLang, EPLB, TensorRT-LLM, vllm-ascend or omni-infer to a topology");
  command->add_option("file", options.input_paths, "Placement as JSON, YAML, .npy or .pt")
      ->required()
      ->expected(1)
      ->default_str("");
  AddSharedOptions(*command, options);
  command
      ->add_option(
          "--layers", options.mapping.layer_count,
          "MoE layers of the model; earlier rows are those of dense layers and are dropped")
      ->check(CLI::Range(1, kMaxLayerCount));
  command
      ->add_option(
          "--ranks", options.mapping.rank_count,
          "Keep the slots of each of this many ranks on one machine, instead of spreading them")
      ->check(CLI::Range(1, kMaxExpertCount));
  command->footer(
      "Example: DeepSeek-V3 has 61 rows, of which the first 3 are dense layers.\n"
      "  hulmesh import placement sglang.json --torus 8x8x8 --layers 58 --output placement.json");
  return command;
}

void AddTraceCommand(CLI::App& parent, ImportOptions& options) {
  CLI::App* command = parent.add_subcommand(
      "trace", "Turn routing captures of vLLM, SGLang or a logging hook into a trace");
  command->add_option("files", options.input_paths, "JSON, JSON Lines, .npy or .npz files")
      ->required()
      ->default_str("");
  AddSharedOptions(*command, options);
  command->add_option("--tokens", options.max_token_count, "Most tokens of a machine in one step")
      ->check(CLI::Range(1, static_cast<int>(kMaxBatchTokenCount)));
  command
      ->add_option("--model-layers", options.capture.layer_count,
                   "For SGLang: num_hidden_layers of the model, dense layers included")
      ->check(CLI::Range(1, kMaxLayerCount));
  command->add_option("--top-k", options.capture.top_k, "For SGLang: routed experts per token")
      ->check(CLI::Range(1, kMaxTopK));
  command
      ->add_option("--first-axis", options.first_axis,
                   "For .npy and .npz: what the first of three axes counts (default: tokens, "
                   "unless only the second is longer than 128)")
      ->check(CLI::IsMember({"tokens", "layers"}));
  command->add_option("--array", options.capture.array_pattern,
                      "For .npz: a shell pattern for the names of the arrays with expert ids");
  command
      ->add_option("--skip-tokens", options.skipped_token_count,
                   "Drops this many tokens at the start, such as a warm-up")
      ->check(CLI::NonNegativeNumber);
  command->footer(
      "Examples:\n"
      "  hulmesh import trace vllm.jsonl --torus 8x8x8 --output trace.npy\n"
      "  hulmesh import trace sglang.jsonl --model-layers 61 --top-k 8 --output trace.npy");
}

CommandRunner DefineImport(CLI::App& command) {
  auto options = std::make_shared<ImportOptions>();
  command.description("Convert routing captures and placements of serving frameworks");
  command.require_subcommand(1);
  const CLI::App* placement_command = AddPlacementCommand(command, *options);
  AddTraceCommand(command, *options);
  command.footer(
      "Examples:\n"
      "  hulmesh import trace responses.jsonl --torus 8x8x8 --output trace.npy\n"
      "  hulmesh import placement eplb.json --torus 8x8x8 --output placement.json");
  return [options, placement_command] {
    ValidateOutputPath("--output", options->output_path, options->input_paths);
    const auto run_import = placement_command->parsed() ? ImportPlacement : ImportTrace;
    run_import(*options, MakeTopology(options->topology));
    return 0;
  };
}

const CommandRegistration kRegistration("import", DefineImport);

}  // namespace
}  // namespace hulmesh
