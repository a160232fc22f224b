// The calls that take a step, and the steps in flight.

#include <cstring>
#include <tuple>

#include "bindings.h"
#include "buffers.h"
#include "gil.h"
#include "protocol/padding.h"
#include "topology/cluster_config.h"

namespace hulmesh::python {
namespace {

// rank, token_count, rows, scales, expert ids, bytes per expert id, weights
using BatchTuple =
    std::tuple<int, std::size_t, py::object, py::object, py::object, int, py::object>;
// layer, timeout, allow_refused, dtype, label
using OptionsTuple =
    std::tuple<int, Seconds, bool, std::optional<std::string>, std::optional<std::uint64_t>>;
using TermsList = std::vector<std::pair<int, py::object>>;

struct Pending {
  std::shared_ptr<Client> client;
  PendingStep step;
  // Of Wait, which can be called once. An interrupt may keep Python from storing them.
  std::optional<StepResult> result;
  std::exception_ptr refusal;
};

// The inputs of a step that has no copy of them. The client releases StepOptions::storage under its
// lock and on any thread, so the buffers, which need the GIL, are released at a later call.
struct LentInputs {
  std::weak_ptr<void> storage;
  std::unique_ptr<BorrowedBuffers> buffers;
};

std::vector<LentInputs>& GetLentInputs() {
  static auto* const inputs = new std::vector<LentInputs>;  // Guarded by the GIL, so never freed.
  return *inputs;
}

void ReleaseUnusedInputs() {
  std::vector<LentInputs> unused;  // Releasing them can run any Python code.
  std::erase_if(GetLentInputs(), [&](LentInputs& inputs) {
    if (!inputs.storage.expired()) return false;
    unused.push_back(std::move(inputs));
    return true;
  });
}

StepResult WaitForResult(Pending& pending) {
  if (pending.refusal) std::rethrow_exception(pending.refusal);
  try {
    if (!pending.result) pending.result = pending.step.Wait();
  } catch (const TokensRefused&) {
    pending.refusal = std::current_exception();
    throw;
  }
  return pending.result.value();
}

struct Dispatched {
  std::shared_ptr<Client> client;
  DispatchHandle handle;
};

StepOptions ConvertOptions(const OptionsTuple& options) {
  const auto& [layer, timeout, allow_refused, dtype, label] = options;
  return {.layer = layer,
          .timeout = ConvertTimeout(timeout),
          .allow_refused = allow_refused,
          .dtype = dtype ? std::optional(internal::ConvertDtype(ParseDispatchDtype(*dtype)))
                         : std::nullopt,
          .label = label};
}

std::vector<TokenBatch> BorrowBatches(const std::vector<BatchTuple>& tuples, bool is_fp8,
                                      BorrowedBuffers& buffers) {
  std::vector<TokenBatch> batches;
  batches.reserve(tuples.size());
  for (const auto& [rank, token_count, rows, scales, ids, id_bytes, weights] : tuples) {
    batches.push_back({.rank = rank,
                       .token_count = token_count,
                       .rows = buffers.Borrow<std::byte>(rows),
                       .expert_ids = id_bytes == 2   ? ExpertIdSpan(buffers.Borrow<int16_t>(ids))
                                     : id_bytes == 4 ? ExpertIdSpan(buffers.Borrow<int32_t>(ids))
                                                     : ExpertIdSpan(buffers.Borrow<int64_t>(ids)),
                       .weights = buffers.Borrow<float>(weights)});
    if (token_count == 0) continue;  // Its dtype may differ.
    if (is_fp8) {
      batches.back().scales = buffers.Borrow<float>(scales);
    } else {
      batches.back().scale_codes = buffers.Borrow<std::uint8_t>(scales);
    }
  }
  return batches;
}

// Copies the rows that are not padding to the same offsets in `destination`.
void CopyRoutedRows(const TokenBatch& batch, std::byte* destination) {
  if (batch.token_count == 0) return;
  const auto list_tokens = [&](auto ids) {
    return ListRoutedTokens(ids, std::max<std::size_t>(ids.size() / batch.token_count, 1));
  };
  const std::size_t row_bytes = batch.rows.size() / batch.token_count;
  for (const std::size_t token : std::visit(list_tokens, batch.expert_ids)) {
    if (token < batch.token_count)
      std::memcpy(destination + token * row_bytes, &batch.rows[token * row_bytes], row_bytes);
  }
}

// Redirects `batches` to a copy of their inputs, and returns its owner. The rows of padding, which
// the client never sends, are left unspecified.
std::shared_ptr<void> CopyBatches(std::vector<TokenBatch>& batches, internal::MemoryPool& pool) {
  constexpr std::size_t kAlignment = alignof(std::int64_t);
  const auto visit_inputs = [](TokenBatch& batch, auto visit) {
    visit(batch.rows);
    visit(batch.scales);
    visit(batch.scale_codes);
    std::visit(visit, batch.expert_ids);
    visit(batch.weights);
  };
  const auto get_size = [](auto input) {
    return (input.size_bytes() + kAlignment - 1) / kAlignment * kAlignment;
  };
  std::size_t byte_count = 0;
  for (TokenBatch& batch : batches)
    visit_inputs(batch, [&](auto& input) { byte_count += get_size(input); });
  std::shared_ptr<void> storage = pool.Allocate(byte_count);
  auto* position = static_cast<std::byte*>(storage.get());
  for (TokenBatch& batch : batches) {
    visit_inputs(batch, [&](auto& input) {
      if (input.empty()) return;
      if constexpr (std::is_same_v<decltype(input), decltype((batch.rows))>) {
        CopyRoutedRows(batch, position);
      } else {
        std::memcpy(position, input.data(), input.size_bytes());
      }
      input = {reinterpret_cast<decltype(input.data())>(position), input.size()};
      position += get_size(input);
    });
  }
  return storage;
}

// An exception uses up the call's index, as one in the client does, so that later calls still pair.
std::vector<TokenBatch> BorrowOrReject(Client& client, const std::vector<BatchTuple>& tuples,
                                       const OptionsTuple& options, BorrowedBuffers& buffers) {
  try {
    return BorrowBatches(tuples, ConvertOptions(options).dtype == Dtype::kFp8, buffers);
  } catch (const std::exception& error) {
    const std::string reason = error.what();
    CallWithoutGil([&] { client.RejectStep(reason, ConvertOptions(options)); });
    throw;
  }
}

// Calls `start` without the GIL, on a copy of the inputs that the step owns.
template <typename Start>
auto StartOnCopy(Client& client, const std::vector<BatchTuple>& tuples, const OptionsTuple& options,
                 Start start) {
  BorrowedBuffers buffers;
  std::vector<TokenBatch> batches = BorrowOrReject(client, tuples, options, buffers);
  const auto pool = GetArrayPool();
  return CallWithoutGil([&] {
    StepOptions step_options = ConvertOptions(options);
    try {
      step_options.storage = CopyBatches(batches, *pool);
    } catch (const std::exception& error) {
      client.RejectStep(std::string("the inputs could not be copied: ") + error.what(),
                        step_options);
      throw;
    }
    return start(batches, step_options);
  });
}

StepResult Exchange(Client& client, const std::vector<BatchTuple>& tuples,
                    const OptionsTuple& options) {
  BorrowedBuffers buffers;
  const std::vector<TokenBatch> batches = BorrowOrReject(client, tuples, options, buffers);
  return CallWithoutGil([&] { return client.Exchange(batches, ConvertOptions(options)); });
}

std::unique_ptr<Pending> Submit(const std::shared_ptr<Client>& client,
                                const std::vector<BatchTuple>& tuples, const OptionsTuple& options,
                                bool copy) {
  ReleaseUnusedInputs();
  const auto start = [&](std::span<const TokenBatch> batches, const StepOptions& step_options) {
    return std::make_unique<Pending>(Pending{client, client->Submit(batches, step_options)});
  };
  if (copy) return StartOnCopy(*client, tuples, options, start);
  auto buffers = std::make_unique<BorrowedBuffers>();
  const std::vector<TokenBatch> batches = BorrowOrReject(*client, tuples, options, *buffers);
  StepOptions step_options = ConvertOptions(options);
  step_options.storage = std::make_shared<bool>();
  GetLentInputs().push_back({step_options.storage, std::move(buffers)});
  return CallWithoutGil([&] { return start(batches, step_options); });
}

Dispatched Dispatch(const std::shared_ptr<Client>& client, const std::vector<BatchTuple>& tuples,
                    const OptionsTuple& options) {
  const auto start = [&](std::span<const TokenBatch> batches, const StepOptions& step_options) {
    return client->Dispatch(batches, step_options);
  };
  return {client, StartOnCopy(*client, tuples, options, start)};
}

py::list ListReceived(const Dispatched& dispatched) {
  py::list ranks;
  const auto owner = dispatched.handle.ShareReceived();
  for (const ReceivedTokens& tokens : *owner) {
    ranks.append(py::make_tuple(
        tokens.rank, ShareBytes(owner, tokens.rows), GetDtypeName(tokens.dtype),
        ShareBytes(owner, tokens.expert_ids), ShareBytes(owner, tokens.weights),
        ShareBytes(owner, tokens.source_ranks), ShareBytes(owner, tokens.token_indexes)));
  }
  return ranks;
}

std::unique_ptr<Pending> SubmitCombine(Client& client, Dispatched& dispatched,
                                       const TermsList& entries, Seconds timeout) {
  BorrowedBuffers buffers;
  std::vector<ExpertTerms> terms;
  terms.reserve(entries.size());
  for (const auto& [rank, rows] : entries) {
    terms.push_back({rank, buffers.Borrow<std::uint16_t>(rows)});
  }
  return CallWithoutGil([&] {
    return std::make_unique<Pending>(
        Pending{dispatched.client,
                client.SubmitCombine(dispatched.handle, terms, ConvertTimeout(timeout))});
  });
}

void BindPendingStep(py::module_& module) {
  py::class_<Pending>(module, "PendingStep")
      .def(
          "get_ticket",
          [](Pending& pending, Seconds timeout) {
            return ConvertTicket(pending.step.GetTicket(ConvertTimeout(timeout)));
          },
          ReleaseGil())
      .def(
          "wait_for",
          [](Pending& pending, double seconds) { return pending.step.WaitFor(Timeout(seconds)); },
          ReleaseGil())
      .def(
          "record_wait_timeout", [](Pending& pending) { pending.step.RecordWaitTimeout(); },
          ReleaseGil())
      .def(
          "record_interrupt", [](Pending& pending) { pending.step.RecordInterrupt(); },
          ReleaseGil())
      .def(
          "wait_for_outputs",
          [](Pending& pending, double seconds) {
            return pending.step.WaitForOutputs(Timeout(seconds));
          },
          ReleaseGil())
      .def(
          "get_outputs", [](Pending& pending) { return pending.step.GetOutputs(); }, ReleaseGil())
      .def("wait", WaitForResult, ReleaseGil())
      .def(
          "cancel", [](Pending& pending) { pending.step.Cancel(); }, ReleaseGil());
}

}  // namespace

void BindSteps(py::module_& module, ClientClass& client_class) {
  BindPendingStep(module);
  module.def("release_unused_inputs", ReleaseUnusedInputs);
  py::class_<Dispatched>(module, "DispatchHandle")
      .def("get_received", ListReceived)
      .def(
          "discard", [](Dispatched& dispatched) { dispatched.handle.Discard(); }, ReleaseGil());
  client_class.def("exchange", Exchange)
      .def("submit", Submit)
      .def("dispatch", Dispatch)
      .def("submit_combine", SubmitCombine)
      .def(
          "take_iteration_step",
          [](Client& client, bool is_commit, std::uint64_t index, std::uint16_t min_rank_count,
             Seconds timeout) {
            const StepRole role =
                is_commit ? StepRole::kIterationCommit : StepRole::kIterationEntry;
            return client.Exchange({}, {.timeout = ConvertTimeout(timeout),
                                        .label = index,
                                        .role = role,
                                        .min_rank_count = min_rank_count});
          },
          ReleaseGil())
      .def(
          "get_iteration_progress",
          [](const Client& client) {
            IterationProgress progress = client.GetIterationProgress();
            return std::pair(std::move(progress.lost_ranks), progress.has_failed_step);
          },
          ReleaseGil())
      .def("record_interrupt", &Client::RecordInterrupt, ReleaseGil())
      .def(
          "reject_step",
          [](Client& client, const std::string& reason, const OptionsTuple& options) {
            client.RejectStep(reason, ConvertOptions(options));
          },
          ReleaseGil())
      .def(
          "synchronize",
          [](Client& client, Seconds timeout) {
            return client.Synchronize(ConvertTimeout(timeout));
          },
          ReleaseGil());
}

}  // namespace hulmesh::python
