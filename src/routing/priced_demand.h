#pragma once

#include <map>
#include <memory>
#include <vector>

#include "routing/messages.h"

namespace hulmesh {

// The whole demand of one layer, as the root knows it: the latest sample of each source and model
// that has had tokens in the layer's recent rounds, in whichever job.
class PricedDemand {
 public:
  // One sample, and the tokens for which it stands in a typical step.
  struct Part {
    const SourceSample* sample = nullptr;
    const MachineSet* avoided_hosts = nullptr;
    double token_count = 0;
    double round_token_count = 0;  // Those that its source has had in the latest round.
    bool is_replaced = false;      // The sample is not of those tokens.
  };

  void BeginRound();
  // Takes valid samples of the current round.
  void AddSamples(std::span<const SampleGroup> groups);
  // Takes valid samples of short batches instead of their sources' current ones. Only short steps
  // depend on the layer's prices.
  void ReplaceSamples(std::span<const SampleGroup> groups);
  // Ends the round for the sources without tokens, and forgets those that stay idle.
  void ExpireIdleSources();

  // Returns the parts of `members`. They are valid until the next change.
  [[nodiscard]] std::vector<Part> ListParts(const MachineSet& members) const;
  // True if the sources' shares of the latest round were about those of `parts`.
  [[nodiscard]] static bool HasTypicalSources(std::span<const Part> parts);

 private:
  struct Source {
    SourceSample sample;
    std::shared_ptr<const MachineSet> avoided_hosts;
    double round_token_count = 0;
    int idle_round_count = 0;
    bool is_replaced = false;
  };

  std::map<std::pair<std::uint64_t, MachineId>, Source> sources_;  // By model hash and machine.
};

}  // namespace hulmesh
