#include "tools/bench/python_process.h"

#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <filesystem>

#include "base/check.h"
#include "operations/cluster/process.h"

namespace hulmesh {
namespace {

// The first argument is the directory of the package in a build tree. An installed one precedes it.
constexpr const char* kProgram =
    "import sys; sys.path.append(sys.argv[1]); "
    "from hulmesh._expert_process import serve_batches; serve_batches(*sys.argv[2:])";

}  // namespace

PythonProcess::PythonProcess(const std::string& interpreter, const std::string& function,
                             const ClusterConfig& config)
    : function_(function) {
  std::array<int, 2> descriptors{};
  CheckSystemCall(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, descriptors.data()),
                  "create a socket pair");
  socket_ = FileDescriptor(descriptors[0]);
  const FileDescriptor child_socket(descriptors[1]);
  const std::filesystem::path package_directory =
      std::filesystem::read_symlink("/proc/self/exe").parent_path().parent_path() / "python";
  const std::vector<std::string> arguments{interpreter,
                                           "-c",
                                           kProgram,
                                           package_directory,
                                           function,
                                           std::to_string(config.hidden_size),
                                           std::to_string(config.GetDispatchRowBytes()),
                                           GetRowLayout(config.dispatch_dtype).name};
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, child_socket.Get(), STDIN_FILENO);
  const int error_number = posix_spawnp(&pid_, interpreter.c_str(), &actions, nullptr,
                                        MakeArgumentArray(arguments).data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) ThrowSystemError(error_number, "start --python " + interpreter);
}

PythonProcess::~PythonProcess() {
  kill(pid_, SIGKILL);
  waitpid(pid_, nullptr, 0);
}

void PythonProcess::RunBatch(const ExpertBatch& batch) {
  const std::array<std::int32_t, 3> header{batch.layer, batch.expert,
                                           static_cast<std::int32_t>(batch.row_count)};
  SendBytes(std::as_bytes(std::span(header)));
  SendBytes(batch.rows);
  ReceiveStatus();
  ReceiveBytes(std::as_writable_bytes(batch.output));
}

void PythonProcess::SendBytes(std::span<const std::byte> bytes) {
  while (!bytes.empty()) {
    bytes = bytes.subspan(CheckSystemCall(
        TEMP_FAILURE_RETRY(send(socket_.Get(), bytes.data(), bytes.size(), MSG_NOSIGNAL)),
        "send rows to the process of --expert {}", function_));
  }
}

void PythonProcess::ReceiveBytes(std::span<std::byte> bytes) {
  while (!bytes.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(recv(socket_.Get(), bytes.data(), bytes.size(), 0));
    Require<Error>(count > 0, "the process of --expert {} has ended", function_);
    bytes = bytes.subspan(count);
  }
}

void PythonProcess::ReceiveStatus() {
  std::uint16_t length = 0;
  ReceiveBytes(std::as_writable_bytes(std::span(&length, 1)));
  std::string message(length, ' ');
  ReceiveBytes(std::as_writable_bytes(std::span(message)));
  Require<Error>(message.empty(), "--expert {}: {}", function_, message);
}

}  // namespace hulmesh
