#include "storage/metadata_file.h"

#include <utility>

#include "base/serialization.h"
#include "storage/file_block.h"

namespace hulmesh {

MetadataFile::MetadataFile(Disk& disk, const std::string& name)
    : disk_(disk), file_names_{name + "-0", name + "-1"} {
  for (const std::string& file_name : file_names_) {
    const std::optional<Bytes> payload = ReadBlock(disk_, file_name, 0);
    if (!payload) continue;
    Reader reader(*payload);
    const auto generation = reader.Take<std::uint64_t>();
    if (generation <= generation_) continue;
    generation_ = generation;
    reader.Read(value_);
  }
}

void MetadataFile::Save(Bytes value) {
  value_ = std::move(value);
  ++generation_;
  disk_.WriteFile(file_names_[generation_ % 2], 0, EncodeBlock(Encode(generation_, value_)));
  needs_sync_ = true;
}

void MetadataFile::Sync() {
  if (std::exchange(needs_sync_, false)) disk_.SyncFile(file_names_[generation_ % 2]);
}

}  // namespace hulmesh
