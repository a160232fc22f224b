#include "operations/cluster/process.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <csignal>
#include <cstdint>
#include <cstdlib>
#include <iterator>
#include <sstream>
#include <utility>

#include "base/check.h"
#include "io/files.h"
#include "io/retry.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSignalTimeout = 60s;
constexpr std::size_t kMaxStatBytes = 1024;
constexpr std::uint64_t kExitFlags = 0x4 | 0x400;  // The kernel's PF_EXITING and PF_SIGNALED.
constexpr mode_t kPidFileMode = 0644;
// Marks the pid file of a process that is being killed. Unlike a write, that needs no free space.
constexpr mode_t kKillMark = S_ISVTX;
constexpr std::uint64_t kSigkillMask = 1 << (SIGKILL - 1);

struct ProcessStat {
  pid_t pid = 0;
  char state = 0;
  double cpu_ticks = 0;
  int thread_count = 0;
  std::string start_time;
  bool is_exiting = false;
};

const std::string& GetBootId() {
  static const std::string boot_id = ReadWholeFile("/proc/sys/kernel/random/boot_id");
  return boot_id;
}

// Returns an empty string if the file is absent, or belongs to a process that has ended.
std::string ReadProcessFile(const std::filesystem::path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::string text(2 * kMaxStatBytes + PATH_MAX, '\0');
  const ssize_t size = file.IsOpen() ? read(file.Get(), text.data(), text.size()) : -1;
  if (size < 0) {
    // The error number comes first, because a starting process may have created the file since.
    const int error_number = errno;
    if (error_number == ENOENT || error_number == ESRCH || access(path.c_str(), F_OK) != 0) {
      return "";
    }
    ThrowSystemError(error_number, "read " + path.string());  // The process may well be alive.
  }
  text.resize(size);
  return text;
}

// Parses the line of /proc/PID/stat; see proc(5).
std::optional<ProcessStat> ParseStat(const std::string& line) {
  const std::size_t name_end = line.rfind(')');
  if (name_end == std::string::npos) return std::nullopt;
  std::istringstream stream(line.substr(name_end + 1));
  std::vector<std::string> fields(3);  // So that the indexes are the field numbers of proc(5).
  fields.insert(fields.end(), std::istream_iterator<std::string>(stream), {});
  if (fields.size() <= 31) return std::nullopt;
  const std::uint64_t flags = std::strtoull(fields[9].c_str(), nullptr, 10);
  const std::uint64_t pending_signals = std::strtoull(fields[31].c_str(), nullptr, 10);
  return ProcessStat{
      .pid = std::stoi(line),
      .state = fields[3].front(),
      .cpu_ticks = std::stod(fields[14]) + std::stod(fields[15]),
      .thread_count = std::stoi(fields[20]),
      .start_time = fields[22],
      .is_exiting = (flags & kExitFlags) != 0 || (pending_signals & kSigkillMask) != 0};
}

// The lines of a pid file that do not depend on the process.
struct PidFileTemplate {
  explicit PidFileTemplate(const std::filesystem::path& pid_path)
      : path_line(std::filesystem::weakly_canonical(pid_path).string() + "\n") {}

  // Records the calling process with one write. Makes only system calls.
  [[nodiscard, gnu::no_sanitize_address]] bool WriteTo(int descriptor) {
    std::array<char, kMaxStatBytes> stat;
    const int stat_descriptor = open("/proc/self/stat", O_RDONLY | O_CLOEXEC);
    const ssize_t stat_size = read(stat_descriptor, stat.data(), stat.size());
    close(stat_descriptor);
    if (stat_size <= 0) return false;
    std::size_t pid_size = 0;
    while (stat[pid_size] != ' ') ++pid_size;
    const std::array<iovec, 4> parts = {{{stat.data(), pid_size},
                                         {boot_line.data(), boot_line.size()},
                                         {stat.data(), static_cast<std::size_t>(stat_size)},
                                         {path_line.data(), path_line.size()}}};
    return std::cmp_equal(writev(descriptor, parts.data(), parts.size()),
                          pid_size + boot_line.size() + stat_size + path_line.size());
  }

