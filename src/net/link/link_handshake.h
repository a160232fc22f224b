#pragma once

#include <array>
#include <optional>

#include "base/serialization.h"
#include "operations/deployment/credentials.h"
#include "protocol/wire_sizes.h"
#include "topology/topology.h"

namespace hulmesh {

// What both ends of a link must have in common.
struct ClusterIdentity {
  std::vector<LinkKey> keys{1};  // A dialer uses the first, and an acceptor the dialer's.
  // Per port: a digest of the cluster's settings and of the link's two addresses.
  std::array<std::uint64_t, kPortCount> link_digests{};
  std::uint32_t protocol_version = kLinkProtocolVersion;
  std::uint64_t deployment_id = 0;  // Of ComputeDeploymentId. Only a probe gets it.
};

// Names one of the connections that a dialer opens together for one link.
struct BundleMember {
  std::uint64_t bundle_id = 0;  // Random.
  std::uint8_t index = 0;       // 0 for the node, and from 1 for its planes.
};

// Mutual challenge-response authentication of a new connection, without I/O:
//
//   dialer -> acceptor   greeting (link, bundle member and nonce)
//   acceptor -> dialer   greeting (link and nonce), proof
//   dialer -> acceptor   proof
//
// A proof is an HMAC, under the secret, of its role and both greetings. The greetings of a direct
// connection, which carries one request over the management network, name the acceptor instead of a
// link.
class LinkHandshake {
 public:
  // With a `dialed_port`, this end is the dialer. The references must outlive the object.
  LinkHandshake(const ClusterIdentity& identity, const Topology& topology, MachineId machine,
                std::optional<Port> dialed_port, BundleMember member = {});
  [[nodiscard]] static LinkHandshake MakeDirectDialer(const ClusterIdentity& identity,
                                                      const Topology& topology, MachineId acceptor);

  // Consumes whole messages of the handshake and returns their size. Throws Error with the reason
  // if the peer is rejected; the output should still be sent, so that the peer learns it too.
  [[nodiscard]] std::size_t HandleBytes(ByteView bytes);
  [[nodiscard]] Bytes TakeOutput() { return std::exchange(output_, {}); }

  [[nodiscard]] bool IsComplete() const { return stage_ == Stage::kComplete; }
  // Known to the acceptor after the greeting, and authenticated only once IsComplete.
  [[nodiscard]] std::optional<Port> GetPort() const { return port_; }
  [[nodiscard]] const BundleMember& GetBundleMember() const { return member_; }  // Likewise.
  [[nodiscard]] bool IsDirect() const { return is_direct_; }
  [[nodiscard]] bool IsProbe() const { return is_probe_; }  // Its rejection is no error.
  // Nonzero and equal at both ends. Requires IsComplete.
  [[nodiscard]] std::uint32_t GetSession() const;
  // Returns the value by which a greeting names `key`.
  [[nodiscard]] static std::uint64_t ComputeClusterId(const LinkKey& key);

 private:
  enum class Stage : std::uint8_t { kGreeting, kProof, kComplete };
  enum class Purpose : std::uint8_t { kDialerProof, kAcceptorProof, kClusterId, kSession };
  using Digest = std::array<std::uint8_t, 32>;

  [[nodiscard]] Digest ComputeDigest(Purpose purpose) const {
    return ComputeDigest(Encode(purpose, transcript_), identity_->keys[key_index_]);
  }
  [[nodiscard]] static Digest ComputeDigest(ByteView message, const LinkKey& key);
  void SendGreeting();
  void SendProof();
  void HandleGreeting(ByteView bytes);
  void HandleProof(ByteView bytes);

  const ClusterIdentity* identity_;
  const Topology* topology_;
  MachineId machine_;  // In a direct connection, the acceptor.
  std::optional<Port> port_;
  BundleMember member_;
  bool is_dialer_;
  bool is_direct_ = false;
  bool is_probe_ = false;
  std::size_t key_index_ = 0;
  Stage stage_ = Stage::kGreeting;
  Bytes transcript_;  // The dialer's greeting, then the acceptor's.
  Bytes output_;
};

// Returns a greeting for no link. A node answers it with its own, and closes the connection.
[[nodiscard]] Bytes MakeProbeGreeting(const LinkKey& key);
// Returns whether `reply`, which has the size of the probe, is from a node with one of `keys`.
[[nodiscard]] bool IsGreetingOfCluster(ByteView reply, std::span<const LinkKey> keys);
// Returns the node's ClusterIdentity::deployment_id from such a reply, or 0 for an earlier version.
[[nodiscard]] std::uint64_t ParseGreetingDeploymentId(ByteView reply);
// Returns the node's ClusterIdentity::link_digests of port 0, from such a reply.
[[nodiscard]] std::uint64_t ParseGreetingDigest(ByteView reply);

// Of the two ends of a link, exactly one dials.
[[nodiscard]] inline bool IsDialedLink(const Topology& topology, LinkId link) {
  return topology.HasLink(link) && link < topology.GetReverseLink(link);
}

}  // namespace hulmesh
