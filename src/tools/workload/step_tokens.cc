#include "tools/workload/step_tokens.h"

#include <algorithm>

#include "routing/route.h"

namespace hulmesh {

std::size_t StepTokens::GetTotalTokenCount() const {
  std::size_t token_count = 0;
  for (int machine = 0; machine < GetMachineCount(); ++machine) {
    token_count += GetTokenCount(machine);
  }
  return token_count;
}

std::size_t StepTokens::CountRoutedTokens(std::size_t machine) const {
  std::size_t count = 0;
  for (std::size_t index = 0; index < GetTokenCount(machine); ++index) {
    if (!IsPaddingToken(GetToken(machine, index))) ++count;
  }
  return count;
}

std::size_t StepTokens::CountRoutedTokens(const MachineSet& machines) const {
  std::size_t count = 0;
  for (const MachineId machine : machines.ToVector()) count += CountRoutedTokens(machine);
  return count;
}

void StepTokens::ClearToken(std::size_t machine, std::size_t index) {
  std::ranges::fill(std::span(expert_ids[machine]).subspan(index * top_k, top_k), kNoExpert);
}

SlotMask FindUnservedSlots(const Placement& placement, int layer, const MachineSet& members,
                           std::span<const ExpertId> token) {
  const auto is_member = [&](MachineId host) { return members.Contains(host); };
  SlotMask slots = 0;
  for (std::size_t slot = 0; slot < token.size(); ++slot) {
    if (token[slot] != kNoExpert &&
        std::ranges::none_of(placement.GetHosts(layer, token[slot]), is_member)) {
      slots |= SlotMask{1} << slot;
    }
  }
  return slots;
}

void RemoveTokensOfDeadMachines(const MachineSet& members, StepTokens& tokens) {
  for (int machine = 0; machine < tokens.GetMachineCount(); ++machine) {
    if (!members.Contains(machine)) tokens.expert_ids[machine].clear();
  }
}

void ClearRefusedTokens(const Placement& placement, const MachineSet& members, StepTokens& tokens) {
  if (members.GetCount() == tokens.GetMachineCount()) return;
  for (int machine = 0; machine < tokens.GetMachineCount(); ++machine) {
    for (std::size_t index = 0; index < tokens.GetTokenCount(machine); ++index) {
      const auto token = tokens.GetToken(machine, index);
      if (FindUnservedSlots(placement, tokens.layer, members, token) != 0) {
        tokens.ClearToken(machine, index);
      }
    }
  }
}

}  // namespace hulmesh
