#include <fmt/format.h>

#include <fstream>
#include <latch>
#include <numeric>

#include "api/departure.hpp"
#include "api/raw_client.hpp"
#include "api/served_plant.hpp"
#include "plant/keys/certificate.hpp"

namespace vplc::api {
namespace {

using namespace std::chrono_literals;
using replica::Outcome;
using testing::ElementsAre;
using testing::HasSubstr;
using ClientTest = ServedPlant;

auto fails(client::Result result, const std::string& part) {
  return testing::AllOf(testing::Field(&client::Reply::result, result),
                        testing::Field(&client::Reply::message, HasSubstr(part)));
}

TEST_F(ClientTest, ReadsWhatItWrote) {
  const client::Reply written = client_.write(kMixer, "target", "-12");
  ASSERT_TRUE(written.done()) << written.message;
  EXPECT_EQ(written.copies, 2);
  const client::Reply read = client_.read(kMixer, {"Target", "Recipe[ 2 ]", "Target"});
  EXPECT_THAT(read.values, ElementsAre("-12", "0", "-12"));
  EXPECT_GT(read.scan, written.scan);
}

TEST_F(ClientTest, AResumeRestartsAControllerWhoseLastCopyGivesUpDuringTheCall) {
  for (const bool force : {false, true}) {
    std::optional<bool> forced;
    {
      const std::lock_guard lock(mixer_.mutex);
      mixer_.outcomes = {Outcome::not_primary};
      mixer_.on_request = [&](const replica::Request& request) {
        if (request.kind == replica::Request::Kind::restart) forced = request.force;
        mixer_.primary = forced ? 0 : wire::kNoSeat;
      };
    }
    const client::Reply reply = client_.resume(kMixer, client::kCallTimeout, {.force = force});
    const std::lock_guard lock(mixer_.mutex);
    mixer_.on_request = nullptr;
    EXPECT_TRUE(reply.done()) << reply.message;
    EXPECT_EQ(forced, force);
  }
}

TEST_F(ClientTest, CallsLeaveNoKernelTimersBehind) {
  constexpr int kCalls = 60;
  for (int call = 0; call < kCalls; ++call) ASSERT_TRUE(client_.read(kMixer, {"Target"}).done());
  int waiting = 0;
  std::ifstream table("/proc/net/tcp");
  for (std::string line; std::getline(table, line);) {
    constexpr std::string_view kTimeWait = " 06 ";
    for (const plant::Host& host : plant_.hosts) {
      const std::string end =
          fmt::format("{:08X}:{:04X}", htonl(host.address.ip), host.address.port);
      waiting += line.find(end) != line.npos && line.find(kTimeWait) != line.npos ? 1 : 0;
    }
  }
  // A client that was slow to close leaves one, and so does a call that it gave up.
  EXPECT_LT(waiting, kCalls / 2);
}

TEST_F(ClientTest, WritingABitLeavesItsNeighbours) {
  ASSERT_TRUE(client_.write(kMixer, "Lamp", "TRUE").done());
  ASSERT_TRUE(client_.write(kMixer, "Horn", "TRUE").done());
  EXPECT_THAT(client_.read(kMixer, {"Lamp", "Horn"}).values, ElementsAre("TRUE", "TRUE"));
  ASSERT_TRUE(client_.write(kMixer, "Lamp", "FALSE").done());
  EXPECT_THAT(client_.read(kMixer, {"Lamp", "Horn"}).values, ElementsAre("FALSE", "TRUE"));
}

TEST_F(ClientTest, AWholeRecipeIsOneWrite) {
  std::vector<int> recipe(16384);
  std::iota(recipe.begin(), recipe.end(), 1'000'000);
  const std::string text = fmt::format("[{}]", fmt::join(recipe, ", "));
  ASSERT_TRUE(client_.write(kMixer, "Recipe", text).done());
  EXPECT_EQ(writes_applied(), 1);
  EXPECT_THAT(client_.read(kMixer, {"Recipe"}).values, ElementsAre(text));
}

TEST_F(ClientTest, AValueIsRefusedBeforeMoreOfItIsParsedThanItsTypeCouldTake) {
  // Parsed whole, it would be refused for its last sign.
  const std::string text = fmt::format("[{}?", fmt::join(std::vector(1'000'000, 1), ","));
  for (const char* tag : {"Target", "Recipe"}) {
    EXPECT_THAT(client_.write(kMixer, tag, text),
                fails(client::Result::bad_input, "too many values"));
  }
}

TEST_F(ClientTest, AControllerThatMayRunOnASilentHostIsNotCalledLost) {
  freeze(0);
  EXPECT_THAT(client_.read(kMixer, {"Target"}, std::chrono::seconds(2)),
              fails(client::Result::unavailable, "a could not be asked"));
}

TEST_F(ClientTest, AnAnswerThatComesDuringAProbeWhichFailsIsRead) {
  Departure departure;
  std::latch answered(1);
  const auto answer_and_fall_silent = [&] {
    if (departure.ordered_by()) {
      departure.conclude({.result = client::Result::done});
      answered.wait();
    }
    return std::string();
  };
  servers_[0].emplace(plant_, 0, std::make_unique<FakeHost>(plant_, mixer_, 0), false,
                      std::vector<std::function<std::string()>>{answer_and_fall_silent}, nullptr,
                      &departure);
  const client::Reply reply = client_.shut_down(0, kPatient);
  answered.count_down();
  departure.conclude({});
  servers_[0].reset();
  EXPECT_TRUE(reply.done()) << reply.message;
}

TEST_F(ClientTest, BadInputIsNamedAndChangesNothing) {
  const auto write = [&](const std::string& tag, const std::string& value) {
    return client_.write(kMixer, tag, value);
  };
  EXPECT_THAT(write("Targt", "1"), fails(client::Result::bad_input, "Target"));
  EXPECT_THAT(write("Target", "plenty"), fails(client::Result::bad_input, ""));
  EXPECT_THAT(write("Level", "1"), fails(client::Result::bad_input, "cannot be written"));
  EXPECT_THAT(write("", "1"), fails(client::Result::bad_input, "not the name of a tag"));
  EXPECT_THAT(write("../../host?\r\n\xff", "1"), fails(client::Result::bad_input, ""));
  EXPECT_THAT(write("Label", std::string(client::kMaxValueBytes + 1, 'x')),
              fails(client::Result::bad_input, "at most 2097152"));
  EXPECT_THAT(client_.write(kMixer, "Target", "1", "a\r\nb"),
              fails(client::Result::bad_input, "an id"));
  EXPECT_THAT(client_.read(kMixer, std::vector<std::string>(5, "Recipe")),
              fails(client::Result::bad_input, "at most 262144"));
  EXPECT_EQ(writes_applied(), 0);
}

TEST_F(ClientTest, TheReadOnlyTokenChangesNothing) {
  const client::Client viewer(plant_, plant::Access::read_only);
  EXPECT_THAT(viewer.read(kMixer, {"Target"}).values, ElementsAre("7"));
  for (const client::Reply& reply :
       {viewer.write(kMixer, "Target", "1"), viewer.stop(kMixer), viewer.start(kMixer),
        viewer.resume(kMixer), viewer.drain(0)}) {
    EXPECT_THAT(reply, fails(client::Result::denied, "read-only"));
  }
  EXPECT_EQ(writes_applied(), 0);
}

TEST_F(ClientTest, FindsThePrimaryPastFrozenAndDeadHosts) {
  freeze(0);
  servers_[1].reset();
  give_to(2);
  EXPECT_TRUE(client_.write(kMixer, "Target", "9", {}, kPatient).done());
  EXPECT_THAT(client_.read(kMixer, {"Target"}, kPatient).values, ElementsAre("9"));
}

TEST_F(ClientTest, RetriesAnUnconfirmedWriteUnderOneId) {
  with_mixer([](FakeController& mixer) {
    mixer.outcomes = {Outcome::busy, Outcome::not_primary, Outcome::timed_out, Outcome::not_saved};
    mixer.copies = 1;
  });
  const client::Reply reply = client_.write(kMixer, "Target", "9", {}, kPatient);
  EXPECT_TRUE(reply.unsaved);
  EXPECT_EQ(reply.scan.cycle, 5);
  EXPECT_EQ(reply.copies, 1);
  EXPECT_EQ(writes_applied(), 1);
}

TEST_F(ClientTest, AWriteThatAFrozenHostMayHaveTakenIsUnknown) {
  std::latch thawed(1);
  with_mixer([&](FakeController& mixer) {
    mixer.on_request = [&](const replica::Request&) { thawed.wait(); };
  });
  const std::string id = client_.id(kMixer).id;
  const client::Reply reply = client_.write(kMixer, "Target", "9", id, 2s);
  EXPECT_EQ(reply.result, client::Result::unknown);
  EXPECT_EQ(reply.id, id);
  EXPECT_EQ(client_.read(kMixer, {"Target"}, 100ms).result, client::Result::unavailable);
  thawed.count_down();
  with_mixer([](FakeController& mixer) { mixer.on_request = nullptr; });
}

TEST_F(ClientTest, AHostThatIsFrozenBeforehandIsSentNoChange) {
  freeze(0);
  EXPECT_EQ(client_.write(kMixer, "Target", "9", {}, 500ms).result, client::Result::unavailable);
  EXPECT_THAT(next_call_to_frozen().second,
              testing::AllOf(testing::StartsWith("GET "), testing::Not(HasSubstr("PUT"))));
}

TEST_F(ClientTest, AWriteThatNoDiskConfirmsIsUnknown) {
  with_mixer([](FakeController& mixer) { mixer.outcomes.assign(1000, Outcome::not_saved); });
  EXPECT_EQ(client_.write(kMixer, "Target", "9", {}, 500ms).result, client::Result::unknown);
}

TEST_F(ClientTest, GivesUpWithoutWaitingOnALostControllerOrADeadPlant) {
  give_to(wire::kNoSeat);
  servers_[2].reset();
  EXPECT_THAT(client_.write(kMixer, "Target", "9", {}, 24h),
              fails(client::Result::unavailable, "mixer is lost"));
  for (auto& server : servers_) server.reset();
  EXPECT_THAT(client_.write(kMixer, "Target", "9", {}, 24h),
              fails(client::Result::unavailable, "connect"));
}

TEST_F(ClientTest, ACallOnASilentOrDeadHostEndsLongBeforeItsTimeout) {
  freeze(0);
  servers_[1].reset();
  for (const std::uint32_t host : {0, 1}) EXPECT_TRUE(client_.prepare(host, 1, 1h).settled);
  const client::Reply refused = client_.prepare(2, 1, kPatient);
  EXPECT_THAT(refused, fails(client::Result::refused, "follows no revisions"));
  EXPECT_FALSE(refused.settled);
}

TEST_F(ClientTest, StatusCountsFrozenAndDeadHostsAsDown) {
  freeze(0);
  servers_[2].reset();
  give_to(1);
  const client::PlantStatus status = client_.status(2s);
  EXPECT_FALSE(status.hosts[0] || status.hosts[2]);
  ASSERT_TRUE(status.hosts[1]);
  EXPECT_EQ(status.hosts[1]->pid, 101);
  EXPECT_EQ(status.controllers[kMixer].primary, 1);
}

TEST_F(ClientTest, StatusSaysWhenTheTokenIsAnotherPlants) {
  std::filesystem::remove(plant_.keys_folder / "read.token");
  plant::create_keys(plant_);
  const client::PlantStatus status =
      client::Client(plant_, plant::Access::read_only).status(kPatient);
  EXPECT_THAT(status.refusals, testing::Contains(HasSubstr("a: the token")));
}

TEST_F(ClientTest, DrainsOneHostOfThreeButNotTwo) {
  ASSERT_TRUE(client_.drain(0).done());
  EXPECT_TRUE(client_.report(0, kPatient)->draining);
  EXPECT_THAT(client_.drain(1),
              fails(client::Result::refused, "mixer would have no standby, with a down"));
  EXPECT_FALSE(client_.report(1, kPatient)->draining);
  ASSERT_TRUE(client_.undrain(0).done());
  EXPECT_FALSE(client_.report(0, kPatient)->draining);
}

class TlsTest : public ServedPlant {
 protected:
  TlsTest() {
    make_identity();
    start_all();
  }

