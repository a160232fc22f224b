#pragma once

#include <set>

#include "storage/replication/direct_messages.h"
#include "storage/replication/storage_environment.h"
#include "storage/store/copy_store.h"

namespace hulmesh {

// Answers the direct requests of other machines. It needs no epoch, registry or open log, and
// changes no file.
class DirectReadService {
 public:
  DirectReadService(StorageEnvironment& environment, CopyStore& store, std::uint64_t incarnation)
      : environment_(environment), store_(store), incarnation_(incarnation) {}

  // Leads to one SendDirectResponse, which is empty if `message` is malformed or if the data
  // directory belongs to another cluster.
  void HandleRequest(std::uint64_t request_id, ByteView message);

 private:
  // Returns the copy of each key.
  [[nodiscard]] std::vector<std::optional<SealRecord>> FindCopies(
      std::span<const CopyKey> keys) const;
  void AnswerQuery(std::uint64_t request_id, const DirectLocateQuery& query);
  void AnswerQuery(std::uint64_t request_id, const DirectReadQuery& query);
  void AnswerQuery(std::uint64_t request_id, const DirectListQuery& query);

  StorageEnvironment& environment_;
  CopyStore& store_;
  const std::uint64_t incarnation_;
  std::set<CopyNumber> corrupt_copies_;
};

}  // namespace hulmesh
