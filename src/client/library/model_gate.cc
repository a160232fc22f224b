#include "client/library/model_gate.h"

namespace hulmesh::internal {

ModelGate::ExpertScope::ExpertScope(ModelGate& gate, std::optional<std::uint64_t> model_hash)
    : gate_(gate) {
  const std::lock_guard lock(gate.mutex_);
  if (gate.is_closed_ && gate.load_scope_count_ == 0) {
    admission_ = Admission::kOtherModel;
  } else if (!gate.model_hash_) {
    admission_ = Admission::kNoModel;
  } else if (gate.model_hash_ == model_hash) {
    ++gate.expert_scope_count_;
  } else {
    admission_ = Admission::kOtherModel;
  }
}

ModelGate::ExpertScope::~ExpertScope() {
  if (admission_ == Admission::kAdmitted) gate_.EndScope(gate_.expert_scope_count_);
}

ModelGate::LoadScope::LoadScope(ModelGate& gate) : gate_(gate) {
  std::unique_lock lock(gate.mutex_);
  gate.has_changed_.wait(lock, [&] { return !gate.is_closed_ || gate.is_shut_down_; });
  ++gate.load_scope_count_;
}

ModelGate::LoadScope::~LoadScope() { gate_.EndScope(gate_.load_scope_count_); }

void ModelGate::EndScope(int& scope_count) {
  const std::lock_guard lock(mutex_);
  if (--scope_count == 0 && is_closed_) has_changed_.notify_all();
}

std::optional<std::uint64_t> ModelGate::GetModelHash() {
  const std::lock_guard lock(mutex_);
  return model_hash_;
}

bool ModelGate::Close(TimePoint deadline) {
  std::unique_lock lock(mutex_);
  is_closed_ = true;
  return has_changed_.wait_until(lock, deadline,
                                 [&] { return expert_scope_count_ + load_scope_count_ == 0; });
}

void ModelGate::Update(std::uint64_t model_hash, const std::function<void()>& update_weights) {
  std::unique_lock lock(mutex_);
  if (update_weights) {
    model_hash_.reset();
    lock.unlock();
    update_weights();
    lock.lock();
  }
  model_hash_ = model_hash;
}

void ModelGate::ShutDown() {
  const std::lock_guard lock(mutex_);
  is_shut_down_ = true;
  has_changed_.notify_all();
}

void ModelGate::Open() {
  const std::lock_guard lock(mutex_);
  is_closed_ = false;
  has_changed_.notify_all();
}

}  // namespace hulmesh::internal
