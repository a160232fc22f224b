#pragma once

#include <functional>
#include <map>

#include "storage/store_context.h"

namespace hulmesh {

// Moves committed copies between machines for repair and fetch. The receiver pulls one window at a
// time, so the sender has no state and the bytes in flight are bounded.
class CopyTransfer {
 public:
  struct Callbacks {
    // The rows have passed their checksums, but their digest is only known at the end.
    std::function<void(const CommitRecord&, const TokenResult&)> on_result;
    // The argument is nullptr unless all results have arrived and match the commit record.
    std::function<void(const CommitRecord*)> on_finish;
  };

  explicit CopyTransfer(StoreContext& context) : context_(context) {}

  // Exactly one `on_finish` follows, unless the downloads are canceled.
  void StartDownload(MachineId server, ResultId id, Callbacks callbacks);
  void CancelDownloads() { downloads_.clear(); }
  void HandleReadReply(const ReadReply& reply);

  // Drops a copy that turns out to be corrupt, and asks the other holders for a new one.
  void HandleReadRequest(MachineId sender, const ReadRequest& request);

 private:
  struct Download {
    MachineId server = 0;
    ResultId id;
    Callbacks callbacks;
    std::uint32_t result_count = 0;
    std::uint64_t digest = 0;
  };

  [[nodiscard]] bool IsVerified(const Download& download, const CommitRecord& commit) const;
  // Returns false if the segment is corrupt.
  [[nodiscard]] bool SendWindow(MachineId destination, const ReadRequest& request,
                                Segment& segment);

  StoreContext& context_;
  std::uint64_t next_download_id_ = 0;
  std::map<std::uint64_t, Download> downloads_;
};

}  // namespace hulmesh
