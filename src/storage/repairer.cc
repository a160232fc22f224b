#include "storage/repairer.h"

#include <algorithm>
#include <utility>

namespace hulmesh {
namespace {

constexpr std::size_t kMaxOfferCommitCount = 128;
constexpr int kMaxDownloadCount = 4;

}  // namespace

void Repairer::Reset() {
  for (auto& [id, job] : jobs_) {
    if (job.segment) context_.catalog.RecycleSegment(std::move(job.segment));
  }
  jobs_.clear();
  download_count_ = 0;
  unconfirmed_holders_.clear();
  has_offered_ = false;
}

void Repairer::OfferCopies() {
  has_offered_ = true;
  std::map<MachineId, std::vector<CommitRecord>> commits_by_rank;
  for (const auto& [id, segment] : context_.catalog.GetCommittedCopies()) {
    // The copies of later steps were confirmed by this epoch's holders before their commit.
    if (id.step >= context_.base_step_count) break;
    if (const auto& commit = segment->GetCommit()) commits_by_rank[id.rank].push_back(*commit);
  }
  for (const auto& [rank, commits] : commits_by_rank) {
    for (const MachineId holder : context_.GetHolders(rank)) {
      if (holder == context_.machine) continue;
      for (std::size_t first = 0; first < commits.size(); first += kMaxOfferCommitCount) {
        const std::size_t count = std::min(kMaxOfferCommitCount, commits.size() - first);
        SendOffer(holder, std::span(commits).subspan(first, count));
      }
    }
  }
}

void Repairer::HandleOffer(MachineId sender, const Offer& offer) {
  context_.ApplyReceipt(offer.receipt);
  std::vector<StepId> settled_steps;
  for (const CommitRecord& commit : offer.commits) {
    const ResultId id = commit.GetResultId();
    Require<CorruptData>(id.rank == offer.receipt.rank, "offer for rank={} contains rank={}",
                         offer.receipt.rank, id.rank);
    if (context_.catalog.FindCommitted(id) != nullptr || context_.ledger.IsExpired(id)) {
      settled_steps.push_back(id.step);
    } else {
      jobs_.try_emplace(id, Job{.commit = commit}).first->second.servers.push_back(sender);
    }
  }
  SendOfferReply(sender, offer.receipt.rank, std::move(settled_steps));
  StartDownloads();
}

void Repairer::HandleOfferRequest(MachineId sender, const OfferRequest& request) {
  const Segment* segment = context_.catalog.FindCommitted(request.id);
  if (segment == nullptr) return;
  const std::vector<MachineId>& holders = context_.GetHolders(request.id.rank);
  if (std::ranges::find(holders, sender) == holders.end()) return;
  if (const auto& commit = segment->GetCommit()) SendOffer(sender, std::span(&*commit, 1));
}

void Repairer::HandleOfferReply(MachineId sender, const OfferReply& reply) {
  for (const StepId step : reply.released_steps) context_.ledger.AddReleasedStep(step);
  context_.ApplyReceipt(reply.receipt);
  const std::vector<MachineId>& holders = context_.GetHolders(reply.receipt.rank);
  const bool is_holder = std::ranges::find(holders, context_.machine) != holders.end();
  for (const StepId step : reply.settled_steps) {
    const ResultId id{step, reply.receipt.rank};
    const auto found = unconfirmed_holders_.find(id);
    if (found == unconfirmed_holders_.end()) continue;
    found->second.Erase(sender);
    if (!found->second.IsEmpty()) continue;
    unconfirmed_holders_.erase(found);
    if (!is_holder) context_.catalog.DropCommitted(id);
  }
}

std::uint32_t Repairer::GetUnconfirmedCount() const {
  const CopyCatalog::CommittedCopies& copies = context_.catalog.GetCommittedCopies();
  if (!has_offered_) return copies.size();
  return std::ranges::count_if(unconfirmed_holders_,
                               [&](const auto& entry) { return copies.contains(entry.first); });
}

void Repairer::SendOffer(MachineId holder, std::span<const CommitRecord> commits) {
  for (const CommitRecord& commit : commits) {
    unconfirmed_holders_[commit.GetResultId()].Insert(holder);
  }
  context_.SendMessage(holder, Offer{context_.MakeReceipt(commits.front().result.rank),
                                     {commits.begin(), commits.end()}});
}

void Repairer::SendOfferReply(MachineId destination, MachineId rank,
                              std::vector<StepId> settled_steps) {
  OfferReply reply{context_.MakeReceipt(rank), std::move(settled_steps)};
  for (const StepId step : reply.settled_steps) {
    if (context_.ledger.IsReleased(step)) reply.released_steps.push_back(step);
  }
  context_.SendMessage(destination, reply);
}

void Repairer::StartDownloads() {
  // The newest step goes first, because the oldest may expire in the meantime.
  for (auto entry = jobs_.rbegin(); entry != jobs_.rend() && download_count_ < kMaxDownloadCount;
       ++entry) {
    const ResultId id = entry->first;
    Job& job = entry->second;
    if (job.segment) continue;
    job.segment = context_.catalog.CreateSegment({.key = job.commit.key, .rank = id.rank},
                                                 job.commit.result.token_count);
    ++download_count_;
    transfer_.StartDownload(
        job.servers[job.tried_server_count++], id,
        {.on_result = [&job](const CommitRecord&,
                             const TokenResult& result) { job.segment->AppendRecord(result); },
         .on_finish = [this,
                       id](const CommitRecord* commit) { FinishDownload(id, commit != nullptr); }});
  }
}

void Repairer::FinishDownload(ResultId id, bool succeeded) {
  Job& job = jobs_.at(id);
  --download_count_;
  const bool is_expired = context_.ledger.IsExpired(id);
  const bool is_stored = succeeded && !is_expired && job.segment->Matches(job.commit.result);
  if (is_stored) {
    job.segment->SetCommit(job.commit);
    job.segment->StoreCommit();  // The step may be older than the outcome history.
    context_.catalog.AddCommitted(std::move(job.segment));
    // This copy replaces a corrupt one. A holder whose download of that failed has forgotten the
    // offer.
    if (const auto found = unconfirmed_holders_.find(id); found != unconfirmed_holders_.end()) {
      for (const MachineId holder : found->second.ToVector()) {
        SendOffer(holder, std::span(&job.commit, 1));
      }
    }
  } else {
    context_.catalog.RecycleSegment(std::move(job.segment));
  }

  if (is_stored || is_expired) {
    for (const MachineId server : job.servers) SendOfferReply(server, id.rank, {id.step});
    jobs_.erase(id);
  } else if (job.tried_server_count == job.servers.size()) {
    jobs_.erase(id);
  }
  StartDownloads();
}

}  // namespace hulmesh
