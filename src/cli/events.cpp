#include <fmt/chrono.h>

#include <algorithm>

#include "cli/session.hpp"
#include "cli/table.hpp"
#include "client/credentials.hpp"
#include "history/gather.hpp"
#include "history/reading.hpp"

namespace vplc::cli {
namespace {

using history::Event;

std::string plant_file;
std::string since_text;
std::string controller_name;
bool as_json = false;
bool ungrouped = false;

/// Callers choose some of the text, which must not be able to steer a terminal or fake a row.
std::string printable(std::string text) {
  std::ranges::replace_if(
      text, [](unsigned char letter) { return std::iscntrl(letter) != 0; }, ' ');
  return text;
}

Row row_of(const Event& event) {
  const auto seconds = floor<std::chrono::seconds>(event.time);
  std::string subject = event.subject();
  std::string what = event.message;
  if (event.total > 0) {
    const bool of_hosts = event.controllers.empty();
    subject = fmt::format("{} {}", event.total, of_hosts ? "hosts" : "controllers");
    what += ": " + history::name_some(of_hosts ? event.hosts : event.controllers, event.total);
  } else if (!event.from.empty()) {
    what += " by " + event.host;
  }
  if (event.repeats > 0) what += fmt::format(" (and {} more like it)", event.repeats);
  if (!event.user.empty()) what += fmt::format(" [{}]", event.user);
  return {fmt::format("{:%F %T}.{:03}", fmt::localtime(std::time_t{seconds.count()}),
                      (event.time - seconds).count()),
          event.kind, subject, printable(what)};
}

void print_rows(const std::vector<Event>& events) {
  if (events.empty()) return fmt::print("No events.\n");
  const std::string zone = fmt::format("{:%Z}", fmt::localtime(std::time(nullptr)));
  std::vector<Row> rows{{fmt::format("TIME ({})", zone), "EVENT", "OF", "WHAT"}};
  std::ranges::transform(events, std::back_inserter(rows), row_of);
  print_table(rows);
}

int run() {
  const history::Time since = history::parse_since(since_text);
  const Session session(plant_file, plant::Access::read_only);
  const client::Credentials credentials =
      client::credentials_of(session.plant, plant::Access::read_only);
  const history::Time from = std::max(since - history::kOverlap, history::Time());
  history::Gathered found = history::gather(session.plant, credentials, from);
  for (const std::string& refusal : found.refusals) fmt::print(stderr, "vplc: {}\n", refusal);
  if (!found.answered) {
    if (!found.refusals.empty()) return kFailed;
    found.lines = history::read_folders(session.plant, {});
    if (found.lines.empty()) {
      throw std::runtime_error("no host answers, and this machine has no copy of the history");
    }
    fmt::print(stderr, "vplc: no host answers, so this is from the data folders on this machine\n");
  }
  std::vector<Event> events = history::events_in(found.lines, since, controller_name);
  // A controller that has been removed still has its history.
  if (events.empty() && !controller_name.empty()) {
    std::ignore = session.plant.controller_index(controller_name);
  }
  if (as_json) {
    for (const Event& event : events) fmt::print("{}\n", encode(event));
  } else {
    print_rows(ungrouped ? std::move(events) : grouped(std::move(events)));
  }
  return kDone;
}

const Registration kEvents({
    "events",
    "Show what has happened in the whole plant, oldest first",
    {
        plant_argument(plant_file),
        {"--since", &since_text, "Only from this long ago, such as 10m or 12h"},
        {"--controller", &controller_name, "Only the events of this controller"},
        {"--each", &ungrouped, "A row for each event, even where many are alike"},
        {"--json", &as_json, "Print each event as a line of JSON"},
    },
    run,
});

}  // namespace
}  // namespace vplc::cli
