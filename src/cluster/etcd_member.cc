#include "cluster/etcd_member.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <nlohmann/json.hpp>
#include <sstream>
#include <thread>

#include "base/check.h"
#include "cluster/process.h"
#include "deployment/credentials.h"
#include "deployment/deployment.h"
#include "etcd/etcd_connection.h"
#include "io/clock.h"
#include "io/files.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;

constexpr Duration kReplacementTimeout = 120s;
// Marks a member that has never run from this directory.
constexpr const char* kNewMemberFileName = "is_new";

std::filesystem::path GetDataPath(const StateDirectory& state_directory, int member) {
  return state_directory.GetEtcdDirectory(member) / "data";
}

// etcd builds its first log in another directory, which then replaces this one.
std::filesystem::path GetLogDirectory(const StateDirectory& state_directory, int member) {
  return GetDataPath(state_directory, member) / "member/wal";
}

void CreateLogDirectory(const StateDirectory& state_directory, int member) {
  const std::filesystem::path directory = GetLogDirectory(state_directory, member);
  CreatePrivateDirectory(GetDataPath(state_directory, member));
  CreatePrivateDirectory(directory.parent_path());
  CreatePrivateDirectory(directory);
}

// Returns whether the member has never had a log. The marker moves into the log's directory, so it
// outlasts a failed start, and disappears when etcd creates the log or the data is deleted.
bool CheckFirstStart(const StateDirectory& state_directory, int member) {
  const std::filesystem::path prepared_path =
      state_directory.GetEtcdDirectory(member) / kNewMemberFileName;
  const std::filesystem::path path = GetLogDirectory(state_directory, member) / kNewMemberFileName;
  if (std::filesystem::exists(prepared_path)) {
    CreateLogDirectory(state_directory, member);
    std::filesystem::rename(prepared_path, path);
  }
  return std::filesystem::exists(path);
}

std::string MakeUrl(const TcpAddress& address) { return "https://" + address.ToString(); }

// Returns the entry of the member list with `peer_url`, or an empty object.
json FindMemberEntry(EtcdConnection& connection, const std::string& peer_url) {
  const json response = connection.Post("/v3/cluster/member/list", "{}");
  for (const json& entry : response.at("members")) {
    if (entry.at("peerURLs").at(0) == peer_url) return entry;
  }
  return json::object();
}

// A member publishes its client URL when it first joins.
bool HasJoined(const json& entry) { return entry.contains("clientURLs"); }

// Detects a host that was replaced: its directory is new, but the other hosts know its member.
bool HasJoinedFromOtherDirectory(const StateDirectory& state_directory,
                                 const Deployment& deployment, int member) {
  for (int other = 0; other < kEtcdMemberCount; ++other) {
    if (deployment.IsLocalEtcdMember(other)) continue;
    EtcdConnection connection(deployment.GetEtcdClientAddress(other),
                              state_directory.GetCredentialsDirectory());
    try {
      return HasJoined(FindMemberEntry(connection, MakeUrl(deployment.GetEtcdPeerAddress(member))));
    } catch (const IoError&) {
      // The members of a new cluster do not answer before they have a quorum.
    }
  }
  return false;
}

void ReplaceMember(const StateDirectory& state_directory, const Deployment& deployment,
                   int member) {
  const std::string peer_url = MakeUrl(deployment.GetEtcdPeerAddress(member));
  const Time deadline = ReadClock() + kReplacementTimeout;
  for (int attempt = 0;; ++attempt) {
    const int other = (member + 1 + attempt % (kEtcdMemberCount - 1)) % kEtcdMemberCount;
    EtcdConnection connection(deployment.GetEtcdClientAddress(other),
                              state_directory.GetCredentialsDirectory());
    try {
      const json entry = FindMemberEntry(connection, peer_url);
      if (!entry.empty()) {
        connection.Post("/v3/cluster/member/remove", json{{"ID", entry.at("ID")}}.dump());
      }
      connection.Post("/v3/cluster/member/add", json{{"peerURLs", {peer_url}}}.dump());
      return;
    } catch (const IoError& error) {
      // etcd refuses to add a member until the others have been connected for 5 s.
      Require<Error>(ReadClock() < deadline,
                     "etcd member {} has no data and cannot rejoin without the other two: {}",
                     member, error.what());
    }
    std::this_thread::sleep_for(200ms);
  }
}

