// Hosts that talk to each other over a link that is slow.
#include <gmock/gmock.h>

#include <thread>

#include "api/served_plant.hpp"
#include "deploy/heal/lookout.hpp"
#include "eventually.hpp"
#include "history/copier.hpp"

namespace vplc::api {
namespace {

using namespace std::chrono_literals;
using SlowLink = ServedPlant;

TEST_F(SlowLink, AHostThatIsBackIsSeenThoughItsAnswerMissesTheRound) {
  deploy::Noticeboard notices(plant_.hosts[0].data_folder);
  deploy::Lookout lookout(plant_.hosts[0].name, notices);
  const auto is_silent = [&] {
    return lookout.sightings_of(plant_, {1}, "").at(1).silent_for != deploy::Sighting().silent_for;
  };
  std::atomic<bool> is_slow = false;
  const auto answer = [&](const HttpRequest&) {
    if (is_slow) std::this_thread::sleep_for(200ms);
    return HttpResponse{.body = encode(deploy::Response())};
  };
  servers_[1].reset();
  std::optional<Listener> host(std::in_place, plant_, plant_.hosts[1], answer);
  ASSERT_TRUE(eventually([&] { return lookout.ask(plant_, {1}).empty() && !is_silent(); }));
  host.reset();
  ASSERT_TRUE(eventually([&] { return lookout.ask(plant_, {1}).empty() && is_silent(); }));
  is_slow = true;
  host.emplace(plant_, plant_.hosts[1], answer);
  lookout.ask(plant_, {1});
  EXPECT_TRUE(eventually([&] { return !lookout.listen(); }));
  EXPECT_FALSE(is_silent());
}

TEST_F(SlowLink, APageOfTheHistoryThatTakesSecondsArrives) {
  history::History source(plant_.hosts[1]);
  source.record({{.kind = "healed", .message = "from far away"}});
  const std::string page = encode(source.feed({}));
  std::mutex mutex;
  std::vector<std::jthread> senders;
  for (std::optional<Server>& server : servers_) server.reset();
  const Listener host(plant_, plant_.hosts[1], [&](const HttpRequest&) {
    const auto stream = std::make_shared<Stream>();
    const std::lock_guard lock(mutex);
    senders.emplace_back([stream, &page] {
      std::this_thread::sleep_for(2500ms);
      stream->send(page.substr(1));
      stream->finish();
    });
    return HttpResponse{.body = page.substr(0, 1), .stream = stream};
  });
  history::History own(plant_.hosts[0]);
  auto plant = std::make_shared<const plant::Plant>(plant_);
  const std::jthread copier = keep_copying(
      own, [&] { return plant; }, [](const history::Neighbours&, bool) {});
  EXPECT_TRUE(eventually(
      [&] { return own.log().newest(SIZE_MAX, {}).find("from far away") != std::string::npos; }));
}

}  // namespace
}  // namespace vplc::api
