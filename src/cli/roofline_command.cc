#include <fmt/core.h>

#include "cli/command_registry.h"
#include "operations/cluster/socket_roofline.h"

namespace hulmesh {
namespace {

struct RooflineArguments {
  std::string shape = "8x8x8";
  std::vector<std::size_t> write_sizes = {256, 4 << 10, 16 << 10, 64 << 10, 256 << 10};
  double seconds = 1;
};

int RunRoofline(const RooflineArguments& arguments) {
  const Topology topology = MakeTorus(ParseShape(arguments.shape));
  const auto duration =
      std::chrono::round<Duration>(std::chrono::duration<double>(arguments.seconds));
  fmt::print("{:>12} {:>10} {:>14}\n", "write bytes", "GB/s", "writes/s");
  for (const std::size_t write_bytes : arguments.write_sizes) {
    const double rate = MeasureSocketRoofline(topology, {write_bytes, duration});
    fmt::print("{:>12} {:>10.3f} {:>14.0f}\n", write_bytes, rate / 1e9,
               rate / static_cast<double>(write_bytes));
  }
  return 0;
}

CommandRunner DefineRoofline(CLI::App& command) {
  command.description("Measure what this host's loopback TCP carries between a torus of processes");
  command.footer("Example:\n  hulmesh roofline --torus 8x8x8 --write-bytes 16384 262144");
  const auto arguments = std::make_shared<RooflineArguments>();
  command.add_option("--torus", arguments->shape, "Shape of the torus");
  command.add_option("--write-bytes", arguments->write_sizes, "Sizes of a write, one run each");
  command.add_option("--seconds", arguments->seconds, "Duration of each run")
      ->check(CLI::Range(0.01, 600.0));
  return [arguments] { return RunRoofline(*arguments); };
}

const CommandRegistration kRegistration("roofline", DefineRoofline);

}  // namespace
}  // namespace hulmesh
