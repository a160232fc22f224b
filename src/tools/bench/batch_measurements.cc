#include "tools/bench/batch_measurements.h"

namespace hulmesh {
namespace {

using Json = nlohmann::ordered_json;

// All hosts run the same program, so plain structs travel as their bytes.
template <typename Value>
Bytes EncodePlain(const Value& value) {
  const ByteView bytes = ViewAsBytes(value);
  return {bytes.begin(), bytes.end()};
}

template <typename Value>
Value DecodePlain(const Bytes& bytes) {
  Require<CorruptData>(bytes.size() == sizeof(Value), "a measurement has {} bytes; expected {}",
                       bytes.size(), sizeof(Value));
  return LoadUnaligned<Value>(bytes.data());
}

struct EncodedStep {
  std::uint64_t token_count = 0;
  Bytes results;
  double seconds = 0;
  std::string extra_fields;
  std::vector<Bytes> link_faults;
  HULMESH_FIELDS(token_count, results, seconds, extra_fields, link_faults)
};

struct EncodedNodeReport {
  std::uint32_t sample_index = 0;
  MachineId machine = 0;
  Bytes report;
  HULMESH_FIELDS(sample_index, machine, report)
};

struct EncodedBatch {
  std::int64_t start_time = 0;  // In ticks of the host's clock.
  std::vector<EncodedStep> steps;
  std::vector<EncodedNodeReport> reports;
  std::vector<double> pass_seconds;
  double timed_seconds = 0;
  std::vector<std::string> errors;
  std::vector<HostUsage> hosts;
  std::vector<Bytes> existing_faults;
  HULMESH_FIELDS(start_time, steps, reports, pass_seconds, timed_seconds, errors, hosts,
                 existing_faults)
};

void MergeStep(const EncodedStep& step, const std::string& host_name, StepRecord& record) {
  record.token_count += step.token_count;
  record.results = record.results.value_or(TokenCounts{}) += DecodePlain<TokenCounts>(step.results);
  const Json fields = Json::parse(step.extra_fields);
  for (const Json& fault_time : fields.value("fault_times", Json::array())) {
    record.extra_fields["fault_times"].push_back(fault_time);
  }
  if (step.seconds <= record.step_seconds) return;
  record.step_seconds = step.seconds;
  record.extra_fields["slowest_host"] = host_name;
  if (fields.contains("time_breakdown")) {
    record.extra_fields["time_breakdown"] = fields["time_breakdown"];
  }
}

}  // namespace

Bytes EncodeMeasurements(const BatchMeasurements& batch) {
  EncodedBatch encoded{.start_time = batch.samples.front().end_time.count(),
                       .pass_seconds = batch.pass_seconds,
                       .timed_seconds = batch.timed_seconds,
                       .errors = batch.errors,
                       .hosts = batch.hosts};
  for (std::size_t index = 0; index < batch.records.size(); ++index) {
    const StepRecord& record = batch.records[index];
    EncodedStep& step = encoded.steps.emplace_back(
        EncodedStep{record.token_count, EncodePlain(record.results.value_or(TokenCounts{})),
                    record.step_seconds.value_or(0), record.extra_fields.dump()});
    std::ranges::transform(batch.link_faults[index], std::back_inserter(step.link_faults),
                           EncodePlain<LinkFaultSample>);
  }
  for (std::uint32_t index = 0; index < batch.samples.size(); ++index) {
    const std::vector<std::optional<NodeReport>>& reports = batch.samples[index].reports;
    for (std::size_t machine = 0; machine < reports.size(); ++machine) {
      if (const std::optional<NodeReport>& report = reports[machine]) {
        encoded.reports.push_back({index, static_cast<MachineId>(machine), EncodePlain(*report)});
      }
    }
  }
  std::ranges::transform(batch.existing_faults, std::back_inserter(encoded.existing_faults),
                         EncodePlain<Fault>);
  return Encode(encoded);
}

void MergeMeasurements(ByteView encoded_batch, const std::string& host_name,
                       BatchMeasurements& batch) {
  const auto other = Decode<EncodedBatch>(encoded_batch);
  // The first samples directly follow the same outcome on both hosts.
  const Duration clock_offset = batch.samples.front().end_time - Time(other.start_time);
  for (std::size_t index = 0; index < std::min(other.steps.size(), batch.records.size()); ++index) {
    MergeStep(other.steps[index], host_name, batch.records[index]);
    for (const Bytes& bytes : other.steps[index].link_faults) {
      batch.link_faults[index].emplace_back(DecodePlain<LinkFaultSample>(bytes)).time +=
          clock_offset;
    }
  }
  for (const auto& [sample_index, machine, report] : other.reports) {
    if (sample_index >= batch.samples.size()) continue;
    batch.samples[sample_index].reports.at(machine) = DecodePlain<NodeReport>(report);
  }
  for (std::size_t index = 0;
       index < std::min(other.pass_seconds.size(), batch.pass_seconds.size()); ++index) {
    batch.pass_seconds[index] = std::max(batch.pass_seconds[index], other.pass_seconds[index]);
  }
  batch.timed_seconds = std::max(batch.timed_seconds, other.timed_seconds);
  if (other.steps.size() != batch.records.size()) {
    batch.errors.push_back(fmt::format("host {} ran {} steps of a batch; expected {}", host_name,
                                       other.steps.size(), batch.records.size()));
  }
  for (const std::string& error : other.errors) {
    batch.errors.push_back(fmt::format("host {}: {}", host_name, error));
  }
  std::ranges::transform(other.existing_faults, std::back_inserter(batch.existing_faults),
                         DecodePlain<Fault>);
  batch.hosts.insert(batch.hosts.end(), other.hosts.begin(), other.hosts.end());
}

}  // namespace hulmesh
