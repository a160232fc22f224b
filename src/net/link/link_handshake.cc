#include "net/link/link_handshake.h"

#include <sodium.h>

#include <algorithm>
#include <limits>

namespace hulmesh {
namespace {

constexpr std::uint64_t kMagic = 0x004853454D4C5548;  // "HULMESH".
constexpr LinkId kProbeLink = std::numeric_limits<LinkId>::max();
constexpr LinkId kDirectLink = kProbeLink - 1;
// The high byte of a dialer's link is BundleMember::index.
constexpr unsigned kMemberIndexShift = 24;

// Every protocol version must keep this layout, so that a mismatch can be reported.
struct Greeting {
  std::uint64_t magic = kMagic;
  std::uint32_t protocol_version = 0;
  LinkId link = 0;  // The sender's direction.
  std::uint64_t cluster_id = 0;
  std::uint64_t link_digest = 0;
  // A dialer's begins with BundleMember::bundle_id. The reply to a probe, which precedes no proof,
  // has kMagic and ClusterIdentity::deployment_id since version 0.6.0.
  std::array<std::uint64_t, 2> nonce{};
  HULMESH_FIELDS(magic, protocol_version, link, cluster_id, link_digest, nonce)
};
constexpr std::size_t kGreetingBytes = 48;
static_assert(sizeof(Greeting) == kGreetingBytes);

}  // namespace

LinkHandshake::LinkHandshake(const ClusterIdentity& identity, const Topology& topology,
                             MachineId machine, std::optional<Port> dialed_port,
                             BundleMember member)
    : identity_(&identity),
      topology_(&topology),
      machine_(machine),
      port_(dialed_port),
      member_(member),
      is_dialer_(dialed_port.has_value()) {
  if (is_dialer_) SendGreeting();
}

LinkHandshake LinkHandshake::MakeDirectDialer(const ClusterIdentity& identity,
                                              const Topology& topology, MachineId acceptor) {
  LinkHandshake handshake(identity, topology, acceptor, std::nullopt);
  handshake.is_dialer_ = handshake.is_direct_ = true;
  handshake.SendGreeting();
  return handshake;
}

std::size_t LinkHandshake::HandleBytes(ByteView bytes) {
  std::size_t offset = 0;
  if (stage_ == Stage::kGreeting && bytes.size() >= kGreetingBytes) {
    HandleGreeting(bytes.first(kGreetingBytes));
    offset = kGreetingBytes;
  }
  if (stage_ == Stage::kProof && bytes.size() >= offset + sizeof(Digest)) {
    HandleProof(bytes.subspan(offset, sizeof(Digest)));
    offset += sizeof(Digest);
  }
  return offset;
}

std::uint32_t LinkHandshake::GetSession() const {
  return LoadUnaligned<std::uint32_t>(ComputeDigest(Purpose::kSession).data()) | 1U;
}

LinkHandshake::Digest LinkHandshake::ComputeDigest(ByteView message, const LinkKey& key) {
  Digest digest{};
  crypto_auth(digest.data(), message.data(), message.size(), key.secret.data());
  return digest;
}

std::uint64_t LinkHandshake::ComputeClusterId(const LinkKey& key) {
  return LoadUnaligned<std::uint64_t>(
      ComputeDigest(Encode(Purpose::kClusterId, key.authority), key).data());
}

void LinkHandshake::SendGreeting() {
  Greeting greeting{
      .protocol_version = identity_->protocol_version,
      .link = is_direct_ ? kDirectLink : MakeLinkId(machine_, port_.value_or(0)),
      .cluster_id = ComputeClusterId(identity_->keys[key_index_]),
      .link_digest = is_direct_ ? machine_ : identity_->link_digests[port_.value_or(0)],
      .nonce = {DrawRandomBits(), DrawRandomBits()}};
  if (is_dialer_ && !is_direct_) {
    greeting.link |= LinkId{member_.index} << kMemberIndexShift;
    greeting.nonce[0] = member_.bundle_id;
  }
  if (is_probe_) greeting.nonce = {kMagic, identity_->deployment_id};
  Writer(transcript_).Write(greeting);
  Writer(output_).Write(greeting);
}

void LinkHandshake::SendProof() {
  Writer(output_).Write(
      ComputeDigest(is_dialer_ ? Purpose::kDialerProof : Purpose::kAcceptorProof));
}

void LinkHandshake::HandleGreeting(ByteView bytes) {
  auto greeting = Decode<Greeting>(bytes);
  Require<Error>(greeting.magic == kMagic, "the peer is not a Hulmesh node");
  if (!is_dialer_ && greeting.link < kDirectLink) {
    member_ = {greeting.nonce[0], static_cast<std::uint8_t>(greeting.link >> kMemberIndexShift)};
    greeting.link %= LinkId{1} << kMemberIndexShift;
  }
  transcript_.insert(transcript_.end(), bytes.begin(), bytes.end());
  const bool is_known_link = greeting.link < static_cast<LinkId>(topology_->GetLinkIdCount());
  const Endpoint target = is_known_link ? topology_->GetEndpoint(greeting.link) : Endpoint{};
  if (!is_dialer_) {
    is_direct_ = greeting.link == kDirectLink;
    is_probe_ = greeting.link == kProbeLink;
    if (target.machine == machine_ && IsDialedLink(*topology_, greeting.link)) port_ = target.port;
    for (std::size_t index = 0; index < identity_->keys.size(); ++index) {
      if (ComputeClusterId(identity_->keys[index]) == greeting.cluster_id) key_index_ = index;
    }
    SendGreeting();
  }
  Require<Error>(greeting.link != kProbeLink,
                 "the peer only checks which node runs at this address");
  Require<Error>(greeting.protocol_version == identity_->protocol_version,
                 "the peer has protocol version {}, and this node has version {}",
                 greeting.protocol_version, identity_->protocol_version);
  const LinkKey& key = identity_->keys[key_index_];
  Require<Error>(greeting.cluster_id == ComputeClusterId(key),
                 "the peer belongs to cluster {:016x}, and this node to cluster {:016x}: their "
                 "credentials differ",
                 greeting.cluster_id, ComputeClusterId(key));
  if (is_direct_) {
    Require<Error>(greeting.link == kDirectLink && greeting.link_digest == machine_,
                   "the peer has a direct connection to machine {}, and this end to machine {}",
                   greeting.link_digest, machine_);
  } else {
    Require<Error>(
        target.machine == machine_ && target.port == port_,
        "the peer is port {} of machine {}, which is not wired to this end in this node's "
        "topology",
        greeting.link % kPortCount, greeting.link / kPortCount);
    Require<Error>(
        greeting.link_digest == identity_->link_digests[target.port],
        "machine {} was started with other cluster flags or another host file, or one of "
        "the two hosts has a new address that the other does not know yet",
        greeting.link / kPortCount);
  }
  if (!is_dialer_) SendProof();
  stage_ = Stage::kProof;
}

void LinkHandshake::HandleProof(ByteView bytes) {
  const Digest expected =
      ComputeDigest(is_dialer_ ? Purpose::kAcceptorProof : Purpose::kDialerProof);
  Require<Error>(crypto_verify_32(expected.data(), bytes.data()) == 0,
                 "the peer does not hold the cluster's secret");
  if (is_dialer_) SendProof();
  stage_ = Stage::kComplete;
}

Bytes MakeProbeGreeting(const LinkKey& key) {
  return Encode(Greeting{.protocol_version = kLinkProtocolVersion,
                         .link = kProbeLink,
                         .cluster_id = LinkHandshake::ComputeClusterId(key)});
}

bool IsGreetingOfCluster(ByteView reply, std::span<const LinkKey> keys) {
  const auto greeting = Decode<Greeting>(reply);
  return greeting.link != kProbeLink && std::ranges::any_of(keys, [&](const LinkKey& key) {
           return greeting.cluster_id == LinkHandshake::ComputeClusterId(key);
         });
}

std::uint64_t ParseGreetingDeploymentId(ByteView reply) {
  const auto [magic, deployment_id] = Decode<Greeting>(reply).nonce;
  return magic == kMagic ? deployment_id : 0;
}

std::uint64_t ParseGreetingDigest(ByteView reply) { return Decode<Greeting>(reply).link_digest; }

}  // namespace hulmesh
