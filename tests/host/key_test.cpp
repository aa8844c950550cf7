// What someone can do with the key from a coupler's cabinet.
#include "host/lane_case.hpp"

namespace vplc::host {
namespace {

using CouplerKey = LaneCase;

TEST_F(CouplerKey, DoesNotSpeakAsAHost) {
  const auto only_hosts_may_send = [&](const auto& message) {
    EXPECT_EQ(send(message, own_, wire::kHostKeyName, stolen_), Receipt::forged);
    EXPECT_EQ(send(message, own_, own_, stolen_), Receipt::malformed);
    EXPECT_EQ(send(message, own_, wire::kHostKeyName, host_key_), Receipt::accepted);
  };
  const wire::Epoch epoch = wire::epoch_above({}, 1);
  only_hosts_may_send(wire::Survey{.seat = 1});
  only_hosts_may_send(wire::Report{.seat = 1});
  only_hosts_may_send(wire::Dismiss{.epoch = epoch});
  only_hosts_may_send(wire::Ack{.epoch = epoch});
  only_hosts_may_send(wire::Sync{.epoch = epoch, .scan = {epoch, 1}});
}

TEST_F(CouplerKey, SpeaksForItsOwnControllerOnly) {
  const wire::Answer answer;
  EXPECT_EQ(send(answer, own_, own_, stolen_), Receipt::accepted);
  EXPECT_EQ(send(answer, other_, own_, stolen_), Receipt::forged);
  EXPECT_EQ(send(answer, other_, other_, stolen_), Receipt::forged);
}

}  // namespace
}  // namespace vplc::host
