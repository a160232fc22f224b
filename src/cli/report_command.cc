#include <fmt/core.h>

#include <memory>
#include <nlohmann/json.hpp>

#include "cli/command_registry.h"
#include "cli/output_files.h"
#include "operations/monitor/page.h"
#include "operations/monitor/report_file.h"

namespace hulmesh {
namespace {

struct ReportOptions {
  std::vector<std::filesystem::path> input_paths;
  std::filesystem::path output_path;
};

int RunReportCommand(ReportOptions options) {
  if (options.output_path.empty()) {
    options.output_path = options.input_paths.front();
    options.output_path.replace_extension(".html");
  }
  ValidateOutputPath("--output", options.output_path, options.input_paths);
  nlohmann::json runs = nlohmann::json::array();
  for (const auto& path : options.input_paths) runs.push_back(LoadRunForPage(path));

  WriteOutputFile(options.output_path, RenderReportPage(runs));
  fmt::print("Wrote {}\n", options.output_path.string());
  return 0;
}

CommandRunner DefineReport(CLI::App& command) {
  auto options = std::make_shared<ReportOptions>();
  command.description("Write one offline HTML page from the JSON reports of one or more runs");
  command.add_option("files", options->input_paths, "JSON reports of bench, plan or simulate")
      ->required()
      ->default_str("");
  command.add_option("-o,--output", options->output_path,
                     "HTML file to write; by default the first file with the extension .html");
  command.footer(
      "Example:\n"
      "  hulmesh bench --json adaptive.json\n"
      "  hulmesh bench --json ecmp.json --policy ecmp\n"
      "  hulmesh report adaptive.json ecmp.json --output policies.html");
  return [options] { return RunReportCommand(*options); };
}

const CommandRegistration kRegistration("report", DefineReport);

}  // namespace
}  // namespace hulmesh
