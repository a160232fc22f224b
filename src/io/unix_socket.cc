#include "io/unix_socket.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

#include "base/check.h"

namespace hulmesh {
namespace {

FileDescriptor CreateSocket() {
  return FileDescriptor(CheckSystemCall(
      socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "create a Unix socket"));
}

using AddressFunction = int (*)(int, const sockaddr*, socklen_t);

// Calls bind, connect or the like. Returns 0 or the error number.
int CallWithName(AddressFunction function, const FileDescriptor& socket, const std::string& name) {
  sockaddr_un address{.sun_family = AF_UNIX};
  if (name.size() >= sizeof(address.sun_path)) return ENAMETOOLONG;
  name.copy(address.sun_path, name.size());
  const int result = function(socket.Get(), reinterpret_cast<sockaddr*>(&address),
                              offsetof(sockaddr_un, sun_path) + name.size());
  return result == 0 ? 0 : errno;
}

// The name refers to the parent directory by descriptor, so its length does not depend on `path`.
int CallWithPath(AddressFunction function, const FileDescriptor& socket,
                 const std::filesystem::path& path) {
  const FileDescriptor directory(
      open((path.parent_path() / ".").c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  if (!directory.IsOpen()) return errno;
  return CallWithName(
      function, socket,
      fmt::format("/proc/self/fd/{}/{}", directory.Get(), path.filename().string()));
}

void StartListening(const FileDescriptor& socket, int bind_error, const std::string& name) {
  if (bind_error != 0) ThrowSystemError(bind_error, "bind to " + name);
  CheckSystemCall(listen(socket.Get(), SOMAXCONN), "listen on {}", name);
}

// Returns false if the listener is absent or busy.
bool CheckConnection(int connect_error, const std::string& name) {
  if (connect_error == ENOENT || connect_error == ECONNREFUSED || connect_error == EAGAIN)
    return false;
  if (connect_error != 0) ThrowSystemError(connect_error, "connect to " + name);
  return true;
}

}  // namespace

FileDescriptor ListenOnUnixSocket(const std::filesystem::path& path, mode_t mode) {
  FileDescriptor listener = CreateSocket();
  unlink(path.c_str());
  const int error = CallWithPath(bind, listener, path);
  if (error == 0) CheckSystemCall(chmod(path.c_str(), mode), "set the mode of {}", path.native());
  StartListening(listener, error, path);
  return listener;
}

FileDescriptor ConnectToUnixSocket(const std::filesystem::path& path) {
  FileDescriptor connection = CreateSocket();
  if (!CheckConnection(CallWithPath(connect, connection, path), path)) return {};
  return connection;
}

FileDescriptor ListenOnAbstractSocket(const std::string& name) {
  FileDescriptor listener = CreateSocket();
  StartListening(listener, CallWithName(bind, listener, '\0' + name), '@' + name);
  return listener;
}

FileDescriptor ConnectToAbstractSocket(const std::string& name) {
  FileDescriptor connection = CreateSocket();
  if (!CheckConnection(CallWithName(connect, connection, '\0' + name), '@' + name)) return {};
  return connection;
}

bool IsAbstractSocketUnused(const std::string& name) {
  try {
    return CallWithName(connect, CreateSocket(), '\0' + name) == ECONNREFUSED;
  } catch (const Error&) {
    return false;  // This process has no free descriptor.
  }
}

void SetSendBufferSize(const FileDescriptor& socket, int size) {
  CheckSystemCall(setsockopt(socket.Get(), SOL_SOCKET, SO_SNDBUF, &size, sizeof(size)),
                  "set a send buffer of {} bytes", size);
}

ucred GetPeerCredentials(int socket) {
  ucred credentials{};
  socklen_t size = sizeof(credentials);
  CheckSystemCall(getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &credentials, &size),
                  "read the credentials of a socket's peer");
  return credentials;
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
