// Requests as any HTTP client would send them.
#include <latch>
#include <thread>

#include "api/one_request.hpp"
#include "api/served_plant.hpp"
#include "client/json.hpp"

namespace vplc::api {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::StartsWith;

auto answers(int status, const std::string& part) {
  return AllOf(StartsWith(fmt::format("HTTP/1.1 {}", status)), HasSubstr(part));
}

class HttpTest : public ServedPlant {
 protected:
  std::string request(std::string_view line, std::string_view headers = "",
                      std::string_view body = "") const {
    return fmt::format("{} HTTP/1.1\r\nAuthorization: Bearer {}\r\n{}\r\n{}", line, token_, headers,
                       body);
  }

  std::string put_target(std::string_view headers, std::string_view body) const {
    return request("PUT /v1/controllers/mixer/tags/Target", headers, body);
  }

  std::string ask(const std::string& text) { return OneRequest(text).serve(unseated_); }

  std::string token_ = plant::read_token(plant_, plant::Access::operate);
  FakeHost host_{plant_, mixer_, 3};
  Service unseated_{plant_, 3, host_};
};

TEST_F(HttpTest, AHostWithNoSeatAnswersForThePrimary) {
  freeze(0);
  give_to(1);
  const std::string id = client_.id(kMixer).id;
  const std::string write =
      put_target("Content-Length: 3\r\nIdempotency-Key: " + id + "\r\n", "41\n");
  EXPECT_THAT(ask(write), answers(200, R"("copies":2)"));
  EXPECT_THAT(ask(write), answers(200, R"("id":")" + id));
  EXPECT_EQ(writes_applied(), 1);
  EXPECT_THAT(ask(request("GET /v1/controllers/mixer/tags/Target;Recipe%5B1%5D")),
              answers(200, R"("values":["41","0"])"));
  EXPECT_THAT(
      ask(request("GET /v1/controllers/mixer/tags")),
      answers(
          200,
          R"({"constant":false,"name":"Target","retained":true,"type":"DINT","writable":true})"));
  EXPECT_THAT(ask(request("GET /v1/status")), answers(200, R"("name":"mixer")"));
}

TEST_F(HttpTest, AForwardedCallIsNotForwardedAgain) {
  EXPECT_THAT(ask(put_target("Content-Length: 1\r\nVplc-Direct: 1\r\n", "1")),
              answers(503, "no seat on this host"));
  EXPECT_EQ(writes_applied(), 0);
}

TEST_F(HttpTest, AWriteWhoseCallerHasGoneIsDropped) {
  FakeHost primary(plant_, mixer_, 0);
  Service thawed(plant_, 0, primary);
  const std::string text = put_target("Content-Length: 1\r\nVplc-Direct: 1\r\n", "1");
  OneRequest connection(text);
  connection.gone = [] { return true; };
  EXPECT_THAT(connection.serve(thawed), answers(503, "gone"));
  EXPECT_EQ(writes_applied(), 0);
}

TEST_F(HttpTest, ARelayStopsTryingWhenItsCallerGoes) {
  with_mixer([](FakeController& mixer) { mixer.outcomes.assign(10, replica::Outcome::busy); });
  const std::string text = put_target("Content-Length: 1\r\n", "1");
  OneRequest connection(text);
  connection.gone = [&] { return with_mixer([](auto& mixer) { return mixer.cycle > 0; }); };
  connection.serve(unseated_);
  EXPECT_EQ(with_mixer([](FakeController& mixer) { return mixer.cycle; }), 1);
  EXPECT_EQ(writes_applied(), 0);
}

TEST_F(HttpTest, EveryCallNeedsTheWholeToken) {
  EXPECT_THAT(ask("GET /v1/host HTTP/1.1\r\n\r\n"), answers(401, "WWW-Authenticate: Bearer"));
  EXPECT_THAT(ask(request("GET /v1/host")), answers(200, R"("pid":103)"));
  token_.pop_back();
  EXPECT_THAT(ask(request("GET /v1/host")), answers(401, "denied"));
  token_ += 'x';
  EXPECT_THAT(ask(request("GET /v1/host")), answers(401, "denied"));
}

TEST_F(HttpTest, RefusalsNameTheirCause) {
  EXPECT_THAT(ask(request("GET /v1/controllers/mixr/tags")), answers(400, "'mixer'"));
  EXPECT_THAT(ask(request("GET /v1/controllers/mixer/stop")), answers(400, "no call GET"));
  EXPECT_THAT(ask(request("GET /v1/controllers/mixer/tags/Target%00x")), answers(400, "bad_input"));
  EXPECT_THAT(ask("hello there\r\n\r\n"), answers(400, ""));
  EXPECT_EQ(ask("hello\r\n\r\n"), "");
  EXPECT_THAT(ask(put_target("Content-Length: -1\r\n", "1")), answers(400, "Connection: close"));
  EXPECT_THAT(ask(put_target("Content-Length: 2097153\r\n", "")), answers(400, "at most 2097152"));
  EXPECT_THAT(ask(put_target("Content-Length: 3\r\n", "12")), "");
  for (const char* headers :
       {"", "Transfer-Encoding: chunked\r\n", "Content-Length: 1\r\nContent-Encoding: gzip\r\n"}) {
    EXPECT_THAT(ask(put_target(headers, "1")), answers(400, "with a Content-Length"));
  }
  EXPECT_EQ(writes_applied(), 0);
}

TEST_F(HttpTest, AHeadIsTakenUpToItsLimitExactly) {
  const auto with_head_of = [&](std::size_t bytes) {
    const std::size_t padding = bytes - request("GET /v1/host", "X: \r\n").size();
    return request("GET /v1/host", "X: " + std::string(padding, '1') + "\r\n");
  };
  EXPECT_THAT(ask(with_head_of(client::kMaxHeadBytes)), answers(200, "pid"));
  EXPECT_THAT(ask(with_head_of(client::kMaxHeadBytes + 1)), answers(400, "at most 16384"));
}

TEST_F(HttpTest, ARangeOfAnyLengthIsIgnored) {
  for (const std::size_t digits : {1, 8000}) {
    const std::string range = "range: bytes=0-" + std::string(digits, '1') + "\r\n";
    EXPECT_THAT(ask(request("GET /v1/host", range)), answers(200, R"("pid":103)"));
  }
}

TEST_F(HttpTest, AnEndlessHeadIsRefused) {
  const std::string text = "GET /v1/host HTTP/1.1\r\nX: " + std::string(1U << 20, 'x');
  EXPECT_THAT(ask(text), answers(431, ""));
}

TEST_F(HttpTest, ThePrimaryLogsWhoChangedWhat) {
  ASSERT_THAT(ask(put_target("Content-Length: 2\r\nVplc-User: night shift\r\n", "41")),
              answers(200, "done"));
  const std::string log = read_file(plant_.hosts[0].data_folder / "audit.log", 4096);
  EXPECT_EQ(std::ranges::count(log, '\n'), 2);
  EXPECT_THAT(log, AllOf(HasSubstr(R"("result":"begun")"), HasSubstr(R"("result":"done")"),
                         HasSubstr(R"("user":"night shift from 127.0.0.9 via 127.)"),
                         HasSubstr(R"("tag":"Target","time":"2)"), HasSubstr(R"("value":"41")")));
}

TEST_F(HttpTest, AnAddressIsLoggedOnce) {
  FakeHost primary(plant_, mixer_, 0);
  Service service(plant_, 0, primary);
  const std::string headers =
      "Content-Length: 1\r\nVplc-Direct: 1\r\nIdempotency-Key: " + client_.id(kMixer).id +
      "\r\nVplc-User: page from 127.0.0.9\r\n";
  const std::string text = put_target(headers, "1");
  ASSERT_THAT(OneRequest(text).serve(service), answers(200, "done"));
  EXPECT_THAT(read_file(plant_.hosts[0].data_folder / "audit.log", 4096),
              HasSubstr(R"("user":"page from 127.0.0.9")"));
}

TEST_F(HttpTest, AnAuditLogThatFailsIsAnAlarm) {
  std::filesystem::remove_all(plant_.hosts[0].data_folder);
  EXPECT_TRUE(client_.write(kMixer, "Target", "1").done());
  EXPECT_THAT(client_.report(0, kPatient)->alarms, testing::ElementsAre(HasSubstr("audit log")));
}

TEST_F(HttpTest, RelaysPastTheLimitAreRefusedWhileReportsGoOn) {
  for (std::uint32_t host = 0; host < 3; ++host) freeze(host);
  std::vector<std::string> responses(client::kMaxRelayedCalls + 1);
  std::atomic<bool> any_answered = false;
  {
    std::vector<std::jthread> callers;
    callers.reserve(responses.size());
    for (std::string& response : responses) {
      callers.emplace_back([&] {
        response = ask(request("GET /v1/controllers/mixer/tags/Target"));
        any_answered = true;
        any_answered.notify_all();
      });
    }
    any_answered.wait(false);
    EXPECT_THAT(ask(request("GET /v1/host")), answers(200, "pid"));
    frozen_.clear();
  }
  EXPECT_THAT(responses, testing::Contains(answers(429, "8 such calls at once")).Times(1));
}

TEST_F(HttpTest, ReadersThatFillTheirShareLeaveOperatorsTheirs) {
  for (std::uint32_t host = 0; host < 3; ++host) freeze(host);
  const std::string write = put_target("Content-Length: 1\r\n", "1");
  const std::array operations{request("POST /v1/controllers/mixer/stop"), write,
                              request("GET /v1/controllers/mixer/tags/Target")};
  token_ = plant::read_token(plant_, plant::Access::read_only);
  const std::string read = request("GET /v1/controllers/mixer/tags/Target");
  // A call asks whether its caller has gone only once it has its turn.
  std::latch admitted(client::kMaxRelayedCalls);
  std::latch released(1);
  std::vector<std::jthread> readers;
  readers.reserve(client::kMaxRelayedCalls);
  for (std::ptrdiff_t count = 0; count < client::kMaxRelayedCalls; ++count) {
    readers.emplace_back([&] {
      OneRequest connection(read);
      connection.gone = [&] {
        admitted.count_down();
        released.wait();
        return true;
      };
      connection.serve(unseated_);
    });
  }
  admitted.wait();
  EXPECT_THAT(ask(read), answers(429, "at once"));
  EXPECT_THAT(ask(request("GET /v1/status")), answers(200, "mixer"));
  for (const std::string& operation : operations) {
    OneRequest connection(operation);
    connection.gone = [] { return true; };
    EXPECT_THAT(connection.serve(unseated_), answers(503, "gone"));
  }
  released.count_down();
}

TEST_F(HttpTest, NoNumberOfRequestsGetsAReportRefused) {
  for (std::uint32_t count = 0; count < 3 * client::kRequestsPerSecond; ++count) {
    ASSERT_THAT(ask(request("GET /v1/host")), answers(200, "pid"));
  }
}

TEST_F(HttpTest, IdleConnectionsGiveWayToARequest) {
  const sockaddr_in address = net::to_sockaddr(plant_.hosts[0].address);
  std::vector<os::Descriptor> idle;
  while (idle.size() < 2 * client::kMaxWaitingConnections) {
    const int next = idle.emplace_back(socket(AF_INET, SOCK_STREAM, 0)).get();
    ASSERT_EQ(connect(next, reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
    if (idle.size() % 2 == 0) send(next, "GET /v1/ho", 10, MSG_NOSIGNAL);
  }
  // Served in turn, they would take 32 s.
  EXPECT_TRUE(client_.report(0, 4 * client::kHeadTimeout));
}

TEST_F(HttpTest, AnAnswerLargerThanTheSocketsBuffersArrivesWhole) {
  servers_[0].reset();
  const std::string text(12U << 20, 'x');
  const Listener listener(plant_, plant_.hosts[0], [&](const HttpRequest&) {
    return HttpResponse{.body =
                            encode(client::Reply{.result = client::Result::done, .message = text})};
  });
  EXPECT_TRUE(client_.description(0).message == text);
}

TEST(RateLimit, AdmitsASecondsWorthAtOnceAndThenItsRate) {
  using namespace std::chrono_literals;
  RateLimit limit(10);
  const auto admitted = [&](Duration time) {
    int count = 0;
    while (limit.admit(Instant(time))) ++count;
    return count;
  };
  EXPECT_EQ(admitted(1h), 10);
  EXPECT_EQ(admitted(1h + 350ms), 3);
  EXPECT_EQ(admitted(2h), 10);
}

TEST(Json, AnswersOfAnotherShapeAreNotTaken) {
  for (const char* text : {"", "[]", "<html>", R"({"result":"done","cycle":1e30})"}) {
    EXPECT_FALSE(client::decode_reply(text) || client::decode_report(text)) << text;
  }
  EXPECT_EQ(client::decode_reply(R"({"result":"new"})")->result, client::Result::unknown);
}

}  // namespace
}  // namespace vplc::api
