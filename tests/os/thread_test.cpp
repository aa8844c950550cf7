#include "os/thread.hpp"

#include <sys/resource.h>

#include <future>

#include "os/clock.hpp"
#include "os/seqlock.hpp"
#include "os/wakeup.hpp"
#include "plant/scratch.hpp"

namespace vplc::os {
namespace {

using namespace std::chrono_literals;

TEST(CpuList, ReadsNumbersAndRanges) {
  const std::uint32_t cpu = allowed_cpus().back();
  const std::string text = std::to_string(cpu);
  EXPECT_EQ(parse_cpu_list(text), CpuList{cpu});
  EXPECT_EQ(parse_cpu_list(text + "-" + text + "," + text), (CpuList{cpu, cpu}));
  for (const std::string& bad : {text + ",", text + "-", "-" + text, text + " ", text + "x"}) {
    EXPECT_THAT([&] { parse_cpu_list(bad); }, plant::refuses("is not a list of CPUs")) << bad;
  }
  EXPECT_THAT([] { parse_cpu_list("5-2"); }, plant::refuses("is not a list of CPUs"));
  EXPECT_THAT([&] { parse_cpu_list(text + "-4294967295"); }, plant::refuses("does not exist"));
}

TEST(Thread, GetsRealTimePriorityOrSaysSoAndIsNiceInstead) {
  std::jthread thread([] {
    const CpuList one{allowed_cpus().front()};
    const Shortfalls refused = set_up_thread({"a name that is far too long", one, 1, 19});
    EXPECT_EQ(allowed_cpus(), one);
    EXPECT_EQ(sched_getscheduler(0) == SCHED_FIFO, refused.empty());
    EXPECT_TRUE(refused.empty() || getpriority(PRIO_PROCESS, 0) == 19);
  });
}

TEST(Wakeup, RemembersARingOnce) {
  const Wakeup wakeup;
  wakeup.ring();
  wakeup.ring();
  EXPECT_FALSE(wakeup.wait(kNever));
  const Instant deadline = now() + 5ms;
  wakeup.wait(deadline);
  EXPECT_GE(now(), deadline);
}

TEST(CalendarOffset, ConvertsToTheMonotonicClock) {
  CalendarOffset offset;
  offset.refresh();
  const Instant before = now();
  const Instant converted = offset.to_instant(calendar_now(), kNever);
  EXPECT_GE(converted, before - 1ms);
  EXPECT_LE(converted, now() + 1ms);
}

TEST(CalendarOffset, DatesStampsFromBothSidesOfAStep) {
  constexpr Duration kOffset = 1000h;
  constexpr Instant kStep(1h);
  for (const Duration step : {Duration(1s), Duration(-1s), Duration(24h), Duration(-24h)}) {
    CalendarOffset offset;
    offset.set(kOffset, Instant(1s));
    offset.set(kOffset + step, kStep + 5ms);
    offset.set(kOffset + step, kStep + 6ms);
    const auto dated = [&](Instant time, Duration distance) {
      return offset.to_instant(time.time_since_epoch() + distance, std::max(time, kStep + 6ms));
    };
    EXPECT_EQ(dated(kStep - 1ms, kOffset), kStep - 1ms);
    for (const Instant time : {kStep + 1ms, kStep + 500ms, kStep + 10s, kStep + 48h})
      EXPECT_EQ(dated(time, kOffset + step), time);
  }
}

TEST(Seqlock, NeverShowsHalfAValue) {
  using Value = std::array<std::uint32_t, 33>;
  constexpr std::uint32_t kLast = 200'000;
  Seqlock<Value> shared;
  const std::jthread writer([&] {
    Value value;
    for (std::uint32_t count = 1; count <= kLast; ++count) {
      value.fill(count);
      shared.store(value);
    }
  });
  for (Value seen{}; seen[0] != kLast;) {
    seen = shared.load();
    ASSERT_EQ(std::ranges::count(seen, seen[0]), seen.size());
  }
}

}  // namespace
}  // namespace vplc::os
