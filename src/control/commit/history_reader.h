#pragma once

#include <functional>
#include <vector>

#include "control/commit/log_reader.h"

namespace hulmesh {

struct HistoryFilter {
  UnixMilliseconds begin_time = 0;
  Duration minimum_step_time{};
  std::size_t max_count = SIZE_MAX;  // The latest records are returned.
};

// Reads a cluster's steps and events from etcd, without any node.
class HistoryReader : private LogConsumer {
 public:
  // Returns etcd's definite answer, or throws.
  using RequestRunner = std::function<EtcdResponse(const EtcdRequest&)>;

  // Reads the log up to its head. `config` must outlive the reader.
  HistoryReader(const ClusterConfig& config, const LogLimits& limits, RequestRunner run_request);

  [[nodiscard]] const LogReplica& GetReplica() const { return replica_; }
  [[nodiscard]] const LogHead& GetHead() const { return head_; }
  [[nodiscard]] EtcdResponse RunRequest(const EtcdRequest& request) const {
    return run_request_(request);
  }
  // Both return the oldest record first.
  [[nodiscard]] std::vector<StepHistoryRecord> ListSteps(const HistoryFilter& filter) const;
  [[nodiscard]] std::vector<ClusterEvent> ListEvents(const HistoryFilter& filter) const;

 private:
  void AdoptBatch(ByteView encoded_batch) override;
  void AdoptSnapshot(ByteView encoded_snapshot) override;
  // Passes the records in the keys [begin, end) of `space` to `visit`, from the last one backwards,
  // until it returns false.
  template <typename Record, typename Visitor>
  void VisitRecords(KeySpace space, std::uint64_t begin, std::uint64_t end, Visitor visit) const;
  [[nodiscard]] std::uint64_t GetRingBegin(std::uint64_t key_count) const {
    return key_count - std::min(key_count, limits_.history_key_count);
  }

  const LogLimits limits_;
  RequestRunner run_request_;
  Registry registry_;
  LogReplica replica_;
  LogHead head_;
};

}  // namespace hulmesh
