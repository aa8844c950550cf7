#include "device/table.hpp"

#include <gmock/gmock.h>

#include <thread>

#include "device/perishable.hpp"
#include "device/sockets.hpp"
#include "os/clock.hpp"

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
