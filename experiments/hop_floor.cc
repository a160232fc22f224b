// Measures the floor of a small layer: one process a machine forwards records down multicast trees
// and back up over Unix sockets, and does nothing else. Results: journal/small-step-scheduling.md.
//
// Usage: hop_floor TORUS TOKEN_COUNT LAYER_COUNT RECORD_BYTES

#include <fmt/format.h>
#include <sched.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <random>

#include "base/check.h"
#include "io/clock.h"
#include "io/file_descriptor.h"
#include "topology/topology.h"

namespace hulmesh {
namespace {

constexpr int kExpertsPerToken = 8;
constexpr int kTreeSetCount = 8;
// A write of at most this size is one buffer of the kernel, so no record is split.
constexpr std::size_t kMaxWriteBytes = 32 << 10;

struct FloorRecordHeader {
  std::uint32_t token = 0;
  bool is_sum = false;
};

struct FloorTreeNode {
  Port parent_port = kPortCount;  // At the source.
  std::uint8_t child_ports = 0;
};

struct FloorSharedState {
  std::atomic<int> layer;
  std::atomic<bool> is_pinned;
  std::atomic<bool> polls;
  alignas(64) std::atomic<int> open_token_count;
};

struct FloorCluster {
  Topology topology;
  int token_count = 0;
  std::size_t record_bytes = 0;
  std::vector<MachineId> sources;                 // By tree set and token.
  std::vector<std::vector<FloorTreeNode>> trees;  // By machine, then like `sources`.
  std::vector<int> sockets;                       // By LinkId.
  std::vector<int> start_events;                  // By machine.
  int end_event = eventfd(0, 0);
  FloorSharedState* shared =
      static_cast<FloorSharedState*>(mmap(nullptr, sizeof(FloorSharedState), PROT_READ | PROT_WRITE,
                                          MAP_SHARED | MAP_ANONYMOUS, -1, 0));
};

// Attaches the nearest remaining host by a shortest path, until all are in the tree. Returns the
// number of edges.
int AddTree(FloorCluster& cluster, const std::vector<std::vector<int>>& distances, MachineId source,
            std::mt19937& random) {
  std::vector<int> hosts(kExpertsPerToken);
  for (int& host : hosts) host = static_cast<int>(random() % distances.size());
  cluster.sources.push_back(source);
  for (auto& nodes : cluster.trees) nodes.emplace_back();
  std::vector<int> members{source};
  while (!hosts.empty()) {
    int machine = source;
    int target = hosts[0];
    for (const int member : members) {
      for (const int host : hosts) {
        if (distances[member][host] >= distances[machine][target]) continue;
        machine = member;
        target = host;
      }
    }
    std::erase(hosts, target);
    for (Port port = 0; machine != target; port = (port + 1) % kPortCount) {
      if (!cluster.topology.HasLink(MakeLinkId(machine, port))) continue;
      const Endpoint next = cluster.topology.GetEndpoint(MakeLinkId(machine, port));
      if (distances[next.machine][target] >= distances[machine][target]) continue;
      cluster.trees[machine].back().child_ports |= 1U << port;
      cluster.trees[next.machine].back().parent_port = next.port;
      members.push_back(machine = next.machine);
    }
  }
  return static_cast<int>(members.size()) - 1;
}

void SetPinned(const cpu_set_t& allowed_cpus, bool is_pinned, int machine, int machine_count) {
  cpu_set_t cpus = allowed_cpus;
  const int home_index = machine * CPU_COUNT(&allowed_cpus) / machine_count;
  for (int cpu = 0, index = 0; is_pinned && cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &cpus) && index++ != home_index) CPU_CLR(cpu, &cpus);
  }
  sched_setaffinity(0, sizeof(cpus), &cpus);
}

