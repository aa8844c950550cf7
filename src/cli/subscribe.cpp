// Prints the changes of variables anywhere in a plant.
#include <fmt/core.h>

#include "base/error.hpp"
#include "base/utc.hpp"
#include "cli/session.hpp"
#include "client/credentials.hpp"
#include "os/clock.hpp"
#include "stream/changes.hpp"
#include "stream/values.hpp"

namespace vplc::cli {
namespace {

/// While a tag is stale, the plant is read again this often, since a deploy may have moved it.
constexpr Duration kReloadEvery = std::chrono::seconds(5);
/// A stand-in must be known before it takes over.
constexpr Duration kAskEvery = std::chrono::seconds(1);

std::string plant_file;
std::vector<std::string> patterns;
Duration interval = stream::kDefaultInterval;
std::uint64_t count = 0;
bool json = false;

std::shared_ptr<const plant::Plant> load() {
  const auto session = std::make_shared<Session>(plant_file, plant::Access::read_only);
  return {session, &session->plant};
}

std::string describe(const plant::TagName& name, const stream::Reading& reading) {
  std::string line = fmt::format("{}  {} = ", format_utc(reading.time), name.full());
  stream::append_json(line, reading.value);
  if (reading.quality != stream::Quality::good) line.append("  ").append(name_of(reading.quality));
  return line + '\n';
}

/// A mistake ends the command only at first. Later, a deploy may take a tag away and bring it back.
void check_beginning(const stream::Subscription& subscription,
                     const std::vector<std::uint32_t>& changed) {
  for (const std::uint32_t tag : changed) {
    const stream::Reading& reading = subscription.reading(tag);
    if (reading.quality == stream::Quality::bad_tag ||
        reading.quality == stream::Quality::no_room) {
      throw InputError(subscription.tags()[tag].controller + ": " + reading.problem);
    }
    if (reading.quality == stream::Quality::stale && !subscription.refusal().empty()) {
      throw std::runtime_error(subscription.refusal());
    }
  }
}

/// The plant as the hosts run it, through deploys and healing. Thread-safe.
class PlantFollower {
 public:
  [[nodiscard]] std::shared_ptr<const plant::Plant> plant() const {
    const std::scoped_lock lock(mutex_);
    return plant_;
  }

  /// While a tag is stale, no host that it knows of may be left to tell of a deploy.
  std::atomic<bool> is_stale = false;

 private:
  void look() try {
    const deploy::Findings found = deploy::inquire(*plant(), deploy::Asking::a_few_hosts);
    std::set<std::string> marks = found.revisions;
    for (const deploy::Amendment& each : found.amendments)
      marks.insert(
          fmt::format("{} {} {} {}", each.controller, each.birth, each.epoch, each.serial));
    const bool is_news = !std::ranges::includes(seen_, marks);
    if (!is_news && !(is_stale && os::now() >= reload_at_)) return;
    reload_at_ = os::now() + kReloadEvery;
    std::shared_ptr<const plant::Plant> next = load();
    seen_ = std::move(marks);
    const std::scoped_lock lock(mutex_);
    plant_ = std::move(next);
  } catch (const std::runtime_error&) {
    // The file is being edited. The plant as it was serves until the next try.
  }

  mutable std::mutex mutex_;
  std::shared_ptr<const plant::Plant> plant_ = load();
  /// A mark for each revision and amendment that `plant_` was read after.
  std::set<std::string> seen_;
  Instant reload_at_;
  std::jthread thread_ = deploy::repeat(kAskEvery, [this] { look(); });
};

bool any_stale(const stream::Subscription& subscription) {
  for (std::uint32_t tag = 0; tag < subscription.tags().size(); ++tag) {
    if (subscription.reading(tag).quality == stream::Quality::stale) return true;
  }
  return false;
}

int run() {
  PlantFollower follower;
  stream::Subscription subscription([&] { return follower.plant(); },
                                    stream::tags_named(*follower.plant(), patterns), interval);
  stream::Changes changes(subscription);
  for (std::uint64_t printed = 0; count == 0 || printed < count;) {
    const bool begins = !subscription.complete();
    std::vector<std::uint32_t> changed = subscription.next(kNever);
    if (begins) check_beginning(subscription, changed);
    // The plant's own token is refused for a moment while it is replaced. A revocation is final.
    if (client::uses_named_token() && !subscription.denial().empty()) {
      throw std::runtime_error(subscription.denial());
    }
    if (count != 0 && changed.size() > count - printed) changed.resize(count - printed);
    printed += changed.size();
    std::string text;
    if (json) {
      changes.add(changed);
      text = changes.take();
    } else {
      for (const std::uint32_t tag : changed) {
        text += describe(subscription.tags()[tag], subscription.reading(tag));
      }
    }
    fmt::print("{}", text);
    if (std::fflush(stdout) != 0) return kFailed;
    follower.is_stale = any_stale(subscription);
  }
  return kDone;
}

const Registration kSubscribe({
    "subscribe",
    "Print variables of any controllers, and then each change, through takeovers",
    {
        plant_argument(plant_file),
        {"TAG", &patterns, "CONTROLLER.TAG, such as filler.Speed or 'line01-*.Produced'", true},
        {"--interval", &interval, "How often to look for changes"},
        {"--count", &count, "Stop after this many values; 0 for never"},
        {"--json", &json, "A line of JSON for each controller's changes"},
    },
    run,
});

}  // namespace
}  // namespace vplc::cli
