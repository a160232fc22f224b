#pragma once

#include <array>
#include <functional>
#include <list>
#include <memory>
#include <vector>

#include "io/buffered_socket.h"
#include "io/warning_limiter.h"
#include "net/link/link_handshake.h"
#include "net/link/listener.h"
#include "operations/deployment/deployment.h"

namespace hulmesh {

inline constexpr Duration kHandshakeTimeout = std::chrono::seconds(3);

// Connects to the node of this host that has `address`. Returns a closed descriptor if none
// listens. Throws IoError if another user's process does.
[[nodiscard]] FileDescriptor ConnectToLocalNode(const TcpAddress& address,
                                                const ClusterConfig& config);

// True if no node of this host has `address`. A paused one still has it.
[[nodiscard]] bool IsLocalNodeAbsent(const TcpAddress& address);

// Returns the ClusterIdentity::link_digests of a port with `addresses`.
[[nodiscard]] std::uint64_t ComputeLinkDigest(const ClusterConfig& config,
                                              const std::optional<LinkAddresses>& addresses);

inline constexpr std::uint64_t kSingleHostDeploymentId = 2;  // It keeps no id of its etcd.
// Returns a value that tells a cluster of several hosts from each other one with its credentials,
// or 0 until this host knows the id of its etcd.
[[nodiscard]] std::uint64_t ComputeDeploymentId(const Deployment& deployment);

struct AuthenticatedConnection {
  Port port = 0;
  std::uint32_t session = 0;
  BufferedSocket socket;
  bool is_direct = false;  // It belongs to no link, and is for the DirectServer.
  std::vector<BufferedSocket> plane_sockets;
};

enum class LinkDemand : std::uint8_t {
  kNone,     // The link is connected. The peer may still replace the connection.
  kConnect,  // The link has no connection.
  kRefuse,   // The link is cut, so no handshake may succeed.
};

// Dials and accepts the connections of one machine, and authenticates them. A link has a bundle of
// connections, one for the node and one for each plane, which succeeds or fails as a whole.
class LinkConnector {
 public:
  using Demands = std::array<LinkDemand, kPortCount>;
  // Called for each handshake, so that a rotation of the credentials needs no restart.
  using KeyLoader = std::function<std::vector<LinkKey>()>;

  // `config` must outlive the object. Throws IoError if the machine's port is in use.
  LinkConnector(const ClusterConfig& config, const Deployment& deployment, KeyLoader load_keys,
                MachineId machine);

  // Takes the addresses after a neighbor's host has been replaced.
  void SetDeployment(const Deployment& deployment);

  void AddTo(PollSet& poll_set) const;
  [[nodiscard]] Time GetNextDeadline(const Demands& demands) const;
  // Advances all handshakes and returns the bundles and direct connections that are complete.
  [[nodiscard]] std::vector<AuthenticatedConnection> HandleEvents(const PollSet& poll_set,
                                                                  const Demands& demands, Time now);

 private:
  struct Attempt {
    BufferedSocket socket;
    std::unique_ptr<const ClusterIdentity> identity;
    LinkHandshake handshake;
    std::optional<Port> dialed_port;
    Time start_time;
    bool has_ended = false;  // It has failed, or its socket has been taken.

    [[nodiscard]] Time GetDeadline() const;
  };
  struct Dialer {
    bool is_active = false;
    Time retry_time{};
    Duration backoff{};
  };

  [[nodiscard]] bool NeedsDial(Port port, const Demands& demands) const;
  void StartAttempt(FileDescriptor descriptor, std::optional<Port> dialed_port, BundleMember member,
                    Time now);
  void Dial(Port port, Time now);
  void DialMember(Port port, BundleMember member, Time now);
  // Replaces the connections that are not established in time, if others of their bundle are.
  void RedialLateMembers(Time now);
  void AcceptConnections(Listener& listener, const PollSet& poll_set, Time now);
  // Returns false if the attempt has failed.
  bool AdvanceAttempt(Attempt& attempt, const PollSet& poll_set, const Demands& demands, Time now);
  // Removes the attempts of the bundle that `first` begins, and returns it, if all are complete.
  [[nodiscard]] std::optional<AuthenticatedConnection> TakeBundle(Attempt& first);
  void FailDial(Port port, Time attempt_time);
  void LogFailure(const Error& error, Time now);
  void ScheduleRedial(Port port, bool has_succeeded, Time attempt_time);

  const ClusterConfig& config_;
  PortAddresses addresses_;
  const bool is_wired_;
  const KeyLoader load_keys_;
  const std::uint64_t config_digest_;
  std::array<std::uint64_t, kPortCount> link_digests_{};
  std::uint64_t deployment_id_ = 0;
  MachineId machine_;
  std::vector<Listener> tcp_listeners_;
  Listener local_listener_;
  std::list<Attempt> attempts_;  // Oldest first.
  std::array<Dialer, kPortCount> dialers_;
  WarningLimiter warning_limiter_;
};

}  // namespace hulmesh
