#include "runtime/interruptible_sleep.h"

#include <poll.h>
#include <sys/socket.h>

#include "io/unix_socket.h"

namespace hulmesh {
namespace {

std::string MakeSocketName(const TcpAddress& address) {
  return "hulmesh/wake/" + address.ToString();
}

}  // namespace

InterruptibleSleep::InterruptibleSleep(const TcpAddress& address)
    : socket_(BindAbstractDatagramSocket(MakeSocketName(address))) {}

void InterruptibleSleep::SleepFor(Duration duration) const {
  if (duration <= Duration::zero()) return;
  const std::chrono::seconds seconds = std::chrono::floor<std::chrono::seconds>(duration);
  const timespec timeout{seconds.count(), (duration - seconds).count()};
  pollfd entry{.fd = socket_.Get(), .events = POLLIN};
  if (ppoll(&entry, 1, &timeout, nullptr) <= 0) return;
  for (int count = 0; count < 2 * kPortCount && recv(socket_.Get(), nullptr, 0, 0) >= 0;) ++count;
}

void InterruptibleSleep::InterruptNode(const TcpAddress& address) const {
  SendEmptyDatagram(socket_, MakeSocketName(address));
}

}  // namespace hulmesh
