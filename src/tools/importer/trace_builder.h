#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "tools/importer/capture_reader.h"

namespace hulmesh {

// A row of zeros is not `top_k` choices of expert 0, but a dense layer or a capture fault. Removes
// the layers in which no token has a route, and marks the slots of other zero rows as unused. With
// top_k 1 such a row is a valid choice and stays. Returns one line for each kind of change. Throws
// InvalidArgument if no layer remains.
[[nodiscard]] std::vector<std::string> RemoveUnroutedRows(Capture& capture);

// Drops the first `token_count` tokens. Throws InvalidArgument if none remains.
void SkipTokens(std::size_t token_count, Capture& capture);

// Returns a warning if most rows select the same experts as each other, as in a server's warm-up.
[[nodiscard]] std::optional<std::string> DescribeIdenticalRows(const Capture& capture);

// Writes a trace of [passes, layers, machines, tokens, top_k] with each token of `capture` once,
// and returns the number of passes: the fewest in which no batch exceeds `max_token_count`. Each
// batch is a run of consecutive tokens, and batch sizes differ by at most 1. Throws IoError.
std::size_t WriteCaptureAsTrace(const std::filesystem::path& path, const Capture& capture,
                                int machine_count, int max_token_count);

}  // namespace hulmesh
