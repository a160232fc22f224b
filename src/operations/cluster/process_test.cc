#include "operations/cluster/process.h"

#include <gtest/gtest.h>

#include <thread>

#include "hulmesh/error.h"
#include "io/files.h"
#include "io/temporary_directory.h"

namespace hulmesh {
namespace {

class ProcessTest : public testing::Test {
 protected:
  ~ProcessTest() override { KillProcesses({&pid_path_, 1}); }

  pid_t Spawn(const std::string& program) {
    return SpawnProcess({{program, "60"}, directory_.GetPath() / "log", pid_path_});
  }

  TemporaryDirectory directory_;
  std::filesystem::path pid_path_ = directory_.GetPath() / "pid";
};

TEST_F(ProcessTest, PausesAndKillsThroughThePidFile) {
  const pid_t pid = Spawn("/bin/sleep");
  EXPECT_EQ(FindProcess(pid_path_).value().pid, pid);
  EXPECT_THROW(ClaimPidFile(pid_path_), Error);
  EXPECT_TRUE(SetProcessPaused(pid_path_, true));
  EXPECT_TRUE(FindProcess(pid_path_).value().is_paused);
  EXPECT_EQ(KillProcesses({&pid_path_, 1}), 1);
  EXPECT_FALSE(std::filesystem::exists(fmt::format("/proc/{}", pid)));
}

TEST_F(ProcessTest, SparesProcessWithSamePidAndOtherStartTimeOrBoot) {
  const pid_t pid = Spawn("/bin/sleep");
  const std::string content = ReadWholeFile(pid_path_);
  const std::size_t stat_offset = content.find(fmt::format("{} (", pid));
  std::string other_start = content.substr(0, stat_offset) + fmt::format("{} (sleep) S", pid);
  for (int field = 0; field < 50; ++field) other_start += " 1";
  const std::filesystem::path stale_path = directory_.GetPath() / "stale";
  for (const std::string& stale :
       {other_start + "\n", "1\nother boot\n" + content.substr(stat_offset)}) {
    WritePrivateFile(stale_path, stale);
    EXPECT_EQ(KillProcesses({&stale_path, 1}), 0);
  }
  EXPECT_TRUE(FindProcess(pid_path_).has_value());
}

TEST_F(ProcessTest, PidFileStartsWithThePid) {
  const pid_t pid = Spawn("/bin/sleep");
  EXPECT_TRUE(ReadWholeFile(pid_path_).starts_with(fmt::format("{}\n", pid)));
}

TEST_F(ProcessTest, ReadsPidFileOfFirstRelease) {
  const pid_t pid = Spawn("/bin/sleep");
  WritePrivateFile(pid_path_, ReadWholeFile("/proc/sys/kernel/random/boot_id") +
                                  ReadWholeFile(fmt::format("/proc/{}/stat", pid)));
  EXPECT_EQ(FindProcess(pid_path_).value().pid, pid);
}

TEST_F(ProcessTest, IgnoresCopyOfPidFileAndFollowsMove) {
  const pid_t pid = Spawn("/bin/sleep");
  const TemporaryDirectory other_directory;
  const std::filesystem::path other_path = other_directory.GetPath() / "pid";
  std::filesystem::create_hard_link(pid_path_, other_path);
  EXPECT_EQ(KillProcesses({&other_path, 1}), 0);
  EXPECT_EQ(FindProcess(pid_path_).value().pid, pid);
  std::filesystem::remove(pid_path_);
  EXPECT_EQ(KillProcesses({&other_path, 1}), 1);
}

TEST_F(ProcessTest, ToleratesPidFileThatIsCreatedDuringTheLookup) {
  const std::jthread writer([this](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      WritePrivateFile(pid_path_, "", Durability::kCached);
      std::filesystem::remove(pid_path_);
    }
  });
  for (int count = 0; count < 20'000; ++count) ASSERT_FALSE(FindProcess(pid_path_).has_value());
}

TEST_F(ProcessTest, UnreadablePidFileThrows) {
  EXPECT_THROW(std::ignore = FindProcess(directory_.GetPath()), IoError);
}

TEST_F(ProcessTest, MissingProgramThrows) {
  EXPECT_THROW(Spawn(directory_.GetPath() / "absent"), IoError);
  EXPECT_FALSE(FindProcess(pid_path_).has_value());
}

}  // namespace
}  // namespace hulmesh
