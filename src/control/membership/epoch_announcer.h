#pragma once

#include <array>

#include "protocol/control_messages.h"

namespace hulmesh {

// Encodes this machine's epochs for its neighbors, as deltas where it can, and decodes theirs.
class EpochAnnouncer {
 public:
  // `record` is the machine's current epoch, and must outlive the announcer.
  explicit EpochAnnouncer(const EpochRecord& record) : record_(record) {}

  // Returns the hash of the current epoch, which is 0 before the first.
  [[nodiscard]] std::uint64_t GetHash() const { return delta_.hash; }
  void HandleEpochBegin(const EpochRecord& previous_record);
  void HandleLinkUp(Port port) { neighbors_[port] = {}; }
  // Takes the neighbor's GetHash.
  void HandleNeighborHash(Port port, std::uint64_t hash);
  // Returns the whole announced epoch, valid until the next call, or nullptr unless it is later
  // than the current one. Throws CorruptData.
  [[nodiscard]] const EpochRecord* HandleAnnouncement(Port port, EpochAnnouncement announcement);
  // Returns the encoded message that the neighbor needs, once, and otherwise no bytes.
  [[nodiscard]] Bytes TakeAnnouncement(Port port);

 private:
  struct Neighbor {
    Epoch epoch = 0;  // The latest that it has, or has been sent.
    // Its latest announcement while this machine has not adopted that. Its next delta needs it.
    EpochRecord unadopted_record;
  };

  const EpochRecord& record_;
  EpochAnnouncement delta_;
  bool has_delta_ = false;  // False if this machine has skipped the previous epoch.
  std::array<Neighbor, kPortCount> neighbors_;
};

}  // namespace hulmesh