  void make_identity() {
    write_file(plant::tls_key_file(plant_), plant::make_tls_key());
    std::filesystem::permissions(plant::tls_key_file(plant_), std::filesystem::perms::owner_all);
    write_file(plant::certificate_file(plant_), plant::make_certificate(plant_));
  }
};

TEST_F(TlsTest, CarriesCallsAndAnswersNoPlainRequest) {
  const client::Client secure(plant_, plant::Access::operate);
  EXPECT_TRUE(secure.write(kMixer, "Recipe", "[16384(5)]").done());
  EXPECT_THAT(secure.read(kMixer, {"Recipe[16384]"}).values, ElementsAre("5"));
  EXPECT_FALSE(client_.report(0));
}

TEST_F(TlsTest, WaitingForAHandshakeTakesNoCpu) {
  RawClient silent(plant_.hosts[0].address);
  RawClient slow(plant_.hosts[1].address);
  slow.send("\x16\x03\x01");
  const std::clock_t before = std::clock();
  EXPECT_EQ(silent.read_answer() + slow.read_answer(), "");
  EXPECT_LT(std::clock() - before, CLOCKS_PER_SEC / 5);
}

TEST_F(TlsTest, AHostWithAnotherCertificateIsSentNothing) {
  make_identity();
  const client::Client secure(plant_, plant::Access::operate);
  EXPECT_THAT(secure.write(kMixer, "Target", "1"),
              fails(client::Result::unavailable, "its certificate is not"));
  EXPECT_EQ(secure.status(kPatient).refusals.size(), kHosts);
}

TEST_F(TlsTest, AKeyThatDoesNotMatchTheCertificateIsRefused) {
  write_file(plant::tls_key_file(plant_), plant::make_tls_key());
  EXPECT_THAT([&] { start_all(); }, plant::refuses("not a certificate and its key"));
}

TEST_F(SmallPlant, AnAddressBeyondLoopbackNeedsACertificate) {
  EXPECT_FALSE(plant::uses_tls(plant_));
  plant_.hosts[1].address.ip = 0xc0000201;  // For documentation only, and nothing is sent to it.
  EXPECT_THAT([&] { client::Client(plant_, plant::Access::operate); }, plant::refuses("api.crt"));
  plant::create_keys(plant_);
  const std::string pin = plant::read_certificate_pin(plant_);
  plant::create_keys(plant_);
  EXPECT_EQ(plant::read_certificate_pin(plant_), pin);
}

}  // namespace
}  // namespace vplc::api
