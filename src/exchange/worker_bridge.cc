#include "exchange/worker_bridge.h"

namespace hulmesh {
namespace {

constexpr Duration kWorkerTimeout = std::chrono::seconds(3);

}  // namespace

WorkerBridge::WorkerBridge(const ClusterConfig& config, ExchangeHost& host,
                           TermHandler handle_terms)
    : config_(config), host_(host), handle_terms_(std::move(handle_terms)) {}

void WorkerBridge::SetWorker(ConnectionId client) {
  worker_ = client;
  is_worker_overdue_ = false;
  worker_deadline_ = kNever;
  for (std::optional<Request>& request : requests_) {
    if (!request || request->client != 0) continue;
    request->client = client;
    host_.SendToClient(client, std::exchange(request->message, {}));
  }
}

void WorkerBridge::HandleClientClosed(ConnectionId client) {
  if (client == worker_) worker_ = 0;
  RefuseRequests(client);
}

void WorkerBridge::RequestFromWorker(const ExpertWork& work, Time now) {
  if (is_worker_overdue_) {
    handle_terms_(work.tag, work.handle, work.GetSlotMask(), {});
    return;
  }
  AddRequest(work, worker_, false);
  if (worker_ == 0) worker_deadline_ = std::min(worker_deadline_, now + kWorkerTimeout);
}

void WorkerBridge::RequestFromRank(const ExpertWork& work, ConnectionId client) {
  const auto found = earlier_epoch_request_ids_.find(
      {work.tag.GetKey(), work.source, work.token_index, work.GetSlotMask()});
  if (found != earlier_epoch_request_ids_.end()) {
    Request& request = requests_.at(found->second - first_request_id_).value();
    if (request.terms) {
      handle_terms_(work.tag, work.handle, request.slots, *request.terms);
    } else {
      request.tag = work.tag;
      request.handle = work.handle;
    }
  } else if (client == 0) {
    handle_terms_(work.tag, work.handle, work.GetSlotMask(), {});
  } else {
    AddRequest(work, client, true);
  }
}

void WorkerBridge::AddRequest(const ExpertWork& work, ConnectionId client, bool is_retained) {
  next_message_.slots.assign(work.slots.begin(), work.slots.end());
  next_message_ = {.request_id = first_request_id_ + requests_.size(),
                   .key = work.tag.GetKey(),
                   .layer = work.tag.layer,
                   .is_two_call = is_retained,
                   .source = work.source,
                   .token_index = work.token_index,
                   .slots = std::move(next_message_.slots),
                   .row = work.row};
  encoded_message_.clear();
  AppendClientMessage(next_message_, encoded_message_);
  if (client != 0) host_.SendToClient(client, encoded_message_);
  requests_.emplace_back(Request{work.tag, work.source, work.token_index, work.GetSlotMask(),
                                 work.handle, client, client == 0 ? encoded_message_ : Bytes{},
                                 is_retained});
}

void WorkerBridge::HandleReply(ConnectionId client, const ExpertReply& reply) {
  const std::uint64_t index = reply.request_id - first_request_id_;  // Wraps for an earlier id.
  if (index >= requests_.size()) return;
  std::optional<Request>& request = requests_[index];
  if (!request || request->client != client || request->terms) return;
  const std::size_t row_bytes = config_.GetResultRowBytes();
  const std::size_t size = reply.terms.size();
  const int slot_count = std::popcount(request->slots);
  Require<CorruptData>(size == 0 || size == row_bytes || size == slot_count * row_bytes,
                       "expert reply has {} bytes; expected 0, 1 or {} rows of {} bytes", size,
                       slot_count, row_bytes);
  CompleteRequest(request, reply.terms);
  DiscardFinishedPrefix();
}

void WorkerBridge::CompleteRequest(std::optional<Request>& request, ByteView terms) {
  if (!request) return;
  if (request->handle) handle_terms_(request->tag, *request->handle, request->slots, terms);
  if (request->is_retained) {
    request->terms.emplace(terms.begin(), terms.end());
  } else {
    request.reset();
  }
}

void WorkerBridge::RefuseRequests(ConnectionId client) {
  for (std::optional<Request>& request : requests_) {
    if (request && request->client == client && !request->terms) CompleteRequest(request, {});
  }
  DiscardFinishedPrefix();
}

void WorkerBridge::DiscardFinishedPrefix() {
  for (; !requests_.empty() && !requests_.front(); ++first_request_id_) requests_.pop_front();
}

void WorkerBridge::EndEpoch() {
  for (std::size_t index = 0; index < requests_.size(); ++index) {
    std::optional<Request>& request = requests_[index];
    if (request && request->is_retained) {
      request->handle.reset();
      earlier_epoch_request_ids_.emplace(request->GetTokenId(), first_request_id_ + index);
    } else {
      request.reset();
    }
  }
  DiscardFinishedPrefix();
}

void WorkerBridge::CloseStep(const CallId& key) {
  for (std::optional<Request>& request : requests_) {
    if (request && request->tag.GetKey() == key) request.reset();
  }
  DiscardFinishedPrefix();
  std::erase_if(earlier_epoch_request_ids_,
                [&](const auto& entry) { return std::get<0>(entry.first) == key; });
}

void WorkerBridge::Poll(Time now) {
  if (now < worker_deadline_) return;
  worker_deadline_ = kNever;
  is_worker_overdue_ = true;
  RefuseRequests(0);
}

}  // namespace hulmesh
