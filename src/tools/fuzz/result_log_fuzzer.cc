// The result log: a damaged copy is dropped, or else yields exactly the rows that were written.
#include <map>

#include "storage/store/copy_store.h"
#include "storage/store/memory_disk.h"
#include "tools/fuzz/fuzz_input.h"

namespace hulmesh {
namespace {

constexpr std::uint32_t kRowCount = 4;
constexpr std::size_t kRowBytes = 256;
constexpr std::size_t kEditedBytes = 2048;

// The last token is refused.
Bytes MakeRow(std::uint32_t index) { return Bytes(index + 1 == kRowCount ? 0 : kRowBytes, index); }

void WriteCopy(CopyStore& store, StepId step) {
  const CopyNumber number = store.BeginCopy(kRowCount).value();
  Seal seal{.row_count = kRowCount};
  for (std::uint32_t index = 0; index < kRowCount; ++index) {
    const Bytes bytes = MakeRow(index);
    Bytes buffer;
    const StoredRow row =
        EncodeStoredRow({index, bytes.empty() ? 1U : 0U, bytes}, /*compresses=*/index > 0, buffer);
    seal.summary.digest += row.hash;
    HULMESH_CHECK(store.AppendRow(number, row), "the disk is full");
  }
  HULMESH_CHECK(store.SealCopy(number, seal, step), "the disk is full");
}

void FuzzResultLog(FuzzedDataProvider& input) {
  MemoryDisk disk;
  {
    CopyStore store(disk, kRowBytes, 1);
    store.GetLog().Open(1, 0);
    WriteCopy(store, 5);
    store.WriteState();
    WriteCopy(store, 6);
  }
  const std::string name = disk.ListFiles().back().name;
  Bytes content = ApplyRemainingEdits(input, ReadFileContent(disk, {name, kEditedBytes}));
  content.resize(RoundUpToBlock(content.size()));
  disk.SetFile(name, std::move(content));

  CopyStore store(disk, kRowBytes, 2);
  store.GetLog().Open(1, 0);
  WriteCopy(store, 7);
  for (const SealRecord& record : store.ListSealedCopies()) {
    HULMESH_CHECK(record.step >= 5 && record.step <= 7, "a damaged seal was accepted");
    std::size_t row_count = 0;
    store.StartRead(record.copy, 0, SIZE_MAX, [&](std::optional<std::span<const StoredRow>> rows) {
      Bytes buffer;
      for (const StoredRow& row : rows.value_or(std::span<const StoredRow>())) {
        const std::optional<TokenResult> result = DecodeStoredRow(row, kRowBytes, buffer);
        HULMESH_CHECK(result && std::ranges::equal(result->row, MakeRow(result->token_index)),
                      "a damaged row was accepted");
        ++row_count;
      }
    });
    store.GetLog().CompleteReads();
    HULMESH_CHECK(row_count == kRowCount, "a recovered copy is incomplete");
  }
}

}  // namespace
}  // namespace hulmesh

HULMESH_DEFINE_FUZZER(hulmesh::FuzzResultLog)
