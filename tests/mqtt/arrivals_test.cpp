#include "mqtt/arrivals.hpp"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include <thread>

#include "os/descriptor.hpp"

namespace vplc::mqtt {
namespace {

using namespace std::chrono_literals;

class ArrivalsTest : public testing::Test {
 protected:
  ArrivalsTest() : node_(connect_node()) { arrivals_.look(node_.get()); }

  /// Gives a time by which it had come.
  Instant send_one() {
    EXPECT_EQ(send(broker_.get(), "x", 1, 0), 1);
    pollfd unread{node_.get(), POLLIN};
    EXPECT_EQ(poll(&unread, 1, 10'000), 1);
    return os::now();
  }

  Instant earliest() {
    arrivals_.look(node_.get());
    return arrivals_.earliest(node_.get());
  }

 private:
  int connect_node() {
    const os::Descriptor listener(socket(AF_INET, SOCK_STREAM, 0));
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    auto* const general = reinterpret_cast<sockaddr*>(&address);
    socklen_t size = sizeof address;
    const int on = 1;
    EXPECT_EQ(bind(listener.get(), general, size), 0);
    EXPECT_EQ(listen(listener.get(), 1), 0);
    EXPECT_EQ(getsockname(listener.get(), general, &size), 0);
    EXPECT_EQ(setsockopt(broker_.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on), 0);
    EXPECT_EQ(connect(broker_.get(), general, size), 0);
    return accept(listener.get(), nullptr, nullptr);
  }

  os::Descriptor broker_{socket(AF_INET, SOCK_STREAM, 0)};
  os::Descriptor node_;
  Arrivals arrivals_;
};

TEST_F(ArrivalsTest, WhatCameLateInAStallIsNotAsOldAsThat) {
  const Instant began = os::now();
  std::this_thread::sleep_for(100ms);
  const Instant came_by = send_one();
  std::this_thread::sleep_for(50ms);
  EXPECT_LE(earliest(), came_by);
  EXPECT_GT(earliest(), began + 50ms);
}

TEST_F(ArrivalsTest, ALaterMessageMakesNoEarlierOneSeemNew) {
  const Instant came_by = send_one();
  std::this_thread::sleep_for(50ms);
  send_one();
  EXPECT_LE(earliest(), came_by);
}

}  // namespace
}  // namespace vplc::mqtt
