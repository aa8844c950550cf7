#include "deploy/archive/disk_notes.hpp"

#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <sstream>

#include "deploy/archive/etcd_gateway.hpp"
#include "deploy/archive/watch.hpp"
#include "deploy/revision/base64.hpp"
#include "os/clock.hpp"

namespace vplc::deploy {
namespace {

using namespace std::chrono_literals;
using Json = nlohmann::json;

constexpr Duration kFirstPause = 1s;
constexpr Duration kUsualPause = 1min;
/// etcd keeps every write until it is compacted, so a plant makes five a minute at most.
constexpr Duration kPauseForEachHost = 12s;

std::string key_of(const plant::Plant& plant, const std::string& host) {
  return to_base64(fmt::format("/vplc/{}/disk/{}", plant.name, host));
}

}  // namespace

store::Position noted_position(const plant::Plant& plant, const std::string& host) try {
  if (plant.etcd.empty()) return {};
  const Json found =
      EtcdGateway(plant).ask("range", {{"key", key_of(plant, host)}}).value("kvs", Json::array());
  if (found.empty()) return {};
  store::Position position;
  std::istringstream words(from_base64(found.front().value("value", "")));
  words >> position.log_id >> position.generation >> position.bytes;
  return words ? position : store::Position();
} catch (const std::runtime_error&) {
  return {};
}

std::jthread note_positions(const plant::Plant& plant, const std::string& host,
                            std::function<store::Position()> position) {
  if (plant.etcd.empty()) return {};
  const Duration longest = std::max(kUsualPause, kPauseForEachHost * std::ssize(plant.hosts));
  return repeat(
      kFirstPause, [gateway = std::make_shared<const EtcdGateway>(plant), key = key_of(plant, host),
                    position = std::move(position), longest, noted = store::Position(),
                    pause = kFirstPause, due = Instant()]() mutable {
        const store::Position now = position();
        if (now == noted || os::now() < due) return;
        due = os::now() + (pause = std::min(2 * pause, longest));
        try {
          const std::string words = fmt::format("{} {} {}", now.log_id, now.generation, now.bytes);
          gateway->ask("put", {{"key", key}, {"value", to_base64(words)}});
          noted = now;
        } catch (const std::runtime_error&) {
          // etcd has an alarm of its own.
        }
      });
}

}  // namespace vplc::deploy
