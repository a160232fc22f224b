#include "runtime/cluster_log.h"

#include <spdlog/cfg/env.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/basic_file_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/text.h"
#include "runtime/background_log_sink.h"

namespace hulmesh {
namespace {

constexpr std::size_t kMaxUnwrittenLogBytes = 1 << 20;

// Messages contain clients' text, which must not start a line or reach a terminal unescaped.
class EscapedMessageFlag final : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& message, const std::tm& /*time*/,
              spdlog::memory_buf_t& output) override {
    output.append(EscapeText({message.payload.data(), message.payload.size()}));
  }

  [[nodiscard]] std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<EscapedMessageFlag>();
  }
};

std::unique_ptr<spdlog::formatter> CreateFormatter() {
  auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  formatter->add_flag<EscapedMessageFlag>('*').set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %l %n: %*");
  return formatter;
}

}  // namespace

void StartLogging(const std::string& source) {
  spdlog::set_default_logger(std::make_shared<spdlog::logger>(
      source, std::make_shared<BackgroundLogSink>(STDERR_FILENO, kMaxUnwrittenLogBytes)));
  spdlog::set_formatter(CreateFormatter());
  spdlog::cfg::load_env_levels();
}

void AppendToClusterLog(const StateDirectory& state_directory, std::string_view message) {
  spdlog::logger logger("launcher", std::make_shared<spdlog::sinks::basic_file_sink_st>(
                                        state_directory.GetLogPath()));
  logger.set_formatter(CreateFormatter());
  logger.info("{}", message);
}

}  // namespace hulmesh