  std::string boot_line = "\n" + GetBootId();
  std::string path_line;
};

// Returns the process that a pid file of this boot records, unless the file is a copy. Files of
// version 0.1.0 have neither the first line nor the last.
std::optional<ProcessStat> ReadPidFile(const std::filesystem::path& path) {
  const std::string text = ReadProcessFile(path);
  const std::size_t boot_offset = text.find(GetBootId());
  if (boot_offset == std::string::npos) return std::nullopt;
  const std::size_t stat_offset = boot_offset + GetBootId().size();
  const std::size_t stat_end = text.find('\n', stat_offset);
  if (stat_end == std::string::npos) return std::nullopt;
  const std::filesystem::path original_path = text.substr(stat_end + 1, text.size() - stat_end - 2);
  std::error_code ignored;
  // After a move of the directory, the original path is absent or holds another file.
  if (!original_path.empty() &&
      !std::filesystem::equivalent(original_path.parent_path(), path.parent_path(), ignored) &&
      ReadProcessFile(original_path) == text) {
    return std::nullopt;
  }
  return ParseStat(text.substr(stat_offset, stat_end - stat_offset));
}

template <typename Predicate>
void WaitForProcess(const std::filesystem::path& pid_path, Predicate is_done) {
  Require<Error>(
      RetryUntil(ReadClock() + kSignalTimeout, [&] { return is_done(FindProcess(pid_path)); }),
      "the process of {} does not react to a signal", pid_path.native());
}

struct ChildContext {
  char** arguments = nullptr;
  int input_descriptor = -1;
  int inherited_descriptor = -1;
  int log_descriptor = -1;
  int pid_descriptor = -1;
  PidFileTemplate* pid_template = nullptr;
  int error_number = 0;
};

// Shares the parent's memory until exec, so it makes only system calls.
[[gnu::no_sanitize_address]] int RunChild(void* argument) {
  auto& context = *static_cast<ChildContext*>(argument);
  setpgid(0, 0);
  struct sigaction action {};
  for (int signal = 1; signal < NSIG; ++signal) {
    action.sa_handler = signal == SIGHUP ? SIG_IGN : SIG_DFL;
    sigaction(signal, &action, nullptr);
  }
  const bool is_ready =
      context.pid_template == nullptr || context.pid_template->WriteTo(context.pid_descriptor);
  if (is_ready && dup2(context.input_descriptor, STDIN_FILENO) >= 0 &&
      dup2(context.log_descriptor, STDOUT_FILENO) >= 0 &&
      dup2(context.log_descriptor, STDERR_FILENO) >= 0) {
    if (context.inherited_descriptor >= 0) {
      dup2(context.inherited_descriptor, kInheritedDescriptor);
      fcntl(kInheritedDescriptor, F_SETFD, 0);  // dup2 keeps FD_CLOEXEC if the two are equal.
    }
    closefrom(context.inherited_descriptor >= 0 ? kInheritedDescriptor + 1 : STDERR_FILENO + 1);
    sigset_t no_signals;
    sigemptyset(&no_signals);
    sigprocmask(SIG_SETMASK, &no_signals, nullptr);
    execv(context.arguments[0], context.arguments);
  }
  context.error_number = errno;
  return 1;
}

// Blocks all signals of the calling thread while it exists.
class SignalBlocker {
 public:
  SignalBlocker() {
    sigset_t all_signals;
    sigfillset(&all_signals);
    pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask_);
  }
  SignalBlocker(const SignalBlocker&) = delete;
  SignalBlocker& operator=(const SignalBlocker&) = delete;
  ~SignalBlocker() { pthread_sigmask(SIG_SETMASK, &previous_mask_, nullptr); }

 private:
  sigset_t previous_mask_{};
};

FileDescriptor OpenFile(const std::filesystem::path& path, int flags) {
  return FileDescriptor(
      CheckSystemCall(open(path.c_str(), flags | O_CLOEXEC, 0600), "open {}", path.native()));
}

