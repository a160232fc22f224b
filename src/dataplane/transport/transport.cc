// Queueing and routing of records. The framing methods of Transport are in framing.cc, and those
// of tunnels in tunnel.cc.
#include "dataplane/transport/transport.h"

#include <limits>
#include <utility>

namespace hulmesh {
namespace {

constexpr std::array kRowChannels{Channel::kBackup, Channel::kFetch, Channel::kBulk};

ByteCategory GetCategory(Channel channel) {
  return channel == Channel::kControl ? ByteCategory::kControl : ByteCategory::kStorage;
}

bool IsOrdered(Channel channel) {
  return channel != Channel::kBackup && channel != Channel::kDetour;
}

// Classifies a routed record that is not a detour.
void ClassifyRouted(Channel channel, ByteView content, RecordAttributes& record) {
  record.category = GetCategory(channel);
  record.wakes_receiver = channel == Channel::kControl;
  record.allows_detour = channel == Channel::kBackup;
  if (channel == Channel::kBackup) {
    record.traffic_class = TrafficClass::kStep;
    record.backup_job = ReadHeader<BackupHeader>(content).job;
  } else if (channel == Channel::kFetch) {
    record.traffic_class = TrafficClass::kStep;
    record.backup_job = std::numeric_limits<JobId>::max();
  } else if (channel == Channel::kBulk) {
    record.traffic_class = TrafficClass::kBulk;
  }
}

// Returns what follows the path of a routed record. Throws CorruptData.
ByteView GetRoutedContent(ByteView record) {
  const std::size_t offset = sizeof(RoutedHeader) + ReadHeader<RoutedHeader>(record).hop_count;
  Require<CorruptData>(offset <= record.size(), "routed record is malformed");
  return record.subspan(offset);
}

Channel SelectRowChannel(Channel channel) {
  return std::ranges::count(kRowChannels, channel) > 0 ? channel : Channel::kControl;
}

std::size_t GetChannelHeaderBytes(Channel channel) {
  if (channel == Channel::kDetour) return sizeof(DetourHeader);
  return channel == Channel::kBackup ? sizeof(BackupHeader) : 0;
}

}  // namespace

Transport::Transport(const ClusterConfig& config, MachineId machine, TransportListener& listener)
    : config_(config), machine_(machine), listener_(listener) {}

void Transport::HandleLinkDown(Port port) {
  Link& link = links_[port];
  link.is_connected = false;
  link.is_in_epoch = false;
  link.queue.Clear();
}

void Transport::BeginEpoch(const EpochRecord& record, bool is_member) {
  epoch_ = record.epoch;
  if (!std::exchange(is_member_, is_member)) admission_epoch_ = epoch_;
  link_costs_ = GetControlLinkCosts(config_.topology, record);
  unicast_paths_.reset();
  view_costs_.clear();
  for (Port port = 0; port < kPortCount; ++port) {
    Link& link = links_[port];
    link.is_in_epoch =
        is_member && link.is_connected && link_costs_[MakeLinkId(machine_, port)] != 0;
    link.queue.EndEpoch(/*keeps_streams=*/link.is_in_epoch);
    link.sequences = {};
    link.tunnel_path.clear();
  }
  detours_.clear();
  local_messages_.clear();
}

void Transport::SetView(const NetworkView& view) {
  UpdateTunnels(view);
  if (config_.policy != Policy::kAdaptive) return;
  detours_ = FindDetours(config_.topology, view, machine_);
  for (Port port = 0; port < kPortCount; ++port) {
    links_[port].detoured_token_bytes = 0;
    const float capacity = view.link_capacities[MakeLinkId(machine_, port)];
    if (capacity >= std::exchange(links_[port].capacity, capacity)) continue;
    for (StepStream& stream : streams_) stream.predates_slowdown = true;
  }
}

std::bitset<kPortCount> Transport::FindBypassedPorts(std::span<const LinkId> links,
                                                     const MachineSet& relays) const {
  const auto is_affected = [&](std::span<const Port> path) {
    MachineId machine = machine_;
    return std::ranges::any_of(path, [&](Port port) {
      const LinkId link = MakeLinkId(machine, port);
      const MachineId sender = std::exchange(machine, config_.topology.GetEndpoint(link).machine);
      return std::ranges::binary_search(links, link) || relays.Contains(sender);
    });
  };
  std::bitset<kPortCount> ports;
  for (Port port = 0; port < kPortCount; ++port)
    ports[port] = is_affected(links_[port].tunnel_path);
  for (const Detour& detour : detours_) {
    if (is_affected(detour.path)) ports.set(detour.degraded_port);
  }
  return ports;
}

void Transport::SendPadding(Port port, std::size_t size) {
  const RecordHeader header(RecordType::kPadding, sizeof(RecordHeader) + size);
  Enqueue(port, {.outlives_epoch = true}, {ViewAsBytes(header), Bytes(size)});
}

void Transport::SendToNeighbor(Port port, ByteView message, bool outlives_epoch) {
  const RecordHeader header(outlives_epoch ? RecordType::kLinkMessage : RecordType::kEpochMessage,
                            sizeof(RecordHeader) + message.size());
  if (outlives_epoch)
    return Enqueue(port, {.outlives_epoch = true}, {ViewAsBytes(header), message});
  EnqueueInOrder(port, {.wakes_receiver = true}, {ViewAsBytes(header), message});
}

void Transport::SendAdvisoryMessage(Port port, ByteView message) {
  const RecordHeader header(RecordType::kEpochMessage, sizeof(RecordHeader) + message.size());
  EnqueueInOrder(port, {}, {ViewAsBytes(header), message});
}

void Transport::SendUnicast(Channel channel, MachineId destination, ByteView message,
                            std::span<const Port> path) {
  SendRouted(channel, destination, path, {}, message);
}

void Transport::SendBackup(JobId job, MachineId destination, ByteView message,
                           std::span<const Port> path, ByteView suffix) {
  const BackupHeader header{job};
  if (suffix.empty())
    return SendRouted(Channel::kBackup, destination, path, ViewAsBytes(header), message);
  SendRouted(Channel::kBackup, destination, path,
             ConcatenateBytes({{ViewAsBytes(header), message}}), suffix);
}

void Transport::SendRouted(Channel channel, MachineId destination, std::span<const Port> path,
                           ByteView prefix, ByteView message) {
  if (!is_member_) return;
  if (destination == machine_) {
    local_messages_.push_back({channel, Bytes(message.begin(), message.end())});
    return;
  }
  std::vector<Port> shortest_path;
  if (path.empty()) {
    const PathTree& paths = GetPaths(IsOrdered(channel));
    if (!paths.IsReachable(destination)) return;
    shortest_path = paths.GetPath(destination);
    path = shortest_path;
  }
  const std::size_t size = sizeof(RoutedHeader) + path.size() + prefix.size() + message.size();
  ForwardRouted({.header = {RecordType::kRouted, size},
                 .sender = machine_,
                 .channel = channel,
                 .hop_count = static_cast<std::uint16_t>(path.size())},
                path, prefix, nullptr, message);
}

void Transport::SendStepRecord(StepStream& stream, Port port, ByteCategory category,
                               std::uint16_t priority, RecordParts parts,
                               const HashedBytes& payload) {
  const bool is_urgent =
      !large_step_jobs_.empty() && std::ranges::count(large_step_jobs_, stream.tag.job) == 0;
  records_since_urgent_count_ = is_urgent ? 0 : records_since_urgent_count_ + 1;
  Enqueue(port,
          {.traffic_class = TrafficClass::kStep,
           .category = category,
           .allows_detour = true,
           .wakes_receiver = is_urgent,
           .priority = priority,
           .stream = &stream},
          parts, payload);
  if (category == ByteCategory::kDispatch) awaited_ports_.set(port);
  std::size_t& peak = stream.loads[port].peak_queue_bytes;
  peak = std::max(peak, links_[port].queue.GetByteCount());
  if (++stream.record_count == kLargeStepRecordCount) large_step_jobs_.push_back(stream.tag.job);
}

bool Transport::HasUrgentRecord(Port port) const {
  const LinkQueue& queue = links_[port].queue;
  return !queue.IsEmpty() && queue.GetFrontAttributes().wakes_receiver;
}

void Transport::Enqueue(Port port, const RecordAttributes& attributes, RecordParts parts,
                        const HashedBytes& payload) {
  Link& link = links_[port];
  if (attributes.outlives_epoch ? link.is_connected : link.is_in_epoch)
    link.queue.Push(attributes, parts, payload);
}

StepStream& Transport::OpenStream(const StepTag& tag) {
  StepStream& stream = streams_.emplace_back(StepStream{.tag = tag});
  stream.position = std::prev(streams_.end());
  return stream;
}

void Transport::CloseStream(StepStream& stream) {
  for (Link& link : links_) link.queue.RemoveStream(stream);
  if (stream.record_count >= kLargeStepRecordCount)
    large_step_jobs_.erase(std::ranges::find(large_step_jobs_, stream.tag.job));
  streams_.erase(stream.position);
  ++closed_stream_generation_;
}

void Transport::DeliverLocalMessages() {
  while (!local_messages_.empty()) {
    const LocalMessage local = std::move(local_messages_.front());
    local_messages_.pop_front();
    listener_.HandleUnicast(local.channel, machine_, local.message);
  }
}

RecordAttributes Transport::ClassifyRecord(ByteView record) {
  RecordAttributes attributes;
  const RecordType type = ReadHeader<RecordHeader>(record).GetType();
  if (type == RecordType::kRouted) {
    const Channel channel = ReadHeader<RoutedHeader>(record).channel;
    ClassifyRouted(channel, GetRoutedContent(record), attributes);
    attributes.row_channel = SelectRowChannel(channel);
  } else if (type == RecordType::kEpochMessage) {
    attributes.wakes_receiver = true;
  } else {
    attributes.traffic_class = TrafficClass::kStep;
    attributes.category =
        type == RecordType::kDispatch ? ByteCategory::kDispatch : ByteCategory::kCombine;
  }
  return attributes;
}

void Transport::HandleRecords(Port port, std::span<const ReceivedRecord> records,
                              StepStream* stream, std::optional<std::uint64_t> number) {
  const RecordType type = records[0].GetType();
  if (type == RecordType::kRouted && !IsOrdered(ReadHeader<RoutedHeader>(records[0].head).channel))
    return HandleRouted(records[0].head, stream);
  if (type == RecordType::kRouted || type == RecordType::kEpochMessage)
    return DeliverInOrder(port, records[0].head, number);
  Require<CorruptData>(IsStepRecord(type), "record type={} is invalid here",
                       static_cast<int>(type));
  if (stream != nullptr) step_handler_->HandleStepRecords(*stream, port, records);
}

void Transport::HandleRouted(ByteView record, StepStream* stream) {
  const auto header = ReadHeader<RoutedHeader>(record);
  ByteView content = GetRoutedContent(record);
  Require<CorruptData>(header.next_hop <= header.hop_count &&
                           header.sender < config_.GetMachineCount() &&
                           header.channel <= Channel::kDetour && record.size() <= kMaxRecordBytes,
                       "routed record is malformed");
  // A tunnel has dropped the rows, and kept the record for its number.
  if (content.empty() && (header.channel == Channel::kFetch || header.channel == Channel::kBulk))
    return;
  if (header.next_hop < header.hop_count) {
    ForwardRouted(header, record.subspan(sizeof(header), header.hop_count), content, stream);
    return;
  }
  if (header.channel == Channel::kBackup) {
    Require<CorruptData>(content.size() >= sizeof(BackupHeader), "backup record is malformed");
    content = content.subspan(sizeof(BackupHeader));
  }
  if (header.channel != Channel::kDetour) {
    listener_.HandleUnicast(header.channel, header.sender, content);
    return;
  }
  const auto detour = ReadHeader<DetourHeader>(content);
  content = content.subspan(sizeof(DetourHeader));
  const ByteView inner = TakeRecord(content);
  const bool is_nested = ReadHeader<RecordHeader>(inner).GetType() == RecordType::kRouted &&
                         ReadHeader<RoutedHeader>(inner).channel == Channel::kDetour;
  Require<CorruptData>(detour.arrival_port < kPortCount && !is_nested, "detour is malformed");
  std::optional<std::uint64_t> number;
  if (!content.empty()) number = ReadHeader<std::uint64_t>(content);
  HandleRecords(detour.arrival_port, {{SplitRecord(inner)}}, stream, number);
}

std::size_t Transport::GetRowByteCount() const {
  std::size_t byte_count = 0;
  for (const Link& link : links_) {
    for (const Channel channel : kRowChannels)
      byte_count += link.queue.GetChannelByteCount(channel);
    for (const Sequence& sequence : link.sequences) byte_count += sequence.early_byte_count;
  }
  return byte_count;
}

std::optional<Bytes> Transport::ReplaceMessage(ByteView message, std::size_t byte_count) {
  if (message.empty() || step_handler_ == nullptr || step_handler_->HasRowSpace(byte_count))
    return std::nullopt;
  return listener_.RemoveRows(message);
}

std::optional<Bytes> Transport::ReplaceRecord(ByteView record, std::size_t byte_count) {
  ByteView trailer = record;
  record = TakeRecord(trailer);
  const ByteView message = GetRoutedContent(record).subspan(
      GetChannelHeaderBytes(ReadHeader<RoutedHeader>(record).channel));
  const std::optional<Bytes> replacement = ReplaceMessage(message, byte_count);
  if (!replacement) return std::nullopt;
  Bytes bytes =
      ConcatenateBytes({{record.first(record.size() - message.size()), *replacement, trailer}});
  StoreUnaligned(bytes.data(), RecordHeader(RecordType::kRouted, bytes.size() - trailer.size()));
  return bytes;
}

// Each link has a minimum for each channel, so a slow link stops no other, and a repair no backup.
void Transport::ForwardRouted(RoutedHeader header, ByteView path, ByteView content,
                              StepStream* stream, ByteView suffix) {
  const Port port = path[header.next_hop++];
  Require<CorruptData>(port < kPortCount, "routed record has port={}", port);
  const std::vector<Port>& tunnel_path = links_[port].tunnel_path;
  const LinkQueue& queue =
      links_[IsOrdered(header.channel) && !tunnel_path.empty() ? tunnel_path.front() : port].queue;
  const std::size_t header_bytes = GetChannelHeaderBytes(header.channel);
  RecordAttributes record;
  std::optional<Bytes> replacement;  // Of what follows the channel's header.
  if (header.channel == Channel::kDetour) {
    const std::uint16_t priority = ReadHeader<DetourHeader>(content).priority;
    const ByteView inner = content.subspan(header_bytes);
    ByteView trailer = inner;
    record = ClassifyRecord(TakeRecord(trailer));
    record.allows_detour = false;
    if (record.row_channel != Channel::kControl)
      replacement = ReplaceRecord(inner, queue.GetChannelByteCount(record.row_channel));
    if (record.category == ByteCategory::kDispatch || record.category == ByteCategory::kCombine) {
      if (stream == nullptr) return;
      record.priority = priority;
      record.stream = stream;
      Bytes bytes = step_handler_->ReplaceDetouredRecord(*stream, port, inner);
      if (!bytes.empty()) replacement = std::move(bytes);
    }
  } else {
    ClassifyRouted(header.channel, content, record);
    // The batch's admission covers the machine's own backups.
    if (header.channel != Channel::kBackup || header.next_hop > 1)
      record.row_channel = SelectRowChannel(header.channel);
    if (record.row_channel != Channel::kControl) {
      replacement = ReplaceMessage(suffix.empty() ? content.subspan(header_bytes) : suffix,
                                   queue.GetChannelByteCount(record.row_channel));
    }
    if (replacement && replacement->empty()) return;
  }
  if (replacement) {
    content = content.first(header_bytes);
    suffix = *replacement;
    header.header = {RecordType::kRouted,
                     sizeof(header) + path.size() + content.size() + suffix.size()};
  }
  if (header.channel != Channel::kFetch && header.channel != Channel::kBulk)
    awaited_ports_.set(port);
  const RecordParts parts{ViewAsBytes(header), path, content, suffix};
  IsOrdered(header.channel) ? EnqueueInOrder(port, record, parts) : Enqueue(port, record, parts);
}

}  // namespace hulmesh
