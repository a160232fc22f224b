#include "node/shard_plane.h"

#include "node/node.h"
#include "node/router_polling.h"

namespace hulmesh {
namespace {

// A link may hold this much whatever the node's memory, since the reset of a link costs an epoch.
constexpr std::size_t kMinHeldBytes = 1 << 20;

ClusterConfig MakePlaneConfig(ClusterConfig config) {
  config.link_bytes_per_second /= std::exchange(config.data_thread_count, 1);
  return config;
}

}  // namespace

ShardPlane::ShardPlane(const ClusterConfig& config, MachineId machine, int shard_index,
                       MemoryAdmission& memory, Time now, ClientWriter write_to_client)
    : config_(MakePlaneConfig(config)),
      plane_count_(config.data_thread_count),
      shard_index_(shard_index),
      write_to_client_(std::move(write_to_client)),
      now_(now),
      transport_(config_, machine, *this),
      router_(MakeRouter(config_, machine, {}, shard_index)),
      shard_({config_, machine, shard_index, *router_, transport_, memory, *this, now_,
              config.data_thread_count}),
      held_frame_limit_(memory, now_, plane_count_ * kPortCount),
      received_block_limit_(memory, now_, plane_count_) {}

void ShardPlane::ApplyInput(PlaneInput input, Time now) {
  now_ = now;
  has_unreported_work_ = true;
  std::visit([this]<typename Input>(Input& content) { Apply(std::move(content)); }, input);
}

void ShardPlane::Apply(ShardCommand command) {
  has_snapshot_ = has_new_command_ = true;
  if (const auto* installation = std::get_if<shard_command::InstallSnapshot>(&command))
    is_worker_paused_ = installation->snapshot->worker.is_paused;
  shard_.ApplyCommand(std::move(command));
}

void ShardPlane::Apply(const plane_input::BeginEpoch& input) {
  is_member_ = input.is_member;
  is_root_ = is_member_ && !input.position.parent_port;
  transport_.BeginEpoch(input.record, is_member_);
  if (!is_member_) return;
  link_capacities_ = input.view.link_capacities;
  transport_.SetView(input.view);
  router_->BeginEpoch(input.view, input.position);
}

void ShardPlane::Apply(const plane_input::SetView& input) {
  if (std::exchange(link_capacities_, input.view.link_capacities) != input.view.link_capacities)
    transport_.SetView(input.view);
  router_->SetView(input.view);
}

void ShardPlane::Apply(plane_input::SetPlacement input) {
  router_->SetPlacement(std::move(input.placement));
}

void ShardPlane::Apply(const plane_input::SetLinkSession& input) {
  links_[input.port] = {input.session};
  transport_.HandleLinkDown(input.port);
  if (input.session != 0) transport_.HandleLinkUp(input.port);
}

void ShardPlane::Apply(const plane_input::ExpertReplyBody& input) {
  try {
    shard_.HandleExpertReply(input.connection, Decode<ExpertReply>(input.body));
  } catch (const CorruptData& error) {
    output_.emplace_back(plane_output::ClientRefused{input.connection, error.what()});
  }
}

void ShardPlane::Apply(const plane_input::ExpertCallsEnded& input) {
  shard_.HandleExpertCallsEnded(input.connection);
}

void ShardPlane::Apply(const plane_input::SendBackup& input) {
  transport_.SendBackup(input.block.id.call.job, input.destination,
                        Encode(BackupBlock::kType, input.block), input.path,
                        input.block.rows->GetRecords());
}

void ShardPlane::Poll(Time now) {
  now_ = now;
  if (!has_snapshot_) return;
  for (Port port = 0; port < kPortCount; ++port) ReleaseHeldFrames(port);
  has_unreported_work_ |= shard_.HasStepInFlight();
  shard_.Poll();
  router_deadline_ = is_member_ ? PollRouter(*router_, transport_, now) : kNever;
  ReportState();
}

void ShardPlane::ReportState() {
  const bool is_due = has_unreported_work_ && now_ >= next_report_time_;
  if (std::exchange(has_new_command_, false) || is_due || shard_.HasUrgentEvents()) {
    for (plane_output::EncodedResults& results : std::exchange(open_results_, {}))
      OutputResults(std::move(results));
    shard_.TakeEvents(events_);
    for (ShardEvent& event : events_) output_.emplace_back(std::move(event));
    events_.clear();
  }
  if (!is_due) return;
  has_unreported_work_ = shard_.HasStepInFlight();
  next_report_time_ = now_ + Node::kMaxBusyPollInterval;
  output_.emplace_back(plane_output::Counters{
      interfaces_, shard_.GetOpenTokenCount(), transport_.TakeAwaitedPorts(),
      is_root_ && shard_index_ == 0 ? router_->GetLinkWeights() : std::vector<float>()});
}

Time ShardPlane::GetNextDeadline() const {
  if (!has_snapshot_) return kNever;
  return std::min({shard_.GetNextDeadline(), router_deadline_,
                   has_unreported_work_ ? next_report_time_ : kNever});
}

void ShardPlane::HandleLinkDown(Port port, Time /*now*/) {
  FailLink(port, LogLevel::kDebug, "the connection has ended");
}

void ShardPlane::FailLink(Port port, LogLevel level, std::string reason) {
  if (GetSession(port) == 0) return;
  output_.emplace_back(plane_output::LinkFailed{port, GetSession(port), level, std::move(reason)});
  Apply(plane_input::SetLinkSession{port, 0});
}

std::size_t ShardPlane::HandleLinkBytes(Port port, ByteView bytes, Time now) {
  now_ = now;
  has_unreported_work_ = true;
  ReleaseHeldFrames(port);
  if (GetSession(port) == 0) return bytes.size();
  try {
    return HandleOrHoldFrames(port, bytes);
  } catch (const CorruptData& error) {
    FailLink(port, LogLevel::kWarning, error.what());
    return bytes.size();
  }
}

// Frames can overtake two inputs of the Node: the record of their epoch, and the heartbeat with
// which a paused worker resumes. Their tokens would then be lost, or refused for no reason.
std::size_t ShardPlane::HandleOrHoldFrames(Port port, ByteView bytes) {
  std::uint64_t check_number = 0;
  if (is_worker_paused_) {
    check_number = ++requested_check_number_;
    output_.emplace_back(plane_output::ClientCheckRequested{check_number});
  }
  std::size_t offset = 0;
  while (const std::optional<ByteView> frame = FindFrame(bytes.subspan(offset))) {
    offset += frame->size();
    std::deque<HeldFrame>& held_frames = links_[port].held_frames;
    if (held_frames.empty() && CanHandleFrame(*frame, check_number)) {
      std::ignore = transport_.HandleLinkBytes(port, *frame);
      continue;
    }
    // A corrupt epoch might never begin.
    Require<CorruptData>(ComputeFrameChecksum(*frame) == ReadHeader<FrameHeader>(*frame).checksum,
                         "frame of size={} fails its checksum", frame->size());
    std::size_t& held_bytes = links_[port].held_bytes;
    if (held_bytes >= kMinHeldBytes && !held_frame_limit_.HasSpace(held_bytes)) {
      FailLink(port, LogLevel::kWarning,
               fmt::format("{} bytes of frames wait for the node's thread, and fit no memory",
                           held_bytes));
      return bytes.size();
    }
    held_bytes += frame->size();
    held_frames.push_back({Bytes(frame->begin(), frame->end()), check_number});
  }
  return offset;
}

bool ShardPlane::CanHandleFrame(ByteView frame, std::uint64_t check_number) const {
  return ReadHeader<FrameHeader>(frame).epoch <= transport_.GetEpoch() &&
         check_number <= answered_check_number_;
}

void ShardPlane::ReleaseHeldFrames(Port port) {
  std::deque<HeldFrame>& frames = links_[port].held_frames;
  try {
    for (; !frames.empty() && CanHandleFrame(frames.front().bytes, frames.front().check_number);
         frames.pop_front()) {
      links_[port].held_bytes -= transport_.HandleLinkBytes(port, frames.front().bytes);
    }
  } catch (const CorruptData& error) {
    FailLink(port, LogLevel::kWarning, error.what());
  }
}

void ShardPlane::HandleInterfaceCounters(Port port, const InterfaceCounters& counters) {
  interfaces_[port] = counters;
  has_unreported_work_ = true;
}

void ShardPlane::HandleNeighborMessage(Port port, ByteView message) {
  Require<CorruptData>(Reader(message).Take<ControlMessageType>() == ControlMessageType::kRouting,
                       "a shard's connection has a control message that is not for its router");
  if (is_member_) router_->HandleMessage(port, message.subspan(1), now_);
}

// The node's thread may wait for a CPU, while each source sends a window.
bool ShardPlane::HasBlockSpace() {
  for (; !received_blocks_.empty() && received_blocks_.front().first.expired();
       received_blocks_.pop_front()) {
    received_block_bytes_ -= received_blocks_.front().second;
  }
  return received_block_limit_.HasSpace(received_block_bytes_);
}

void ShardPlane::HandleUnicast(Channel channel, MachineId sender, ByteView message) {
  Require<CorruptData>(channel == Channel::kBackup,
                       "a shard's connection has a message of channel={}",
                       static_cast<int>(channel));
  const std::optional<Bytes> drop = HasBlockSpace() ? std::nullopt : RemoveStoredRows(message);
  Reader reader(drop ? ByteView(*drop) : message);
  const auto type = reader.Take<StorageMessageType>();
  if (type == BackupDrop::kType) {
    output_.emplace_back(
        plane_output::BackupDropped{transport_.GetEpoch(), sender, reader.Take<BackupDrop>()});
    return;
  }
  Require<CorruptData>(type == BackupBlock::kType,
                       "a shard's connection has a storage message of type={}",
                       static_cast<int>(type));
  auto block = reader.Take<BackupBlock>();
  block.rows = std::make_shared<RowBlock>(reader.GetRemainingBytes());
  received_block_bytes_ +=
      received_blocks_.emplace_back(block.rows, block.rows->GetRecords().size()).second;
  output_.emplace_back(
      plane_output::BackupReceived{transport_.GetEpoch(), sender, std::move(block)});
}

void ShardPlane::SendToClient(ConnectionId connection, ByteView messages, ByteView row) {
  if (write_to_client_ && write_to_client_(connection, messages, row)) return;
  output_.emplace_back(
      plane_output::ClientMessages{connection, ConcatenateBytes({{messages, row}})});
}

void ShardPlane::StoreResult(const SourceId& source, const TokenResult& result,
                             const BackupPaths& paths) {
  const auto make_results = [&] {
    return plane_output::EncodedResults{source, {shard_index_, std::make_shared<RowBlock>()}};
  };
  auto results = std::ranges::find(open_results_, source, &plane_output::EncodedResults::source);
  if (results == open_results_.end()) results = open_results_.insert(results, make_results());
  thread_local Bytes buffer;
  const StoredRow row = EncodeStoredRow(result, config_.compresses_rows, buffer);
  if (!results->block.rows->HasSpaceForRow(row.bytes.size()))
    OutputResults(std::exchange(*results, make_results()));
  results->block.rows->AppendRow(row);
  results->block.epoch = transport_.GetEpoch();
  results->block.paths = paths;
  has_unreported_work_ = true;
}

void ShardPlane::OutputResults(plane_output::EncodedResults results) {
  results.block.rows->Finish();
  output_.emplace_back(std::move(results));
}

}  // namespace hulmesh
