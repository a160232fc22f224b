#include "io/shared_stream.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <bit>
#include <mutex>
#include <set>

#include "base/adaptive_mutex.h"
#include "base/backlog_copy.h"
#include "base/check.h"
#include "io/unix_socket.h"

namespace hulmesh {
namespace {

constexpr std::size_t kCacheLineBytes = 64;
constexpr std::size_t kControlBytes = 64 << 10;  // A multiple of every page size.

// Each ring is mapped twice in a row, so that no message wraps around.
std::size_t GetMappingBytes(std::size_t ring_bytes) { return kControlBytes + 4 * ring_bytes; }

// One byte with space for the descriptor of the memory, and optionally that of the sender's task
// directory. A receiver gets no descriptor for which it has no space.
struct DescriptorMessage {
  explicit DescriptorMessage(bool has_task_directory = false) {
    header.msg_controllen = CMSG_LEN((has_task_directory ? 2 : 1) * sizeof(int));
  }
  DescriptorMessage(const DescriptorMessage&) = delete;
  DescriptorMessage& operator=(const DescriptorMessage&) = delete;
  ~DescriptorMessage() = default;

  std::uint8_t byte = 0;
  iovec vector{&byte, 1};
  alignas(cmsghdr) std::array<std::uint8_t, CMSG_LEN(2 * sizeof(int))> control{};
  msghdr header{.msg_iov = &vector, .msg_iovlen = 1, .msg_control = control.data()};
};

void MapPart(std::uint8_t* address, std::size_t size, const FileDescriptor& memory,
             std::size_t offset) {
  if (mmap(address, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, memory.Get(),
           static_cast<off_t>(offset)) == MAP_FAILED) {
    ThrowSystemError(errno, "map shared memory");
  }
}

void SendWakeup(int socket) {
  // If the socket is full, the peer has wake-ups to read. If it is closed, the next read says so.
  const std::uint8_t byte = 0;
  if (send(socket, &byte, 1, MSG_NOSIGNAL) < 0 && errno != EAGAIN) shutdown(socket, SHUT_RDWR);
}

}  // namespace

// Positions count bytes, and never decrease.
struct SharedStream::Control {
  alignas(kCacheLineBytes) std::atomic<std::uint64_t> write_position;
  // When the ring is empty, the writer skips to its start. So it touches only as much memory as its
  // longest backlog needs, and that stays in the cache.
  std::atomic<std::uint64_t> start_position;
  std::atomic<bool> is_writer_waiting;
  std::atomic<PollingLayout> polling_hint;
  std::atomic<bool> is_writer_computing;
  alignas(kCacheLineBytes) std::atomic<std::uint64_t> read_position;
  std::atomic<bool> is_reader_busy;

  // Gives the space before `position` back to the writer.
  void SetReadPosition(std::uint64_t position, int socket) {
    read_position = position;
    if (is_writer_waiting && is_writer_waiting.exchange(false)) SendWakeup(socket);
  }
};

// What a stream shares with the owners of its retained input, which may outlive it.
struct SharedStream::RetainedInput {
  RetainedInput(std::shared_ptr<std::uint8_t> memory, Control& input_control, int stream_socket)
      : mapping(std::move(memory)), control(input_control), socket(stream_socket) {}

  // Requires the lock.
  void PublishPosition() const {
    if (socket < 0) return;
    control.SetReadPosition(positions.empty() ? consumed_position : *positions.begin(), socket);
  }

