// A FUSE file system without direct I/O, for test_failed_sync.py. Usage: PROGRAM ROOT MOUNT_POINT
// It serves the flat directory ROOT/cache, and a sync copies a file's new writes to ROOT/durable.
// As in Linux's page cache, the writes of a failed sync stay readable, and no later sync has them.
#define FUSE_USE_VERSION 31
#include <dirent.h>
#include <fuse3/fuse.h>
#include <unistd.h>

#include <cerrno>
#include <map>
#include <string>
#include <vector>

static std::string root;
static std::map<std::string, std::vector<std::pair<off_t, std::string>>> dirty_ranges;
static std::string GetCachePath(const char* path) { return root + "/cache" + path; }
static std::string GetDurablePath(const char* path) { return root + "/durable" + path; }
static int ConvertResult(long result) { return result < 0 ? -errno : result; }

int main(int, char** arguments) {
  root = arguments[1];
  fuse_operations operations{};
  operations.init = [](fuse_conn_info*, fuse_config* config) -> void* {
    config->use_ino = config->hard_remove = config->direct_io = 1;
    config->entry_timeout = config->attr_timeout = 0;
    return nullptr;
  };
  operations.getattr = [](const char* path, struct stat* status, fuse_file_info* file) {
    return ConvertResult(path ? lstat(GetCachePath(path).c_str(), status)
                              : fstat(file->fh, status));
  };
  operations.readdir = [](const char* path, void* buffer, fuse_fill_dir_t fill, off_t,
                          fuse_file_info*, fuse_readdir_flags) {
    DIR* directory = opendir(GetCachePath(path).c_str());
    while (dirent* entry = readdir(directory)) fill(buffer, entry->d_name, nullptr, 0, {});
    return closedir(directory);
  };
  operations.open = [](const char* path, fuse_file_info* file) {
    if (file->flags & O_DIRECT) return -EINVAL;
    const int descriptor = open(GetCachePath(path).c_str(), O_RDWR);
    file->fh = descriptor;
    return descriptor < 0 ? -errno : 0;
  };
  operations.create = [](const char* path, mode_t mode, fuse_file_info* file) {
    if (file->flags & O_DIRECT) return -EINVAL;
    close(open(GetDurablePath(path).c_str(), O_RDWR | O_CREAT, mode));
    file->fh = open(GetCachePath(path).c_str(), O_RDWR | O_CREAT, mode);
    return 0;
  };
  operations.release = [](const char*, fuse_file_info* file) { return close(file->fh); };
  operations.chmod = [](const char* path, mode_t mode, fuse_file_info*) {
    return ConvertResult(chmod(GetCachePath(path).c_str(), mode));
  };
  operations.statfs = [](const char*, struct statvfs* usage) {
    return ConvertResult(statvfs(root.c_str(), usage));
  };
  operations.unlink = [](const char* path) {
    dirty_ranges.erase(path);
    unlink(GetDurablePath(path).c_str());
    return ConvertResult(unlink(GetCachePath(path).c_str()));
  };
  operations.fallocate = [](const char* path, int, off_t offset, off_t size, fuse_file_info* file) {
    if (truncate(GetDurablePath(path).c_str(), offset + size) < 0) return -errno;
    return ConvertResult(ftruncate(file->fh, offset + size));
  };
  operations.read = [](const char*, char* buffer, size_t size, off_t offset, fuse_file_info* file) {
    return ConvertResult(pread(file->fh, buffer, size, offset));
  };
  operations.write = [](const char* path, const char* buffer, size_t size, off_t offset,
                        fuse_file_info* file) {
    if (path) dirty_ranges[path].emplace_back(offset, std::string(buffer, size));
    return ConvertResult(pwrite(file->fh, buffer, size, offset));
  };
  operations.fsync = [](const char* path, int, fuse_file_info*) {
    if (!path) return 0;
    const auto ranges = std::move(dirty_ranges[path]);
    dirty_ranges.erase(path);
    size_t byte_count = 0;
    for (const auto& range : ranges) byte_count += range.second.size();
    // Only a sync of a copy is this large.
    if (byte_count >= 12288 && unlink((root + "/fail_next_sync").c_str()) == 0) return -EIO;
    const int descriptor = open(GetDurablePath(path).c_str(), O_WRONLY);
    for (const auto& [offset, bytes] : ranges) {
      if (pwrite(descriptor, bytes.data(), bytes.size(), offset) < 0) return -errno;
    }
    return close(descriptor);
  };
  const char* options[] = {arguments[0], "-f", "-s", "-o", "fsname=hulmesh-test", arguments[2]};
  return fuse_main(6, const_cast<char**>(options), &operations, nullptr);
}
