#pragma once

#include <sys/socket.h>

#include <filesystem>

#include "io/file_descriptor.h"

// Unix sockets. Paths may exceed the 108 bytes of sockaddr_un. All descriptors are
// non-blocking and closed on exec.
namespace hulmesh {

// Replaces any file at `path`. Connecting needs the write permission of `mode`. Throws IoError.
[[nodiscard]] FileDescriptor ListenOnUnixSocket(const std::filesystem::path& path,
                                                mode_t mode = 0600);

// Returns a closed descriptor if nothing listens at `path` or its backlog is full. Throws IoError
// for other failures, such as a missing permission. Never blocks.
[[nodiscard]] FileDescriptor ConnectToUnixSocket(const std::filesystem::path& path);

// Like the two above, for a name in the abstract namespace, which any process of the network
// namespace can reach. Listening throws IoError if the name is in use.
[[nodiscard]] FileDescriptor ListenOnAbstractSocket(const std::string& name);
[[nodiscard]] FileDescriptor ConnectToAbstractSocket(const std::string& name);
// True only if the kernel confirms that no process listens at `name`. Throws nothing.
[[nodiscard]] bool IsAbstractSocketUnused(const std::string& name);

// Lets about `size` bytes wait in the kernel, or as many as the system's limit allows.
void SetSendBufferSize(const FileDescriptor& socket, int size);

// Returns the process that connected or listened. Its pid is 0 if it is in another pid namespace.
[[nodiscard]] ucred GetPeerCredentials(int socket);
[[nodiscard]] inline ucred GetPeerCredentials(const FileDescriptor& socket) {
  return GetPeerCredentials(socket.Get());
}

// Returns a closed descriptor if no connection is pending. Works for TCP listeners too.
[[nodiscard]] FileDescriptor AcceptConnection(const FileDescriptor& listener);

}  // namespace hulmesh
