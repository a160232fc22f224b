#pragma once

#include <optional>

#include "base/types.h"

namespace hulmesh {

// Returns what a full link queue takes instead of a transmission between result stores: a
// BackupDrop for a backup's row or block, and no bytes for a RowChunk. Returns std::nullopt if the
// transmission has no rows. Throws CorruptData.
[[nodiscard]] std::optional<Bytes> RemoveStoredRows(ByteView message);

}  // namespace hulmesh
