#include "stream/modbus/panel_order.hpp"

#include <gtest/gtest.h>

namespace vplc::stream {
namespace {

using namespace std::chrono_literals;

class PanelOrderTest : public testing::Test {
 protected:
  /// It was sent between those two times.
  bool takes(const std::string& peer, const std::string& lines, Duration sent_after, Duration now) {
    const client::Call write{.verb = client::Verb::write_several,
                             .value = lines,
                             .user = "modbus " + peer + " from 10.0.0.1",
                             .asked = Instant(sent_after)};
    return !order_.judge(write, Instant(now));
  }

  PanelOrder order_;
};

TEST_F(PanelOrderTest, AWriteThatAnotherConnectionMayHaveOvertakenIsRefusedWhole) {
  ASSERT_TRUE(takes("10.0.0.9:1", "Run\t0", 1s, 2s));
  EXPECT_FALSE(takes("10.0.0.9:2", "Speed\t5\nRUN\t1", 1s, 3s));
  EXPECT_TRUE(takes("10.0.0.9:1", "Speed\t6", 2s, 4s));
  EXPECT_TRUE(takes("10.0.0.9:2", "Run\t1", 3s, 4s));
}

TEST_F(PanelOrderTest, OtherPanelsTagsAndEqualValuesAreNoConflict) {
  ASSERT_TRUE(takes("10.0.0.9:1", "Run\t0", 1s, 2s));
  EXPECT_TRUE(takes("10.0.0.9:1", "Run\t1", 1s, 3s));
  EXPECT_TRUE(takes("10.0.0.8:2", "Run\t0", 1s, 3s));
  EXPECT_TRUE(takes("10.0.0.9:2", "Speed\t0", 1s, 3s));
  EXPECT_TRUE(takes("10.0.0.9:2", "Run\t1", 1s, 3s));
}

}  // namespace
}  // namespace vplc::stream