FileDescriptor CreatePrivateFile(const std::filesystem::path& path) {
  std::filesystem::remove(path);  // ext4 flushes a file that is truncated or replaces another.
  return OpenFile(path, O_WRONLY | O_CREAT | O_EXCL);
}

void MakeReadableByAll(int descriptor, const std::filesystem::path& path) {
  CheckSystemCall(fchmod(descriptor, kPidFileMode), "set the mode of {}", path.native());
}

FileDescriptor CreatePidFile(const std::filesystem::path& path) {
  FileDescriptor file = CreatePrivateFile(path);
  MakeReadableByAll(file.Get(), path);
  return file;
}

std::filesystem::path GetClaimPath(const std::filesystem::path& pid_path) {
  return pid_path.string() + ".claim";
}

// While the result is open, no other process checks and replaces the pid file. Only the owner can
// open the locked file.
FileDescriptor LockPidFile(const std::filesystem::path& pid_path) {
  const std::filesystem::path path = GetClaimPath(pid_path);
  FileDescriptor file = OpenFile(path, O_RDONLY | O_CREAT);
  CheckSystemCall(flock(file.Get(), LOCK_EX), "lock {}", path.native());
  return file;
}

std::filesystem::path GetLockPath(const std::filesystem::path& pid_path) {
  return pid_path.string() + ".lock";
}

// Locks a new file, which no hard link of an earlier one shares, until the process ends. Its
// descriptor stays open, also across exec, because closing any descriptor releases the lock.
void AcquireProcessLock(const std::filesystem::path& pid_path) {
  static std::pair<pid_t, std::filesystem::path> claim;  // A fork does not inherit the lock.
  if (const std::pair next{getpid(), pid_path}; std::exchange(claim, next) == next) return;
  const std::filesystem::path path = GetLockPath(pid_path);
  FileDescriptor file = CreatePrivateFile(path);
  const int descriptor = CheckSystemCall(dup(file.Get()), "keep {} open", path.native());
  file.Close();
  struct flock lock {
    .l_type = F_WRLCK, .l_whence = SEEK_SET
  };
  CheckSystemCall(fcntl(descriptor, F_SETLK, &lock), "lock {}", path.native());
  MakeReadableByAll(descriptor, path);  // Earlier, another user could take a read lock first.
}

// Returns the pid, in the caller's PID namespace, of the process that holds the lock. It is 0 if
// that process is outside the namespace.
std::optional<pid_t> FindLockHolder(const std::filesystem::path& pid_path) {
  const std::filesystem::path path = GetLockPath(pid_path);
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.IsOpen() && errno == ENOENT) return std::nullopt;
  CheckSystemCall(file.Get(), "open {}", path.native());
  // This query ignores read locks, which any reader of the file can take.
  struct flock lock {
    .l_type = F_RDLCK, .l_whence = SEEK_SET
  };
  CheckSystemCall(fcntl(file.Get(), F_GETLK, &lock), "test the lock of {}", path.native());
  return lock.l_type == F_UNLCK ? std::nullopt : std::optional(std::max(lock.l_pid, 0));
}

std::optional<ProcessStat> ReadProcessStat(pid_t pid) {
  return ParseStat(ReadProcessFile(fmt::format("/proc/{}/stat", pid)));
}

// Throws Error if the process is outside the caller's PID namespace, or belongs to another user.
void SendSignal(const std::filesystem::path& pid_path, pid_t pid, int signal) {
  Require<Error>(pid > 0,
                 "the process of {} runs in another container; stop it there, or run this command "
                 "outside of containers",
                 pid_path.native());
  if (kill(pid, signal) != 0 && errno != ESRCH) {
    ThrowSystemError(errno, fmt::format("signal process {} of {}", pid, pid_path.native()));
  }
}

}  // namespace

