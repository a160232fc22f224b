#include "storage/replication/row_removal.h"

#include "storage/replication/storage_messages.h"

namespace hulmesh {

std::optional<Bytes> RemoveStoredRows(ByteView message) {
  Reader reader(message);
  const auto type = reader.Take<StorageMessageType>();
  if (type == StorageMessageType::kRowChunk) return Bytes();
  if (type == StorageMessageType::kBackupBlock) {
    const auto block = reader.Take<BackupBlock>();
    return Encode(BackupDrop::kType, BackupDrop{{block.id, block.first_token_index, true},
                                                reader.GetRemainingBytes().size()});
  }
  if (type != StorageMessageType::kBackupRow) return std::nullopt;
  const auto row = reader.Take<BackupRow>();
  const BackupDrop drop{{row.id, row.row.token_index, false},
                        kRowRecordHeadBytes + row.row.bytes.size()};
  // A seal may follow the row.
  return ConcatenateBytes({{Encode(BackupDrop::kType, drop), reader.GetRemainingBytes()}});
}

}  // namespace hulmesh
