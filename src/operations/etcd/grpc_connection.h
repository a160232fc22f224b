#pragma once

#include <nghttp2/nghttp2.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "operations/deployment/library_pointer.h"
#include "operations/etcd/byte_stream.h"

namespace hulmesh {

// Makes concurrent unary gRPC calls on one HTTP/2 connection, without blocking and without threads.
// After an IoError the connection is unusable, and its open calls have an unknown effect.
class GrpcConnection {
 public:
  struct Response {
    std::uint64_t call_id = 0;
    std::string message;  // Empty unless `error` is.
    std::string error;
  };

  // `authority` is the server's "host:port". Throws IoError.
  GrpcConnection(std::unique_ptr<ByteStream> stream, std::string authority);
  GrpcConnection(const GrpcConnection&) = delete;
  GrpcConnection& operator=(const GrpcConnection&) = delete;

  // `method` is "/package.Service/Method". Flush or Receive sends the call. Throws IoError.
  void QueueCall(std::uint64_t call_id, std::string_view method, std::string_view message);
  // Writes until the socket would block. Throws IoError.
  void Flush();
  // Reads until the socket would block, and flushes. Returns whether any bytes have arrived. Throws
  // IoError; the responses before the error can still be taken.
  bool Receive();
  [[nodiscard]] std::vector<Response> TakeResponses() { return std::exchange(responses_, {}); }

  // Until this is true, no call has been sent.
  [[nodiscard]] bool IsEstablished() const { return stream_->IsEstablished(); }
  [[nodiscard]] const FileDescriptor& GetDescriptor() const { return stream_->GetDescriptor(); }

 private:
  struct Call {
    std::uint64_t id = 0;
    std::string request;  // With its prefix, like `response`.
    std::size_t sent_bytes = 0;
    std::string response;
    std::string status;
    std::string status_message;
  };

  void CreateSession();
  void FinishCall(std::int32_t stream_id, std::uint32_t error_code);

  const std::string authority_;
  const std::unique_ptr<ByteStream> stream_;
  std::map<std::int32_t, Call> calls_;  // By stream id.
  std::vector<Response> responses_;
  Bytes output_;
  LibraryPointer<nghttp2_session, nghttp2_session_del> session_;
};

}  // namespace hulmesh