std::optional<ProcessInfo> FindProcess(const std::filesystem::path& pid_path) {
  const std::optional<ProcessStat> recorded = ReadPidFile(pid_path);
  if (!recorded) return std::nullopt;
  std::optional<ProcessStat> current = ReadProcessStat(recorded->pid);
  if (!current || current->start_time != recorded->start_time) {
    // The process has ended, or has recorded its pid in another PID namespace.
    const std::optional<pid_t> holder = FindLockHolder(pid_path);
    if (!holder) return std::nullopt;
    if (*holder == 0) return ProcessInfo{};
    current = ReadProcessStat(*holder);
    if (!current) return std::nullopt;
  }
  // A zombie keeps its sockets until its last thread has ended.
  if ((current->state == 'Z' || current->state == 'X') && current->thread_count <= 1) {
    waitpid(current->pid, nullptr, WNOHANG);  // Has an effect only in its parent.
    return std::nullopt;
  }
  return ProcessInfo{.pid = current->pid,
                     .is_paused = current->state == 'T',
                     .is_exiting = current->is_exiting,
                     .cpu_seconds = current->cpu_ticks / static_cast<double>(sysconf(_SC_CLK_TCK))};
}

bool ClaimPidFile(const std::filesystem::path& pid_path) {
  const FileDescriptor claim_lock = LockPidFile(pid_path);
  const std::optional<ProcessInfo> process = FindProcess(pid_path);
  if (process) {
    Require<Error>(process->pid == getpid(), "{} is in use by {}", pid_path.parent_path().native(),
                   process->IsVisible() ? fmt::format("process {}", process->pid)
                                        : "a process in another container");
  }
  AcquireProcessLock(pid_path);
  if (process) return false;
  const FileDescriptor file = CreatePidFile(pid_path);
  if (!PidFileTemplate(pid_path).WriteTo(file.Get())) {
    ThrowSystemError(errno, "write " + pid_path.string());
  }
  return true;
}

void DeletePidFile(const std::filesystem::path& pid_path) {
  std::filesystem::remove(pid_path);
  std::filesystem::remove(GetClaimPath(pid_path));
}

pid_t SpawnProcess(const SpawnRequest& request) {
  std::vector<char*> arguments = MakeArgumentArray(request.arguments);
  const FileDescriptor null_device = OpenFile("/dev/null", O_RDONLY);
  const FileDescriptor log = OpenFile(request.log_path, O_WRONLY | O_APPEND | O_CREAT);
  FileDescriptor claim_lock;
  FileDescriptor pid_file;
  std::optional<PidFileTemplate> pid_template;
  if (!request.pid_path.empty()) {
    claim_lock = LockPidFile(request.pid_path);
    if (const auto process = FindProcess(request.pid_path)) return process->pid;
    pid_file = CreatePidFile(request.pid_path);
    pid_template.emplace(request.pid_path);
  }
  ChildContext context{.arguments = arguments.data(),
                       .input_descriptor = request.input_descriptor >= 0 ? request.input_descriptor
                                                                         : null_device.Get(),
                       .inherited_descriptor = request.inherited_descriptor,
                       .log_descriptor = log.Get(),
                       .pid_descriptor = pid_file.Get(),
                       .pid_template = pid_template ? &*pid_template : nullptr};

  // Unlike posix_spawn, this lets the child record itself, so no moment exists at which the
  // caller's death would leave an unknown process. The caller's handlers must not run in the child.
  std::vector<std::max_align_t> stack(4096);
  const SignalBlocker blocker;
#ifdef __SANITIZE_THREAD__
  // The sanitizer stops tracking locks in a child, and so in a parent that shares its memory.
  constexpr int kMemoryFlag = 0;
#else
  constexpr int kMemoryFlag = CLONE_VM;
#endif
  const pid_t pid = clone(RunChild, &stack.back(), kMemoryFlag | CLONE_VFORK | SIGCHLD, &context);
  const int error_number = pid < 0 ? errno : context.error_number;
  if (error_number != 0) {
    if (pid > 0) waitpid(pid, nullptr, 0);
    ThrowSystemError(error_number, "start a process of " + request.arguments.front());
  }
  return pid;
}

