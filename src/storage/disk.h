#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/types.h"

namespace hulmesh {

// The flat data directory of one machine: real files in the daemon, memory in the simulator.
// Every method throws IoError on failure, for example on a full disk.
class Disk {
 public:
  virtual ~Disk() = default;

  [[nodiscard]] virtual std::vector<std::string> ListFiles() = 0;
  // Writes `head` followed by `tail`, and creates or extends the file as needed. The data survives
  // a crash of the process.
  virtual void WriteFileParts(const std::string& name, std::uint64_t offset, ByteView head,
                              ByteView tail) = 0;
  void WriteFile(const std::string& name, std::uint64_t offset, ByteView data) {
    WriteFileParts(name, offset, data, {});
  }
  // Returns the number of bytes read, which is smaller at the end of the file and 0 if it is
  // absent.
  [[nodiscard]] virtual std::size_t ReadFile(const std::string& name, std::uint64_t offset,
                                             std::span<std::uint8_t> output) = 0;
  // Makes the file and its directory entry survive a power loss. The file must exist.
  virtual void SyncFile(const std::string& name) = 0;
  // Does nothing if the file is absent.
  virtual void RemoveFile(const std::string& name) = 0;
};

}  // namespace hulmesh
