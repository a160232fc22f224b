#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <optional>

#include "base/adaptive_mutex.h"
#include "client/library/deadline.h"

namespace hulmesh::internal {

// Makes a change of a worker's weights and model id atomic for its functions. An expert call runs
// only for requests that name the weights' model, whatever its node knows yet. Thread-safe.
class ModelGate {
 public:
  enum class Admission : std::uint8_t {
    kAdmitted,
    kOtherModel,  // Or an update is in progress.
    kNoModel,     // An update has thrown.
  };

  // Delays updates while it exists, if it is admitted.
  class ExpertScope {
   public:
    // Never blocks. `model_hash` is empty for requests of several models.
    ExpertScope(ModelGate& gate, std::optional<std::uint64_t> model_hash);
    ExpertScope(const ExpertScope&) = delete;
    ExpertScope& operator=(const ExpertScope&) = delete;
    ~ExpertScope();
    [[nodiscard]] Admission GetAdmission() const { return admission_; }

   private:
    ModelGate& gate_;
    Admission admission_ = Admission::kAdmitted;
  };

  // Waits for the end of an update, and delays the next one while it exists.
  class LoadScope {
   public:
    explicit LoadScope(ModelGate& gate);
    LoadScope(const LoadScope&) = delete;
    LoadScope& operator=(const LoadScope&) = delete;
    ~LoadScope();

   private:
    ModelGate& gate_;
  };

  explicit ModelGate(std::uint64_t model_hash) : model_hash_(model_hash) {}

  // False during an update, and after one that has thrown.
  [[nodiscard]] bool HasModel() { return GetModelHash().has_value(); }
  [[nodiscard]] std::optional<std::uint64_t> GetModelHash();

  // Ends the waits of all LoadScopes, for a worker whose functions no longer run.
  void ShutDown();

  // One thread at a time calls the next three. This one admits no further scope, and returns
  // whether the existing ones have ended by `deadline`. Experts are served until the loads have.
  bool Close(TimePoint deadline);
  // Requires that Close has returned true. If `update_weights` throws, the worker has no model.
  void Update(std::uint64_t model_hash, const std::function<void()>& update_weights);
  void Open();

 private:
  void EndScope(int& scope_count);

  AdaptiveMutex mutex_;
  std::condition_variable_any has_changed_;
  std::optional<std::uint64_t> model_hash_;
  bool is_closed_ = false;
  bool is_shut_down_ = false;
  int expert_scope_count_ = 0;
  int load_scope_count_ = 0;
};

}  // namespace hulmesh::internal
