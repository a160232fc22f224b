#include "runtime/cluster_log.h"

#include <spdlog/cfg/env.h>
#include <spdlog/sinks/basic_file_sink.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

namespace hulmesh {
namespace {

constexpr const char* kPattern = "%Y-%m-%dT%H:%M:%S.%eZ %l %n: %v";

}  // namespace

void StartLogging(const std::string& source) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt(source));
  spdlog::set_pattern(kPattern, spdlog::pattern_time_type::utc);
  spdlog::cfg::load_env_levels();
}

void AppendToClusterLog(const StateDirectory& state_directory, std::string_view message) {
  spdlog::logger logger("launcher", std::make_shared<spdlog::sinks::basic_file_sink_st>(
                                        state_directory.GetLogPath()));
  logger.set_pattern(kPattern, spdlog::pattern_time_type::utc);
  logger.info("{}", message);
}

}  // namespace hulmesh
