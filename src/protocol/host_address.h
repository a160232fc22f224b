#pragma once

#include <cstdint>
#include <string>

#include "base/serialization.h"

namespace hulmesh {

// The address of a host, as of one of its records in etcd. Empty in a cluster of one host.
struct HostAddress {
  std::uint32_t host_index = 0;
  std::string ip;
  std::uint64_t generation = 0;  // Of the record; 0 until one has been read.
  HULMESH_FIELDS(host_index, ip, generation)
  bool operator==(const HostAddress&) const = default;

  // `other` is an address of the same host index.
  [[nodiscard]] bool IsReplacedBy(const HostAddress& other) const {
    return generation < other.generation && ip != other.ip;
  }
};

}  // namespace hulmesh
