#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "topology/topology.h"

// A wiring file has one line for each end of each link, and '#' starts a comment:
//
//   MACHINE DIRECTION ADDRESS
//
// The address is that of the machine's interface for the link, and may have a prefix length.
namespace hulmesh {

// Both return Deployment::link_ips. They throw InvalidArgument, naming the line or the missing end.
[[nodiscard]] std::vector<std::string> ParseWiringFile(std::string_view text,
                                                       const Topology& topology);
[[nodiscard]] std::vector<std::string> LoadWiringFile(const std::filesystem::path& path,
                                                      const Topology& topology);

}  // namespace hulmesh
