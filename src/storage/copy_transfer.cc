#include "storage/copy_transfer.h"

#include <utility>

namespace hulmesh {
namespace {

// A link sends a record as a whole, so a chunk delays control messages by its transmission time.
constexpr std::size_t kChunkBytes = 8 << 10;
constexpr std::uint64_t kWindowBytes = 256 << 10;

}  // namespace

void CopyTransfer::StartDownload(MachineId server, ResultId id, Callbacks callbacks) {
  const std::uint64_t download_id = next_download_id_++;
  downloads_.emplace(download_id, Download{server, id, std::move(callbacks)});
  context_.SendMessage(server, ReadRequest{download_id, id, Segment::kFirstRecordOffset});
}

void CopyTransfer::HandleReadReply(const ReadReply& reply) {
  const auto found = downloads_.find(reply.download_id);
  if (found == downloads_.end()) return;
  Download& download = found->second;
  for (Reader reader(reply.results); !reader.GetRemainingBytes().empty();) {
    const auto result = reader.Take<TokenResult>();
    ++download.result_count;
    download.digest += HashTokenResult(result);
    download.callbacks.on_result(reply.commit, result);
  }
  if (reply.status == ReadStatus::kInsideWindow) return;
  if (reply.status == ReadStatus::kEndOfWindow) {
    context_.SendMessage(download.server,
                         ReadRequest{reply.download_id, download.id, reply.next_offset});
    return;
  }
  const bool succeeded =
      reply.status == ReadStatus::kEndOfCopy && IsVerified(download, reply.commit);
  const auto on_finish = std::move(download.callbacks.on_finish);
  downloads_.erase(found);
  on_finish(succeeded ? &reply.commit : nullptr);
}

void CopyTransfer::HandleReadRequest(MachineId sender, const ReadRequest& request) {
  if (Segment* segment = context_.catalog.FindCommitted(request.id)) {
    if (SendWindow(sender, request, *segment)) return;
    context_.catalog.DropCommitted(request.id);
    for (const MachineId holder : context_.GetHolders(request.id.rank)) {
      if (holder != context_.machine) context_.SendMessage(holder, OfferRequest{request.id});
    }
  }
  context_.SendMessage(sender, ReadReply{.download_id = request.download_id});
}

bool CopyTransfer::IsVerified(const Download& download, const CommitRecord& commit) const {
  if (const Outcome* outcome = context_.host.FindOutcome(download.id.step)) {
    const RankResult* recorded = outcome->FindResult(download.id.rank);
    if (recorded == nullptr || *recorded != commit.result) return false;
  }
  return commit.GetResultId() == download.id && download.digest == commit.result.digest &&
         download.result_count == commit.result.token_count;
}

bool CopyTransfer::SendWindow(MachineId destination, const ReadRequest& request, Segment& segment) {
  ReadReply reply{.download_id = request.download_id,
                  .status = ReadStatus::kInsideWindow,
                  .next_offset = request.offset,
                  .commit = segment.GetCommit().value_or(CommitRecord())};
  Bytes results;
  while (reply.status == ReadStatus::kInsideWindow) {
    results.clear();
    const std::optional<std::uint64_t> next_offset =
        segment.ReadRecords(reply.next_offset, kChunkBytes,
                            [&](const TokenResult& result) { Writer(results).Write(result); });
    if (!next_offset) return false;
    reply.next_offset = *next_offset;
    reply.results = results;
    if (reply.next_offset == segment.GetEndOffset()) {
      reply.status = ReadStatus::kEndOfCopy;
    } else if (reply.next_offset - request.offset >= kWindowBytes) {
      reply.status = ReadStatus::kEndOfWindow;
    }
    context_.SendMessage(destination, reply, StoragePriority::kBulk);
  }
  return true;
}

}  // namespace hulmesh
