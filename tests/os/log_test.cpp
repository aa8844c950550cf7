#include "os/log.hpp"

#include <fcntl.h>
#include <gmock/gmock.h>

#include <array>

#include "os/descriptor.hpp"

namespace vplc::os {
namespace {

struct Pipe {
  Pipe() {
    std::array<int, 2> ends{};
    checked(pipe2(ends.data(), O_CLOEXEC), "pipe2");
    reader = Descriptor(ends[0]);
    writer = Descriptor(ends[1]);
  }

  [[nodiscard]] std::string next_line() const {
    std::string line;
    for (char each = 0; read(reader.get(), &each, 1) == 1 && each != '\n';) line += each;
    return line;
  }

  Descriptor reader;
  Descriptor writer;
};

TEST(Log, DoesNotWaitForItsReaderAndCountsWhatItLoses) {
  constexpr int kLines = 2000;
  const Pipe pipe;
  const BackgroundLog writer(pipe.writer.get());
  const std::string text(1000, 'x');
  for (int i = 0; i < kLines; ++i) log(text);
  int kept = 0;
  int lost = 0;
  while (kept + lost < kLines) {
    const std::string line = pipe.next_line();
    if (line == text) {
      ++kept;
    } else {
      ASSERT_THAT(line, testing::StartsWith("vplc: lines lost from this log: "));
      lost += std::stoi(line.substr(line.rfind(' ')));
    }
  }
  EXPECT_EQ(kept + lost, kLines);
  EXPECT_GT(kept, 1000);
  EXPECT_GT(lost, 0);
  log("after");
  EXPECT_EQ(pipe.next_line(), "after");
}

TEST(Log, EndsWhileItsPipeIsFullOrClosed) {
  for (const bool closed : {false, true}) {
    EXPECT_EXIT(
        {
          Pipe pipe;
          if (closed) pipe.reader = {};
          {
            const BackgroundLog writer(pipe.writer.get());
            for (int i = 0; i < 200; ++i) log(std::string(1000, 'x'));
          }
          std::_Exit(7);
        },
        testing::ExitedWithCode(7), "");
  }
}

}  // namespace
}  // namespace vplc::os
