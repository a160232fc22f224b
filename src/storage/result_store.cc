#include "storage/result_store.h"

#include <algorithm>
#include <utility>

#include "storage/backup_holder.h"
#include "storage/backup_source.h"
#include "storage/copy_identifier.h"
#include "storage/repairer.h"
#include "storage/request_coordinator.h"

namespace hulmesh {
namespace {

// The ledger is written lazily: after a crash, the other holders restore it.
constexpr Duration kFlushInterval = std::chrono::milliseconds(100);

// Returns the number of outcomes that a machine needs before it can handle `message`.
std::uint64_t GetRequiredStepCount(const Offer& offer) {
  return offer.commits.empty() ? 0 : offer.commits.back().step + 1;
}
std::uint64_t GetRequiredStepCount(const OfferRequest& request) { return request.id.step + 1; }
std::uint64_t GetRequiredStepCount(const Query& query) {
  return query.kind == QueryKind::kIsDecided ? 0 : query.id.step + 1;
}

class FileResultStore final : public ResultStore {
 public:
  FileResultStore(const ClusterConfig& config, MachineId machine, std::uint64_t incarnation,
                  Disk& disk, StorageHost& host)
      : checkpoint_file_(disk, "checkpoint"),
        context_{config, machine, host, RetentionLedger(disk, config.retained_step_count),
                 CopyCatalog(config, incarnation, disk)},
        source_(context_, incarnation) {
    context_.catalog.DropExpired(context_.ledger);
  }

  void BeginEpoch(Epoch epoch, const MachineSet& members, std::uint64_t base_step_count) override {
    const bool was_member = context_.epoch != 0 && context_.epoch + 1 == epoch;
    LeaveEpoch();
    identifier_.BeginEpoch(!was_member && LoadCheckpoint().decided_step_count < base_step_count);
    context_.epoch = epoch;
    context_.members = members;
    context_.base_step_count = base_step_count;
    context_.holder_cache.clear();
    needs_offers_ = true;
    source_.BeginEpoch();
  }

  void LeaveEpoch() override {
    context_.epoch = 0;
    needs_offers_ = false;
    archive_.CancelRequests();
    deferred_messages_.clear();
    transfer_.CancelDownloads();
    repairer_.Reset();
    coordinator_.Reset();
  }

  void HandleOutcome(const Outcome& outcome) override {
    source_.EndResults(outcome.key);
    context_.catalog.ApplyOutcome(outcome);
    if (outcome.is_committed) context_.ledger.AddCommittedStep(outcome.step);
    // Steps without results of this rank keep the ranges of its received steps contiguous.
    const RankResult* result = outcome.FindResult(context_.machine);
    if (result == nullptr || result->token_count == 0) {
      context_.ledger.AddReceivedStep({outcome.step, context_.machine});
    }
    context_.catalog.DropExpired(context_.ledger);
    // Most copies expire before this. After a crash, the history or its archive identifies them.
    if ((outcome.step + 1) % kArchiveChunkLength == 0) context_.catalog.StoreCommits();
    needs_flush_ = true;
  }

  void HandleMessage(MachineId sender, ByteView message) override {
    if (context_.epoch == 0) return;
    for (Reader reader(message); !reader.GetRemainingBytes().empty();) {
      DispatchMessage(sender, reader);
    }
  }

  void HandleArchiveResponse(const StoreResponse& response) override {
    archive_.HandleResponse(response);
  }

  void Poll(Time now) override {
    if (context_.IsCaughtUp()) {
      if (std::exchange(needs_offers_, false)) repairer_.OfferCopies();
      identifier_.Poll(now);
    }
    if (!deferred_messages_.empty()) HandleDeferredMessages();
    coordinator_.ResumeRequests();
    archive_.Poll(now);
    if (!needs_flush_) return;
    if (flush_time_ == kNever) flush_time_ = now + kFlushInterval;
    if (now >= flush_time_) Flush();
  }

  void BeginResults(const CallId& key, std::uint32_t token_count) override {
    source_.BeginResults(key, token_count);
  }
  void AppendResult(const CallId& key, const TokenResult& result,
                    const BackupPaths& paths) override {
    source_.AppendResult(key, result, paths);
  }
  [[nodiscard]] std::optional<RankResult> GetConfirmedResult(const CallId& key) const override {
    return source_.GetConfirmedResult(key);
  }
  void AbandonResults(const CallId& key) override { source_.EndResults(key); }
  void MarkReceived(StepId step) override {
    source_.MarkReceived(step);
    needs_flush_ = true;
  }

  void HandleFetch(ConnectionId client, const FetchRequest& request) override {
    coordinator_.HandleFetch(client, request);
  }
  void HandleRelease(ConnectionId client, const ReleaseRequest& request) override {
    coordinator_.HandleRelease(client, request);
  }

  [[nodiscard]] std::uint32_t GetUnderReplicatedCount() const override {
    return repairer_.GetUnconfirmedCount() + identifier_.CountUnidentifiedCopies(std::nullopt);
  }
  [[nodiscard]] Checkpoint LoadCheckpoint() override {
    const Bytes& value = checkpoint_file_.GetValue();
    return value.empty() ? Checkpoint() : Decode<Checkpoint>(value);
  }
  void SaveCheckpoint(const Checkpoint& checkpoint) override {
    checkpoint_file_.Save(Encode(checkpoint));
    needs_flush_ = true;
  }

