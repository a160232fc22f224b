#include "operations/etcd/grpc_connection.h"

#include <arpa/inet.h>

#include <array>

#include "base/check.h"

namespace hulmesh {
namespace {

// A message follows a compression flag and its big-endian uint32 size.
constexpr std::size_t kPrefixBytes = 5;
constexpr std::size_t kTransferBytes = 16 << 10;  // One TLS record.
// With the default of 64 KiB, a read of the history would take a round trip for every few outcomes.
constexpr std::int32_t kWindowBytes = 16 << 20;

template <typename Result>
Result CheckHttp2(Result result) {
  if (result < 0) {
    throw IoError(fmt::format("HTTP/2 error: {}", nghttp2_strerror(static_cast<int>(result))));
  }
  return result;
}

// nghttp2 copies both strings and does not modify them.
nghttp2_nv MakeHeader(std::string_view name, std::string_view value) {
  const auto get_bytes = [](std::string_view text) {
    return reinterpret_cast<std::uint8_t*>(const_cast<char*>(text.data()));
  };
  return {get_bytes(name), get_bytes(value), name.size(), value.size(), NGHTTP2_NV_FLAG_NONE};
}

std::string_view MakeText(const std::uint8_t* data, std::size_t size) {
  return {reinterpret_cast<const char*>(data), size};
}

std::string MakePrefix(std::size_t message_bytes) {
  std::string prefix(kPrefixBytes, '\0');
  const std::uint32_t size = htonl(message_bytes);
  std::memcpy(&prefix[1], &size, sizeof(size));
  return prefix;
}

}  // namespace

GrpcConnection::GrpcConnection(std::unique_ptr<ByteStream> stream, std::string authority)
    : authority_(std::move(authority)), stream_(std::move(stream)) {
  CreateSession();
  const std::array<nghttp2_settings_entry, 2> settings = {
      {{NGHTTP2_SETTINGS_ENABLE_PUSH, 0}, {NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, kWindowBytes}}};
  CheckHttp2(
      nghttp2_submit_settings(session_.get(), NGHTTP2_FLAG_NONE, settings.data(), settings.size()));
  CheckHttp2(
      nghttp2_session_set_local_window_size(session_.get(), NGHTTP2_FLAG_NONE, 0, kWindowBytes));
}

void GrpcConnection::CreateSession() {
  nghttp2_session_callbacks* callbacks = nullptr;
  CheckHttp2(nghttp2_session_callbacks_new(&callbacks));
  const LibraryPointer<nghttp2_session_callbacks, nghttp2_session_callbacks_del> owner(callbacks);
  nghttp2_session_callbacks_set_on_header_callback(
      callbacks, [](nghttp2_session*, const nghttp2_frame* frame, const std::uint8_t* name,
                    std::size_t name_size, const std::uint8_t* value, std::size_t value_size,
                    std::uint8_t, void* self) {
        Call& call = static_cast<GrpcConnection*>(self)->calls_[frame->hd.stream_id];
        const std::string_view header = MakeText(name, name_size);
        if (header == "grpc-status") call.status = MakeText(value, value_size);
        if (header == "grpc-message") call.status_message = MakeText(value, value_size);
        return 0;
      });
  nghttp2_session_callbacks_set_on_data_chunk_recv_callback(
      callbacks, [](nghttp2_session*, std::uint8_t, std::int32_t stream_id,
                    const std::uint8_t* data, std::size_t size, void* self) {
        static_cast<GrpcConnection*>(self)->calls_[stream_id].response += MakeText(data, size);
        return 0;
      });
  nghttp2_session_callbacks_set_on_stream_close_callback(
      callbacks,
      [](nghttp2_session*, std::int32_t stream_id, std::uint32_t error_code, void* self) {
        static_cast<GrpcConnection*>(self)->FinishCall(stream_id, error_code);
        return 0;
      });
  nghttp2_session* session = nullptr;
  CheckHttp2(nghttp2_session_client_new(&session, callbacks, this));
  session_.reset(session);
}

void GrpcConnection::QueueCall(std::uint64_t call_id, std::string_view method,
                               std::string_view message) {
  const std::array headers = {MakeHeader(":method", "POST"),
                              MakeHeader(":scheme", "https"),
                              MakeHeader(":path", method),
                              MakeHeader(":authority", authority_),
                              MakeHeader("content-type", "application/grpc"),
                              MakeHeader("te", "trailers")};
  const auto read_request = [](nghttp2_session*, std::int32_t stream_id, std::uint8_t* output,
                               std::size_t capacity, std::uint32_t* flags, nghttp2_data_source*,
                               void* self) {
    Call& call = static_cast<GrpcConnection*>(self)->calls_[stream_id];
    const std::size_t size =
        call.request.copy(reinterpret_cast<char*>(output), capacity, call.sent_bytes);
    call.sent_bytes += size;
    if (call.sent_bytes == call.request.size()) *flags |= NGHTTP2_DATA_FLAG_EOF;
    return static_cast<ssize_t>(size);
  };
  const nghttp2_data_provider provider{.read_callback = read_request};
  const std::int32_t stream_id = CheckHttp2(nghttp2_submit_request(
      session_.get(), nullptr, headers.data(), headers.size(), &provider, nullptr));
  calls_[stream_id] = {.id = call_id, .request = MakePrefix(message.size()).append(message)};
}

void GrpcConnection::FinishCall(std::int32_t stream_id, std::uint32_t error_code) {
  const auto entry = calls_.extract(stream_id);
  if (entry.empty()) return;
  const Call& call = entry.mapped();
  Response& response = responses_.emplace_back(Response{call.id});
  if (call.status.empty()) {
    response.error = fmt::format("the stream ended with {} and without a gRPC status",
                                 nghttp2_http2_strerror(error_code));
  } else if (call.status != "0") {
    response.error = fmt::format("gRPC status={}: {:.200}", call.status, call.status_message);
  } else if (call.response.size() < kPrefixBytes ||
             !call.response.starts_with(MakePrefix(call.response.size() - kPrefixBytes))) {
    response.error = fmt::format("the response of {} bytes is not one uncompressed message",
                                 call.response.size());
  } else {
    response.message = call.response.substr(kPrefixBytes);
  }
}

void GrpcConnection::Flush() {
  while (true) {
    // The frames of a small call share one TLS record, and so one wake-up of the server.
    while (output_.size() < kTransferBytes) {
      const std::uint8_t* frame = nullptr;
      const ssize_t size = CheckHttp2(nghttp2_session_mem_send(session_.get(), &frame));
      if (size == 0) break;
      output_.insert(output_.end(), frame, frame + size);
    }
    const std::size_t written_bytes = output_.empty() ? 0 : stream_->Write(output_);
    if (written_bytes == 0) return;
    output_.erase(output_.begin(), output_.begin() + static_cast<std::ptrdiff_t>(written_bytes));
  }
}

bool GrpcConnection::Receive() {
  bool has_received = false;
  std::array<std::uint8_t, kTransferBytes> input;
  while (const std::size_t size = stream_->Read(input)) {
    has_received = true;
    CheckHttp2(nghttp2_session_mem_recv(session_.get(), input.data(), size));
  }
  Flush();
  Require<IoError>(nghttp2_session_want_read(session_.get()) != 0,
                   "the server ended the HTTP/2 session");
  return has_received;
}

}  // namespace hulmesh
