#include "client/library/fork_guard.h"

#include <pthread.h>
#include <sys/socket.h>
#include <unistd.h>

#include <atomic>
#include <mutex>
#include <vector>

namespace hulmesh::internal {
namespace {

struct ForkState {
  std::mutex mutex;
  std::vector<bool> is_private;  // Per descriptor.
  std::atomic<std::uint64_t> fork_count = 0;
};

// Never destroyed, since other threads may use their clients while the process exits.
ForkState& GetForkState() {
  static ForkState* const state = [] {
    pthread_atfork([] { GetForkState().mutex.lock(); }, [] { GetForkState().mutex.unlock(); },
                   [] {
                     ForkState& child = GetForkState();
                     for (int descriptor = 0; descriptor < std::ssize(child.is_private);
                          ++descriptor) {
                       if (child.is_private[descriptor]) close(descriptor);
                     }
                     child.is_private.clear();
                     ++child.fork_count;
                     child.mutex.unlock();
                   });
    return new ForkState;
  }();
  return *state;
}

void SetPrivate(int descriptor, bool is_private) {
  ForkState& state = GetForkState();
  const std::lock_guard lock(state.mutex);
  if (descriptor >= std::ssize(state.is_private)) state.is_private.resize(descriptor + 1);
  state.is_private[descriptor] = is_private;
}

}  // namespace

std::uint64_t GetForkCount() { return GetForkState().fork_count; }

ForkGuard::ForkGuard(int socket) : socket_(socket) { SetPrivate(socket_, true); }

ForkGuard::~ForkGuard() {
  // A child may have been forked before the socket was registered, or without the handlers.
  shutdown(socket_, SHUT_RDWR);
  SetPrivate(socket_, false);
}

}  // namespace hulmesh::internal