[[noreturn]] void RunMachine(const FloorCluster& cluster, MachineId machine) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  const sched_param parameters{};
  sched_setscheduler(0, SCHED_BATCH, &parameters);
  cpu_set_t allowed_cpus;
  sched_getaffinity(0, sizeof(allowed_cpus), &allowed_cpus);
  const int epoll = epoll_create1(0);
  for (Port port = 0; port <= kPortCount; ++port) {
    const bool is_link = port < kPortCount;
    epoll_event event{is_link ? EPOLLIN : EPOLLIN | EPOLLET, {.u32 = port}};
    epoll_ctl(epoll, EPOLL_CTL_ADD,
              is_link ? cluster.sockets[MakeLinkId(machine, port)] : cluster.start_events[machine],
              &event);
  }
  const std::vector<FloorTreeNode>& nodes = cluster.trees[machine];
  std::vector<int> missing_counts(nodes.size());
  std::array<Bytes, kPortCount> outputs;
  const auto queue_record = [&](Port port, FloorRecordHeader header) {
    outputs[port].resize(outputs[port].size() + cluster.record_bytes);
    StoreUnaligned(&outputs[port].end()[-static_cast<int>(cluster.record_bytes)], header);
  };
  const auto handle_record = [&](std::uint32_t token, bool is_sum) {
    const FloorTreeNode node = nodes[token];
    missing_counts[token] = is_sum ? missing_counts[token] - 1 : std::popcount(node.child_ports);
    for (Port port = 0; port < kPortCount && !is_sum; ++port) {
      if ((node.child_ports >> port & 1U) != 0) queue_record(port, {token});
    }
    if (missing_counts[token] > 0) return;
    if (node.parent_port < kPortCount) return queue_record(node.parent_port, {token, true});
    if (--cluster.shared->open_token_count == 0) eventfd_write(cluster.end_event, 1);
  };
  const std::size_t write_bytes = kMaxWriteBytes / cluster.record_bytes * cluster.record_bytes;
  Bytes input(4 * write_bytes);
  for (bool is_pinned = false;;) {
    const bool polls = cluster.shared->polls;
    if (std::exchange(is_pinned, cluster.shared->is_pinned) != is_pinned)
      SetPinned(allowed_cpus, is_pinned, machine, cluster.topology.GetMachineCount());
    if (polls) sched_yield();
    std::array<epoll_event, kPortCount + 1> events{};
    const int count = epoll_wait(epoll, events.data(), events.size(), polls ? 0 : -1);
    for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
      if (event.data.u32 == kPortCount) {
        const int first = cluster.shared->layer % kTreeSetCount * cluster.token_count;
        for (int token = first; token < first + cluster.token_count; ++token) {
          if (cluster.sources[token] == machine) handle_record(token, false);
        }
        continue;
      }
      const ssize_t size =
          recv(cluster.sockets[MakeLinkId(machine, event.data.u32)], input.data(), input.size(), 0);
      for (std::size_t offset = 0; std::cmp_less(offset, size); offset += cluster.record_bytes) {
        const auto header = LoadUnaligned<FloorRecordHeader>(&input[offset]);
        handle_record(header.token, header.is_sum);
      }
    }
    for (Port port = 0; port < kPortCount; ++port) {
      for (std::span records(outputs[port]); !records.empty();) {
        const auto part = records.first(std::min(records.size(), write_bytes));
        send(cluster.sockets[MakeLinkId(machine, port)], part.data(), part.size_bytes(), 0);
        records = records.subspan(part.size());
      }
      outputs[port].clear();
    }
  }
}

void MeasureLayers(const FloorCluster& cluster, int layer_count) {
  std::vector<Duration> durations;
  for (int layer = 0; layer < layer_count; ++layer) {
    const Time start = ReadClock();
    cluster.shared->layer = layer;
    cluster.shared->open_token_count = cluster.token_count;
    for (const int event : cluster.start_events) eventfd_write(event, 1);
    eventfd_t count = 0;
    eventfd_read(cluster.end_event, &count);
    durations.push_back(ReadClock() - start);
  }
  std::ranges::sort(durations);
  fmt::print("pinned={} polls={}: layer p50 {:.2f} ms, p90 {:.2f} ms\n",
             cluster.shared->is_pinned.load(), cluster.shared->polls.load(),
             1e3 * ConvertToSeconds(durations[layer_count / 2]),
             1e3 * ConvertToSeconds(durations[layer_count * 9 / 10]));
}

void MeasureFloor(std::string_view shape, int token_count, int layer_count,
                  std::size_t record_bytes) {
  Require(record_bytes >= sizeof(FloorRecordHeader) && record_bytes <= kMaxWriteBytes,
          "record_bytes={} is outside [{}, {}]", record_bytes, sizeof(FloorRecordHeader),
          kMaxWriteBytes);
  FloorCluster cluster{MakeTorus(ParseShape(shape)), token_count, record_bytes};
  const int machine_count = cluster.topology.GetMachineCount();
  RaiseDescriptorLimit((kPortCount + 2) * machine_count + 64);
  cluster.trees.resize(machine_count);
  cluster.sockets.resize(cluster.topology.GetLinkIdCount(), -1);
  std::vector<std::vector<int>> distances;
  for (int machine = 0; machine < machine_count; ++machine) {
    distances.push_back(ComputeHopCounts(cluster.topology, machine));
    cluster.start_events.push_back(eventfd(0, 0));
    for (Port port = 0; port < kPortCount; port += 2) {
      const LinkId link = MakeLinkId(machine, port);
      if (!cluster.topology.HasLink(link)) continue;
      std::array<int, 2> ends{};
      CheckSystemCall(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), "create link={}", link);
      cluster.sockets[link] = ends[0];
      cluster.sockets[cluster.topology.GetReverseLink(link)] = ends[1];
    }
  }
  std::mt19937 random(std::random_device{}());
  int edge_count = 0;
  for (int token = 0; token < kTreeSetCount * token_count; ++token)
    edge_count += AddTree(cluster, distances, token % machine_count, random);
  fmt::print("{} record hops a layer\n", 2 * edge_count / kTreeSetCount);
  for (int machine = 0; machine < machine_count; ++machine) {
    if (CheckSystemCall(fork(), "start machine={}", machine) == 0) RunMachine(cluster, machine);
  }
  for (int setting = 0; setting < 8; ++setting) {
    cluster.shared->is_pinned = setting % 2 == 1;
    cluster.shared->polls = setting / 2 % 2 == 1;
    MeasureLayers(cluster, layer_count);
  }
}

}  // namespace
}  // namespace hulmesh

int main(int argument_count, char** arguments) {
  if (argument_count != 5) {
    fmt::print(stderr, "usage: hop_floor TORUS TOKEN_COUNT LAYER_COUNT RECORD_BYTES\n");
    return 2;
  }
  hulmesh::MeasureFloor(arguments[1], std::stoi(arguments[2]), std::stoi(arguments[3]),
                        std::stoul(arguments[4]));
}
