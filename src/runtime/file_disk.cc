#include "runtime/file_disk.h"

#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "io/files.h"

namespace hulmesh {

FileDisk::FileDisk(std::filesystem::path directory) : directory_(std::move(directory)) {
  CreatePrivateDirectory(directory_);
}

std::vector<std::string> FileDisk::ListFiles() {
  std::vector<std::string> names;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory_, error)) {
    if (entry.is_regular_file()) names.push_back(entry.path().filename());
  }
  if (error) ThrowSystemError(error.value(), "list " + directory_.string());
  return names;
}

void FileDisk::WriteFileParts(const std::string& name, std::uint64_t offset, ByteView head,
                              ByteView tail) {
  const int descriptor = Open(name, /*creates=*/true)->descriptor.Get();
  while (!head.empty() || !tail.empty()) {
    const std::array<iovec, 2> parts{{{const_cast<std::uint8_t*>(head.data()), head.size()},
                                      {const_cast<std::uint8_t*>(tail.data()), tail.size()}}};
    const std::size_t written_bytes =
        CheckSystemCall(pwritev(descriptor, parts.data(), parts.size(), static_cast<off_t>(offset)),
                        "write {}/{}", directory_.native(), name);
    const std::size_t head_bytes = std::min(written_bytes, head.size());
    head = head.subspan(head_bytes);
    tail = tail.subspan(written_bytes - head_bytes);
    offset += written_bytes;
  }
}

std::size_t FileDisk::ReadFile(const std::string& name, std::uint64_t offset,
                               std::span<std::uint8_t> output) {
  const OpenFile* file = Open(name, /*creates=*/false);
  std::size_t size = 0;
  while (file != nullptr && size < output.size()) {
    const ssize_t result =
        CheckSystemCall(pread(file->descriptor.Get(), &output[size], output.size() - size,
                              static_cast<off_t>(offset + size)),
                        "read {}/{}", directory_.native(), name);
    if (result == 0) break;
    size += result;
  }
  return size;
}

void FileDisk::SyncFile(const std::string& name) {
  OpenFile* file = Open(name, /*creates=*/false);
  if (file == nullptr) ThrowSystemError(ENOENT, "sync " + (directory_ / name).string());
  CheckSystemCall(fdatasync(file->descriptor.Get()), "sync {}/{}", directory_.native(), name);
  if (!std::exchange(file->is_entry_synced, true)) SyncDirectory(directory_);
  if (!std::exchange(is_directory_entry_synced_, true)) SyncDirectory(directory_ / "..");
}

void FileDisk::RemoveFile(const std::string& name) {
  open_files_.erase(name);
  if (unlink((directory_ / name).c_str()) < 0 && errno != ENOENT) {
    ThrowSystemError(errno, "remove " + (directory_ / name).string());
  }
}

FileDisk::OpenFile* FileDisk::Open(const std::string& name, bool creates) {
  const auto found = open_files_.find(name);
  if (found != open_files_.end()) return &found->second;
  if (open_files_.size() >= kMaxOpenFileCount) open_files_.clear();
  const std::filesystem::path path = directory_ / name;
  const int descriptor = open(path.c_str(), O_RDWR | O_CLOEXEC | (creates ? O_CREAT : 0), 0600);
  if (descriptor < 0 && errno == ENOENT && !creates) return nullptr;
  CheckSystemCall(descriptor, "open {}", path.native());
  return &open_files_.emplace(name, OpenFile{FileDescriptor(descriptor)}).first->second;
}

}  // namespace hulmesh
