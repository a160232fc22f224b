#pragma once

#include <filesystem>
#include <string>
#include <unordered_map>

#include "io/file_descriptor.h"
#include "storage/disk.h"

namespace hulmesh {

// A directory of real files, with cached descriptors.
class FileDisk final : public Disk {
 public:
  static constexpr std::size_t kMaxOpenFileCount = 128;

  // Creates `directory` if it is absent.
  explicit FileDisk(std::filesystem::path directory);

  std::vector<std::string> ListFiles() override;
  void WriteFileParts(const std::string& name, std::uint64_t offset, ByteView head,
                      ByteView tail) override;
  std::size_t ReadFile(const std::string& name, std::uint64_t offset,
                       std::span<std::uint8_t> output) override;
  void SyncFile(const std::string& name) override;
  void RemoveFile(const std::string& name) override;

 private:
  struct OpenFile {
    FileDescriptor descriptor;
    bool is_entry_synced = false;
  };

  // Returns nullptr if the file is absent and `creates` is false.
  OpenFile* Open(const std::string& name, bool creates);

  std::filesystem::path directory_;
  std::unordered_map<std::string, OpenFile> open_files_;
  bool is_directory_entry_synced_ = false;
};

}  // namespace hulmesh
