#pragma once

#include "dataplane/api/shard_commands.h"
#include "protocol/outcome.h"

namespace hulmesh {

// Takes the rows that leave a shard, other than on links. No method calls back into the shard.
class ShardEnvironment {
 public:
  virtual ~ShardEnvironment() = default;

  // Sends encoded client messages, the last of which ends with `row`. Ignored if `connection` is 0
  // or closed.
  virtual void SendToClient(ConnectionId connection, ByteView messages, ByteView row) = 0;
  // Backs up the result of one token. Ignored if the control plane has dropped `source`.
  virtual void StoreResult(const SourceId& source, const TokenResult& result,
                           const BackupPaths& paths) = 0;
};

}  // namespace hulmesh
