#pragma once

#include "storage/store_context.h"

// The holder's side of a backup. Its only state is the pending copies in the catalog.
namespace hulmesh {

// Stores the record, and confirms the copy to `source` if that completes it.
void HandleBackupRecord(StoreContext& context, MachineId source, const BackupRecord& record);
void HandleInventoryRequest(StoreContext& context, MachineId source,
                            const InventoryRequest& request);

}  // namespace hulmesh
