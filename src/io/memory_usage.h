#pragma once

#include <cstdint>
#include <filesystem>
#include <string_view>

namespace hulmesh {

// Returns the bytes of a line such as "Pss: 1200 kB" in a file of /proc, or 0 if there is none.
[[nodiscard]] std::uint64_t ReadMemoryField(const std::filesystem::path& path,
                                            std::string_view label);

// Returns the bytes that this process can still allocate and use: the least that the host, its
// control groups and its resource limits leave. Reads several files, which takes about 0.1 ms.
[[nodiscard]] std::uint64_t MeasureAvailableMemory();
// The same without the heap's large free blocks, which no new mapping can use. Counting them takes
// long in a large heap.
[[nodiscard]] std::uint64_t MeasureMappableMemory();
// Like MeasureMappableMemory, for one of `process_count` processes of the host. What a limit leaves
// beyond `margin_bytes` is divided among those of them that it may apply to.
[[nodiscard]] std::uint64_t MeasureMemoryShare(int process_count, std::uint64_t margin_bytes);
// Like MeasureAvailableMemory, without the resource limits. It counts no untouched page as used.
[[nodiscard]] std::uint64_t MeasurePhysicalMemory();
// Like MeasureAvailableMemory, without the limits that apply only to this process.
[[nodiscard]] std::uint64_t MeasureSharedMemory();
// Returns the address space that RLIMIT_AS leaves.
[[nodiscard]] std::uint64_t MeasureAddressSpace();

}  // namespace hulmesh