std::vector<std::string> MakeArguments(const StateDirectory& state_directory,
                                       const Deployment& deployment, int member, bool is_new) {
  std::vector<std::string> peers;
  for (int index = 0; index < kEtcdMemberCount; ++index) {
    peers.push_back(
        fmt::format("member{}={}", index, MakeUrl(deployment.GetEtcdPeerAddress(index))));
  }
  const std::string client_url = MakeUrl(deployment.GetEtcdClientAddress(member));
  const std::string peer_url = MakeUrl(deployment.GetEtcdPeerAddress(member));
  std::vector<std::string> arguments = {
      std::filesystem::absolute(FindEtcdProgram()), fmt::format("--name=member{}", member),
      "--data-dir=" + GetDataPath(state_directory, member).string(),
      fmt::format("--listen-client-urls={},unix://{}", client_url,
                  state_directory.GetEtcdSocketPath(member).filename().native()),
      "--advertise-client-urls=" + client_url, "--listen-peer-urls=" + peer_url,
      "--initial-advertise-peer-urls=" + peer_url,
      fmt::format("--initial-cluster={}", fmt::join(peers, ",")),
      fmt::format("--initial-cluster-state={}", is_new ? "new" : "existing"), "--pre-vote=true",
      // Without compaction the database reaches its quota, and then all writes fail.
      "--auto-compaction-mode=periodic", "--auto-compaction-retention=1m", "--snapshot-count=5000",
      "--max-txn-ops=4096", "--max-request-bytes=10485760",
      "--logger=zap",  // At the level "warn", etcd logs a line for each request to its gateway.
      "--log-level=error"};
  const std::filesystem::path credentials = state_directory.GetCredentialsDirectory();
  for (const std::string prefix : {"--", "--peer-"}) {
    arguments.push_back(prefix + "client-cert-auth=true");
    arguments.push_back(prefix + "trusted-ca-file=" + (credentials / kAuthorityFileName).string());
    arguments.push_back(prefix + "cert-file=" + (credentials / kCertificateFileName).string());
    arguments.push_back(prefix + "key-file=" + (credentials / kKeyFileName).string());
  }
  return arguments;
}

}  // namespace

std::filesystem::path FindEtcdProgram() {
  const char* const search_path = std::getenv("PATH");
  std::istringstream directories(search_path != nullptr ? search_path : "/usr/bin");
  for (std::string directory; std::getline(directories, directory, ':');) {
    std::filesystem::path path = std::filesystem::path(directory) / "etcd";
    if (access(path.c_str(), X_OK) == 0 && std::filesystem::is_regular_file(path)) return path;
  }
  throw Error("etcd is not in $PATH; on Debian, install the package etcd-server");
}

void PrepareEtcdMember(const StateDirectory& state_directory, int member) {
  CreatePrivateDirectory(state_directory.GetEtcdRoot());
  CreatePrivateDirectory(state_directory.GetEtcdDirectory(member));
  WritePrivateFile(state_directory.GetEtcdDirectory(member) / kNewMemberFileName, "");
  SyncDirectory(state_directory.GetEtcdRoot());
}

bool HasEtcdData(const StateDirectory& state_directory, int member) {
  std::error_code ignored;
  return std::ranges::any_of(
      std::filesystem::directory_iterator(GetLogDirectory(state_directory, member), ignored),
      [](const auto& entry) { return entry.path().extension() == ".wal"; });
}

void WipeEtcdMember(const StateDirectory& state_directory, int member) {
  std::filesystem::remove_all(GetDataPath(state_directory, member));
}

void RunEtcdMember(const StateDirectory& state_directory, int member) {
  const Deployment deployment = LoadDeployment(state_directory);
  Require(member >= 0 && member < kEtcdMemberCount && deployment.IsLocalEtcdMember(member),
          "etcd member {} does not belong to this host", member);
  ClaimPidFile(state_directory.GetEtcdPidPath(member));
  std::ignore = std::signal(SIGPIPE, SIG_IGN);

  const std::filesystem::path directory = state_directory.GetEtcdDirectory(member);
  const bool is_new = CheckFirstStart(state_directory, member) &&
                      !HasJoinedFromOtherDirectory(state_directory, deployment, member);
  if (!is_new && !HasEtcdData(state_directory, member)) {
    WipeEtcdMember(state_directory, member);
    ReplaceMember(state_directory, deployment, member);
    CreateLogDirectory(state_directory, member);
  }
  SyncDirectoryAndAncestors(GetLogDirectory(state_directory, member));

  // ETCD_* and proxy variables would change or break the member, so it inherits none.
  const std::vector<std::string> environment = {"GOMAXPROCS=2"};
  const std::vector<std::string> arguments =
      MakeArguments(state_directory, deployment, member, is_new);
  // etcd creates its socket in the working directory, which only the cluster's owner can enter.
  std::filesystem::remove(state_directory.GetEtcdSocketPath(member));
  std::filesystem::current_path(directory);
  execve(arguments.front().c_str(), MakeArgumentArray(arguments).data(),
         MakeArgumentArray(environment).data());
  ThrowSystemError(errno, "run " + arguments.front());
}

}  // namespace hulmesh
