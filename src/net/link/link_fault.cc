#include "net/link/link_fault.h"

#include <fmt/core.h>

#include <fstream>

#include "io/files.h"

namespace hulmesh {
namespace {

std::filesystem::path GetFaultPath(const StateDirectory& state_directory, MachineId machine,
                                   Port port) {
  return state_directory.GetMachineDirectory(machine) / fmt::format("link_fault_{}", port);
}

}  // namespace

void SaveLinkFraction(const StateDirectory& state_directory, MachineId machine, Port port,
                      double fraction) {
  const std::filesystem::path path = GetFaultPath(state_directory, machine, port);
  if (fraction == 1) {
    std::filesystem::remove(path);
  } else {
    WritePrivateFile(path, fmt::format("{}\n", fraction), Durability::kCached);
  }
}

double LoadLinkFraction(const StateDirectory& state_directory, MachineId machine, Port port) {
  double fraction = 1;
  std::ifstream(GetFaultPath(state_directory, machine, port)) >> fraction;
  return fraction;
}

}  // namespace hulmesh
