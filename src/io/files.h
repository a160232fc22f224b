#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>

namespace hulmesh {

// Throws IoError.
[[nodiscard]] std::string ReadWholeFile(const std::filesystem::path& path);

enum class Durability : std::uint8_t { kSynced, kCached };

// Replaces `path` atomically with a file of mode 0600. Throws IoError.
void WritePrivateFile(const std::filesystem::path& path, std::string_view content,
                      Durability durability = Durability::kSynced);

// Creates `path` and its missing parents, and gives `path` mode 0700. Throws IoError.
void CreatePrivateDirectory(const std::filesystem::path& path);

// Makes the directory's entries survive a power loss. Throws IoError.
void SyncDirectory(const std::filesystem::path& path);
// Makes the directory itself survive too: also syncs its readable ancestors on its file system.
void SyncDirectoryAndAncestors(const std::filesystem::path& path);

}  // namespace hulmesh
