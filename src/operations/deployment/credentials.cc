#include "operations/deployment/credentials.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>
#include <sodium.h>

#include <algorithm>
#include <cctype>

#include "base/check.h"
#include "io/files.h"
#include "operations/deployment/library_pointer.h"

namespace hulmesh {
namespace {

constexpr int kValidityDays = 20 * 365;

using Key = LibraryPointer<EVP_PKEY, EVP_PKEY_free>;
using Certificate = LibraryPointer<X509, X509_free>;
using MemoryFile = LibraryPointer<BIO, BIO_free>;

void CheckOpenSsl(bool has_succeeded) {
  Require<Error>(has_succeeded, "cannot process a certificate: OpenSSL error {:#x}",
                 ERR_get_error());
}

Key GenerateKey() {
  Key key(EVP_EC_gen("P-256"));
  CheckOpenSsl(key != nullptr);
  return key;
}

Certificate StartCertificate(const std::string& name, const Key& key) {
  Certificate certificate(X509_new());
  X509* const raw = certificate.get();
  CheckOpenSsl(raw != nullptr && X509_set_version(raw, X509_VERSION_3) == 1 &&
               ASN1_INTEGER_set_uint64(X509_get_serialNumber(raw), DrawRandomBits() | 1U) == 1 &&
               // A day in the past allows for hosts whose clocks are behind.
               X509_time_adj_ex(X509_getm_notBefore(raw), -1, 0, nullptr) != nullptr &&
               X509_time_adj_ex(X509_getm_notAfter(raw), kValidityDays, 0, nullptr) != nullptr &&
               X509_NAME_add_entry_by_txt(X509_get_subject_name(raw), "O", MBSTRING_ASC,
                                          reinterpret_cast<const unsigned char*>(name.c_str()), -1,
                                          -1, 0) == 1 &&
               X509_set_pubkey(raw, key.get()) == 1);
  return certificate;
}

void AddExtension(const Certificate& certificate, int identifier, const std::string& value) {
  const LibraryPointer<X509_EXTENSION, X509_EXTENSION_free> extension(
      X509V3_EXT_conf_nid(nullptr, nullptr, identifier, value.c_str()));
  CheckOpenSsl(extension != nullptr && X509_add_ext(certificate.get(), extension.get(), -1) == 1);
}

void SignCertificate(const Certificate& certificate, const Certificate& issuer, const Key& key) {
  CheckOpenSsl(X509_set_issuer_name(certificate.get(), X509_get_subject_name(issuer.get())) == 1 &&
               X509_sign(certificate.get(), key.get(), EVP_sha256()) > 0);
}

// `names` is a list such as "IP:10.0.0.1,DNS:a".
Certificate CreateHostCertificate(const Key& key, const std::string& names,
                                  const Certificate& authority, const Key& authority_key) {
  Certificate certificate = StartCertificate("Hulmesh cluster", key);
  // A member issues its own at each start, at which the host's clock may still be far ahead.
  CheckOpenSsl(X509_set1_notBefore(certificate.get(), X509_get0_notBefore(authority.get())) == 1);
  AddExtension(certificate, NID_key_usage, "critical,digitalSignature");
  AddExtension(certificate, NID_ext_key_usage, "serverAuth,clientAuth");
  // etcd checks a peer's source address, which is 127.0.0.1 for any loopback destination.
  AddExtension(certificate, NID_subject_alt_name, "IP:127.0.0.1" + names);
  SignCertificate(certificate, authority, authority_key);
  return certificate;
}

template <typename Encoder>
std::string EncodePem(Encoder encoder) {
  const MemoryFile memory(BIO_new(BIO_s_mem()));
  CheckOpenSsl(memory != nullptr && encoder(memory.get()) == 1);
  char* text = nullptr;
  const auto size = static_cast<std::size_t>(BIO_get_mem_data(memory.get(), &text));
  return {text, size};
}

std::string FormatPem(const Certificate& certificate) {
  return EncodePem([&](BIO* output) { return PEM_write_bio_X509(output, certificate.get()); });
}

std::string FormatPem(const Key& key) {
  return EncodePem([&](BIO* output) {
    return PEM_write_bio_PrivateKey(output, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
}

template <typename Object, typename Decoder>
Object ReadPemFile(const std::filesystem::path& path, std::string_view kind, Decoder decoder) {
  const std::string text = ReadWholeFile(path);
  const MemoryFile memory(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
  Object object(decoder(memory.get(), nullptr, nullptr, nullptr));
  Require(object != nullptr, "{} is not a PEM {}", path.native(), kind);
  return object;
}

Certificate ReadCertificate(const std::filesystem::path& path) {
  return ReadPemFile<Certificate>(path, "certificate", PEM_read_bio_X509);
}

// Throws InvalidArgument unless it is the key of the certificate `certificate_name`.
Key ReadKey(const std::filesystem::path& directory, const char* name,
            const char* certificate_name) {
  Key key = ReadPemFile<Key>(directory / name, "key", PEM_read_bio_PrivateKey);
  const std::filesystem::path path = directory / certificate_name;
  Require(X509_check_private_key(ReadCertificate(path).get(), key.get()) == 1,
          "{} is not the key of {}; copy all files of one `hulmesh credentials` run", name,
          path.native());
  return key;
}

std::vector<std::filesystem::path> ListAcceptedDirectories(const std::filesystem::path& directory) {
  const std::filesystem::path alternate = GetAlternateDirectory(directory);
  std::error_code ignored;
  if (std::filesystem::exists(alternate, ignored)) return {directory, alternate};
  return {directory};
}

// Returns X509_V_OK, or the reason for which a TLS peer would reject the certificate now.
int VerifyCertificate(const Certificate& certificate, const Certificate& authority) {
  const LibraryPointer<X509_STORE, X509_STORE_free> store(X509_STORE_new());
  const LibraryPointer<X509_STORE_CTX, X509_STORE_CTX_free> context(X509_STORE_CTX_new());
  CheckOpenSsl(store && context && X509_STORE_add_cert(store.get(), authority.get()) == 1 &&
               X509_STORE_CTX_init(context.get(), store.get(), certificate.get(), nullptr) == 1 &&
               X509_verify_cert(context.get()) >= 0);
  return X509_STORE_CTX_get_error(context.get());
}

}  // namespace

void CreateCredentials(const std::filesystem::path& directory,
                       std::span<const std::string> host_ips) {
  const Key authority_key = GenerateKey();
  // An issuer is looked up by name, and two authorities are accepted during a rotation.
  const Certificate authority = StartCertificate(
      fmt::format("Hulmesh cluster authority {:016x}", DrawRandomBits()), authority_key);
  AddExtension(authority, NID_basic_constraints, "critical,CA:TRUE");
  AddExtension(authority, NID_key_usage, "critical,keyCertSign");
  SignCertificate(authority, authority, authority_key);

  std::string names;
  for (const std::string& ip : host_ips) names += ",IP:" + ip;
  const Key key = GenerateKey();

  CreatePrivateDirectory(directory);
  WritePrivateFile(directory / kAuthorityFileName, FormatPem(authority));
  WritePrivateFile(directory / kAuthorityKeyFileName, FormatPem(authority_key));
  WritePrivateFile(directory / kCertificateFileName,
                   FormatPem(CreateHostCertificate(key, names, authority, authority_key)));
  WritePrivateFile(directory / kKeyFileName, FormatPem(key));
  std::string secret(sizeof(LinkKey::secret), '\0');
  randombytes_buf(secret.data(), secret.size());
  WritePrivateFile(directory / kSecretFileName, secret);
}

void CopyCredentials(const std::filesystem::path& source,
                     const std::filesystem::path& destination) {
  CreatePrivateDirectory(destination);
  std::vector names = {kSecretFileName, kAuthorityFileName, kCertificateFileName, kKeyFileName};
  if (HasAuthorityKey(source)) names.push_back(kAuthorityKeyFileName);
  for (const char* name : names) WritePrivateFile(destination / name, ReadWholeFile(source / name));
}

void ValidateCredentials(const std::filesystem::path& directory,
                         std::span<const std::string> etcd_ips) {
  std::ignore = LoadLinkKey(directory);
  std::ignore = ReadKey(directory, kKeyFileName, kCertificateFileName);
  const std::filesystem::path path = directory / kCertificateFileName;
  const Certificate certificate = ReadCertificate(path);
  const int error = VerifyCertificate(certificate, ReadCertificate(directory / kAuthorityFileName));
  Require(error != X509_V_ERR_CERT_NOT_YET_VALID && error != X509_V_ERR_CERT_HAS_EXPIRED,
          "{}: {}; check this host's clock", path.native(), X509_verify_cert_error_string(error));
  Require(error == X509_V_OK,
          "{} is not the issuer of {} ({}); copy all files of one `hulmesh credentials` run",
          kAuthorityFileName, path.native(), X509_verify_cert_error_string(error));
  if (HasAuthorityKey(directory)) {
    std::ignore = ReadKey(directory, kAuthorityKeyFileName, kAuthorityFileName);
    return;
  }
  for (const std::string& ip : etcd_ips) {
    Require(X509_check_ip_asc(certificate.get(), ip.c_str(), 0) == 1,
            "{} is not valid for an etcd member at {}, and {} is absent; `hulmesh rotate` installs "
            "credentials that fit any address",
            path.native(), ip, kAuthorityKeyFileName);
  }
}

bool HasAuthorityKey(const std::filesystem::path& directory) {
  return std::filesystem::exists(directory / kAuthorityKeyFileName);
}

std::string IssueMemberCertificate(const std::filesystem::path& directory,
                                   std::span<const std::string> ips, const std::string& dns_name) {
  const Key key = ReadKey(directory, kKeyFileName, kCertificateFileName);
  std::string names = dns_name.empty() ? "" : ",DNS:" + dns_name;
  for (const std::string& ip : ips) names += ",IP:" + ip;
  const Certificate certificate =
      HasAuthorityKey(directory)
          ? CreateHostCertificate(key, names, ReadCertificate(directory / kAuthorityFileName),
                                  ReadKey(directory, kAuthorityKeyFileName, kAuthorityFileName))
          : ReadCertificate(directory / kCertificateFileName);
  return FormatPem(certificate) + FormatPem(key);
}

// Each link handshake calls this, so it does not parse the certificate, which takes 1 ms.
LinkKey LoadLinkKey(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kSecretFileName;
  const std::string secret = ReadWholeFile(path);
  LinkKey key;
  Require<CorruptData>(secret.size() == key.secret.size(), "{} has {} bytes, expected {}",
                       path.native(), secret.size(), key.secret.size());
  std::ranges::copy(secret, key.secret.begin());
  std::string authority = ReadWholeFile(directory / kAuthorityFileName);
  std::erase_if(authority, [](unsigned char character) { return std::isspace(character) != 0; });
  crypto_hash_sha256(key.authority.data(), reinterpret_cast<const unsigned char*>(authority.data()),
                     authority.size());
  return key;
}

std::string LinkKey::GetFingerprint() const {
  std::array<std::uint8_t, crypto_auth_BYTES> digest{};
  crypto_auth(digest.data(), authority.data(), authority.size(), secret.data());
  return fmt::format("{:02x}", fmt::join(std::span(digest).first(8), ""));
}

std::filesystem::path GetAlternateDirectory(const std::filesystem::path& directory) {
  return directory.string() + ".alternate";
}

std::vector<LinkKey> LoadAcceptedLinkKeys(const std::filesystem::path& directory) {
  std::vector<LinkKey> keys;
  for (const auto& accepted : ListAcceptedDirectories(directory)) {
    keys.push_back(LoadLinkKey(accepted));
  }
  return keys;
}

std::string ReadAcceptedAuthorities(const std::filesystem::path& directory) {
  std::string text;
  for (const auto& accepted : ListAcceptedDirectories(directory)) {
    text += FormatPem(ReadCertificate(accepted / kAuthorityFileName));
  }
  return text;
}

void AddAcceptedAuthorities(const std::filesystem::path& directory, SSL_CTX& context) {
  for (const auto& accepted : ListAcceptedDirectories(directory)) {
    const std::filesystem::path path = accepted / kAuthorityFileName;
    Require<IoError>(SSL_CTX_load_verify_file(&context, path.c_str()) == 1, "cannot load {}",
                     path.native());
  }
}

std::uint64_t DrawRandomBits() {
  Require<Error>(sodium_init() >= 0, "cannot initialize libsodium");
  std::uint64_t bits = 0;
  randombytes_buf(&bits, sizeof(bits));
  return bits;
}

}  // namespace hulmesh
