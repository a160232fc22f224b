#include "exchange/worker_bridge.h"

namespace hulmesh {
namespace {

constexpr Duration kWorkerTimeout = std::chrono::seconds(3);

}  // namespace

WorkerBridge::WorkerBridge(const ClusterConfig& config, ExchangeHost& host,
                           TermHandler handle_terms)
    : config_(config), host_(host), handle_terms_(std::move(handle_terms)) {}

void WorkerBridge::SetWorker(ClientId client) {
  worker_ = client;
  is_worker_overdue_ = false;
  worker_deadline_ = kNever;
  for (auto& [request_id, request] : requests_) {
    if (request.client != 0) continue;
    request.client = client;
    host_.SendToClient(client, std::exchange(request.message, {}));
  }
}

void WorkerBridge::HandleClientClosed(ClientId client) {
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

void WorkerBridge::RequestFromRank(const ExpertWork& work, ClientId client) {
  const TokenId token{work.tag.GetKey(), work.source, work.token_index, work.GetSlotMask()};
  if (const auto found = retained_request_ids_.find(token); found != retained_request_ids_.end()) {
    Request& request = requests_.at(found->second);
    if (request.terms) {
      handle_terms_(work.tag, work.handle, request.slots, *request.terms);
    } else {
      request.tag = work.tag;
      request.handle = work.handle;
    }
  } else if (client == 0) {
    handle_terms_(work.tag, work.handle, work.GetSlotMask(), {});
  } else {
    retained_request_ids_.emplace(token, AddRequest(work, client, true));
  }
}

std::uint64_t WorkerBridge::AddRequest(const ExpertWork& work, ClientId client, bool is_retained) {
  const std::uint64_t request_id = next_request_id_++;
  thread_local Bytes message;
  message.clear();
  AppendClientMessage(ExpertRequest{request_id,
                                    work.tag.GetKey(),
                                    work.tag.layer,
                                    is_retained,
                                    work.source,
                                    work.token_index,
                                    {work.slots.begin(), work.slots.end()},
                                    work.row},
                      message);
  if (client != 0) host_.SendToClient(client, message);
  requests_.emplace_hint(requests_.end(), request_id,
                         Request{work.tag, work.GetSlotMask(), work.handle, client,
                                 client == 0 ? message : Bytes{}, is_retained});
  return request_id;
}

void WorkerBridge::HandleReply(ClientId client, const ExpertReply& reply) {
  const auto found = requests_.find(reply.request_id);
  if (found == requests_.end() || found->second.client != client || found->second.terms) return;
  const std::size_t row_bytes = config_.GetResultRowBytes();
  const std::size_t size = reply.terms.size();
  const int slot_count = std::popcount(found->second.slots);
  Require<CorruptData>(size == 0 || size == row_bytes || size == slot_count * row_bytes,
                       "expert reply has {} bytes; expected 0, 1 or {} rows of {} bytes", size,
                       slot_count, row_bytes);
  CompleteRequest(reply.request_id, reply.terms);
}

void WorkerBridge::CompleteRequest(std::uint64_t request_id, ByteView terms) {
  const auto found = requests_.find(request_id);
  Request& request = found->second;
  if (request.handle) handle_terms_(request.tag, *request.handle, request.slots, terms);
  if (request.is_retained) {
    request.terms.emplace(terms.begin(), terms.end());
  } else {
    requests_.erase(found);
  }
}

void WorkerBridge::RefuseRequests(ClientId client) {
  for (auto next = requests_.begin(); next != requests_.end();) {
    const auto& [request_id, request] = *next++;
    if (request.client == client && !request.terms) CompleteRequest(request_id, {});
  }
}

void WorkerBridge::EndEpoch() {
  std::erase_if(requests_, [](const auto& entry) { return !entry.second.is_retained; });
  for (auto& [request_id, request] : requests_) request.handle.reset();
}

void WorkerBridge::CloseStep(const StepKey& key) {
  std::erase_if(requests_, [&](const auto& entry) { return entry.second.tag.GetKey() == key; });
  std::erase_if(retained_request_ids_,
                [&](const auto& entry) { return std::get<0>(entry.first) == key; });
}

void WorkerBridge::Poll(Time now) {
  if (now < worker_deadline_) return;
  worker_deadline_ = kNever;
  is_worker_overdue_ = true;
  RefuseRequests(0);
}

}  // namespace hulmesh
