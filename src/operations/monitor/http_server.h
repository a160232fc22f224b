#pragma once

#include <httplib.h>

#include <memory>
#include <string>

namespace hulmesh {

// Returns a server that answers one request per connection, at a bounded cost. It reads at most
// 64 KiB and no body, and its handlers get only the headers Host and Authorization. With an empty
// `certificate_path` it has no TLS. Throws InvalidArgument if the PEM files are invalid.
[[nodiscard]] std::unique_ptr<httplib::Server> CreateHttpServer(const std::string& certificate_path,
                                                                const std::string& key_path);

}  // namespace hulmesh
