#include "api/http/priority.hpp"

#include <gmock/gmock.h>
#include <sys/resource.h>

#include <future>
#include <latch>
#include <list>

#include "api/listener.hpp"
#include "api/raw_client.hpp"
#include "client/limits.hpp"
#include "eventually.hpp"

namespace vplc::api {
namespace {

using testing::EndsWith;

constexpr Address kAnyPort{0x7f000001, 0};

TEST(Priority, OnlyStopsHoldsAndTheStatusAreUrgent) {
  for (const char* path : {"/v1/status", "/v1/host", "/v1/host/amendments", "/v1/controllers/c/id"})
    EXPECT_EQ(priority_of("GET", path), Priority::urgent) << path;
  EXPECT_EQ(priority_of("POST", "/v1/controllers/c/stop"), Priority::urgent);
  EXPECT_EQ(priority_of("PUT", "/v1/hosts/h/hold"), Priority::urgent);
  EXPECT_EQ(priority_of("PUT", "/v1/hosts/h/keep-hold"), Priority::urgent);
  for (const char* path : {"", "/v1/events", "/v1/controllers/id", "/v1/controllers/c/tags/id"})
    EXPECT_EQ(priority_of("GET", path), Priority::low) << path;
  EXPECT_EQ(priority_of("POST", "/v1/controllers/c/start"), Priority::low);
}

TEST(Priority, AStopIsAnsweredWhileReadsHoldEveryThread) {
  std::latch reads_may_end(1);
  std::atomic<std::size_t> reads = 0;
  const Listener listener(kAnyPort, [&](const HttpRequest& request) {
    if (request.method == "GET") {
      ++reads;
      reads_may_end.wait();
    }
    return HttpResponse{.body = "done"};
  });
  std::list<RawClient> readers;
  for (std::size_t count = 0; count < client::kMaxThreads; ++count)
    readers.emplace_back(listener.address()).send("GET /v1/controllers/c/tags/A HTTP/1.1\r\n\r\n");
  EXPECT_TRUE(eventually([&] { return reads == client::kMaxThreads; }));
  RawClient stopper(listener.address());
  stopper.send("POST /v1/controllers/c/stop HTTP/1.1\r\n\r\n");
  EXPECT_THAT(stopper.read_until("done"), EndsWith("done"));
  reads_may_end.count_down();
}

TEST(Priority, AStopRanksAboveOrdinaryProgramsAndAReadBelow) {
  const auto may_rank_higher = [] { return setpriority(PRIO_PROCESS, 0, -10) == 0; };
  if (!std::async(std::launch::async, may_rank_higher).get()) GTEST_SKIP() << "needs CAP_SYS_NICE";
  outrank_other_programs();
  const Listener listener(kAnyPort, [](const HttpRequest&) {
    return HttpResponse{.body = getpriority(PRIO_PROCESS, 0) < 0 ? "above;" : "below;"};
  });
  RawClient client(listener.address());
  client.send("POST /v1/controllers/c/stop HTTP/1.1\r\n\r\n");
  EXPECT_THAT(client.read_until("above;"), EndsWith("above;"));
  client.send("GET /v1/controllers/c/tags/A HTTP/1.1\r\n\r\n");
  EXPECT_THAT(client.read_until("below;"), EndsWith("below;"));
}

}  // namespace
}  // namespace vplc::api
