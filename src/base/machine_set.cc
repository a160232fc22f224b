#include "base/machine_set.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>

namespace hulmesh {

MachineSet::MachineSet(std::span<const MachineId> machines) {
  for (const MachineId machine : machines) Insert(machine);
}

MachineSet MachineSet::MakeFull(int machine_count) {
  MachineSet result;
  for (int machine = 0; machine < machine_count; ++machine) result.Insert(machine);
  return result;
}

void MachineSet::Insert(MachineId machine) {
  if (machine / kWordBits >= words_.size()) words_.resize(machine / kWordBits + 1);
  words_[machine / kWordBits] |= 1ULL << (machine % kWordBits);
}

void MachineSet::Erase(MachineId machine) {
  if (Contains(machine)) words_[machine / kWordBits] ^= 1ULL << (machine % kWordBits);
}

int MachineSet::GetCount() const {
  int count = 0;
  for (const std::uint64_t word : words_) count += std::popcount(word);
  return count;
}

bool MachineSet::IsSubsetOf(const MachineSet& other) const {
  for (std::size_t index = 0; index < words_.size(); ++index) {
    if ((words_[index] & ~other.GetWord(index)) != 0) return false;
  }
  return true;
}

std::vector<MachineId> MachineSet::ToVector() const {
  std::vector<MachineId> machines;
  machines.reserve(GetCount());
  for (std::size_t index = 0; index < words_.size(); ++index) {
    for (std::uint64_t word = words_[index]; word != 0; word &= word - 1) {
      machines.push_back(index * kWordBits + std::countr_zero(word));
    }
  }
  return machines;
}

std::string MachineSet::ToString() const {
  constexpr std::size_t kMaxListedCount = 16;
  std::vector<MachineId> machines = ToVector();
  const std::size_t count = machines.size();
  if (count <= kMaxListedCount) return fmt::format("[{}]", fmt::join(machines, ", "));
  machines.resize(kMaxListedCount);
  return fmt::format("[{}, and {} more]", fmt::join(machines, ", "), count - kMaxListedCount);
}

template <typename Operation>
MachineSet MachineSet::CombineWords(const MachineSet& other, Operation operation) const {
  MachineSet result;
  result.words_.resize(std::max(words_.size(), other.words_.size()));
  for (std::size_t index = 0; index < result.words_.size(); ++index) {
    result.words_[index] = operation(GetWord(index), other.GetWord(index));
  }
  return result;
}

MachineSet MachineSet::operator|(const MachineSet& other) const {
  return CombineWords(other, std::bit_or<>());
}

MachineSet MachineSet::operator&(const MachineSet& other) const {
  return CombineWords(other, std::bit_and<>());
}

MachineSet MachineSet::operator-(const MachineSet& other) const {
  return CombineWords(other, [](std::uint64_t left, std::uint64_t right) { return left & ~right; });
}

}  // namespace hulmesh
