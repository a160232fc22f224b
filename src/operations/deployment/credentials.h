#pragma once

#include <openssl/types.h>

#include <array>
#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "base/types.h"

// A credentials directory holds the secret that authenticates links, and the certificates of the
// mutual TLS to and within etcd. All hosts of a cluster have the same files. During a rotation, a
// host also accepts the credentials in the alternate directory, but never presents them.
namespace hulmesh {

inline constexpr const char* kSecretFileName = "link_secret";
inline constexpr const char* kAuthorityFileName = "authority.crt";
inline constexpr const char* kAuthorityKeyFileName = "authority.key";  // Absent before 0.3.0.
inline constexpr const char* kCertificateFileName = "cluster.crt";
inline constexpr const char* kKeyFileName = "cluster.key";
inline constexpr const char* kDashboardTokenFileName = "dashboard.token";  // Of one host.

// What the two ends of a link must have in common.
struct LinkKey {
  std::array<std::uint8_t, 32> secret{};
  // A hash of the authority. A machine with another one could not reach etcd as the root.
  std::array<std::uint8_t, 32> authority{};
  bool operator==(const LinkKey&) const = default;

  // Returns 16 hexadecimal digits that identify the credentials and reveal nothing of the secret.
  [[nodiscard]] std::string GetFingerprint() const;
};

// Writes new credentials with mode 0600. The certificate names `host_ips`.
void CreateCredentials(const std::filesystem::path& directory,
                       std::span<const std::string> host_ips);
void CopyCredentials(const std::filesystem::path& source, const std::filesystem::path& destination);
// Throws InvalidArgument unless the files belong together, are valid now, and let an etcd member
// run on each of `etcd_ips`.
void ValidateCredentials(const std::filesystem::path& directory,
                         std::span<const std::string> etcd_ips);
[[nodiscard]] bool HasAuthorityKey(const std::filesystem::path& directory);
// Returns a certificate and its key, in PEM, for an etcd member. `dns_name` may be empty. Without
// the authority's key, it returns the cluster's certificate.
[[nodiscard]] std::string IssueMemberCertificate(const std::filesystem::path& directory,
                                                 std::span<const std::string> ips,
                                                 const std::string& dns_name);
[[nodiscard]] LinkKey LoadLinkKey(const std::filesystem::path& directory);

[[nodiscard]] std::filesystem::path GetAlternateDirectory(const std::filesystem::path& directory);
// These three take `directory` first, and then its alternate directory if that exists.
[[nodiscard]] std::vector<LinkKey> LoadAcceptedLinkKeys(const std::filesystem::path& directory);
[[nodiscard]] std::string ReadAcceptedAuthorities(const std::filesystem::path& directory);
void AddAcceptedAuthorities(const std::filesystem::path& directory, SSL_CTX& context);

// Returns a value from the operating system's generator.
[[nodiscard]] std::uint64_t DrawRandomBits();

}  // namespace hulmesh
