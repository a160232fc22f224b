#include "runtime/etcd_client.h"

#include <spdlog/spdlog.h>
#include <sys/eventfd.h>

#include <nlohmann/json.hpp>

#include "io/clock.h"
#include "runtime/etcd_json.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxOutstandingCount = 32;
// A request that finds an older one outstanding for this long goes to the next member.
constexpr Duration kSlowRequestTime = 100ms;
constexpr Duration kWarningInterval = 60s;

}  // namespace

EtcdClient::EtcdClient(Deployment deployment, std::filesystem::path credentials_directory)
    : deployment_(std::move(deployment)),
      credentials_directory_(std::move(credentials_directory)),
      event_(CheckSystemCall(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "create an eventfd")) {
  for (int member = kEtcdMemberCount - 1; member >= 0; --member) {
    if (deployment_.IsLocalEtcdMember(member)) preferred_member_ = member;
  }
}

void EtcdClient::SendRequest(StoreRequest request) {
  {
    const std::lock_guard lock(mutex_);
    if (outstanding_count_ == kMaxOutstandingCount) {
      PublishResponse({.request_id = request.request_id});
      return;
    }
    requests_.push_back(std::move(request));
    if (++outstanding_count_ > workers_.size()) {
      workers_.emplace_back([this](const std::stop_token& stop_token) { RunWorker(stop_token); });
    }
  }
  has_request_.notify_one();
}

std::vector<StoreResponse> EtcdClient::TakeResponses() {
  const std::lock_guard lock(mutex_);
  eventfd_t ignored = 0;
  eventfd_read(event_.Get(), &ignored);
  return std::exchange(responses_, {});
}

void EtcdClient::RunWorker(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (has_request_.wait(lock, stop_token, [this] { return !requests_.empty(); })) {
    const StoreRequest request = std::move(requests_.front());
    requests_.pop_front();
    lock.unlock();
    StoreResponse response = Execute(request);
    response.request_id = request.request_id;
    lock.lock();
    --outstanding_count_;
    PublishResponse(std::move(response));
  }
}

StoreResponse EtcdClient::Execute(const StoreRequest& request) {
  const std::string body = EncodeEtcdTransaction(request).dump();
  std::string failure;
  for (int attempt = 0; attempt < kEtcdMemberCount; ++attempt) {
    try {
      return DecodeEtcdResponse(PostTransaction(body));
    } catch (const EtcdUnreachable& error) {
      failure = error.what();
    } catch (const std::exception& error) {
      failure = error.what();
      break;
    }
  }
  const std::lock_guard lock(mutex_);
  if (ReadClock() >= next_warning_time_) {
    next_warning_time_ = ReadClock() + kWarningInterval;
    spdlog::warn("{}", failure);
  }
  return {};
}

nlohmann::json EtcdClient::PostTransaction(const std::string& body) {
  std::unique_lock lock(mutex_);
  const Time now = ReadClock();
  const auto& start_times = members_[preferred_member_].request_start_times;
  if (!start_times.empty() && now - *start_times.begin() > kSlowRequestTime) {
    RotatePreferredMember();
  }
  const int index = preferred_member_;
  Member& member = members_[index];
  const auto start_time = member.request_start_times.insert(now);
  std::unique_ptr<EtcdConnection> connection;
  if (!member.idle_connections.empty()) {
    connection = std::move(member.idle_connections.back());
    member.idle_connections.pop_back();
  }
  lock.unlock();
  try {
    if (!connection) {
      connection = std::make_unique<EtcdConnection>(deployment_.GetEtcdClientAddress(index),
                                                    credentials_directory_);
    }
    nlohmann::json response = connection->Post("/v3/kv/txn", body);
    lock.lock();
    member.request_start_times.erase(start_time);
    member.idle_connections.push_back(std::move(connection));
    return response;
  } catch (const std::exception&) {
    if (!lock.owns_lock()) lock.lock();
    member.request_start_times.erase(start_time);
    if (preferred_member_ == index) RotatePreferredMember();
    throw;
  }
}

void EtcdClient::RotatePreferredMember() {
  preferred_member_ = (preferred_member_ + 1) % kEtcdMemberCount;
}

void EtcdClient::PublishResponse(StoreResponse response) {
  responses_.push_back(std::move(response));
  eventfd_write(event_.Get(), 1);
}

}  // namespace hulmesh
