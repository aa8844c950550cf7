// Connections that are kept alive, and answers that are streamed.
#include "api/listener.hpp"

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <malloc.h>
#include <netinet/tcp.h>

#include <fstream>
#include <list>
#include <thread>

#include "api/raw_client.hpp"
#include "client/call.hpp"
#include "client/fetch.hpp"
#include "client/limits.hpp"
#include "eventually.hpp"
#include "net/udp_socket.hpp"
#include "without_descriptors.hpp"

namespace vplc::api {
namespace {

using namespace std::chrono_literals;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

std::size_t heap_in_use() {
  const struct mallinfo2 heap = mallinfo2();
  return heap.uordblks + heap.hblkhd;
}

class ListenerTest : public testing::Test {
 protected:
  HttpResponse answer(const HttpRequest& request) {
    if (request.path == "/echo") return {.body = request.read_body()};
    if (request.path == "/wait") {
      std::this_thread::sleep_for(200ms);
      return {.body = Instant::clock::now() - request.connection.came() > 150ms ? "old" : "new"};
    }
    if (request.path == "/refuse") return {.status = 403, .body = "no"};
    if (request.path != "/stream") return {.body = request.path + ' ' + request.query("a")};
    const std::lock_guard lock(mutex_);
    return {.body = "first;", .stream = streams_.emplace_back(std::make_shared<Stream>())};
  }

  std::shared_ptr<Stream> last_stream() {
    const std::lock_guard lock(mutex_);
    return streams_.back();
  }

  RawClient subscribe() {
    RawClient client(address_);
    client.send("GET /stream HTTP/1.1\r\n\r\n");
    EXPECT_THAT(client.read_until("first;"), StartsWith("HTTP/1.1 200"));
    return client;
  }

  static std::string put(std::string_view path, const std::string& body) {
    return fmt::format("PUT {} HTTP/1.1\r\nContent-Length: {}\r\n\r\n{}", path, body.size(), body);
  }

  [[nodiscard]] client::Fetch fetch_of(std::string_view path) const {
    return {.url = fmt::format("http://{}{}", format_address(address_), path)};
  }