  const std::shared_ptr<std::uint8_t> mapping;
  Control& control;
  AdaptiveMutex mutex;  // Guards the following, and `control.read_position`.
  int socket;           // -1 once the stream is destroyed.
  std::uint64_t consumed_position = 0;
  std::multiset<std::uint64_t> positions;  // At which the retained inputs begin.
};

void SharedStream::Unmapper::operator()(std::uint8_t* address) const {
  munmap(address, byte_count);
}

SharedStream::SharedStream(int socket, const FileDescriptor& memory, std::size_t ring_bytes,
                           std::size_t output_index)
    : socket_(socket), ring_bytes_(ring_bytes) {
  const std::size_t mapping_bytes = GetMappingBytes(ring_bytes);
  void* address =
      mmap(nullptr, mapping_bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (address == MAP_FAILED) ThrowSystemError(errno, "reserve addresses for shared memory");
  mapping_.reset(static_cast<std::uint8_t*>(address), Unmapper{mapping_bytes});
  MapPart(mapping_.get(), kControlBytes, memory, 0);
  std::uint8_t* const rings = mapping_.get() + kControlBytes;
  for (std::size_t part = 0; part < 4; ++part) {
    MapPart(rings + part * ring_bytes_, ring_bytes_, memory,
            kControlBytes + part / 2 * ring_bytes_);
  }
  madvise(address, mapping_bytes, MADV_DONTFORK);
  output_control_ = static_cast<Control*>(address) + output_index;
  input_control_ = static_cast<Control*>(address) + (1 - output_index);
  output_ = rings + output_index * 2 * ring_bytes_;
  input_ = rings + (1 - output_index) * 2 * ring_bytes_;
}

SharedStream::~SharedStream() {
  if (retained_input_ == nullptr) return;
  const std::lock_guard lock(retained_input_->mutex);
  retained_input_->socket = -1;
}

SharedStream SharedStream::Offer(int socket, std::size_t ring_bytes) {
  const auto file_bytes = static_cast<off_t>(kControlBytes + 2 * ring_bytes);
  const FileDescriptor memory(CheckSystemCall(
      memfd_create("hulmesh-client", MFD_CLOEXEC | MFD_ALLOW_SEALING), "create shared memory"));
  CheckSystemCall(ftruncate(memory.Get(), file_bytes), "size shared memory to {} bytes",
                  file_bytes);
  CheckSystemCall(fcntl(memory.Get(), F_ADD_SEALS, F_SEAL_SHRINK), "seal shared memory");
  SharedStream stream(socket, memory, ring_bytes, 0);
  const FileDescriptor task_directory = OpenTaskDirectoryForPeer(GetPeerCredentials(socket).pid);
  DescriptorMessage message(task_directory.IsOpen());
  cmsghdr* const control = CMSG_FIRSTHDR(&message.header);
  *control = {
      .cmsg_len = message.header.msg_controllen, .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  StoreUnaligned(CMSG_DATA(control), std::array{memory.Get(), task_directory.Get()});
  if (sendmsg(socket, &message.header, MSG_NOSIGNAL) < 0 && errno != EPIPE && errno != ECONNRESET) {
    ThrowSystemError(errno, "send shared memory");
  }
  return stream;
}

std::unique_ptr<SharedStream> SharedStream::Accept(
    int socket, const std::function<void(std::size_t)>& admit_mapping) {
  DescriptorMessage message;
  if (recvmsg(socket, &message.header, MSG_PEEK | MSG_CMSG_CLOEXEC) <= 0) return nullptr;
  const cmsghdr* const control = CMSG_FIRSTHDR(&message.header);
  if (control == nullptr || control->cmsg_type != SCM_RIGHTS) {
    Require<IoError>((message.header.msg_flags & MSG_CTRUNC) == 0,
                     "no descriptor is free for shared memory");
    return nullptr;
  }
  const FileDescriptor memory(LoadUnaligned<int>(CMSG_DATA(control)));
  // Access beyond the end of the file would raise SIGBUS.
  const int seals =
      CheckSystemCall(fcntl(memory.Get(), F_GET_SEALS), "read the seals of shared memory");
  struct stat status {};
  CheckSystemCall(fstat(memory.Get(), &status), "read the size of shared memory");
  const std::size_t ring_bytes = (status.st_size - kControlBytes) / 2;
  Require<IoError>((seals & F_SEAL_SHRINK) != 0 && std::has_single_bit(ring_bytes) &&
                       ring_bytes >= kMinRingBytes && ring_bytes <= kMaxRingBytes,
                   "shared memory has seals={:#x} and {} bytes; expected F_SEAL_SHRINK and two "
                   "rings of {} to {}",
                   seals, status.st_size, kMinRingBytes, kMaxRingBytes);
  if (admit_mapping) admit_mapping(GetMappingBytes(ring_bytes));
  return std::make_unique<SharedStream>(SharedStream(socket, memory, ring_bytes, 1));
}

FileDescriptor SharedStream::PeekTaskDirectory(int socket) {
  if (GetPeerCredentials(socket).pid != 0) return {};
  DescriptorMessage message(/*has_task_directory=*/true);
  if (recvmsg(socket, &message.header, MSG_PEEK | MSG_CMSG_CLOEXEC) <= 0) return {};
  const cmsghdr* const control = CMSG_FIRSTHDR(&message.header);
  if (control == nullptr || control->cmsg_type != SCM_RIGHTS) return {};
  const auto descriptors = LoadUnaligned<std::array<int, 2>>(CMSG_DATA(control));
  const FileDescriptor memory(descriptors[0]);
  return FileDescriptor(control->cmsg_len == message.control.size() ? descriptors[1] : -1);
}

std::span<std::uint8_t> SharedStream::GetSpace() {
  // Between two flushes the peer's position is read only when space is short.
  if (write_position_ == flushed_position_ ||
      write_position_ - peer_read_position_ > ring_bytes_ / 2) {
    peer_read_position_ = std::min(
        std::max(output_control_->read_position.load(), peer_read_position_), write_position_);
    if (peer_read_position_ == write_position_ && (write_position_ & (ring_bytes_ - 1)) != 0) {
      start_position_ = (write_position_ / ring_bytes_ + 1) * ring_bytes_;
      write_position_ = flushed_position_ = peer_read_position_ = start_position_;
    }
  }
  return {output_ + (write_position_ & (ring_bytes_ - 1)),
          ring_bytes_ - (write_position_ - peer_read_position_)};
}

std::size_t SharedStream::GetFilledBytes() {
  return GetSpace().size() == ring_bytes_ ? 0 : std::min(GetBacklogBytes(), ring_bytes_);
}

// A refusal leaves the pages as they are.
void SharedStream::ReleaseOutputPages() {
  if (GetSpace().size() < ring_bytes_ || HasReservations()) return;
  if (std::exchange(released_position_, write_position_) != write_position_)
    madvise(output_, ring_bytes_, MADV_REMOVE);
}

std::size_t SharedStream::Write(ByteView bytes) {
  const std::span<std::uint8_t> space = GetSpace();
  const std::size_t byte_count = std::min(bytes.size(), space.size());
  CopyToBacklog(bytes.first(byte_count), space.data(), GetBacklogBytes());
  Commit(byte_count);
  return byte_count;
}

SharedStream::Reservation SharedStream::Reserve(std::size_t byte_count) {
  const std::span<std::uint8_t> space = GetSpace();
  HULMESH_CHECK(byte_count > 0 && byte_count <= space.size(), "byte_count={} space={}", byte_count,
                space.size());
  open_positions_.push_back(write_position_);
  Commit(byte_count);
  return {space.first(byte_count), open_positions_.back(), GetBacklogBytes(), mapping_};
}

void SharedStream::WakePeer() const { SendWakeup(socket_); }

bool SharedStream::Flush(bool has_more) {
  bool needs_wakeup = false;
  const bool has_space = Flush(has_more, needs_wakeup);
  if (needs_wakeup) WakePeer();
  return has_space;
}

bool SharedStream::Flush(bool has_more, bool& needs_wakeup) {
  if (has_more) output_control_->is_writer_waiting = true;
  const std::uint64_t end = open_positions_.empty() ? write_position_ : open_positions_.front();
  if (std::exchange(flushed_position_, end) != end) {
    output_control_->start_position.store(start_position_, std::memory_order_relaxed);
    output_control_->write_position = end;
    if (!output_control_->is_reader_busy && !output_control_->is_reader_busy.exchange(true))
      needs_wakeup = true;
  }
  return has_more && !GetSpace().empty();
}

std::optional<std::size_t> SharedStream::Receive(const Consumer& consumer) {
  const std::uint64_t end = input_control_->write_position;
  if (end == seen_position_) return 0;
  const std::uint64_t begin =
      std::max(read_position_, input_control_->start_position.load(std::memory_order_relaxed));
  if (end < seen_position_ || begin > end || end - begin > ring_bytes_) return std::nullopt;
  const std::size_t new_byte_count = end - std::max(begin, std::exchange(seen_position_, end));
  const ByteView input(input_ + (begin & (ring_bytes_ - 1)), end - begin);
  consumer_position_ = begin;
  std::size_t consumed_count = long_input_.empty() ? consumer(input) : 0;
  consumer_position_.reset();
  if (!long_input_.empty() || (consumed_count == 0 && input.size() == ring_bytes_)) {
    long_input_.insert(long_input_.end(), input.begin(), input.end());
    const std::size_t count = consumer(long_input_);
    consumed_count = input.size();
    if (count > 0) {
      // The start of the next message stays in the ring.
      consumed_count -= std::min(long_input_.size() - count, input.size());
      long_input_ = Bytes();
    }
  }
  read_position_ = begin + consumed_count;
  if (retained_input_ == nullptr) {
    input_control_->SetReadPosition(read_position_, socket_);
  } else {
    const std::lock_guard lock(retained_input_->mutex);
    retained_input_->consumed_position = read_position_;
    retained_input_->PublishPosition();
  }
  consumer_owner_.reset();
  return new_byte_count;
}

std::shared_ptr<const void> SharedStream::RetainInput() {
  if (!consumer_position_) return nullptr;
  if (consumer_owner_ != nullptr) return consumer_owner_;
  if (retained_input_ == nullptr) {
    retained_input_ = std::make_shared<RetainedInput>(mapping_, *input_control_, socket_);
  }
  std::unique_lock lock(retained_input_->mutex);
  const auto entry = retained_input_->positions.insert(*consumer_position_);
  lock.unlock();
  consumer_owner_ = {input_, [retained = retained_input_, entry](const void* /*input*/) {
                       const std::lock_guard release_lock(retained->mutex);
                       retained->positions.erase(entry);
                       retained->PublishPosition();
                     }};
  return consumer_owner_;
}

bool SharedStream::CanRetainInput() const {
  if (!consumer_position_) return false;
  if (retained_input_ == nullptr) return true;
  const std::lock_guard lock(retained_input_->mutex);
  const std::multiset<std::uint64_t>& positions = retained_input_->positions;
  return positions.empty() || seen_position_ - *positions.begin() <= ring_bytes_ / 4 * 3;
}

bool SharedStream::HasInput() const { return input_control_->write_position != seen_position_; }

bool SharedStream::PrepareToWait() {
  input_control_->is_reader_busy = false;
  return !HasInput();
}

void SharedStream::StopWaiting() {
  // A store would take the line out of the peer's cache.
  if (!input_control_->is_reader_busy.load(std::memory_order_relaxed))
    input_control_->is_reader_busy.store(true, std::memory_order_relaxed);
}

void SharedStream::SetPollingHint(PollingLayout layout) {
  output_control_->polling_hint.store(layout, std::memory_order_relaxed);
}

PollingLayout SharedStream::GetPollingHint() const {
  return input_control_->polling_hint.load(std::memory_order_relaxed);
}

void SharedStream::SetComputing(bool is_computing) {
  if (output_control_->is_writer_computing.load(std::memory_order_relaxed) != is_computing)
    output_control_->is_writer_computing.store(is_computing, std::memory_order_relaxed);
}

bool SharedStream::IsPeerComputing() const {
  return input_control_->is_writer_computing.load(std::memory_order_relaxed);
}

bool SharedStream::ReadWakeups(bool until_empty) const {
  std::array<std::uint8_t, 256> bytes;
  ssize_t result = 0;
  do {
    result = recv(socket_, bytes.data(), bytes.size(), 0);
  } while (result > 0 && until_empty);
  return result > 0 || (result < 0 && (errno == EAGAIN || errno == EINTR));
}

}  // namespace hulmesh
