#pragma once

#include <span>
#include <vector>

#include "base/machine_set.h"
#include "base/types.h"
#include "topology/placement.h"

namespace hulmesh {

// The experts that the tokens of all machines pick in one step.
struct StepTokens {
  int layer = 0;
  int top_k = 0;
  // Per machine: [token_count, top_k]. kNoExpert is an unused slot; an expert may repeat.
  std::vector<std::vector<ExpertId>> expert_ids;

  [[nodiscard]] int GetMachineCount() const { return static_cast<int>(expert_ids.size()); }
  [[nodiscard]] std::size_t GetTokenCount(std::size_t machine) const {
    return expert_ids[machine].size() / top_k;
  }
  [[nodiscard]] std::size_t GetTotalTokenCount() const;
  // Counts the tokens of `machine` that are not padding.
  [[nodiscard]] std::size_t CountRoutedTokens(std::size_t machine) const;
  [[nodiscard]] std::size_t CountRoutedTokens(const MachineSet& machines) const;
  [[nodiscard]] std::span<const ExpertId> GetToken(std::size_t machine, std::size_t index) const {
    return std::span(expert_ids[machine]).subspan(index * top_k, top_k);
  }
  [[nodiscard]] std::vector<std::span<const ExpertId>> GetSpans() const {
    return {expert_ids.begin(), expert_ids.end()};
  }
  // Marks all slots of one token as unused.
  void ClearToken(std::size_t machine, std::size_t index);
};

// Returns the slots of `token` whose expert has no host among `members`.
[[nodiscard]] SlotMask FindUnservedSlots(const Placement& placement, int layer,
                                         const MachineSet& members,
                                         std::span<const ExpertId> token);

// Removes the tokens of machines that are not `members`.
void RemoveTokensOfDeadMachines(const MachineSet& members, StepTokens& tokens);

// Clears each token that needs an expert with no host among `members`.
void ClearRefusedTokens(const Placement& placement, const MachineSet& members, StepTokens& tokens);

}  // namespace hulmesh
