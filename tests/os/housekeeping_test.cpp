#include "os/housekeeping.hpp"

#include "plant/scratch.hpp"

namespace vplc::os {
namespace {

class TimerBacklog : public plant::Scratch {
 protected:
  std::optional<std::string> with_waiting(const std::string& count) {
    std::filesystem::create_directories(folder_ / "net");
    write_file(folder_ / "net/sockstat", "sockets: used 9000\nTCP: inuse 9000 orphan 0 tw " +
                                             count + " alloc 9000 mem 2\nUDP: inuse 9000 mem 0\n");
    return timer_backlog(folder_);
  }
};

TEST_F(TimerBacklog, IsNamedOnlyWhenItIsLarge) {
  EXPECT_EQ(timer_backlog(folder_), std::nullopt);
  EXPECT_EQ(with_waiting("40"), std::nullopt);
  EXPECT_THAT(with_waiting("70865"), testing::Optional(testing::StartsWith("70865 closed")));
}

}  // namespace
}  // namespace vplc::os
