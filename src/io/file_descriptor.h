#pragma once

#include <fmt/core.h>

#include <cerrno>
#include <cstdint>
#include <string_view>
#include <utility>

namespace hulmesh {

// Owns one file descriptor and closes it on destruction.
class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int descriptor);
  FileDescriptor(FileDescriptor&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)), serial_number_(other.serial_number_) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    std::swap(serial_number_, other.serial_number_);
    other.Close();
    return *this;
  }
  ~FileDescriptor() { Close(); }

  [[nodiscard]] int Get() const { return descriptor_; }
  [[nodiscard]] bool IsOpen() const { return descriptor_ >= 0; }
  // Tells this descriptor from earlier ones with the same number. Nonzero if it is open.
  [[nodiscard]] std::uint64_t GetSerialNumber() const { return serial_number_; }
  void Close();

 private:
  int descriptor_ = -1;
  std::uint64_t serial_number_ = 0;
};

// Throws IoError with the message "cannot <action>: <text of error_number>".
[[noreturn]] void ThrowSystemError(int error_number, std::string_view action);

// Returns `result` unless it is negative. The other arguments describe the action, as in
// CheckSystemCall(open(...), "open {}", path).
template <typename Result, typename... Arguments>
Result CheckSystemCall(Result result, fmt::format_string<Arguments...> format,
                       Arguments&&... arguments) {
  if (result < 0) [[unlikely]] {
    const int error_number = errno;
    ThrowSystemError(error_number, fmt::format(format, std::forward<Arguments>(arguments)...));
  }
  return result;
}

// Raises the soft limit on open files to the hard limit. Throws IoError if that is below
// `required_count`.
void RaiseDescriptorLimit(int required_count);

}  // namespace hulmesh
