#pragma once

#include <string>
#include <vector>

#include "base/serialization.h"
#include "base/types.h"

namespace hulmesh {

// A set of machines, stored as a bitmap that grows on demand.
class MachineSet {
 public:
  MachineSet() = default;
  explicit MachineSet(std::span<const MachineId> machines);
  // Returns the set [0, machine_count).
  [[nodiscard]] static MachineSet MakeFull(int machine_count);

  void Insert(MachineId machine);
  void Erase(MachineId machine);
  [[nodiscard]] bool Contains(MachineId machine) const {
    return ((GetWord(machine / kWordBits) >> (machine % kWordBits)) & 1U) != 0;
  }
  [[nodiscard]] int GetCount() const;
  [[nodiscard]] bool IsEmpty() const { return GetCount() == 0; }
  [[nodiscard]] bool IsSubsetOf(const MachineSet& other) const;
  // Returns the members in ascending order.
  [[nodiscard]] std::vector<MachineId> ToVector() const;
  // Returns text such as "[0, 5, 7]", with a long list abbreviated.
  [[nodiscard]] std::string ToString() const;

  MachineSet operator|(const MachineSet& other) const;
  MachineSet operator&(const MachineSet& other) const;
  MachineSet operator-(const MachineSet& other) const;
  bool operator==(const MachineSet& other) const {
    return IsSubsetOf(other) && other.IsSubsetOf(*this);
  }

 private:
  static constexpr std::size_t kWordBits = 64;

  [[nodiscard]] std::uint64_t GetWord(std::size_t index) const {
    return index < words_.size() ? words_[index] : 0;
  }
  template <typename Operation>
  MachineSet CombineWords(const MachineSet& other, Operation operation) const;

  std::vector<std::uint64_t> words_;

 public:
  HULMESH_FIELDS(words_)
};

}  // namespace hulmesh
