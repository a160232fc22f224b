#include "io/file_descriptor.h"

#include <sys/resource.h>
#include <unistd.h>

#include <atomic>
#include <system_error>

#include "base/check.h"

namespace hulmesh {

FileDescriptor::FileDescriptor(int descriptor) : descriptor_(descriptor) {
  static std::atomic<std::uint64_t> descriptor_count = 0;
  serial_number_ = ++descriptor_count;
}

void FileDescriptor::Close() {
  if (IsOpen()) close(std::exchange(descriptor_, -1));
}

void ThrowSystemError(int error_number, std::string_view action) {
  throw IoError(
      fmt::format("cannot {}: {}", action, std::generic_category().message(error_number)));
}

void RaiseDescriptorLimit(int required_count) {
  rlimit limit{};
  CheckSystemCall(getrlimit(RLIMIT_NOFILE, &limit), "read the limit on open files");
  Require<IoError>(
      limit.rlim_max >= static_cast<rlim_t>(required_count),
      "too few file descriptors: {} are required and the hard limit (ulimit -Hn) is {}",
      required_count, limit.rlim_max);
  limit.rlim_cur = limit.rlim_max;
  CheckSystemCall(setrlimit(RLIMIT_NOFILE, &limit), "raise the limit on open files");
}

}  // namespace hulmesh
