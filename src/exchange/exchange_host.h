#pragma once

#include <optional>

#include "protocol/control_messages.h"
#include "routing/planner.h"

namespace hulmesh {

// What the exchange needs from its node. No method calls back into the exchange.
class ExchangeHost {
 public:
  virtual ~ExchangeHost() = default;

  virtual void SendToClient(ConnectionId client, ByteView messages) = 0;
  // Contributes this machine's part of a report.
  virtual void SendReport(const Report& report) = 0;
  // Asks the root to fail the step for `report.error`.
  virtual void SendFailure(const Report& report) = 0;
  // Returns true if the link states call for a new epoch. Takes time linear in the machine count.
  [[nodiscard]] virtual bool IsEpochOutdated() const = 0;

  // These three have the contracts of the ResultStore methods with the same names.
  virtual void BeginResults(const CallId& key, std::uint32_t token_count) = 0;
  virtual void AppendResult(const CallId& key, const TokenResult& result,
                            const BackupPaths& paths) = 0;
  [[nodiscard]] virtual std::optional<RankResult> GetConfirmedResult(const CallId& key) const = 0;
};

}  // namespace hulmesh
