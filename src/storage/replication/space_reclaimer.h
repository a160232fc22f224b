#pragma once

#include <vector>

#include "storage/replication/result_tracker.h"
#include "storage/replication/store_peers.h"
#include "storage/store/result_log.h"

namespace hulmesh {

// Has all members free their dead, spare and surplus bytes before a copy is given up for lack of
// space. Machines share file systems, so those that have refused it may not be the ones with such
// bytes.
class SpaceReclaimer {
 public:
  SpaceReclaimer(StorePeers& peers, ResultLog& log, const ResultTracker& tracker)
      : peers_(peers), log_(log), tracker_(tracker) {}

  void EndEpoch();
  // On the root. The requests that arrive during one round share the next.
  void HandleRequest(const ReplyAddress& address, const ReclaimRequest& request);
  void HandleCommand(const ReplyAddress& address, const ReclaimCommand& command);
  // Call it after CopyStore::Poll.
  void Poll();

 private:
  void StartRound();

  StorePeers& peers_;
  ResultLog& log_;
  const ResultTracker& tracker_;
  std::vector<ReplyAddress> commands_;
  std::uint64_t removed_file_count_ = 0;  // At the latest command.
  bool has_awaited_tracker_ = false;      // Since the oldest of `commands_`.

  // On the root.
  std::vector<ReplyAddress> next_requests_;
  std::uint64_t next_required_bytes_ = 0;
  std::vector<ReplyAddress> round_requests_;
  std::size_t awaited_reply_count_ = 0;
  bool has_freed_space_ = false;
};

}  // namespace hulmesh
