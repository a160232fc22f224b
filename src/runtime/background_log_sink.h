#pragma once

#include <spdlog/sinks/base_sink.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <string>
#include <thread>

namespace hulmesh {

// Writes lines on a thread of its own, so that a stalled disk or pipe blocks no caller. Beyond
// `capacity_bytes` of unwritten lines, it drops the oldest ones, and logs their number. The
// destructor waits until the others are written.
class BackgroundLogSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  // `descriptor` must outlive the sink.
  BackgroundLogSink(int descriptor, std::size_t capacity_bytes);

 private:
  void sink_it_(const spdlog::details::log_msg& message) override;
  void flush_() override {}  // The thread writes each line as soon as it can.
  [[nodiscard]] std::string FormatLine(const spdlog::details::log_msg& message);
  void WriteLines(const std::stop_token& stop_token);

  const int descriptor_;
  const std::size_t capacity_bytes_;
  // The base class's mutex guards these.
  std::string logger_name_;
  std::deque<std::string> lines_;
  std::size_t queued_bytes_ = 0;
  std::size_t dropped_line_count_ = 0;
  std::condition_variable_any has_lines_;
  std::jthread thread_;  // Last, because it uses the other members.
};

}  // namespace hulmesh
