#pragma once

#include <array>
#include <string>

#include "storage/disk.h"

namespace hulmesh {

// A small value that is replaced atomically: saves alternate between the files NAME-0 and NAME-1,
// so a torn write leaves the previous value.
class MetadataFile {
 public:
  MetadataFile(Disk& disk, const std::string& name);

  // Returns the latest intact value, or no bytes if there is none.
  [[nodiscard]] const Bytes& GetValue() const { return value_; }
  void Save(Bytes value);
  // Makes the latest value survive a power loss.
  void Sync();

 private:
  Disk& disk_;
  std::array<std::string, 2> file_names_;
  std::uint64_t generation_ = 0;
  Bytes value_;
  bool needs_sync_ = false;
};

}  // namespace hulmesh
