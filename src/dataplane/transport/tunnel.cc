// The methods of Transport that keep messages in order when they bypass a slow link. Its ends count
// its messages in each epoch, and those that take another path end with their number. A failure of
// that path starts an epoch, like that of the link. See journal/membership-deltas.md.
#include "dataplane/transport/transport.h"

namespace hulmesh {

const PathTree& Transport::GetPaths(bool is_ordered) {
  const bool uses_view = !is_ordered && !view_costs_.empty();
  std::optional<PathTree>& paths = uses_view ? view_paths_ : unicast_paths_;
  if (!paths)
    paths.emplace(config_.topology, uses_view ? view_costs_ : link_costs_.Get(), machine_);
  return *paths;
}

void Transport::UpdateTunnels(const NetworkView& view) {
  view_costs_ = AddSlowLinkCosts(link_costs_.Get(), view);
  view_paths_.reset();
  for (Port port = 0; port < kPortCount; ++port) {
    const LinkId link = MakeLinkId(machine_, port);
    const float capacity = view.link_capacities[link];
    std::vector<Port>& path = links_[port].tunnel_path;
    if (capacity > 0 && capacity < kMaxSlowCapacity) {
      path = GetPaths(/*is_ordered=*/false).GetPath(config_.topology.GetEndpoint(link).machine);
    } else if (!path.empty()) {
      path = {port};  // The messages still need numbers, since they can overtake earlier ones.
    }
  }
}

void Transport::EnqueueInOrder(Port port, const RecordAttributes& attributes, RecordParts parts) {
  Link& link = links_[port];
  if (!link.is_in_epoch) return;
  const std::uint64_t number = link.GetSequence(attributes.traffic_class).sent_count++;
  if (link.tunnel_path.empty()) return Enqueue(port, attributes, parts);
  const Bytes record = ConcatenateBytes(parts);
  awaited_ports_.set(link.tunnel_path.front());
  Enqueue(link.tunnel_path.front(), attributes,
          {MakeDetourPrefix(port, link.tunnel_path, /*priority=*/0, record.size() + sizeof(number)),
           record, ViewAsBytes(number)});
}

void Transport::DeliverInOrder(Port port, ByteView record, std::optional<std::uint64_t> number) {
  const RecordAttributes attributes = ClassifyRecord(record);
  Sequence& sequence = links_[port].GetSequence(attributes.traffic_class);
  // All ordered records of a traffic class are alike in this.
  const bool counts_bytes = attributes.row_channel != Channel::kControl;
  if (number.value_or(sequence.received_count) != sequence.received_count) {
    std::optional<Bytes> bytes;
    if (counts_bytes) bytes = ReplaceRecord(record, sequence.early_byte_count);
    if (!bytes) bytes.emplace(record.begin(), record.end());
    if (counts_bytes) sequence.early_byte_count += bytes->size();
    sequence.early_records.emplace(*number, std::move(*bytes));
    return;
  }
  for (Bytes next_record;; record = next_record) {
    ++sequence.received_count;
    if (ReadHeader<RecordHeader>(record).GetType() == RecordType::kEpochMessage) {
      listener_.HandleNeighborMessage(port, record.subspan(sizeof(RecordHeader)));
    } else {
      HandleRouted(record, nullptr);
    }
    auto entry = sequence.early_records.extract(sequence.received_count);
    if (entry.empty()) return;
    next_record = std::move(entry.mapped());
    if (counts_bytes) sequence.early_byte_count -= next_record.size();
  }
}

}  // namespace hulmesh
