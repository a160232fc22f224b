#pragma once

#include <fuzzer/FuzzedDataProvider.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <string>

#include "base/check.h"
#include "base/types.h"
#include "io/file_descriptor.h"

// The fuzzers interpret their input as edits to valid data that the product's own encoders have
// just produced. So they start deep inside each format, and no stored corpus can become stale.

// Defines the entry point of libFuzzer. `function` takes a FuzzedDataProvider&.
#define HULMESH_DEFINE_FUZZER(function)                                                          \
  extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) { /*NOLINT*/ \
    FuzzedDataProvider input(data, size);                                                        \
    function(input);                                                                             \
    return 0;                                                                                    \
  }

namespace hulmesh {

// Overwrites, inserts, erases or flips a few bytes of `content`, or truncates it.
template <typename Container>
void ApplyEdit(FuzzedDataProvider& input, Container& content) {
  enum class Kind { kOverwrite, kFlipBit, kInsert, kErase, kTruncate, kMaxValue = kTruncate };
  const auto kind = input.ConsumeEnum<Kind>();
  const auto offset = input.ConsumeIntegralInRange<std::size_t>(0, content.size());
  const auto count = input.ConsumeIntegralInRange<std::size_t>(1, 8);
  const auto position = content.begin() + offset;
  const std::size_t available_count = std::min(count, content.size() - offset);
  if (kind == Kind::kOverwrite) {
    std::ranges::copy(input.ConsumeBytes<std::uint8_t>(available_count), position);
  } else if (kind == Kind::kFlipBit) {
    if (available_count > 0) *position ^= 1U << (count - 1);
  } else if (kind == Kind::kInsert) {
    const Bytes bytes = input.ConsumeBytes<std::uint8_t>(count);
    content.insert(position, bytes.begin(), bytes.end());
  } else {
    content.erase(position, kind == Kind::kErase ? position + available_count : content.end());
  }
}

// Uses all remaining input for edits.
template <typename Container>
[[nodiscard]] Container ApplyRemainingEdits(FuzzedDataProvider& input, Container content) {
  while (input.remaining_bytes() > 0) ApplyEdit(input, content);
  return content;
}

// A file in memory, for parsers that take a path.
class MemoryFile {
 public:
  explicit MemoryFile(std::string_view content)
      : file_(CheckSystemCall(memfd_create("input", MFD_CLOEXEC), "create a memory file")) {
    CheckSystemCall(write(file_.Get(), content.data(), content.size()), "write a memory file");
  }

  [[nodiscard]] std::string GetPath() const { return fmt::format("/proc/self/fd/{}", file_.Get()); }

 private:
  FileDescriptor file_;
};

}  // namespace hulmesh
