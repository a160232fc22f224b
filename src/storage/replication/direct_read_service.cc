#include "storage/replication/direct_read_service.h"

#include <map>

#include "protocol/limits.h"
#include "storage/replication/read_window.h"

namespace hulmesh {

void DirectReadService::HandleRequest(std::uint64_t request_id, ByteView message) {
  DirectRequest request;
  try {
    request = Decode<DirectRequest>(message);
  } catch (const CorruptData&) {
    return environment_.SendDirectResponse(request_id, {});
  }
  const std::optional<SegmentHeader>& header = store_.GetLog().GetRecoveredHeader();
  if (header && header->cluster != request.cluster)
    return environment_.SendDirectResponse(request_id, {});
  std::visit([&](const auto& query) { this->AnswerQuery(request_id, query); }, request.query);
}

std::vector<std::optional<SealRecord>> DirectReadService::FindCopies(
    std::span<const CopyKey> keys) const {
  std::map<MachineId, std::vector<std::size_t>> indexes_by_rank;
  for (std::size_t index = 0; index < keys.size(); ++index) {
    indexes_by_rank[keys[index].id.rank].push_back(index);
  }
  std::vector<std::optional<SealRecord>> records(keys.size());
  for (const SealRecord& record : store_.ListSealedCopies()) {
    if (corrupt_copies_.contains(record.copy)) continue;
    for (const std::size_t index : indexes_by_rank[record.seal.rank]) {
      if (keys[index].Matches(record)) records[index] = record;
    }
  }
  return records;
}

void DirectReadService::AnswerQuery(std::uint64_t request_id, const DirectLocateQuery& query) {
  DirectLocateQuery::Reply reply{.latest_epoch =
                                     store_.GetCheckpoint().value_or(Checkpoint()).epoch};
  for (const std::optional<SealRecord>& record : FindCopies(query.keys)) {
    const ResultId id = query.keys[reply.entries.size()].id;
    reply.entries.push_back(
        {record ? std::optional(record->seal.summary.token_count) : std::nullopt,
         store_.GetReceivedSteps(id.rank).Contains(id.step)});
  }
  environment_.SendDirectResponse(request_id, Encode(reply));
}

void DirectReadService::AnswerQuery(std::uint64_t request_id, const DirectReadQuery& query) {
  const std::optional<SealRecord> record = FindCopies({&query.key, 1}).front();
  if (!record) return environment_.SendDirectResponse(request_id, Encode(DirectReadQuery::Reply{}));
  const CopyNumber number = record->copy;
  // Each of the open requests may hold such a window, until its sender has read the response.
  const std::size_t window_bytes =
      FitReadWindow(environment_, std::min<std::size_t>(query.window_bytes, kMaxDirectWindowBytes),
                    kMaxServedDirectRequestCount, /*used_bytes=*/0);
  store_.StartRead(
      number, query.row_index, window_bytes,
      [=, this](std::optional<std::span<const StoredRow>> rows) {
        DirectReadQuery::Reply reply;
        if (rows) {
          reply = {record, MixBits(incarnation_) + number, std::vector(rows->begin(), rows->end())};
        } else {
          corrupt_copies_.insert(number);
        }
        environment_.SendDirectResponse(request_id, Encode(reply));
      });
}

void DirectReadService::AnswerQuery(std::uint64_t request_id, const DirectListQuery& query) {
  DirectListQuery::Reply reply;
  for (const SealRecord& record : store_.ListSealedCopies()) {
    if (reply.records.size() == DirectListQuery::kMaxRecordCount) break;
    if (record.copy < query.first_copy || corrupt_copies_.contains(record.copy)) continue;
    if (record.step && store_.GetReceivedSteps(record.seal.rank).Contains(*record.step)) continue;
    reply.records.push_back(record);
  }
  environment_.SendDirectResponse(request_id, Encode(reply));
}

}  // namespace hulmesh
