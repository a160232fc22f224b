#include "runtime/background_log_sink.h"

#include <gtest/gtest.h>
#include <spdlog/logger.h>
#include <unistd.h>

#include <array>
#include <sstream>

#include "io/file_descriptor.h"

namespace hulmesh {
namespace {

TEST(BackgroundLogSinkTest, FullPipeBlocksNoCallerAndEachLineIsWrittenOrCounted) {
  constexpr int kLineCount = 20000;
  std::array<int, 2> descriptors{};
  ASSERT_EQ(pipe(descriptors.data()), 0);
  const FileDescriptor read_end(descriptors[0]);
  FileDescriptor write_end(descriptors[1]);
  auto logger = std::make_unique<spdlog::logger>(
      "test", std::make_shared<BackgroundLogSink>(write_end.Get(), 4096));
  logger->set_pattern("%v");
  for (int index = 0; index < kLineCount; ++index) logger->info("{:100}", index);

  const std::jthread closer([&] {
    logger.reset();
    write_end.Close();
  });
  std::stringstream output;
  std::array<char, 4096> buffer{};
  for (ssize_t size = 0; (size = read(read_end.Get(), buffer.data(), buffer.size())) > 0;) {
    output.write(buffer.data(), size);
  }
  int next_index = 0;
  for (std::string line; std::getline(output, line);) {
    if (line.starts_with("dropped ")) {
      next_index += std::stoi(line.substr(line.find(' ')));
    } else {
      ASSERT_EQ(std::stoi(line), next_index++);
    }
  }
  EXPECT_EQ(next_index, kLineCount);
  EXPECT_NE(output.str().find("dropped "), std::string::npos);
}

}  // namespace
}  // namespace hulmesh
