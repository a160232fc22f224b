#pragma once

#include <array>
#include <filesystem>
#include <span>
#include <string>

#include "base/types.h"

// A credentials directory holds the secret that authenticates links, and the certificates of the
// mutual TLS to and within etcd. All hosts of a cluster have the same files.
namespace hulmesh {

inline constexpr const char* kSecretFileName = "link_secret";
inline constexpr const char* kAuthorityFileName = "authority.crt";
inline constexpr const char* kCertificateFileName = "cluster.crt";
inline constexpr const char* kKeyFileName = "cluster.key";

using ClusterSecret = std::array<std::uint8_t, 32>;
using AuthorityFingerprint = std::array<std::uint8_t, 32>;

// Writes new credentials, valid for `host_ips`, with mode 0600. The authority's key is discarded.
void CreateCredentials(const std::filesystem::path& directory,
                       std::span<const std::string> host_ips);
void CopyCredentials(const std::filesystem::path& source, const std::filesystem::path& destination);
// Throws InvalidArgument unless the key, the certificate and the authority belong together, and the
// certificate is valid now for all of `host_ips`.
void ValidateCredentials(const std::filesystem::path& directory,
                         std::span<const std::string> host_ips);
[[nodiscard]] ClusterSecret LoadClusterSecret(const std::filesystem::path& directory);
[[nodiscard]] AuthorityFingerprint LoadAuthorityFingerprint(const std::filesystem::path& directory);

// Returns a value from the operating system's generator.
[[nodiscard]] std::uint64_t DrawRandomBits();

}  // namespace hulmesh
