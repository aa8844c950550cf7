#include "device/table.hpp"

#include <gmock/gmock.h>
#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "device/perishable.hpp"
#include "device/sockets.hpp"
#include "os/clock.hpp"

namespace {

/// Until then, a thread loses its CPU after the first datagram of each call of sendmmsg.
thread_local vplc::Instant preempted_until = vplc::Instant::min();

}  // namespace

/// It takes the library's place. As in the kernel, a signal waits for the end of the call.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int sendmmsg(int socket, mmsghdr* messages, unsigned count, int flags) {
  const auto send = [&](unsigned first, unsigned many) {
    return static_cast<int>(syscall(SYS_sendmmsg, socket, messages + first, many, flags));
  };
  if (vplc::os::now() >= preempted_until) return send(0, count);
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, &before);
  int sent = send(0, 1);
  while (vplc::os::now() < preempted_until) std::this_thread::yield();
  sent += send(1, count - 1);
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return sent;
}

namespace vplc::device {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

/// It notes the size of each batch, and sends all but the first frame.
struct CountedFrames final : Frames {
  [[nodiscard]] int descriptor() const override { return -1; }
  std::span<const Frame> receive() override { return {}; }
  std::uint64_t send(std::span<const Frame> batch, Instant deadline) override {
    batches.emplace_back(batch.size(), deadline);
    return UINT64_MAX >> (kBatch - batch.size()) & ~1ULL;
  }
  void note_filter() override {}

  std::vector<std::pair<std::size_t, Instant>> batches;
};

struct CountedRow final : Row {
  bool on_frame(const Frame& /*frame*/, Instant /*after*/, Instant /*now*/) override {
    return true;
  }
  void on_sent(Instant /*ended*/) override { ++sent; }

  int sent = 0;
};

TEST(Outbox, SendsTogetherOnlyWhatHasOneDeadline) {
  const Instant early{1s};
  const Instant late{2s};
  CountedFrames frames;
  CountedRow row;
  CountedRow gone;
  Outbox outbox;
  for (int count = 0; count < 70; ++count) outbox.post(row, frames, {}, late);
  outbox.post(row, frames, {}, early);
  outbox.post(gone, frames, {}, early);
  outbox.withdraw(gone);
  outbox.flush();
  outbox.flush();
  EXPECT_THAT(frames.batches,
              ElementsAre(std::pair(64U, late), std::pair(6U, late), std::pair(1U, early)));
  EXPECT_EQ(row.sent, 68);
  EXPECT_EQ(gone.sent, 0);
}

/// A UDP socket on loopback.
struct End {
  End() {
    bind_to(socket, {INADDR_LOOPBACK, 0});
    sockaddr_in name{};
    socklen_t size = sizeof name;
    getsockname(socket.get(), reinterpret_cast<sockaddr*>(&name), &size);
    address = {INADDR_LOOPBACK, ntohs(name.sin_port)};
  }

  os::Descriptor socket = udp_socket();
  Address address;
};

TEST(Frames, WithNoFilterNoneLeavesLateThoughItsThreadLosesItsCpuInABatch) {
  const End device;
  const std::unique_ptr<Frames> frames = frames_over(End().socket);
  const Bytes bytes{1};
  const std::vector batch(8, Frame{peer_at(device.address), bytes});
  EXPECT_EQ(frames->send(batch, kNever), 0xFFU);
  const Instant deadline = os::now() + 20ms;
  preempted_until = deadline + 20ms;
  EXPECT_EQ(frames->send(batch, deadline) & ~1ULL, 0U);
}

TEST(Table, ThrowsAwayWhatWaitsBehindAnError) {
  End own;
  {
    const End peer;
    ASSERT_EQ(connect_to(own.socket, peer.address), 0);
    ASSERT_EQ(connect_to(peer.socket, own.address), 0);
    ASSERT_EQ(::send(peer.socket.get(), "old", 3, 0), 3);
  }
  ASSERT_EQ(::send(own.socket.get(), "?", 1, 0), 1);
  pollfd error{own.socket.get(), 0, 0};
  ASSERT_EQ(poll(&error, 1, 60'000), 1);
  Table table(frames_over(std::move(own.socket)), nullptr, {}, Instant::min());
  table.discard(os::now());
  EXPECT_TRUE(table.frames().receive().empty());
}

TEST(Perishable, ABatchGoesOnPastAFailureAndNotPastItsDeadline) {
  const os::Descriptor socket(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  bind_to(socket, {INADDR_LOOPBACK, 0});
  std::array<sockaddr_in, 3> peers{};
  socklen_t size = sizeof peers[0];
  getsockname(socket.get(), reinterpret_cast<sockaddr*>(peers.data()), &size);
  peers[1] = name_of({INADDR_LOOPBACK, 0});
  peers[2] = peers[0];
  const Bytes bytes{1};
  const std::array<ByteView, 3> batch{bytes, bytes, bytes};
  EXPECT_EQ(Perishable(batch, kNever).send(socket, peers.data()), 0b101U);
  const Instant deadline = os::now() + 20ms;
  const Perishable late(batch, deadline);
  while (os::now() < deadline + 20ms) std::this_thread::sleep_for(1ms);
  EXPECT_EQ(late.send(socket, peers.data()), 0U);
}

}  // namespace
}  // namespace vplc::device