bool RunProcess(const SpawnRequest& request) {
  const SignalBlocker blocker;
  int status = 0;  // Stays 0 if the caller ignores SIGCHLD.
  waitpid(SpawnProcess(request), &status, 0);
  return status == 0;
}

std::optional<std::size_t> ForkProcesses(std::span<const std::filesystem::path> pid_paths) {
  std::array<int, 2> pipe_ends{};
  CheckSystemCall(pipe2(pipe_ends.data(), O_CLOEXEC), "create a pipe");
  const FileDescriptor read_end(pipe_ends[0]);
  FileDescriptor write_end(pipe_ends[1]);
  const pid_t parent = getpid();
  std::optional<std::size_t> child_index;
  for (std::size_t index = 0; index < pid_paths.size() && !child_index; ++index) {
    if (CheckSystemCall(fork(), "start a process") != 0) continue;
    setpgid(0, 0);
    ClaimPidFile(pid_paths[index]);
    // The process that killed the parent may have read the pid files before this one existed.
    if (getppid() != parent) _exit(1);
    child_index = index;
  }
  // The children wait too, or on few CPUs their work would starve the parent of the next fork.
  write_end.Close();
  char ignored = 0;
  CheckSystemCall(read(read_end.Get(), &ignored, 1), "wait for the started processes");
  return child_index;
}

std::vector<char*> MakeArgumentArray(const std::vector<std::string>& arguments) {
  std::vector<char*> array;
  for (const std::string& argument : arguments)
    array.push_back(const_cast<char*>(argument.c_str()));
  array.push_back(nullptr);
  return array;
}

int KillProcesses(std::span<const std::filesystem::path> pid_paths) {
  std::vector<std::pair<std::filesystem::path, pid_t>> targets;
  for (const std::filesystem::path& path : pid_paths) {
    if (const auto process = FindProcess(path)) targets.emplace_back(path, process->pid);
  }
  for (const auto& [path, pid] : targets) SendSignal(path, pid, 0);  // It only checks.
  {
    const SignalBlocker blocker;
    // A failure is ignored, since the processes of a read-only file system must end too.
    for (const auto& [path, pid] : targets)
      fchmodat(AT_FDCWD, path.c_str(), kPidFileMode | kKillMark, AT_SYMLINK_NOFOLLOW);
    // All stop before any dies, so that none reacts to the death of another.
    for (const int signal : {SIGSTOP, SIGKILL}) {
      for (const auto& [path, pid] : targets) SendSignal(path, pid, signal);
    }
  }
  // A process that has started since then was not signalled, and is left to the next call.
  for (const auto& [path, pid] : targets) {
    WaitForProcess(path,
                   [pid = pid](const auto& process) { return !process || process->pid != pid; });
  }
  return static_cast<int>(targets.size());
}

void WaitForExitingProcesses(std::span<const std::filesystem::path> pid_paths) {
  std::vector<std::filesystem::path> marked_paths;
  std::ranges::copy_if(pid_paths, std::back_inserter(marked_paths), [](const auto& path) {
    struct stat status {};
    // A complete stop leaves marked files too, which a starting process may replace meanwhile.
    return FindProcess(path) && stat(path.c_str(), &status) == 0 &&
           (status.st_mode & kKillMark) != 0;
  });
  KillProcesses(marked_paths);
  const Time deadline = ReadClock() + kSignalTimeout;
  for (const std::filesystem::path& path : pid_paths) {
    RetryUntil(deadline, [&] { return !FindProcess(path).value_or(ProcessInfo{}).is_exiting; });
  }
}

bool SetProcessPaused(const std::filesystem::path& pid_path, bool is_paused) {
  const std::optional<ProcessInfo> target = FindProcess(pid_path);
  if (!target) return false;
  SendSignal(pid_path, target->pid, is_paused ? SIGSTOP : SIGCONT);
  WaitForProcess(pid_path,
                 [&](const auto& process) { return !process || process->is_paused == is_paused; });
  return true;
}

}  // namespace hulmesh
