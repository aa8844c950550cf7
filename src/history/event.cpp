#include "history/event.hpp"

#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "base/json_number.hpp"
#include "base/utc.hpp"
#include "os/clock.hpp"

namespace vplc::history {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::size_t kNamesInSentence = 3;

constexpr auto kKinds = std::to_array<Kind>({
    {"host_started", "info", "started"},
    {"host_stopped", "info", "stopped"},
    {"host_down", "alarm", "went down"},
    {"host_up", "info", "answer again"},
    {"alarm", "warning"},
    {"alarm_cleared", "info"},
    {"started", "info"},
    {"restarted", "warning"},
    {"takeover", "warning", "taken over", true},
    {"handover", "info", "handed over", true},
    {"healed", "info", "got other seats", true},
    {"device_report", "warning", "had reports from devices", true},
    {"degraded", "warning"},
    {"protected", "info"},
    {"stops_with_rack", "warning", "would stop with one rack"},
    {"outlives_rack", "info", "would outlive any rack again"},
    {"lost", "alarm"},
    {"fault", "alarm"},
    {"waiting", "alarm"},
    {"running", "info"},
    {"trip", "alarm", "tripped", true},
    {"edges_lost", "alarm", "lost latched edges", true},
    {"couplers_silent", "alarm", "went silent"},
    {"couplers_back", "info", "answered again"},
    {"couplers_locked", "alarm", "locked safe"},
    {"couplers_unlocked", "info", "took outputs again"},
    {"links_silent", "alarm"},
    {"links_back", "info"},
    {"capture", "info", "", true},
    {"conditions", "info"},
    {"stop", "warning"},
    {"start", "info"},
    {"resume", "warning", "resumed"},
    {"force", "warning"},
    {"release", "info"},
    {"reset", "info"},
    {"restore", "warning", "restored"},
    {"refused", "warning", "calls were refused", true},
});

/// Calls `visit` with the name and the member of each field that is stored.
void each_field(auto& event, const auto& visit) {
  visit("event", event.kind);
  visit("controller", event.controller);
  visit("host", event.host);
  visit("controllers", event.controllers);
  visit("hosts", event.hosts);
  visit("total", event.total);
  visit("message", event.message);
  visit("from", event.from);
  visit("couplers", event.couplers);
  visit("revision", event.revision);
  visit("cycle", event.cycle);
  visit("capture", event.capture);
  visit("captures", event.captures);
  visit("user", event.user);
  visit("tag", event.tag);
  visit("value", event.value);
  visit("repeats", event.repeats);
  visit("own_time", event.own_time);
}

template <typename Field>
constexpr bool kIsOptional = std::is_same_v<Field, std::optional<std::uint64_t>>;

}  // namespace

Time time_now() {
  return duration_cast<Time>(os::calendar_now());
}

const Kind& kind_of(std::string_view name) {
  static constexpr Kind kOther{"", "info"};
  const auto* const found = std::ranges::find(kKinds, name, &Kind::name);
  return found != kKinds.end() ? *found : kOther;
}

std::string name_some(const std::vector<std::string>& names, std::size_t total) {
  const std::span shown = std::span(names).first(std::min(names.size(), kNamesInSentence));
  return fmt::format("{}{}", fmt::join(shown, ", "),
                     total > shown.size() ? fmt::format(" and {} more", total - shown.size()) : "");
}

std::string mention_of(const std::string& controller) {
  if (controller.empty()) return "";
  return "\"controller\":" + Json(controller).dump(-1, ' ', false, Json::error_handler_t::replace);
}

std::string encode(const Event& event) {
  Json json;
  if (!event.id.empty()) {
    json = {{"time", format_utc(event.time)}, {"id", event.id}};
    json["level"] = kind_of(event.kind).level;
  }
  each_field(event, [&]<typename Field>(const char* name, const Field& field) {
    if constexpr (kIsOptional<Field>) {
      if (field) json[name] = *field;
    } else if (field != Field{}) {
      json[name] = field;
    }
  });
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

std::optional<Event> decode(std::string_view json) try {
  const Json parsed = Json::parse(json);
  Event event;
  each_field(event, [&]<typename Field>(const char* name, Field& field) {
    const auto found = parsed.find(name);
    if (found == parsed.end()) return;
    if constexpr (kIsOptional<Field>) {
      field = whole_number(*found).template get<std::uint64_t>();
    } else {
      whole_number(*found).get_to(field);
    }
  });
  return event;
} catch (const Json::exception&) {
  return std::nullopt;
}

}  // namespace vplc::history
