#include "api/http/lobby.hpp"

#include <gmock/gmock.h>
#include <sys/socket.h>

#include "net/tcp_peer.hpp"
#include "os/descriptor.hpp"

namespace vplc::api {
namespace {

using namespace std::chrono_literals;

constexpr Lobby::Guest kUrgent{.is_urgent = true};

TEST(Lobby, AStopPassesTheQueueOfItsAddressAndHasTheThreadForAMoment) {
  Lobby lobby;
  const Instant now{1h};
  for (int i = 0; i < 100; ++i) lobby.add({}, now);
  lobby.add(kUrgent, now);
  EXPECT_THAT(lobby.take(2, 10, now),
              testing::ElementsAre(testing::Field(&Lobby::Guest::is_urgent, true)));
  EXPECT_THAT(lobby.take(2, 10, now), testing::IsEmpty());
  EXPECT_EQ(lobby.take(2, 10, lobby.ready_at()).size(), 2U);
}

TEST(Lobby, AFloodOfMarkedConnectionsLeavesMostOfTheTimeToOthers) {
  Lobby lobby;
  int served = 0;
  for (int step = 0; step < 6000; ++step) {
    const Instant now = Instant(1h) + 10ms * step;
    for (int i = 0; i < 3; ++i) lobby.add(kUrgent, now);
    served += lobby.take(2, 10, now).size() == 2 ? 1 : 0;
  }
  EXPECT_GT(served, 4000);
}

TEST(Lobby, AHostSeesTheMarkOfAStopBeforeAnyByteIsSent) {
  const os::Descriptor port(socket(AF_INET, SOCK_STREAM, 0));
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* const name = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof address;
  ASSERT_EQ(bind(port.get(), name, size), 0);
  ASSERT_EQ(listen(port.get(), 1), 0);
  ASSERT_EQ(getsockname(port.get(), name, &size), 0);
  for (const bool is_stop : {false, true}) {
    const os::Descriptor client(socket(AF_INET, SOCK_STREAM, 0));
    if (is_stop) net::mark_as_urgent(client.get());
    ASSERT_EQ(connect(client.get(), name, size), 0);
    const os::Descriptor accepted(accept(port.get(), nullptr, nullptr));
    EXPECT_EQ(net::is_marked_as_urgent(accepted.get()), is_stop);
  }
}

}  // namespace
}  // namespace vplc::api
