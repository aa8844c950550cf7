#include "lab/verify/drill_log.hpp"

#include <fstream>
#include <nlohmann/json.hpp>

#include "base/error.hpp"
#include "os/synced_file.hpp"

namespace vplc::verify {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::string_view kFile = "drill.jsonl";
constexpr int kFormat = 1;
/// In the order of Hitch::Kind.
constexpr std::array<std::string_view, 3> kHitches{"stall", "silence", "path"};

Json json_of(Instant time) {
  return time == kNever ? Json() : Json(time.time_since_epoch().count());
}

Duration duration_at(const Json& entry, const char* key) {
  return Duration(entry.at(key).get<std::int64_t>());
}

Instant time_at(const Json& entry, const char* key) {
  return entry.at(key).is_null() ? kNever : Instant(duration_at(entry, key));
}

Interval interval_of(const Json& entry) {
  return {time_at(entry, "from_ns"), time_at(entry, "until_ns")};
}

void take_head(const Json& entry, LoggedPart& part) {
  if (entry.at("format") != kFormat) throw InputError("it is of another version of vplc");
  part.head = {
      entry.at("schedule"),  duration_at(entry, "at_ns"), duration_at(entry, "duration_ns"),
      entry.at("addresses"), entry.at("all_addresses"),   entry.at("hosts"),
      entry.at("fields"),    entry.at("ring_folder")};
  ++part.beginnings;
  part.totals.reset();
  if (!part.ticks.empty() && (part.outages.empty() || part.outages.back().until != kNever))
    part.outages.push_back({part.ticks.back().time, kNever});
}

void take_tick(const Json& entry, LoggedPart& part) {
  const Tick& tick =
      part.ticks.emplace_back(Tick{time_at(entry, "time_ns"), time_at(entry, "monotonic_ns"),
                                   duration_at(entry, "calendar_ns")});
  if (!part.outages.empty() && part.outages.back().until == kNever)
    part.outages.back().until = tick.time;
}

void take(const Json& entry, LoggedPart& part) {
  const std::string event = entry.at("event");
  if (event == "began") {
    take_head(entry, part);
  } else if (event == "tick") {
    take_tick(entry, part);
  } else if (event == "fault") {
    part.faults.push_back({entry.at("kind"), entry.at("target"), interval_of(entry),
                           entry.at("hosts"), entry.at("controllers")});
  } else if (const auto* kind = std::ranges::find(kHitches, event); kind != kHitches.end()) {
    part.hitches.push_back({static_cast<Hitch::Kind>(kind - kHitches.begin()), interval_of(entry),
                            entry.value("peer", "")});
  } else if (event == "running") {
    part.running.push_back(time_at(entry, "time_ns"));
  } else if (event == "complaint") {
    part.complaints.push_back(entry.at("text"));
  } else if (event == "ended") {
    part.totals = {entry.at("probes_sent"), entry.at("probes_lost"),
                   duration_at(entry, "median_round_trip_ns")};
  }
}

std::string line_of(const Json& entry) {
  return entry.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
}

}  // namespace

// The empty line ends one that a crash has cut short.
DrillLog::DrillLog(const std::filesystem::path& folder, const PartHead& head)
    : file_(
          os::append_to_file(folder / kFile, std::filesystem::exists(folder / kFile) ? "\n" : "")) {
  write(line_of({{"event", "began"},
                 {"format", kFormat},
                 {"schedule", head.schedule},
                 {"at_ns", head.at.count()},
                 {"duration_ns", head.duration.count()},
                 {"addresses", head.addresses},
                 {"all_addresses", head.all_addresses},
                 {"hosts", head.hosts},
                 {"fields", head.fields},
                 {"ring_folder", head.ring_folder}}));
}

void DrillLog::add(const Tick& tick) {
  write(line_of({{"event", "tick"},
                 {"time_ns", json_of(tick.time)},
                 {"monotonic_ns", json_of(tick.monotonic)},
                 {"calendar_ns", tick.calendar.count()}}));
}

void DrillLog::add(const PartFault& fault) {
  write(line_of({{"event", "fault"},
                 {"kind", fault.kind},
                 {"target", fault.target},
                 {"from_ns", json_of(fault.time.from)},
                 {"until_ns", json_of(fault.time.until)},
                 {"hosts", fault.hosts},
                 {"controllers", fault.controllers}}));
}

void DrillLog::add(const Hitch& hitch) {
  Json entry{{"event", kHitches.at(static_cast<std::size_t>(hitch.kind))},
             {"from_ns", json_of(hitch.time.from)},
             {"until_ns", json_of(hitch.time.until)}};
  if (!hitch.peer.empty()) entry["peer"] = hitch.peer;
  write(line_of(entry));
}

void DrillLog::add_running(Instant time) {
  write(line_of({{"event", "running"}, {"time_ns", json_of(time)}}));
}

void DrillLog::add_complaint(const std::string& text) {
  write(line_of({{"event", "complaint"}, {"text", text}}));
}

void DrillLog::add_end(const ProbeTotals& totals) {
  write(line_of({{"event", "ended"},
                 {"probes_sent", totals.sent},
                 {"probes_lost", totals.lost},
                 {"median_round_trip_ns", totals.median_round_trip.count()}}));
}

void DrillLog::sync() const {
  os::sync_data(file_);
}

void DrillLog::write(const std::string& line) {
  const std::scoped_lock lock(mutex_);
  for (std::string_view rest = line; !rest.empty();) {
    rest.remove_prefix(os::checked(::write(file_.get(), rest.data(), rest.size()),
                                   "cannot write the drill's log"));
  }
}

std::optional<LoggedPart> read_drill_log(const std::filesystem::path& folder) {
  std::ifstream file(folder / kFile);
  LoggedPart part;
  try {
    for (std::string line; std::getline(file, line);) {
      if (const Json entry = Json::parse(line, nullptr, false); entry.is_object())
        take(entry, part);
    }
  } catch (const std::exception& error) {
    throw InputError((folder / kFile).string() + " cannot be read: " + error.what());
  }
  if (part.beginnings == 0 || part.ticks.empty()) return std::nullopt;
  if (!part.totals && (part.outages.empty() || part.outages.back().until != kNever))
    part.outages.push_back({part.ticks.back().time, kNever});
  return part;
}

}  // namespace vplc::verify
