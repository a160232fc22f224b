#include "net/link/tcp_connection_group.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "net/link/tcp_observation.h"

namespace hulmesh {

void TcpConnectionGroup::Member::SetSocket(const FileDescriptor* socket) {
  if (socket == socket_) return;
  const std::lock_guard lock(group_.mutex_);
  socket_ = socket;
  counters_ = {};
  written_bytes_ = read_written_bytes_ = 0;
}

TcpConnectionGroup::Member& TcpConnectionGroup::AddMember() {
  const std::lock_guard lock(mutex_);
  return members_.emplace_back(*this);
}

bool TcpConnectionGroup::HasUnacknowledgedBytes() {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(members_, [](const Member& member) {
    return member.written_bytes_ > member.counters_.acknowledged_bytes;
  });
}

TcpConnectionGroup::Totals TcpConnectionGroup::ReadTotals() {
  const std::lock_guard lock(mutex_);
  std::uint64_t unacknowledged_bytes = 0;
  counters_.unsent_bytes = counters_.segment_bytes = 0;
  std::optional<Duration> silence_time;
  for (Member& member : members_) {
    if (member.socket_ == nullptr) continue;
    const std::uint64_t written_bytes = member.written_bytes_;
    const TcpCounters current = ReadTcpCounters(*member.socket_);
    const TcpCounters previous = std::exchange(member.counters_, current);
    unacknowledged_bytes += written_bytes - std::min(written_bytes, current.acknowledged_bytes);
    const TcpObservation earlier{
        .counters = current,
        .written_bytes = std::exchange(member.read_written_bytes_, written_bytes)};
    if (earlier.GetUnacknowledgedBytes() >= earlier.GetMinBacklogBytes() &&
        silence_time != Duration{}) {
      const bool is_silent =
          current.silence_time > Duration{} && !HasQueuedPackets(*member.socket_);
      silence_time = std::min(silence_time.value_or(Duration::max()),
                              is_silent ? current.silence_time : Duration{});
    }
    counters_.sent_bytes += current.sent_bytes - previous.sent_bytes;
    counters_.acknowledged_bytes += current.acknowledged_bytes - previous.acknowledged_bytes;
    counters_.receiver_limited_time +=
        current.receiver_limited_time - previous.receiver_limited_time;
    counters_.received_bytes += current.received_bytes - previous.received_bytes;
    counters_.retransmitted_bytes += current.retransmitted_bytes - previous.retransmitted_bytes;
    counters_.packet_count += current.packet_count - previous.packet_count;
    counters_.unsent_bytes += current.unsent_bytes;
    counters_.segment_bytes = std::max(counters_.segment_bytes, current.segment_bytes);
    if (&member == &members_.front()) counters_.min_round_trip_time = current.min_round_trip_time;
  }
  counters_.silence_time = silence_time.value_or(Duration{});
  return {counters_, counters_.acknowledged_bytes + unacknowledged_bytes};
}

}  // namespace hulmesh
