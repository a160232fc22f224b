#include "storage/backup_holder.h"

namespace hulmesh {
namespace {

void SendConfirmation(StoreContext& context, const Segment& segment) {
  const AttemptId& id = segment.GetHeader().id;
  context.SendMessage(id.rank, BackupConfirmation{id.key, id.attempt, segment.GetDigest()});
}

}  // namespace

void HandleBackupRecord(StoreContext& context, MachineId source, const BackupRecord& record) {
  const AttemptId id{record.key, source, record.attempt};
  PendingCopy* copy = context.catalog.FindPending(id);
  if (copy == nullptr) {
    if (context.host.FindOutcome(record.key) != nullptr) return;
    copy = &context.catalog.CreatePending(id, record.token_count);
  }
  copy->last_used_epoch = context.epoch;
  Segment& segment = *copy->segment;
  if (segment.AppendRecord(record.result) && segment.IsComplete()) {
    SendConfirmation(context, segment);
  }
}

void HandleInventoryRequest(StoreContext& context, MachineId source,
                            const InventoryRequest& request) {
  InventoryReply reply{.key = request.key, .attempt = request.attempt};
  if (PendingCopy* copy = context.catalog.FindPending({request.key, source, request.attempt})) {
    copy->last_used_epoch = context.epoch;
    if (copy->segment->IsComplete()) {
      SendConfirmation(context, *copy->segment);
      return;
    }
    reply.token_bitmap = copy->segment->GetTokenBitmap();
  }
  context.SendMessage(source, reply);
}

}  // namespace hulmesh
