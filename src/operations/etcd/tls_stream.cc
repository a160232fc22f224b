#include "operations/etcd/tls_stream.h"

#include <openssl/err.h>

#include <array>
#include <system_error>

#include "base/check.h"
#include "operations/deployment/credentials.h"

namespace hulmesh {
namespace {

constexpr std::array<std::uint8_t, 3> kApplicationProtocols = {2, 'h', '2'};

LibraryPointer<SSL_CTX, SSL_CTX_free> CreateContext(const std::filesystem::path& directory) {
  LibraryPointer<SSL_CTX, SSL_CTX_free> context(SSL_CTX_new(TLS_client_method()));
  Require<IoError>(
      context &&
          SSL_CTX_use_certificate_file(context.get(), (directory / kCertificateFileName).c_str(),
                                       SSL_FILETYPE_PEM) == 1 &&
          SSL_CTX_use_PrivateKey_file(context.get(), (directory / kKeyFileName).c_str(),
                                      SSL_FILETYPE_PEM) == 1,
      "cannot load the certificates and the key in {}", directory.native());
  AddAcceptedAuthorities(directory, *context);
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER, nullptr);
  SSL_CTX_set_mode(context.get(),
                   SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER);
  SSL_CTX_set_read_ahead(context.get(), 1);
  return context;
}

}  // namespace

TlsStream::TlsStream(const TcpAddress& address, const std::filesystem::path& credentials_directory)
    : ByteStream(ConnectToTcpSocket(address)),
      session_(SSL_new(CreateContext(credentials_directory).get())) {
  // Unlike the others, SSL_set_alpn_protos returns 0 on success.
  Require<IoError>(
      session_ && SSL_set_fd(session_.get(), GetDescriptor().Get()) == 1 &&
          X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(session_.get()), address.ip.c_str()) == 1 &&
          SSL_set_alpn_protos(session_.get(), kApplicationProtocols.data(),
                              kApplicationProtocols.size()) == 0,
      "cannot create a TLS session: OpenSSL error {:#x}", ERR_get_error());
  SSL_set_connect_state(session_.get());
}

std::size_t TlsStream::Read(std::span<std::uint8_t> output) {
  ERR_clear_error();
  return CheckTransfer(SSL_read(session_.get(), output.data(), static_cast<int>(output.size())));
}

std::size_t TlsStream::Write(ByteView bytes) {
  ERR_clear_error();
  return CheckTransfer(SSL_write(session_.get(), bytes.data(), static_cast<int>(bytes.size())));
}

std::size_t TlsStream::CheckTransfer(int result) {
  const int error_number = errno;
  is_established_ |= SSL_is_init_finished(session_.get()) == 1;
  if (result > 0) return result;
  const int error = SSL_get_error(session_.get(), result);
  if (error == SSL_ERROR_WANT_READ || error == SSL_ERROR_WANT_WRITE) return 0;
  if (error == SSL_ERROR_SYSCALL) throw IoError(std::generic_category().message(error_number));
  // The codes from SSL_AD_REASON_OFFSET are the server's alerts.
  const int reason_code = ERR_GET_REASON(ERR_peek_last_error());
  has_rejected_server_ = error == SSL_ERROR_SSL && reason_code < SSL_AD_REASON_OFFSET &&
                         reason_code != SSL_R_UNEXPECTED_EOF_WHILE_READING;
  const char* const reason = ERR_reason_error_string(ERR_peek_last_error());
  throw IoError(reason != nullptr ? reason : "the server closed the connection");
}

}  // namespace hulmesh
