#include "runtime/background_log_sink.h"

#include <fmt/format.h>
#include <unistd.h>

#include <utility>

namespace hulmesh {
namespace {

// Discards the rest of `line` after an error such as ENOSPC.
void WriteLine(int descriptor, std::string_view line) {
  while (!line.empty()) {
    const ssize_t size = write(descriptor, line.data(), line.size());
    if (size < 0 && errno == EINTR) continue;
    if (size <= 0) return;
    line.remove_prefix(size);
  }
}

}  // namespace

BackgroundLogSink::BackgroundLogSink(int descriptor, std::size_t capacity_bytes)
    : descriptor_(descriptor),
      capacity_bytes_(capacity_bytes),
      thread_([this](const std::stop_token& token) { WriteLines(token); }) {}

void BackgroundLogSink::sink_it_(const spdlog::details::log_msg& message) {
  queued_bytes_ += lines_.emplace_back(FormatLine(message)).size();
  while (queued_bytes_ > capacity_bytes_ && lines_.size() > 1) {
    queued_bytes_ -= lines_.front().size();
    lines_.pop_front();
    ++dropped_line_count_;
    logger_name_.assign(message.logger_name.data(), message.logger_name.size());
  }
  has_lines_.notify_one();
}

std::string BackgroundLogSink::FormatLine(const spdlog::details::log_msg& message) {
  spdlog::memory_buf_t line;
  formatter_->format(message, line);
  return fmt::to_string(line);
}

void BackgroundLogSink::WriteLines(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (has_lines_.wait(lock, stop_token, [&] { return !lines_.empty(); })) {
    std::string text;
    if (dropped_line_count_ > 0) {
      text = FormatLine({logger_name_, spdlog::level::warn,
                         fmt::format("dropped {} lines while writes to the log were blocked",
                                     std::exchange(dropped_line_count_, 0))});
    }
    text += lines_.front();
    queued_bytes_ -= lines_.front().size();
    lines_.pop_front();
    lock.unlock();
    WriteLine(descriptor_, text);
    lock.lock();
  }
}

}  // namespace hulmesh
