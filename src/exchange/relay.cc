#include "exchange/relay.h"

#include "exchange/route_codec.h"

namespace hulmesh {
namespace {

constexpr std::uint16_t kDispatchLead = 32;
// Few distinct priorities keep the records of a frame contiguous in memory.
constexpr std::uint16_t kProgressPerPriority = 32;
constexpr int kPrefetchDistance = 2;  // In records.

// Links send the tokens that are early in their sources' order first, so that the children of a
// relay finish at about the same time. Dispatch runs ahead, which keeps the hot experts supplied.
std::uint16_t GetDispatchPriority(std::uint8_t progress) { return progress / kProgressPerPriority; }
std::uint16_t GetCombinePriority(std::uint8_t progress) {
  return (progress + kDispatchLead) / kProgressPerPriority;
}

}  // namespace

Relay::Relay(const ClusterConfig& config, Transport& transport, StepStream& stream,
             RelayListener& listener)
    : config_(config), transport_(transport), stream_(stream), listener_(listener) {}

void Relay::StartToken(MachineId source, std::uint32_t token_index, std::uint8_t progress,
                       ByteView route, ByteView row) {
  DistributeToken(
      kLocalPort,
      {.progress = progress, .handle = token_index, .source = source, .token_index = token_index},
      route, row);
}

// The entries and the held sums are cold, so their loads start before they are needed.
void Relay::HandleRecords(Port port, ByteView records) {
  std::size_t dispatch_count = 0;
  for (ByteView remaining = records; !remaining.empty();) {
    if (const Entry* entry = FindEntry(TakeRecord(remaining))) {
      __builtin_prefetch(entry);
    } else {
      entries_.PrefetchInsertion(dispatch_count++);
    }
  }
  ByteView ahead = records;
  const auto prefetch_sums = [&] {
    if (ahead.empty()) return;
    const ByteView record = TakeRecord(ahead);
    const Entry* entry = FindEntry(record);
    if (entry != nullptr && entry->missing_slots == ReadHeader<CombineHeader>(record).slots) {
      entry->held_sums.Prefetch();
    }
  };
  for (int count = 0; count < kPrefetchDistance; ++count) prefetch_sums();
  while (!records.empty()) {
    prefetch_sums();
    HandleRecord(port, TakeRecord(records));
  }
}

const Relay::Entry* Relay::FindEntry(ByteView record) const {
  if (ReadHeader<RecordHeader>(record).GetType() == RecordType::kDispatch) return nullptr;
  const std::uint32_t handle = ReadHeader<CombineHeader>(record).handle;
  return handle < entries_.GetCapacity() ? &entries_[handle] : nullptr;
}

void Relay::HandleRecord(Port port, ByteView record) {
  const RecordType type = ReadHeader<RecordHeader>(record).GetType();
  if (type == RecordType::kDispatch) {
    const auto header = ReadHeader<DispatchHeader>(record);
    const ByteView body = record.subspan(sizeof(header));
    const std::size_t row_bytes = config_.GetDispatchRowBytes();
    Require<CorruptData>(body.size() > row_bytes, "dispatch size={} is too small", record.size());
    DistributeToken(port, header, body.first(body.size() - row_bytes), body.last(row_bytes));
    return;
  }
  const auto header = ReadHeader<CombineHeader>(record);
  const ByteView payload = record.subspan(sizeof(header));
  if (type == RecordType::kDelivered) {
    Entry& entry = GetEntry(header.handle);
    Require<CorruptData>(entry.undelivered_count > 0, "delivery is confirmed twice");
    if (--entry.undelivered_count == 0) HandleDelivered(entry);
  } else if (type == RecordType::kRefusal) {
    const auto refused_slots = Decode<SlotMask>(payload);
    Require<CorruptData>(refused_slots != 0, "refusal names no slot");
    AddContribution(header.handle, header.slots, refused_slots, {});
  } else {
    const PartialSumView sum{payload, type == RecordType::kTerm};
    Require<CorruptData>(!sum.is_single_term || payload.size() == config_.GetResultRowBytes(),
                         "term has size={}", payload.size());
    AddContribution(header.handle, header.slots, 0, {&sum, 1});
  }
}

void Relay::DistributeToken(Port parent_port, DispatchHeader header, ByteView route, ByteView row) {
  const std::uint32_t handle = entries_.Insert({header.handle, parent_port, header.progress});
  Entry& entry = entries_[handle];
  header.handle = handle;

  local_slots_.clear();
  RouteReader reader(route);
  int child_count = 0;
  while (!reader.IsAtEnd()) {
    for (unsigned ports = reader.ReadNode(local_slots_); ports != 0; ports &= ports - 1) {
      ++child_count;
      const ByteView subtree = reader.ReadSubtree();
      header.header = {RecordType::kDispatch, sizeof(header) + subtree.size() + row.size()};
      transport_.SendStepRecord(stream_, std::countr_zero(ports), ByteCategory::kDispatch,
                                GetDispatchPriority(header.progress),
                                {ViewAsBytes(header), subtree, row});
    }
  }
  Require<CorruptData>(reader.GetSlots() != 0, "route has no slot");
  entry.slots = reader.GetSlots();
  entry.missing_slots = entry.slots;
  entry.undelivered_count = stream_.tag.is_two_call != 0 ? child_count : 0;
  ++open_token_count_;

  if (!local_slots_.empty()) {
    for (const SlotAssignment& slot : local_slots_) {
      Require<CorruptData>(slot.expert >= 0 && slot.expert < config_.expert_count,
                           "route has expert={}", slot.expert);
    }
    listener_.RunExperts(
        {stream_.tag, handle, header.source, header.token_index, local_slots_, row});
  }
  if (stream_.tag.is_two_call != 0 && child_count == 0) HandleDelivered(entry);
}

Relay::Entry& Relay::GetEntry(std::uint32_t handle) {
  Require<CorruptData>(handle < entries_.GetCapacity(), "relay handle={} is unknown", handle);
  return entries_[handle];
}

void Relay::HandleDelivered(Entry& entry) {
  if (entry.parent_port == kLocalPort) {
    listener_.HandleTokenDelivered(stream_.tag.GetKey());
  } else {
    SendToParent(entry, RecordType::kDelivered, {});
  }
}

void Relay::AddTerms(std::uint32_t handle, SlotMask slots, ByteView terms) {
  const std::size_t row_bytes = config_.GetResultRowBytes();
  std::array<PartialSumView, kMaxTopK> sums;
  const std::size_t count = terms.size() / row_bytes;
  HULMESH_CHECK(count <= static_cast<std::size_t>(std::popcount(slots)),
                "term count={} slots={:#x}", count, slots);
  for (std::size_t index = 0; index < count; ++index) {
    sums[index] = {terms.subspan(index * row_bytes, row_bytes), true};
  }
  AddContribution(handle, slots, count == 0 ? slots : 0, {sums.data(), count});
}

void Relay::AddContribution(std::uint32_t handle, SlotMask slots, SlotMask refused_slots,
                            std::span<const PartialSumView> sums) {
  Entry& entry = GetEntry(handle);
  Require<CorruptData>(slots != 0 && (slots & ~entry.missing_slots) == 0,
                       "contribution has slots={:#x}, but missing_slots={:#x}", slots,
                       entry.missing_slots);
  entry.missing_slots &= ~slots;
  entry.refused_slots |= refused_slots;
  if (entry.missing_slots != 0) {
    for (const PartialSumView& sum : sums) entry.held_sums.Add(sum);
    return;
  }

  thread_local std::vector<PartialSumView> inputs;
  inputs.assign(sums.begin(), sums.end());
  entry.held_sums.AppendTo(inputs);
  if (entry.parent_port == kLocalPort) {
    listener_.HandleTokenComplete(stream_.tag.GetKey(), entry.parent_handle, entry.refused_slots,
                                  inputs);
  } else {
    SendSum(entry, inputs);
  }
  entry.held_sums.Clear();
  --open_token_count_;
  // In two-call mode a kDelivered record can still arrive for the handle.
  if (stream_.tag.is_two_call == 0) entries_.Remove(handle);
}

void Relay::SendSum(const Entry& entry, std::span<const PartialSumView> sums) {
  if (entry.refused_slots != 0) {
    SendToParent(entry, RecordType::kRefusal, Encode(entry.refused_slots));
  } else if (sums.size() == 1) {
    SendToParent(entry, sums[0].is_single_term ? RecordType::kTerm : RecordType::kPartialSum,
                 sums[0].bytes);
  } else {
    thread_local Bytes merged;
    merged.resize(GetMaxPartialSumBytes(config_.hidden_size));
    const std::size_t size = MergePartialSums(sums, config_.hidden_size, merged.data());
    SendToParent(entry, RecordType::kPartialSum, {merged.data(), size});
  }
}

void Relay::SendToParent(const Entry& entry, RecordType type, ByteView payload) {
  const CombineHeader header{
      {type, sizeof(CombineHeader) + payload.size()}, entry.parent_handle, entry.slots};
  transport_.SendStepRecord(stream_, entry.parent_port, ByteCategory::kCombine,
                            type == RecordType::kDelivered ? 0 : GetCombinePriority(entry.progress),
                            {ViewAsBytes(header), payload});
}

}  // namespace hulmesh
