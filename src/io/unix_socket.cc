#include "io/unix_socket.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include "base/check.h"

namespace hulmesh {
namespace {

FileDescriptor CreateSocket() {
  return FileDescriptor(CheckSystemCall(
      socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "create a Unix socket"));
}

// Calls bind or connect. The address names the parent directory by descriptor, so its length does
// not depend on `path`. Returns 0 or the error number.
int CallWithAddress(int (*function)(int, const sockaddr*, socklen_t), const FileDescriptor& socket,
                    const std::filesystem::path& path) {
  const FileDescriptor directory(
      open((path.parent_path() / ".").c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  if (!directory.IsOpen()) return errno;
  const std::string name =
      fmt::format("/proc/self/fd/{}/{}", directory.Get(), path.filename().string());
  sockaddr_un address{.sun_family = AF_UNIX};
  if (name.size() >= sizeof(address.sun_path)) return ENAMETOOLONG;
  name.copy(address.sun_path, name.size());
  const int result = function(socket.Get(), reinterpret_cast<sockaddr*>(&address), sizeof(address));
  return result == 0 ? 0 : errno;
}

}  // namespace

FileDescriptor ListenOnUnixSocket(const std::filesystem::path& path) {
  FileDescriptor listener = CreateSocket();
  unlink(path.c_str());
  const int error_number = CallWithAddress(bind, listener, path);
  if (error_number != 0) ThrowSystemError(error_number, "bind to " + path.string());
  CheckSystemCall(listen(listener.Get(), SOMAXCONN), "listen on {}", path.native());
  return listener;
}

FileDescriptor ConnectToUnixSocket(const std::filesystem::path& path) {
  FileDescriptor connection = CreateSocket();
  const int error_number = CallWithAddress(connect, connection, path);
  if (error_number == ENOENT || error_number == ECONNREFUSED || error_number == EAGAIN) return {};
  if (error_number != 0) ThrowSystemError(error_number, "connect to " + path.string());
  return connection;
}

FileDescriptor AcceptConnection(const FileDescriptor& listener) {
  FileDescriptor connection(
      accept4(listener.Get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!connection.IsOpen() && errno != EAGAIN && errno != ECONNABORTED) {
    ThrowSystemError(errno, "accept a connection");
  }
  return connection;
}

}  // namespace hulmesh
