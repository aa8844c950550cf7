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

bool any_stale(const stream::Subscription& subscription) {
  for (std::uint32_t tag = 0; tag < subscription.tags().size(); ++tag) {
    if (subscription.reading(tag).quality == stream::Quality::stale) return true;
  }
  return false;
}

int run() {
  std::shared_ptr<const plant::Plant> plant = load();
  stream::Subscription subscription([&] { return plant; }, stream::tags_named(*plant, patterns),
                                    interval);
  stream::Changes changes(subscription);
  Instant reload_at = os::now() + kReloadEvery;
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
    if (os::now() < reload_at) continue;
    try {
      if (any_stale(subscription)) plant = load();
    } catch (const std::runtime_error&) {
      // The file is being edited. The plant as it was serves until the next try.
    }
    reload_at = os::now() + kReloadEvery;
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
