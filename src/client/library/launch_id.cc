#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>
#include <filesystem>

#include "hulmesh/client.h"

namespace hulmesh {
namespace {

std::string GetVariable(const char* name) {
  const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  return value == nullptr ? "" : value;
}

// Returns the name of the random directory that an agent of torchrun creates, or an empty string.
std::string FindAgentDirectoryName() {
  // The path ends in `RUN_ID_RANDOM/attempt_N/LOCAL_RANK/error.json`.
  const std::filesystem::path error_file = GetVariable("TORCHELASTIC_ERROR_FILE");
  const std::string name = error_file.parent_path().parent_path().parent_path().filename();
  return name.starts_with("none_") ? name : "";
}

}  // namespace

// MASTER_PORT, a Slurm job id and a PMIx namespace can each be the same in two launches.
std::string FindLaunchId(int rank_count) {
  if (std::string id = GetVariable("HULMESH_LAUNCH_ID"); !id.empty()) return id;
  std::string run_id = GetVariable("TORCHELASTIC_RUN_ID");
  const std::string agent_count = GetVariable("GROUP_WORLD_SIZE");
  // The job may have processes of other agents, which have not restarted. All of them must decide
  // alike, so the ranks of this process do not count.
  const long process_count = std::strtol(GetVariable("WORLD_SIZE").c_str(), nullptr, 10);
  const bool may_share_job =
      run_id != "none" && process_count > 0 && process_count < std::max(2, rank_count);
  if (run_id == "none") run_id = agent_count == "1" ? FindAgentDirectoryName() : "";
  // Several agents count their restarts separately. All stop their processes before any restarts.
  const std::string restart_count = GetVariable("TORCHELASTIC_RESTART_COUNT");
  const bool has_restarted =
      agent_count == "1" && !may_share_job && !restart_count.empty() && restart_count != "0";
  return has_restarted && !run_id.empty() ? fmt::format("{} restart {}", run_id, restart_count)
                                          : run_id;
}

}  // namespace hulmesh