 private:
  struct DeferredMessage {
    MachineId sender = 0;
    std::uint64_t required_step_count = 0;
    Bytes bytes;
  };

  void DispatchMessage(MachineId sender, Reader& reader) {
    switch (const auto type = reader.Take<StorageMessageType>()) {
      case StorageMessageType::kBackupRecord:
        return HandleBackupRecord(context_, sender, reader.Take<BackupRecord>());
      case StorageMessageType::kBackupConfirmation:
        return source_.HandleConfirmation(sender, reader.Take<BackupConfirmation>());
      case StorageMessageType::kInventoryRequest:
        return HandleInventoryRequest(context_, sender, reader.Take<InventoryRequest>());
      case StorageMessageType::kInventoryReply:
        return source_.HandleInventory(sender, reader.Take<InventoryReply>());
      case StorageMessageType::kReceipt:
        needs_flush_ = true;
        return context_.ApplyReceipt(reader.Take<Receipt>());
      case StorageMessageType::kOffer:
        needs_flush_ = true;
        if (const auto offer = TakeOrDefer<Offer>(sender, reader)) {
          repairer_.HandleOffer(sender, *offer);
        }
        return;
      case StorageMessageType::kOfferReply:
        needs_flush_ = true;
        return repairer_.HandleOfferReply(sender, reader.Take<OfferReply>());
      case StorageMessageType::kOfferRequest:
        if (const auto request = TakeOrDefer<OfferRequest>(sender, reader)) {
          repairer_.HandleOfferRequest(sender, *request);
        }
        return;
      case StorageMessageType::kReadRequest:
        return transfer_.HandleReadRequest(sender, reader.Take<ReadRequest>());
      case StorageMessageType::kReadReply:
        return transfer_.HandleReadReply(reader.Take<ReadReply>());
      case StorageMessageType::kQuery:
        if (const auto query = TakeOrDefer<Query>(sender, reader)) {
          HandleQuery(context_, sender, *query);
        }
        return;
      case StorageMessageType::kQueryReply:
        return coordinator_.HandleQueryReply(sender, reader.Take<QueryReply>());
      default:
        throw CorruptData(
            fmt::format("storage message type={} is unknown", static_cast<int>(type)));
    }
  }

  template <typename Message>
  [[nodiscard]] bool IsAnswerInDoubt(const Message& message) const {
    if constexpr (std::is_same_v<Message, Query>) {
      // A machine outside the membership can read an outcome from etcd before the root has it.
      if (!context_.IsDecided(message.id.step)) return context_.host.IsDecisionInDoubt();
      return message.kind == QueryKind::kHasCopy &&
             !context_.catalog.GetCommittedCopies().contains(message.id) &&
             context_.host.FindOutcome(message.id.step) == nullptr &&
             identifier_.CountUnidentifiedCopies(message.id.rank) > 0;
    }
    return false;
  }

  // Returns std::nullopt and keeps the message if it depends on outcomes that have not arrived.
  template <typename Message>
  std::optional<Message> TakeOrDefer(MachineId sender, Reader& reader) {
    auto message = reader.Take<Message>();
    const std::uint64_t required_step_count =
        std::max(context_.base_step_count, GetRequiredStepCount(message));
    if (context_.host.GetDecidedStepCount() >= required_step_count && !IsAnswerInDoubt(message))
      return message;
    deferred_messages_.push_back({sender, required_step_count, Encode(Message::kType, message)});
    return std::nullopt;
  }

  void HandleDeferredMessages() {
    for (DeferredMessage& message : std::exchange(deferred_messages_, {})) {
      if (context_.host.GetDecidedStepCount() >= message.required_step_count) {
        HandleMessage(message.sender, message.bytes);
      } else {
        deferred_messages_.push_back(std::move(message));
      }
    }
  }

  void Flush() {
    needs_flush_ = false;
    flush_time_ = kNever;
    source_.SendReceipts();
    context_.ledger.Save(context_.config.fsync);
    if (context_.config.fsync) checkpoint_file_.Sync();
  }

  MetadataFile checkpoint_file_;
  StoreContext context_;
  BackupSource source_;
  CopyTransfer transfer_{context_};
  Repairer repairer_{context_, transfer_};
  ArchiveClient archive_{context_.host};
  CopyIdentifier identifier_{context_, source_, archive_, [this] { repairer_.OfferCopies(); }};
  RequestCoordinator coordinator_{context_, transfer_, archive_};
  std::vector<DeferredMessage> deferred_messages_;
  bool needs_offers_ = false;
  bool needs_flush_ = false;
  Time flush_time_ = kNever;
};

}  // namespace

std::unique_ptr<ResultStore> OpenResultStore(const ClusterConfig& config, MachineId machine,
                                             std::uint64_t incarnation, Disk& disk,
                                             StorageHost& host) {
  return std::make_unique<FileResultStore>(config, machine, incarnation, disk, host);
}

}  // namespace hulmesh
