#include "operations/cluster/wiring_file.h"

#include <map>

#include "io/files.h"
#include "io/tcp_socket.h"
#include "topology/text_parsing.h"
#include "topology/text_table.h"

namespace hulmesh {
namespace {

std::string FormatEnd(LinkId link) {
  return fmt::format("machine {} {}", GetSender(link), FormatDirection(GetPort(link)));
}

LinkId ParseEnd(const std::vector<std::string>& cells, const Topology& topology) {
  Require(cells.size() == 3, "the line has {} fields; expected MACHINE DIRECTION ADDRESS",
          cells.size());
  const int machine = ParseNumber<int>(cells[0]).value_or(-1);
  Require(machine >= 0 && machine < topology.GetMachineCount(), "machine='{}' is outside [0, {})",
          cells[0], topology.GetMachineCount());
  const LinkId link = MakeLinkId(machine, ParseDirection(cells[1]));
  Require(topology.HasLink(link), "{} has no link in {}", FormatEnd(link), topology.GetName());
  return link;
}

}  // namespace

std::vector<std::string> ParseWiringFile(std::string_view text, const Topology& topology) {
  std::vector<std::string> ips(topology.GetLinkIdCount());
  std::map<std::string, LinkId> owners;
  const std::vector<TableRow> rows = SplitTable(text, "the wiring file");
  for (const TableRow& row : rows) {
    const bool is_header = &row == rows.data() && row.cells.size() == 3 &&
                           row.cells[2].find_first_of("0123456789") == std::string::npos &&
                           !ParseNumber<int>(row.cells[0]);
    if (is_header) continue;
    try {
      const LinkId link = ParseEnd(row.cells, topology);
      Require(ips[link].empty(), "{} is listed twice", FormatEnd(link));
      ips[link] = ResolveHost(row.cells[2].substr(0, row.cells[2].find('/')));
      const LinkId owner = owners.emplace(ips[link], link).first->second;
      Require(owner == link, "address {} already belongs to {}", ips[link], FormatEnd(owner));
    } catch (const InvalidArgument& error) {
      throw InvalidArgument(fmt::format("{}: {}", row.location, error.what()));
    }
  }
  for (LinkId link = 0; link < ips.size(); ++link) {
    Require(!topology.HasLink(link) || !ips[link].empty(),
            "the wiring file has no address for {} of {}", FormatEnd(link), topology.GetName());
  }
  for (const auto& [ip, link] : owners) {
    Require(IsIpv6(ip) == IsIpv6(ips[topology.GetReverseLink(link)]),
            "the wiring file gives the cable of {} an IPv4 and an IPv6 address", FormatEnd(link));
  }
  return ips;
}

std::vector<std::string> LoadWiringFile(const std::filesystem::path& path,
                                        const Topology& topology) {
  return ParseWiringFile(ReadWholeFile(path), topology);
}

}  // namespace hulmesh
