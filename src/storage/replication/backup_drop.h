#pragma once

#include "base/types.h"

namespace hulmesh {

// Returns a transmission of backup messages with a BackupDrop instead of its row or block, or no
// bytes if it has neither. Throws CorruptData.
[[nodiscard]] Bytes RemoveBackupRows(ByteView message);

}  // namespace hulmesh