  std::mutex mutex_;
  std::vector<std::shared_ptr<Stream>> streams_;
  std::optional<Listener> listener_{std::in_place, Address{INADDR_LOOPBACK, 0},
                                    [this](const HttpRequest& request) { return answer(request); }};
  Address address_ = listener_->address();
};

TEST_F(ListenerTest, OneConnectionCarriesManyRequests) {
  RawClient client(address_);
  const std::string large(client::kMaxValueBytes, 'x');
  client.send("GET /a%20b?a=1%262 HTTP/1.1\r\n\r\n" + put("/echo", "small") + put("/refuse", "1") +
              put("/echo", ""));
  EXPECT_THAT(client.read_answer(), EndsWith("/a b 1&2"));
  EXPECT_THAT(client.read_answer(), EndsWith("small"));
  EXPECT_THAT(client.read_answer(), StartsWith("HTTP/1.1 403"));
  EXPECT_THAT(client.read_answer(), HasSubstr("Content-Length: 0"));
  client.send(put("/echo", large));
  EXPECT_TRUE(client.read_answer().ends_with(large));
  client.send("GET /last HTTP/1.1\r\n\r\n");
  EXPECT_THAT(client.read_answer(), EndsWith("/last "));
}

TEST_F(ListenerTest, ALargeBodyIsNotAwaitedUnlessItIsWanted) {
  RawClient client(address_);
  client.send("PUT /refuse HTTP/1.1\r\nContent-Length: 1000000\r\n\r\n123");
  EXPECT_THAT(client.read_answer(), StartsWith("HTTP/1.1 403"));
}

TEST_F(ListenerTest, NoHeaderMakesItKeepMoreOfABodyThanWasStated) {
  const std::string megabyte(1U << 20, '1');
  for (const char* encoding : {"", "0", "identity", "chunked"}) {
    RawClient client(address_);
    const std::size_t before = heap_in_use();
    client.send(fmt::format(
        "PUT /echo HTTP/1.1\r\nContent-Length: 5\r\nTransfer-Encoding: {}\r\n\r\n", encoding));
    for (int count = 0; count < 64; ++count) client.send(megabyte);
    EXPECT_LT(heap_in_use(), before + 8 * megabyte.size()) << encoding;
    EXPECT_THAT(client.read_answer(), Not(StartsWith("HTTP/1.1 200"))) << encoding;
  }
}

TEST_F(ListenerTest, AMachineThatFloodsThePortCrowdsOutOnlyItself) {
  RawClient panel(address_, INADDR_LOOPBACK + 1);
  panel.send("GET /first HTTP/1.1\r\n\r\n");
  EXPECT_THAT(panel.read_answer(), EndsWith("/first "));
  std::list<RawClient> flood;
  while (flood.size() < client::kMaxWaitingConnections + 50) {
    flood.emplace_back(address_).send("GET /flood HTTP/1.1\r\n\r\n");
    flood.back().read_answer();
  }
  EXPECT_EQ(flood.front().read_answer(), "");
  panel.send("GET /second HTTP/1.1\r\n\r\n");
  EXPECT_THAT(panel.read_answer(), EndsWith("/second "));
}

TEST_F(ListenerTest, ARelaysConnectionEndsOnlyWithAnAnswerThatSaysSo) {
  const std::string write = fmt::format("PUT /echo HTTP/1.1\r\n{}: 1\r\nContent-Length: 1\r\n\r\n1",
                                        client::kDirectHeader);
  std::list<RawClient> kept;
  while (kept.size() < client::kMaxKeptConnections) {
    std::list<RawClient> some;
    while (some.size() < client::kMaxKeptConnections / 12) some.emplace_back(address_).send(write);
    for (RawClient& each : some)
      ASSERT_THAT(each.read_answer(), Not(HasSubstr("Connection: close")));
    kept.splice(kept.end(), some);
  }
  kept.front().send(write);
  EXPECT_THAT(kept.front().read_answer(), StartsWith("HTTP/1.1 200"));
  kept.emplace_back(address_).send(write);
  EXPECT_THAT(kept.back().read_answer(), HasSubstr("Connection: close"));
}

TEST_F(ListenerTest, AConnectionThatAChangeMayBeAboutToUseIsToldWhyItEnds) {
  RawClient asked(address_);
  asked.send(fmt::format("GET /id HTTP/1.1\r\n{}: 1\r\n\r\n", client::kDirectHeader));
  ASSERT_THAT(asked.read_answer(), StartsWith("HTTP/1.1 200"));
  RawClient fresh(address_);
  std::list<RawClient> flood;
  while (flood.size() < client::kMaxWaitingConnections + 50) flood.emplace_back(address_);
  for (RawClient* each : {&asked, &fresh})
    EXPECT_THAT(each->read_answer(), AllOf(StartsWith("HTTP/1.1 429"), HasSubstr("busy")));
}

TEST_F(ListenerTest, ARequestIsKnownToBeAsOldAsItsLastByte) {
  RawClient client(address_);
  client.send("GET /wait HTTP/1.1\r\n\r\n");
  EXPECT_THAT(client.read_answer(), EndsWith("old"));
}

TEST_F(ListenerTest, AFaultyHeadGetsOneAnswer) {
  std::string cookies = "Cookie: ";
  for (int count = 0; count < 4000; ++count) cookies += "a=b;";
  RawClient bystander(address_);
  bystander.send("GET /other HTTP/1.1\r\n");
  for (const char* header : {"Content-Length: -1", "Content-Length: 1x", "Content-Length: ",
                             "Content-Length: 99999999999999999999999", cookies.c_str()}) {
    RawClient client(address_);
    client.send(fmt::format("PUT /echo HTTP/1.1\r\n{}\r\n\r\n1", header));
    EXPECT_THAT(client.read_answer(), AllOf(StartsWith("HTTP/1.1 400"), HasSubstr("bad_input")));
    EXPECT_EQ(client.read_answer(), "");
  }
  bystander.send("\r\n");
  EXPECT_THAT(bystander.read_answer(), EndsWith("/other "));
}

TEST_F(ListenerTest, AHeadThatNeverEndsIsCutOff) {
  RawClient client(address_);
  client.send("GET /first HTTP/1.1\r\n\r\nGET /second HTTP/1.1\r\nX: ");
  EXPECT_THAT(client.read_answer(), EndsWith("/first "));
  const Instant start = Instant::clock::now();
  EXPECT_EQ(client.read_answer(), "");
  EXPECT_LT(Instant::clock::now() - start, client::kIdleTimeout);
}

// The client neither ends its head nor closes, and a head that only runs out of time gets no
// answer.
TEST_F(ListenerTest, AHugeHeadIsRefusedWithoutReadingOn) {
  for (const auto& [start, status] :
       {std::pair{"GET /a HTTP/1.1\r\nX: ", "HTTP/1.1 431"}, std::pair{"GET /", "HTTP/1.1 414"}}) {
    RawClient client(address_);
    client.send(start + std::string(2 * client::kMaxHeadBytes, 'x'));
    EXPECT_THAT(client.read_answer(), StartsWith(status));
  }
}

TEST_F(ListenerTest, StreamsHoldNoThreadAndAreLimited) {
  static_assert(client::kMaxStreams > client::kMaxThreads + client::kMaxWaitingConnections);
  std::list<RawClient> clients;
  while (clients.size() < client::kMaxStreams) clients.push_back(subscribe());
  RawClient other(address_);
  other.send("GET /stream HTTP/1.1\r\n\r\nGET /plain HTTP/1.1\r\n\r\n");
  EXPECT_THAT(other.read_answer(), StartsWith("HTTP/1.1 429"));
  EXPECT_THAT(other.read_answer(), EndsWith("/plain "));
  EXPECT_FALSE(last_stream()->open());
  for (std::size_t each = 0; each < client::kMaxStreams; ++each) streams_[each]->send("news;");
  for (RawClient& each : clients) EXPECT_THAT(each.read_until("news;"), EndsWith("news;"));

  clients.pop_front();
  EXPECT_TRUE(eventually([&] { return !streams_[0]->open(); }));
  listener_.reset();
  EXPECT_FALSE(streams_[1]->send("too late"));
}

TEST_F(ListenerTest, AClientThatFallsFarBehindIsCutOff) {
  RawClient client = subscribe();
  const std::string block(64U << 10, 'x');
  std::size_t sent = 0;
  while (last_stream()->send(block)) {
    sent += block.size();
    ASSERT_LT(sent, 64U << 20);
  }
  EXPECT_LT(client.read_until("never").size(), sent);
}

TEST_F(ListenerTest, AFetchReadsAStreamAsItComes) {
  client::Fetcher fetcher;
  client::Fetch fetch = fetch_of("/stream");
  std::string got;
  fetch.on_data = [&](std::string_view bytes) {
    got += bytes;
    fetcher.wake();
    return true;
  };
  fetcher.start(7, std::move(fetch));
  const Instant until = Instant::clock::now() + 60s;
  EXPECT_FALSE(fetcher.wait(until));
  EXPECT_EQ(got, "first;");
  const std::string large(300000, 'y');
  last_stream()->send(large);
  last_stream()->finish();
  std::optional<client::Fetched> ended;
  while (!ended && Instant::clock::now() < until) ended = fetcher.wait(until);
  ASSERT_TRUE(ended);
  EXPECT_EQ(ended->key, 7);
  EXPECT_EQ(ended->end, client::Fetched::End::answered);
  EXPECT_TRUE(got == "first;" + large);
}

TEST_F(ListenerTest, AFetchEndsIfItsServerHasForgottenTheConnectionWithNoWord) {
  ++address_.ip;
  const os::Descriptor server(socket(AF_INET, SOCK_STREAM, 0));
  const sockaddr_in name = net::to_sockaddr(address_);
  os::checked(bind(server.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name), "bind");
  listen(server.get(), 1);
  client::Fetcher fetcher;
  fetcher.start(0, fetch_of("/plain"));
  std::atomic<bool> was_silent = false;
  const std::jthread rebooting([&] {
    const os::Descriptor link(accept(server.get(), nullptr, nullptr));
    char byte = 0;
    recv(link.get(), &byte, 1, 0);
    const int on = 1;
    setsockopt(link.get(), IPPROTO_TCP, TCP_QUICKACK, &on, sizeof on);
    was_silent = setsockopt(link.get(), IPPROTO_TCP, TCP_REPAIR, &on, sizeof on) == 0;
  });
  EXPECT_TRUE(fetcher.wait(Instant::clock::now() + 30s));
  if (!was_silent) GTEST_SKIP() << "it needs CAP_NET_ADMIN";
}

// Linux runs these timers in batches that stop any thread for milliseconds.
TEST_F(ListenerTest, AClientThatClosesLeavesNoTimeWait) {
  constexpr int kCalls = 50;
  for (int call = 0; call < kCalls; ++call) {
    client::Fetcher fetcher;
    fetcher.start(0, fetch_of("/plain"));
    ASSERT_TRUE(fetcher.wait(kNever));
  }
  EXPECT_TRUE(eventually([&] {
    std::ifstream table("/proc/net/tcp");
    int left = 0;
    for (std::string line; std::getline(table, line);)
      left +=
          line.find(fmt::format("0100007F:{:04X} 06", address_.port)) != std::string::npos ? 1 : 0;
    return left < kCalls / 5;
  }));
}

TEST_F(ListenerTest, AcceptsAgainOnceThereAreDescriptors) {
  if (kSanitizersNeedDescriptors) GTEST_SKIP();
  RawClient lasting(address_);
  const auto round_trip = [&] {
    lasting.send("GET /a HTTP/1.1\r\n\r\n");
    return lasting.read_answer().starts_with("HTTP/1.1 200");
  };
  ASSERT_TRUE(round_trip());
  const os::Descriptor late(socket(AF_INET, SOCK_STREAM, 0));
  const sockaddr_in to = net::to_sockaddr(address_);
  const bool was_served = without_descriptors([&] {
    return connect(late.get(), reinterpret_cast<const sockaddr*>(&to), sizeof to) == 0 &&
           round_trip() && round_trip();
  });
  ASSERT_TRUE(was_served);
  const std::string_view request = "GET /b HTTP/1.1\r\n\r\n";
  ASSERT_GT(send(late.get(), request.data(), request.size(), 0), 0);
  char first = 0;
  EXPECT_TRUE(
      eventually([&] { return round_trip() && recv(late.get(), &first, 1, MSG_DONTWAIT) == 1; }));
}

}  // namespace
}  // namespace vplc::api
