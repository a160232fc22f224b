#include "dataplane/relay/relay.h"

#include <utility>

#include "codec/row_codec.h"
#include "dataplane/relay/return_handle.h"
#include "dataplane/relay/route_codec.h"

namespace hulmesh {
namespace {

constexpr std::uint16_t kDispatchLead = RecordHeader::kProgressCount / 8;
// Few distinct priorities keep the records of a frame contiguous in memory.
constexpr std::uint16_t kProgressPerPriority = RecordHeader::kProgressCount / 4;

// The heap of an entry with a held sum or with unavailable slots.
constexpr std::size_t kEntryHeapBytes = 64;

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
                             entry.reason <= UnavailableReason::kPastBarrier,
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
             Transport& transport, StepTraffic& traffic, RelayBuffers& buffers,
             RelayListener& listener, std::size_t& total_open_token_count)
    : config_(config),
      machine_(machine),
      transport_(transport),
      stream_(transport.OpenStream(tag)),
      traffic_(traffic),
      buffers_(buffers),
      job_sums_(buffers.job_sums[JobId{tag.job}]),
      listener_(listener),
      total_open_token_count_(&total_open_token_count),
      counts_one_call_sums_(tag.is_two_call == 0 && tag.epoch == transport.GetEpoch()) {
  stream_.owner = this;
  ++job_sums_.relay_count;
}

Relay::~Relay() {
  *total_open_token_count_ -= open_token_count_ + transit_token_count_;
  CountHeldSums(-held_sum_count_, -held_sum_bytes_);
  buffers_.entry_bytes -= entry_bytes_;
  if (--job_sums_.relay_count == 0) buffers_.job_sums.erase(JobId{GetTag().job});
  transport_.CloseStream(stream_);
}

void Relay::EndEpoch(std::size_t& total_open_token_count) {
  if (std::exchange(counts_one_call_sums_, false)) job_sums_.one_call_count -= held_sum_count_;
  const std::size_t count = open_token_count_ + transit_token_count_;
  *std::exchange(total_open_token_count_, &total_open_token_count) -= count;
  total_open_token_count += count;
}

bool Relay::IsIdle() const {
  for (Port port = 0; port < kPortCount; ++port) {
    if (transport_.GetQueue(port).HasStream(stream_)) return false;
  }
  return GetTag().is_two_call == 0 && !AwaitsAnswer();
}

void Relay::StartToken(std::uint32_t source_handle, std::uint32_t token_index,
                       std::uint8_t progress, ByteView route, ByteView row) {
  thread_local Bytes buffer;
  if (config_.CompressesLinkRows())
    row = EncodeRow(GetTag().dtype, config_.hidden_size, row, buffer);
  DistributeToken(kLocalPort,
                  {.header = {RecordType::kDispatch, 0, progress},
                   .handle = source_handle,
                   .source = machine_,
                   .token_index = token_index},
                  route, MakeHashedBytes(row));
}

// The entries and the held sums are cold, and a miss costs as much as forwarding two records. So
// the records that need neither are forwarded while those load.
void Relay::HandleRecords(Port port, std::span<const ReceivedRecord> records) {
  for (const ReceivedRecord& record : records) {
    if (const Entry* entry = FindEntry(record)) __builtin_prefetch(entry);
  }
  thread_local std::vector<const ReceivedRecord*> remaining_records;
  remaining_records.clear();
  std::size_t dispatch_count = 0;
  for (const ReceivedRecord& record : records) {
    if (ForwardTransitRecord(port, record)) continue;
    remaining_records.push_back(&record);
    if (const Entry* entry = FindEntry(record)) {
      entry->held_sums.PrefetchPages();
    } else {
      entries_.PrefetchInsertion(dispatch_count++);
    }
  }
  for (std::size_t index = 0; index < remaining_records.size(); ++index) {
    if (index + 1 < remaining_records.size()) {
      const ReceivedRecord& next = *remaining_records[index + 1];
      const Entry* entry = FindEntry(next);
      if (entry != nullptr && entry->missing_slots == ReadHeader<CombineHeader>(next.head).slots)
        entry->held_sums.Prefetch();
    }
    HandleRecord(port, *remaining_records[index]);
  }
}

const Relay::Entry* Relay::FindEntry(const ReceivedRecord& record) const {
  if (record.GetType() == RecordType::kDispatch) return nullptr;
  const ReturnHandle handle(ReadHeader<CombineHeader>(record.head).handle);
  return !handle.HasPort() && handle.GetEntryIndex() < entries_.GetCapacity()
             ? &entries_[handle.GetEntryIndex()]
             : nullptr;
}

bool Relay::ForwardTransitRecord(Port port, const ReceivedRecord& record) {
  if (record.GetType() == RecordType::kDispatch) {
    auto header = ReadHeader<DispatchHeader>(record.head);
    if (record.payload.bytes.empty() || drops_rows_) return false;
    const ByteView route = record.head.subspan(sizeof(header));
    const std::optional<Port> child_port = FindTransitPort(route);
    const ReturnHandle handle(header.handle);
    if (!child_port || !handle.CanPushPort() || !HasQueueSpace(*child_port)) return false;
    header.handle = handle.PushPort(port).GetBits();
    SendDispatch(*child_port, header, route.subspan(kRouteNodeBytes), record.payload);
    ++transit_token_count_;
    ++*total_open_token_count_;
    return true;
  }
  auto header = ReadHeader<CombineHeader>(record.head);
  const ReturnHandle handle(header.handle);
  if (!handle.HasPort()) return false;
  if (record.GetType() != RecordType::kDelivered) {
    Require<CorruptData>(transit_token_count_ > 0, "answer with handle={:#x} has no open token",
                         handle.GetBits());
    --transit_token_count_;
    --*total_open_token_count_;
  }
  header.handle = handle.PopPort().GetBits();
  SendAnswer(handle.GetPort(), header, record.payload);
  return true;
}

void Relay::HandleRecord(Port port, const ReceivedRecord& record) {
  const RecordType type = record.GetType();
  const ByteView payload = record.payload.bytes;
  if (type == RecordType::kDispatch) {
    DistributeToken(port, ReadHeader<DispatchHeader>(record.head),
                    record.head.subspan(sizeof(DispatchHeader)), record.payload);
    return;
  }
  const auto header = ReadHeader<CombineHeader>(record.head);
  const std::uint32_t handle = ReturnHandle(header.handle).GetEntryIndex();
  if (type == RecordType::kDelivered) {
    if (payload.size() > sizeof(Delivery))
      shortage_ = ReadHeader<MemoryShortage>(payload.subspan(sizeof(Delivery)));
    AddDelivery(handle, payload.empty() ? Delivery{header.slots} : ReadHeader<Delivery>(payload));
  } else if (type == RecordType::kUnavailable) {
    AddAnswer(handle, header.slots,
              ParseUnavailableSlots(payload, header.slots, config_.GetMachineCount()), {});
  } else {
    const PartialSumView sum{payload, type == RecordType::kTerm};
    AddAnswer(handle, header.slots, {}, {&sum, 1});
  }
}

void Relay::SendDispatch(Port port, DispatchHeader header, ByteView route, const HashedBytes& row) {
  const std::size_t size = sizeof(header) + route.size() + row.bytes.size();
  const std::uint8_t progress = header.header.GetProgress();
  header.header = {RecordType::kDispatch, size, progress};
  header.route_size = route.size();
  traffic_.AddDispatch(size);
  transport_.SendStepRecord(stream_, port, ByteCategory::kDispatch, GetDispatchPriority(progress),
                            {ViewAsBytes(header), route}, row);
}

void Relay::CloseEntry(std::uint32_t handle) {
  --open_token_count_;
  --*total_open_token_count_;
  if (entries_[handle].undelivered_count == 0) entries_.Remove(handle);
}

void Relay::DistributeToken(Port parent_port, DispatchHeader header, ByteView route,
                            const HashedBytes& row) {
  const std::uint32_t handle =
      entries_.Insert({header.handle, parent_port, header.header.GetProgress()});
  HULMESH_CHECK(handle <= ReturnHandle::kMaxValue, "relay handle={}", handle);
  header.handle = ReturnHandle::MakeForEntry(handle).GetBits();

  thread_local std::vector<SlotAssignment> local_slots;
  local_slots.clear();
  thread_local std::vector<std::pair<Port, ByteView>> children;
  children.clear();
  RouteReader reader(route);
  while (!reader.IsAtEnd()) {
    for (unsigned ports = reader.ReadNode(local_slots); ports != 0; ports &= ports - 1) {
      children.emplace_back(std::countr_zero(ports), reader.ReadSubtree());
    }
  }
  Require<CorruptData>(reader.GetSlots() != 0, "route has no slot");
  for (const SlotAssignment& slot : local_slots) {
    Require<CorruptData>(
        slot.slot < config_.top_k && slot.expert >= 0 && slot.expert < config_.expert_count,
        "route has slot={} expert={}", slot.slot, slot.expert);
  }
  const bool is_two_call = GetTag().is_two_call != 0;
  // A detour drops only the row. A host computes no terms that its queue would not take.
  const bool has_space =
      !row.bytes.empty() && (!drops_rows_ || parent_port == kLocalPort) && HasEntrySpace(handle) &&
      std::ranges::all_of(children,
                          [&](const auto& child) { return HasQueueSpace(child.first); }) &&
      (local_slots.empty() || is_two_call || HasQueueSpace(parent_port));
  if (!has_space) children.clear();
  for (const auto& [port, subtree] : children) SendDispatch(port, header, subtree, row);
  thread_local Bytes buffer;
  const ByteView plain_row =
      local_slots.empty() || !has_space
          ? ByteView()
          : DecodeRow(GetTag().dtype, config_.hidden_size, row.bytes, buffer);
  Entry& entry = entries_[handle];
  entry.slots = reader.GetSlots();
  entry.missing_slots = entry.slots;
  entry.undelivered_count = is_two_call ? children.size() + 1 : 0;
  ++open_token_count_;
  ++*total_open_token_count_;

  Delivery delivery;
  if (!has_space) {
    delivery.dropped_slots = entry.slots;
    AddUnavailableSlots(handle, entry.slots, entry.slots, UnavailableReason::kRowDropped);
  } else if (!local_slots.empty()) {
    delivery = listener_.RunExperts(
        {this, handle, header.source, header.token_index, local_slots, plain_row});
  }
  if (is_two_call) AddDelivery(handle, delivery);
}

// Each link has a minimum of its own, so that a slow one cannot stop the others. It includes the
// records of one token, which could otherwise displace each other in every attempt.
bool Relay::HasQueueSpace(Port port) {
  if (port == kLocalPort) return true;
  const LinkQueue& queue = transport_.GetQueue(port);
  return buffers_.queue_limit.IsBelowMinimum(queue.GetStreamByteCount()) ||
         std::cmp_less(queue.GetStreamRecordCount(), 2 * config_.top_k) ||
         buffers_.queue_limit.HasSpace(transport_.GetStreamByteCount());
}

// The sums of one job may wait long for a worker, so each job can also use an equal share of the
// limit. Those of a two-call step may wait for a caller that waits for another step, and those of
// an earlier epoch for an answer that is lost. So each such relay, and a job's others together, can
// always hold the sums of one token.
bool Relay::HasSumSpace() {
  return buffers_.sum_limit.HasSpace(buffers_.held_sum_bytes) ||
         buffers_.sum_limit.HasSpace(job_sums_.byte_count * buffers_.job_sums.size()) ||
         (counts_one_call_sums_ ? job_sums_.one_call_count : held_sum_count_) < config_.top_k;
}

// The table doubles, and keeps its last entry for drops. The entries of a two-call step stay until
// all its tokens are delivered, so a later attempt would find no space either.
bool Relay::HasEntrySpace(std::uint32_t handle) {
  if (handle + 1 < admitted_entry_count_) return true;
  const std::size_t byte_count = admitted_entry_count_ * (2 * sizeof(Entry) + kEntryHeapBytes);
  if (GetTag().is_two_call == 0) {
    if (!buffers_.entry_limit.HasSpace(buffers_.entry_bytes + byte_count)) return false;
    buffers_.entry_bytes += byte_count;
    entry_bytes_ += byte_count;
  } else {
    MemoryReservation memory(buffers_.memory);
    if (!shortage_ && memory.AdmitBytes(byte_count, "a relay's entries", byte_count))
      shortage_ = memory.GetShortage();
    if (shortage_) return false;
  }
  admitted_entry_count_ *= 2;
  return true;
}

void Relay::CountHeldSums(std::ptrdiff_t count, std::ptrdiff_t byte_count) {
  held_sum_count_ += count;
  held_sum_bytes_ += byte_count;
  buffers_.held_sum_bytes += byte_count;
  job_sums_.byte_count += byte_count;
  if (counts_one_call_sums_) job_sums_.one_call_count += count;
}

void Relay::ClearSums(Entry& entry) {
  CountHeldSums(-entry.held_sums.GetCount(), -entry.held_sums.GetByteCount());
  entry.held_sums.Clear();
}

Relay::Entry& Relay::GetEntry(std::uint32_t handle) {
  Require<CorruptData>(handle < entries_.GetCapacity(), "relay handle={} is unknown", handle);
  return entries_[handle];
}

void Relay::AddDelivery(std::uint32_t handle, const Delivery& delivery) {
  Entry& entry = GetEntry(handle);
  Require<CorruptData>(entry.undelivered_count > 0, "delivery is confirmed twice");
  Delivery& total = entry.delivery;
  total.accepted_slots |= delivery.accepted_slots;
  total.failed_slots |= delivery.failed_slots;
  total.late_slots |= delivery.late_slots;
  total.dropped_slots |= delivery.dropped_slots;
  if (--entry.undelivered_count > 0) return;
  if (entry.parent_port == kLocalPort) {
    listener_.HandleTokenDelivered(*this, entry.parent_handle, total);
  } else if (shortage_) {
    SendToParent(
        entry, RecordType::kDelivered, total.accepted_slots,
        MakeHashedBytes(ConcatenateBytes({{ViewAsBytes(total), ViewAsBytes(*shortage_)}})));
  } else {
    SendToParent(entry, RecordType::kDelivered, total.accepted_slots,
                 (total.failed_slots | total.dropped_slots) == 0
                     ? HashedBytes{}
                     : MakeHashedBytes(ViewAsBytes(total)));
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
  AddAnswer(handle, slots, {}, {sums.data(), count});
}

std::uint8_t* Relay::AllocateTerm(std::uint32_t handle) {
  CountHeldSums(1, static_cast<std::ptrdiff_t>(config_.GetResultRowBytes()));
  return GetEntry(handle).held_sums.AllocateSum(config_.GetResultRowBytes(), true);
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
    std::ranges::copy(unavailable, std::back_inserter(unavailable_slots_[handle]));
  }
  if (entry.has_unavailable_slots) ClearSums(entry);
  if (entry.missing_slots != 0) {
    if (entry.has_unavailable_slots) return;
    if (!HasSumSpace()) {
      entry.has_unavailable_slots = true;
      unavailable_slots_[handle].push_back({slots, machine_, UnavailableReason::kSumDropped});
      return ClearSums(entry);
    }
    for (const PartialSumView& sum : sums) {
      entry.held_sums.Add(sum);
      CountHeldSums(1, std::ssize(sum.bytes));
    }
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
    ClearSums(entry);
  }
  CloseEntry(handle);
}

void Relay::SendSum(const Entry& entry, std::span<const PartialSumView> sums) {
  thread_local Bytes buffer;
  PartialSumView sum = sums[0];
  if (sums.size() > 1) {
    buffer.resize(GetMaxPartialSumBytes(config_.hidden_size));
    sum = {{buffer.data(), MergePartialSums(sums, config_.hidden_size, buffer.data())}, false};
  } else if (sum.is_single_term && sum.bytes.size() == config_.GetResultRowBytes() &&
             config_.CompressesLinkRows()) {
    sum.bytes = EncodeRow(DispatchDtype::kBf16, config_.hidden_size, sum.bytes, buffer);
  }
  SendToParent(entry, sum.is_single_term ? RecordType::kTerm : RecordType::kPartialSum, entry.slots,
               MakeHashedBytes(sum.bytes));
}

void Relay::SendToParent(const Entry& entry, RecordType type, SlotMask slots,
                         const HashedBytes& payload) {
  SendAnswer(entry.parent_port,
             {{type, sizeof(CombineHeader) + payload.bytes.size(), entry.progress},
              entry.parent_handle,
              slots},
             payload);
}

Bytes Relay::MakeSumDropRecord(CombineHeader header) const {
  const UnavailableSlots drop{header.slots, machine_, UnavailableReason::kSumDropped};
  header.header = {RecordType::kUnavailable, sizeof(header) + sizeof(drop)};
  return ConcatenateBytes({{ViewAsBytes(header), ViewAsBytes(drop)}});
}

Bytes Relay::ReplaceDetouredRecord(Port port, ByteView record) {
  const RecordType type = ReadHeader<RecordHeader>(record).GetType();
  if (type == RecordType::kUnavailable || type == RecordType::kDelivered || HasQueueSpace(port))
    return {};
  if (type != RecordType::kDispatch) return MakeSumDropRecord(ReadHeader<CombineHeader>(record));
  const ByteView head = record.first(record.size() - GetPayload(record).size());
  Bytes replacement(head.begin(), head.end());
  StoreUnaligned(replacement.data(), RecordHeader(type, head.size()));
  return replacement;
}

void Relay::SendAnswer(Port port, const CombineHeader& header, const HashedBytes& payload) {
  const RecordType type = header.header.GetType();
  const bool has_sum = type == RecordType::kTerm || type == RecordType::kPartialSum;
  if (has_sum && !HasQueueSpace(port)) {
    const Bytes bytes = MakeSumDropRecord(header);
    const ReceivedRecord record = SplitRecord(bytes);
    return transport_.SendStepRecord(stream_, port, ByteCategory::kCombine, /*priority=*/0,
                                     {record.head}, record.payload);
  }
  if (has_sum) traffic_.AddCombine(header.slots, header.header.GetSize());
  transport_.SendStepRecord(stream_, port, ByteCategory::kCombine,
                            has_sum ? GetCombinePriority(header.header.GetProgress()) : 0,
                            {ViewAsBytes(header)}, payload);
}

}  // namespace hulmesh
