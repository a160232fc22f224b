#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>

#include "base/types.h"
#include "io/file_descriptor.h"
#include "io/scheduling.h"

namespace hulmesh {

// A byte stream in both directions between two processes, through a ring buffer each way in shared
// memory. The socket that passed the memory carries only wake-ups and the end of the stream. No
// position that the peer writes is trusted, but the peer can change the bytes of its own output
// while they are read. One thread at a time may write (the methods from GetSpace to Flush), and
// another may use the rest. Measurements: journal/shared-memory.md.
class SharedStream {
 public:
  // Returns how many of the bytes it has consumed.
  using Consumer = std::function<std::size_t(ByteView)>;

  // The size of a ring is a power of two in this range.
  static constexpr std::size_t kMinRingBytes = 2 << 20;
  static constexpr std::size_t kMaxRingBytes = 16 << 20;

  // Creates the memory, and sends it as the first byte on `socket`. Throws IoError.
  [[nodiscard]] static SharedStream Offer(int socket, std::size_t ring_bytes = kMinRingBytes);
  // Requires that `socket` is readable and has not been read. Returns nullptr, and reads nothing,
  // unless the peer has called Offer. Throws IoError, or what `admit_mapping` does, which gets the
  // size first.
  [[nodiscard]] static std::unique_ptr<SharedStream> Accept(
      int socket, const std::function<void(std::size_t)>& admit_mapping = {});

  // Has the requirement of Accept, and reads nothing. Returns the directory for HasRunnableThread
  // of a peer in another pid namespace, and else a closed descriptor.
  [[nodiscard]] static FileDescriptor PeekTaskDirectory(int socket);

  SharedStream(SharedStream&&) = default;
  SharedStream& operator=(SharedStream&&) = delete;
  // The socket must still be open if input has been retained.
  ~SharedStream();

  [[nodiscard]] std::span<std::uint8_t> GetOutputRing() const { return {output_, ring_bytes_}; }
  // Returns the free part of the output ring. It is contiguous.
  [[nodiscard]] std::span<std::uint8_t> GetSpace();
  // Appends the first `byte_count` bytes of GetSpace to the output.
  void Commit(std::size_t byte_count) { write_position_ += byte_count; }
  // Returns how much output there has been since the ring was last empty.
  [[nodiscard]] std::size_t GetBacklogBytes() const { return write_position_ - start_position_; }
  // The same as of now, and up to the ring's size.
  [[nodiscard]] std::size_t GetFilledBytes();
  // Returns the output ring's pages to the kernel, if the peer has read all output.
  void ReleaseOutputPages();
  // Appends as much of `bytes` as fits, and returns that count.
  [[nodiscard]] std::size_t Write(ByteView bytes);
  // A part of the output that any thread may fill, even after the stream's end.
  struct Reservation {
    std::span<std::uint8_t> bytes;
    std::uint64_t position = 0;
    std::size_t backlog_bytes = 0;
    std::shared_ptr<const void> mapping;
  };
  // As Commit, but the peer reads neither these bytes nor later ones before their Publish.
  [[nodiscard]] Reservation Reserve(std::size_t byte_count);
  void Publish(const Reservation& reservation) {
    std::erase(open_positions_, reservation.position);
  }
  // Lets the peer read the output, and wakes it if it waits. With `has_more`, the peer wakes this
  // side when it has made space; the result is then true if it has already.
  [[nodiscard]] bool Flush(bool has_more);
  // The same, but sets `needs_wakeup` if the caller must call WakePeer, which any thread may.
  [[nodiscard]] bool Flush(bool has_more, bool& needs_wakeup);
  void WakePeer() const;
  [[nodiscard]] bool HasReservations() const { return !open_positions_.empty(); }

  // Passes the unconsumed input to `consumer`, and returns the number of new bytes. Returns
  // std::nullopt if the peer has written an invalid position.
  [[nodiscard]] std::optional<std::size_t> Receive(const Consumer& consumer);
  // Within a consumer: returns an object that keeps its bytes valid, even beyond this stream's end,
  // or nullptr if they are not in the ring. The peer cannot reuse their space, or that of later
  // input, until the object is destroyed, which any thread may do.
  [[nodiscard]] std::shared_ptr<const void> RetainInput();
  // Within a consumer: returns whether its bytes are in the ring, and the retained input leaves the
  // peer a quarter of the ring.
  [[nodiscard]] bool CanRetainInput() const;
  // Returns whether Receive has new bytes.
  [[nodiscard]] bool HasInput() const;
  // Has the peer wake this side for its next output, and returns true; or returns false if there is
  // new input already.
  [[nodiscard]] bool PrepareToWait();
  // Spares the peer the wake-up until the next PrepareToWait.
  void StopWaiting();
  // One side may tell the other whether and how it polls.
  void SetPollingHint(PollingLayout layout);
  [[nodiscard]] PollingLayout GetPollingHint() const;
  // One side may tell the other that it needs the CPUs for long computations.
  void SetComputing(bool is_computing);
  [[nodiscard]] bool IsPeerComputing() const;
  // Reads wake-ups from the socket. Returns false at the end of the stream.
  [[nodiscard]] bool ReadWakeups(bool until_empty = false) const;

 private:
  struct Control;
  struct Unmapper {
    std::size_t byte_count;
    void operator()(std::uint8_t* address) const;
  };
  struct RetainedInput;

  SharedStream(int socket, const FileDescriptor& memory, std::size_t ring_bytes,
               std::size_t output_index);

  int socket_;
  std::size_t ring_bytes_;
  std::shared_ptr<std::uint8_t> mapping_;
  Control* output_control_;
  Control* input_control_;
  std::uint8_t* output_;
  const std::uint8_t* input_;

  std::uint64_t write_position_ = 0;
  std::vector<std::uint64_t> open_positions_;  // Of the reservations, ascending.
  std::uint64_t flushed_position_ = 0;
  std::uint64_t start_position_ = 0;
  std::uint64_t released_position_ = 0;   // At the latest release of the pages.
  std::uint64_t peer_read_position_ = 0;  // As last seen.
  std::uint64_t read_position_ = 0;
  std::uint64_t seen_position_ = 0;  // The end of the input that Receive has passed on.
  std::shared_ptr<RetainedInput> retained_input_;   // Null until the first RetainInput.
  std::optional<std::uint64_t> consumer_position_;  // Of the input that a consumer has in the ring.
  std::shared_ptr<const void> consumer_owner_;      // Of that input, if it is retained.
  Bytes long_input_;  // The start of a message that is longer than the ring.
};

}  // namespace hulmesh
