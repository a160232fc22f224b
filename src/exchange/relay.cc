#include "exchange/relay.h"

#include "codec/row_codec.h"
#include "exchange/route_codec.h"

namespace hulmesh {
namespace {

constexpr std::uint16_t kDispatchLead = 32;
// Few distinct priorities keep the records of a frame contiguous in memory.
constexpr std::uint16_t kProgressPerPriority = 64;
constexpr std::size_t kPrefetchDistance = 2;  // In records.

// Links send the tokens that are early in their sources' order first, so that the children of a
// relay finish at about the same time. Dispatch runs ahead, which keeps the hot experts supplied.
std::uint16_t GetDispatchPriority(std::uint8_t progress) { return progress / kProgressPerPriority; }
std::uint16_t GetCombinePriority(std::uint8_t progress) {
  return (progress + kDispatchLead) / kProgressPerPriority;
}

std::vector<UnavailableSlots> ParseUnavailableSlots(ByteView payload, SlotMask slots,
                                                    int machine_count) {
  std::vector<UnavailableSlots> entries;
  do {
    const auto entry = ReadHeader<UnavailableSlots>(payload);
    const SlotMask entry_slots = entry.slots;
    Require<CorruptData>(entry_slots != 0 && (entry_slots & ~slots) == 0 &&
                             entry.host < machine_count &&
                             entry.reason <= UnavailableReason::kOwnerChanged,
                         "unavailable slots={:#x} are malformed", entry_slots);
    slots &= ~entry_slots;
    entries.push_back(entry);
    payload = payload.subspan(sizeof(entry));
  } while (!payload.empty());
  return entries;
}

// The new views are valid until the next call.
void DecodeTerms(std::span<PartialSumView> sums, int hidden_size) {
  thread_local std::array<Bytes, kMaxTopK> buffers;
  auto* buffer = buffers.data();
  for (PartialSumView& sum : sums) {
    if (!sum.is_single_term) continue;
    sum.bytes = DecodeRow(DispatchDtype::kBf16, hidden_size, sum.bytes, *buffer++);
  }
}

}  // namespace

Relay::Relay(const ClusterConfig& config, MachineId machine, const StepTag& tag,
             Transport& transport, StepTraffic& traffic, RelayListener& listener,
             std::size_t& total_open_token_count)
    : config_(config),
      machine_(machine),
      transport_(transport),
      stream_(transport.OpenStream(tag)),
      traffic_(traffic),
      listener_(listener),
      total_open_token_count_(total_open_token_count) {
  stream_.owner = this;
}

Relay::~Relay() {
  total_open_token_count_ -= open_token_count_;
  transport_.CloseStream(stream_);
}

void Relay::StartToken(std::uint32_t source_handle, std::uint32_t token_index,
                       std::uint8_t progress, ByteView route, ByteView row) {
  thread_local Bytes buffer;
  if (config_.compresses_rows) row = EncodeRow(GetTag().dtype, config_.hidden_size, row, buffer);
  DistributeToken(kLocalPort,
                  {.progress = progress,
                   .handle = source_handle,
                   .source = machine_,
                   .token_index = token_index},
                  route, MakeHashedBytes(row));
}

// The entries and the held sums are cold, so their loads start before they are needed.
void Relay::HandleRecords(Port port, std::span<const ReceivedRecord> records) {
  std::size_t dispatch_count = 0;
  for (const ReceivedRecord& record : records) {
    if (const Entry* entry = FindEntry(record)) {
      __builtin_prefetch(entry);
    } else {
      entries_.PrefetchInsertion(dispatch_count++);
    }
  }
  const auto prefetch_sums = [&](std::size_t index) {
    const Entry* entry = index < records.size() ? FindEntry(records[index]) : nullptr;
    if (entry != nullptr &&
        entry->missing_slots == ReadHeader<CombineHeader>(records[index].head).slots) {
      entry->held_sums.Prefetch();
    }
  };
  for (std::size_t index = 0; index < kPrefetchDistance; ++index) prefetch_sums(index);
  for (std::size_t index = 0; index < records.size(); ++index) {
    prefetch_sums(index + kPrefetchDistance);
    HandleRecord(port, records[index]);
  }
}

const Relay::Entry* Relay::FindEntry(const ReceivedRecord& record) const {
  if (record.GetType() == RecordType::kDispatch) return nullptr;
  const std::uint32_t handle = ReadHeader<CombineHeader>(record.head).handle;
  return handle < entries_.GetCapacity() ? &entries_[handle] : nullptr;
}

void Relay::HandleRecord(Port port, const ReceivedRecord& record) {
  const RecordType type = record.GetType();
  const ByteView payload = record.payload.bytes;
  if (type == RecordType::kDispatch) {
    const auto header = ReadHeader<DispatchHeader>(record.head);
    Require<CorruptData>(!payload.empty(), "dispatch size={} is too small", record.head.size());
    DistributeToken(port, header, record.head.subspan(sizeof(header)), record.payload);
    return;
  }
  const auto header = ReadHeader<CombineHeader>(record.head);
  if (type == RecordType::kDelivered) {
    AddDelivery(header.handle, header.slots);
  } else if (type == RecordType::kUnavailable) {
    AddAnswer(header.handle, header.slots,
              ParseUnavailableSlots(payload, header.slots, config_.GetMachineCount()), {});
  } else if (!ForwardSum(header, record.payload)) {
    const PartialSumView sum{payload, type == RecordType::kTerm};
    AddAnswer(header.handle, header.slots, {}, {&sum, 1});
  }
}

bool Relay::ForwardSum(const CombineHeader& header, const HashedBytes& payload) {
  Entry& entry = GetEntry(header.handle);
  if (entry.parent_port == kLocalPort || header.slots != entry.slots ||
      header.slots != entry.missing_slots || header.slots == 0) {
    return false;
  }
  entry.missing_slots = 0;
  SendToParent(entry, header.header.GetType(), entry.slots, payload);
  CloseEntry(header.handle);
  return true;
}

void Relay::CloseEntry(std::uint32_t handle) {
  --open_token_count_;
  --total_open_token_count_;
  if (entries_[handle].undelivered_count == 0) entries_.Remove(handle);
}

void Relay::DistributeToken(Port parent_port, DispatchHeader header, ByteView route,
                            const HashedBytes& row) {
  const std::uint32_t handle = entries_.Insert({header.handle, parent_port, header.progress});
  header.handle = handle;

  thread_local std::vector<SlotAssignment> local_slots;
  local_slots.clear();
  RouteReader reader(route);
  int child_count = 0;
  while (!reader.IsAtEnd()) {
    for (unsigned ports = reader.ReadNode(local_slots); ports != 0; ports &= ports - 1) {
      ++child_count;
      const Port port = std::countr_zero(ports);
      const ByteView subtree = reader.ReadSubtree();
      const std::size_t size = sizeof(header) + subtree.size() + row.bytes.size();
      header.header = {RecordType::kDispatch, size};
      header.route_size = subtree.size();
      traffic_.AddDispatch(size);
      transport_.SendStepRecord(stream_, port, ByteCategory::kDispatch,
                                GetDispatchPriority(header.progress),
                                {ViewAsBytes(header), subtree}, row);
    }
  }
  Require<CorruptData>(reader.GetSlots() != 0, "route has no slot");
  for (const SlotAssignment& slot : local_slots) {
    Require<CorruptData>(
        slot.slot < config_.top_k && slot.expert >= 0 && slot.expert < config_.expert_count,
        "route has slot={} expert={}", slot.slot, slot.expert);
  }
  thread_local Bytes buffer;
  const ByteView plain_row =
      local_slots.empty() ? ByteView()
                          : DecodeRow(GetTag().dtype, config_.hidden_size, row.bytes, buffer);
  const bool is_two_call = GetTag().is_two_call != 0;
  Entry& entry = entries_[handle];
  entry.slots = reader.GetSlots();
  entry.missing_slots = entry.slots;
  entry.undelivered_count = is_two_call ? child_count + 1 : 0;
  ++open_token_count_;
  ++total_open_token_count_;

  const bool is_accepted =
      !local_slots.empty() && listener_.RunExperts({this, handle, header.source, header.token_index,
                                                    local_slots, plain_row});
  if (is_two_call) AddDelivery(handle, is_accepted ? GetSlotMask(local_slots) : 0);
}

Relay::Entry& Relay::GetEntry(std::uint32_t handle) {
  Require<CorruptData>(handle < entries_.GetCapacity(), "relay handle={} is unknown", handle);
  return entries_[handle];
}

void Relay::AddDelivery(std::uint32_t handle, SlotMask accepted_slots) {
  Entry& entry = GetEntry(handle);
  Require<CorruptData>(entry.undelivered_count > 0, "delivery is confirmed twice");
  entry.accepted_slots |= accepted_slots;
  if (--entry.undelivered_count > 0) return;
  if (entry.parent_port == kLocalPort) {
    listener_.HandleTokenDelivered(*this, entry.parent_handle, entry.accepted_slots == entry.slots);
  } else {
    SendToParent(entry, RecordType::kDelivered, entry.accepted_slots, {});
  }
  if (entry.missing_slots == 0) entries_.Remove(handle);
}

void Relay::AddTerms(std::uint32_t handle, SlotMask slots, ByteView terms) {
  const std::size_t row_bytes = config_.GetResultRowBytes();
  std::array<PartialSumView, kMaxTopK> sums;
  const std::size_t count = terms.size() / row_bytes;
  HULMESH_CHECK(count >= 1 && count <= static_cast<std::size_t>(std::popcount(slots)),
                "term count={} slots={:#x}", count, slots);
  for (std::size_t index = 0; index < count; ++index) {
    sums[index] = {terms.subspan(index * row_bytes, row_bytes), true};
  }
  // A term that is added here is never encoded.
  const Entry& entry = GetEntry(handle);
  if (config_.compresses_rows && count == 1 && slots == entry.slots &&
      entry.parent_port != kLocalPort) {
    thread_local Bytes buffer;
    sums[0].bytes = EncodeRow(DispatchDtype::kBf16, config_.hidden_size, terms, buffer);
  }
  AddAnswer(handle, slots, {}, {sums.data(), count});
}

void Relay::AddUnavailableSlots(std::uint32_t handle, SlotMask slots, SlotMask failed_slots,
                                UnavailableReason reason) {
  const UnavailableSlots unavailable{failed_slots, machine_, reason};
  AddAnswer(handle, slots, {&unavailable, 1}, {});
}

void Relay::AddAnswer(std::uint32_t handle, SlotMask slots,
                      std::span<const UnavailableSlots> unavailable,
                      std::span<const PartialSumView> sums) {
  Entry& entry = GetEntry(handle);
  Require<CorruptData>(slots != 0 && (slots & ~entry.missing_slots) == 0,
                       "answer has slots={:#x}, but missing_slots={:#x}", slots,
                       entry.missing_slots);
  entry.missing_slots &= ~slots;
  if (!unavailable.empty()) {
    entry.has_unavailable_slots = true;
    entry.held_sums.Clear();
    std::ranges::copy(unavailable, std::back_inserter(unavailable_slots_[handle]));
  }
  if (entry.missing_slots != 0) {
    if (entry.has_unavailable_slots) return;
    for (const PartialSumView& sum : sums) entry.held_sums.Add(sum);
    return;
  }

  if (entry.has_unavailable_slots) {
    const std::vector<UnavailableSlots> all =
        std::move(unavailable_slots_.extract(handle).mapped());
    if (entry.parent_port == kLocalPort) {
      listener_.HandleTokenComplete(*this, entry.parent_handle, all, {});
    } else {
      SendToParent(
          entry, RecordType::kUnavailable, entry.slots,
          MakeHashedBytes({ViewAsBytes(all[0]).data(), all.size() * sizeof(UnavailableSlots)}));
    }
  } else {
    thread_local std::vector<PartialSumView> inputs;
    inputs.assign(sums.begin(), sums.end());
    entry.held_sums.AppendTo(inputs);
    if (entry.parent_port == kLocalPort || inputs.size() > 1)
      DecodeTerms(inputs, config_.hidden_size);
    if (entry.parent_port == kLocalPort) {
      listener_.HandleTokenComplete(*this, entry.parent_handle, {}, inputs);
    } else {
      SendSum(entry, inputs);
    }
    entry.held_sums.Clear();
  }
  CloseEntry(handle);
}

void Relay::SendSum(const Entry& entry, std::span<const PartialSumView> sums) {
  PartialSumView sum = sums[0];
  if (sums.size() > 1) {
    thread_local Bytes merged;
    merged.resize(GetMaxPartialSumBytes(config_.hidden_size));
    sum = {{merged.data(), MergePartialSums(sums, config_.hidden_size, merged.data())}, false};
  }
  SendToParent(entry, sum.is_single_term ? RecordType::kTerm : RecordType::kPartialSum, entry.slots,
               MakeHashedBytes(sum.bytes));
}

void Relay::SendToParent(const Entry& entry, RecordType type, SlotMask slots,
                         const HashedBytes& payload) {
  const CombineHeader header{
      {type, sizeof(CombineHeader) + payload.bytes.size()}, entry.parent_handle, slots};
  const bool has_sum = type == RecordType::kTerm || type == RecordType::kPartialSum;
  if (has_sum) traffic_.AddCombine(slots, header.header.GetSize());
  transport_.SendStepRecord(stream_, entry.parent_port, ByteCategory::kCombine,
                            has_sum ? GetCombinePriority(entry.progress) : 0, {ViewAsBytes(header)},
                            payload);
}

}  // namespace hulmesh
