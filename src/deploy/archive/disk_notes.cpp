#include "deploy/archive/disk_notes.hpp"

#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <sstream>

#include "base/file.hpp"
#include "deploy/archive/etcd_gateway.hpp"
#include "deploy/archive/watch.hpp"
#include "deploy/revision/base64.hpp"
#include "os/clock.hpp"

namespace vplc::deploy {
namespace {

using namespace std::chrono_literals;
using Json = nlohmann::json;

constexpr Duration kFirstPause = 1s;
constexpr Duration kPauseInCache = 10s;
constexpr Duration kUsualPause = 1min;
/// etcd keeps every write until it is compacted, so a plant makes five a minute at most.
constexpr Duration kPauseForEachHost = 12s;
constexpr std::size_t kMostNoteBytes = 8 << 10;

std::string key_of(const plant::Plant& plant, const std::string& host) {
  return to_base64(fmt::format("/vplc/{}/disk/{}", plant.name, host));
}

std::filesystem::path file_of(const plant::Plant& plant, const std::string& host) {
  return plant.cache_folder / ("disk-of-" + host);
}

/// Ends a note in the cache, which a copy of the plant may share.
std::string place_of(const plant::Plant& plant, const std::string& host) {
  return '\n' + absolute(plant.hosts[plant.host_index(host)].data_folder).native();
}

store::Position position_in(const std::string& note) {
  store::Position position;
  std::istringstream words(note);
  words >> position.log_id >> position.generation >> position.bytes;
  return words ? position : store::Position();
}

store::Position noted_in_cache(const plant::Plant& plant, const std::string& host) try {
  const std::string note = read_file(file_of(plant, host), kMostNoteBytes);
  return note.ends_with(place_of(plant, host)) ? position_in(note) : store::Position();
} catch (const std::runtime_error&) {
  return {};
}

store::Position noted_in_etcd(const plant::Plant& plant, const std::string& host) try {
  if (plant.etcd.empty()) return {};
  const Json found =
      EtcdGateway(plant).ask("range", {{"key", key_of(plant, host)}}).value("kvs", Json::array());
  return found.empty() ? store::Position()
                       : position_in(from_base64(found.front().value("value", "")));
} catch (const std::runtime_error&) {
  return {};
}

/// One place for notes, and when its next is due.
struct Notebook {
  std::function<void(const std::string&)> write;
  Duration longest_pause;
  store::Position noted;
  Duration pause = kFirstPause;
  Instant due;

  void note(const store::Position& position) try {
    if (position == noted || os::now() < due) return;
    due = os::now() + (pause = std::min(2 * pause, longest_pause));
    write(fmt::format("{} {} {}", position.log_id, position.generation, position.bytes));
    noted = position;
  } catch (const std::runtime_error&) {
    // The cache may be read-only, and etcd has an alarm of its own.
  }
};

}  // namespace

store::Position noted_position(const plant::Plant& plant, const std::string& host, bool asks_etcd) {
  const store::Position here = noted_in_cache(plant, host);
  const store::Position there = asks_etcd ? noted_in_etcd(plant, host) : store::Position();
  return there.log_id == 0 || there.is_behind(here) ? here : there;
}

std::jthread note_positions(const plant::Plant& plant, const std::string& host,
                            std::function<store::Position()> position) {
  const auto in_cache = [file = file_of(plant, host), place = place_of(plant, host)](
                            const std::string& words) { replace_file(file, words + place); };
  std::vector<Notebook> books{{in_cache, kPauseInCache}};
  if (!plant.etcd.empty()) {
    const auto in_etcd = [gateway = std::make_shared<const EtcdGateway>(plant),
                          key = key_of(plant, host)](const std::string& words) {
      gateway->ask("put", {{"key", key}, {"value", to_base64(words)}});
    };
    books.push_back({in_etcd, std::max(kUsualPause, kPauseForEachHost * std::ssize(plant.hosts))});
  }
  return repeat(kFirstPause, [books, position = std::move(position)]() mutable {
    for (Notebook& book : books) book.note(position());
  });
}

}  // namespace vplc::deploy
