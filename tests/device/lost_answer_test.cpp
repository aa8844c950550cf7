// A request is made anew, on another connection, only once its answer is known to have left.
#include <linux/sockios.h>
#include <netinet/in.h>
#include <sys/ioctl.h>

#include "bench.hpp"
#include "device/sockets.hpp"
#include "own_network.hpp"

namespace vplc::modbus {
namespace {

/// The driver has had all its looks for a lost answer by then.
constexpr Duration kAllSearches = 2500ms;

/// The device marks its packets with these, for the firewall.
constexpr int kLosesAnswers = 8;
constexpr int kLosesThreeAcknowledgementsToo = 16;

class LostAnswer : public OwnNetwork {
 protected:
  static constexpr Address kDevice{INADDR_LOOPBACK, 502};

  void SetUp() override {
    OwnNetwork::SetUp();
    if (IsSkipped()) return;
    ASSERT_TRUE(shell(
        "nft 'table ip loss { chain loss { type filter hook input priority 0;"
        "ip dscp { 8, 16 } tcp flags psh drop; ip dscp 16 numgen inc mod 1000 < 3 drop; }; }'"));
    listener_ = os::Descriptor(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    device::bind_to(listener_, kDevice);
    listen(listener_.get(), 4);
  }

  /// Has the device take a write. `lease_length` is 0 behind a field.
  Unit& drive(Duration lease_length = 1s) {
    Unit& unit = bench.unit({.address = kDevice, .writes = {{ModbusTable::coils, 0, 1}}});
    unit.driver->order({.writing = Writing::outputs,
                        .outputs = {1},
                        .watchdog = kLong,
                        .lease_length = lease_length});
    take_a_request();
    return unit;
  }
  /// Has the device take a read of eight bits.
  Unit& ask_for_a_byte() {
    Unit& unit = bench.unit({.address = kDevice, .reads = {{ModbusTable::coils, 0, 8}}});
    unit.driver->order({.writing = Writing::outputs, .watchdog = kLong, .lease_length = 1s});
    take_a_request();
    return unit;
  }
  void answer_with_a_byte() {
    frame_[5] = 4;
    frame_[8] = 1;
    send_part(0, kHeaderBytes + frame_[5]);
  }
  void take_another_request() {
    bench.run_until([&] { return is_ready(peer_); });
    ASSERT_GT(recv(peer_.get(), frame_.data(), frame_.size(), 0), 0);
  }
  [[nodiscard]] bool has_new_connection() const { return is_ready(listener_); }
  void take_a_request() {
    bench.run_until([&] { return has_new_connection(); });
    peer_ = os::Descriptor(accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
    take_another_request();
  }
  /// On this connection, however often TCP sends them.
  void lose_answers(int kind = kLosesAnswers) const {
    device::set_option(peer_, IPPROTO_IP, IP_TOS, kind << 2);
  }
  void answer(bool refuses = false) {
    frame_[5] = refuses ? 3 : 6;
    if (refuses) frame_[7] |= 0x80;
    send_part(0, kHeaderBytes + frame_[5]);
  }
  /// Some devices send the header by itself.
  void answer_and_lose_all_but_the_header() {
    frame_[5] = 6;
    send_part(0, kHeaderBytes + 1);
    bench.run_until([&] { return is_all_acknowledged(); });
    lose_answers();
    send_part(kHeaderBytes + 1, kHeaderBytes + frame_[5]);
  }
  void hang_up() const { shutdown(peer_.get(), SHUT_WR); }
  /// The driver stands still meanwhile.
  void let_tcp_deliver() const {
    while (!is_all_acknowledged()) poll(nullptr, 0, 1);
  }
  void close() { peer_ = os::Descriptor(); }

  Bench bench;

 private:
  void send_part(std::size_t from, std::size_t to) const {
    send(peer_.get(), &frame_[from], to - from, MSG_NOSIGNAL);
  }
  [[nodiscard]] bool is_all_acknowledged() const {
    int left = 0;
    return ioctl(peer_.get(), SIOCOUTQ, &left) == 0 && left == 0;
  }
  static bool is_ready(const os::Descriptor& socket) {
    pollfd watched{socket.get(), POLLIN};
    return poll(&watched, 1, 0) > 0;
  }

  os::Descriptor listener_, peer_;
  Bytes frame_ = Bytes(64);
};

TEST(AnswerSize, FollowsFromTheRequest) {
  const auto size_for = [](std::uint8_t function, std::uint8_t count) {
    return answer_size(Bytes{0, 1, 0, 0, 0, 6, 1, function, 0, 0, 0, count});
  };
  EXPECT_EQ(size_for(1, 8), 10);
  EXPECT_EQ(size_for(2, 9), 11);
  EXPECT_EQ(size_for(3, 1), 11);
  EXPECT_EQ(size_for(4, 125), 259);
  EXPECT_EQ(size_for(6, 200), 12);
}

TEST_F(LostAnswer, IsAskedForAnewAndIsNoFailure) {
  const Unit& unit = drive();
  lose_answers();
  answer();
  take_a_request();
  answer();
  bench.exchange(unit);
  EXPECT_EQ(unit.failures, 0);
  EXPECT_EQ(unit.readings.at(0).written, Writing::outputs);
}

TEST_F(LostAnswer, IsFoundThoughMuchElseIsLostToo) {
  const Unit& unit = drive();
  lose_answers(kLosesThreeAcknowledgementsToo);
  answer();
  bench.run_until([&] { return has_new_connection() || unit.failures > 0; });
  EXPECT_EQ(unit.failures, 0);
}

TEST_F(LostAnswer, IsFoundIfOnlyItsEndIsLost) {
  const Unit& unit = drive();
  answer_and_lose_all_but_the_header();
  bench.run_until([&] { return has_new_connection() || unit.failures > 0; });
  EXPECT_EQ(unit.failures, 0);
}

TEST_F(LostAnswer, IsNotTakenForARequestThatTheDeviceStillHolds) {
  const Unit& unit = drive();
  bench.run_for(kAllSearches);
  EXPECT_FALSE(has_new_connection());
  answer();
  bench.exchange(unit);
  EXPECT_EQ(unit.failures, 0);
}

TEST_F(LostAnswer, IsWaitedForIfItIsARefusal) {
  const Unit& unit = drive();
  lose_answers();
  answer(true);
  bench.run_for(kAllSearches);
  EXPECT_FALSE(has_new_connection());
  ASSERT_TRUE(shell("nft delete table ip loss"));
  bench.exchange(unit);
  EXPECT_EQ(unit.failures, 1);
}

/// The end of a connection takes a number, as a byte does.
TEST_F(LostAnswer, IsWaitedForIfItIsARefusalAndTheDeviceHangsUp) {
  drive();
  lose_answers();
  answer(true);
  hang_up();
  bench.run_for(kAllSearches);
  EXPECT_FALSE(has_new_connection());
}

/// The answer to a read of eight bits is as long as those two.
TEST_F(LostAnswer, ToAShortReadIsNotMistakenForARefusalAndAHangUp) {
  const Unit& unit = ask_for_a_byte();
  lose_answers();
  answer(true);
  close();
  bench.run_until([&] { return has_new_connection() || unit.failures > 0; });
  EXPECT_EQ(unit.failures, 1);
}

TEST_F(LostAnswer, ToAShortReadIsFoundOnceTheDeviceHasTakenItsRepeat) {
  const Unit& unit = ask_for_a_byte();
  lose_answers();
  answer_with_a_byte();
  take_another_request();
  answer_with_a_byte();
  bench.run_until([&] { return has_new_connection() || unit.failures > 0; });
  EXPECT_EQ(unit.failures, 0);
}

TEST_F(LostAnswer, ToAShortReadMayStillComeAndThenItsRepeatsIsNoStray) {
  const Unit& unit = ask_for_a_byte();
  lose_answers();
  answer_with_a_byte();
  take_another_request();
  ASSERT_TRUE(shell("nft delete table ip loss"));
  answer_with_a_byte();
  let_tcp_deliver();
  bench.exchange(unit);
  EXPECT_FALSE(has_new_connection());
  EXPECT_EQ(unit.failures, 0);
  EXPECT_EQ(unit.driver->dropped(), 0);
}

TEST_F(LostAnswer, IsWaitedForBehindAFieldWhoseDeviceMayDropItsOutputsWithItsConnection) {
  drive({});
  lose_answers();
  answer();
  bench.run_for(kAllSearches);
  EXPECT_FALSE(has_new_connection());
}

}  // namespace
}  // namespace vplc::modbus
