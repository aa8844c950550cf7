#include "client/call.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "base/error.hpp"
#include "base/number.hpp"
#include "client/limits.hpp"
#include "client/transport.hpp"

namespace vplc::client {
namespace {

constexpr char kTagSeparator = ';';

/// The path is `prefix`, the subject's name, and `suffix`. Tags follow a suffix that ends in '/'.
struct Route {
  std::string_view name;
  std::string_view method;
  std::string_view prefix;
  Subject subject;
  std::string_view suffix;
  Needs needs;

  [[nodiscard]] bool takes_tags() const { return suffix.ends_with('/'); }
};

/// In the order of Verb.
constexpr std::array kRoutes{
    Route{"status", "GET", "/v1/status", Subject::none, "", Role::read},
    Route{"report", "GET", "/v1/host", Subject::none, "", Role::read},
    Route{"id", "GET", "/v1/controllers/", Subject::controller, "/id", Role::read},
    Route{"tags", "GET", "/v1/controllers/", Subject::controller, "/tags", Role::read},
    Route{"read", "GET", "/v1/controllers/", Subject::controller, "/tags/", Role::read},
    Route{"write", "PUT", "/v1/controllers/", Subject::controller, "/tags/", Role::write},
    Route{"write-several", "PUT", "/v1/controllers/", Subject::controller, "/tags", Role::operate},
    Route{"stop", "POST", "/v1/controllers/", Subject::controller, "/stop", Role::operate},
    Route{"start", "POST", "/v1/controllers/", Subject::controller, "/start", Role::operate},
    Route{"resume", "POST", "/v1/controllers/", Subject::controller, "/resume", Role::operate},
    Route{"restart", "POST", "/v1/controllers/", Subject::controller, "/restart", Role::operate},
    Route{"force-restart", "POST", "/v1/controllers/", Subject::controller, "/force-restart",
          Role::operate},
    Route{"backup", "GET", "/v1/controllers/", Subject::controller, "/retained", Role::read},
    Route{"restore", "PUT", "/v1/controllers/", Subject::controller, "/retained", Role::operate},
    Route{"restore-partial", "PUT", "/v1/controllers/", Subject::controller, "/retained/partial",
          Role::operate},
    Route{"forces", "GET", "/v1/controllers/", Subject::controller, "/forces", Role::read},
    Route{"force", "PUT", "/v1/controllers/", Subject::controller, "/forces/", Role::operate},
    Route{"release", "DELETE", "/v1/controllers/", Subject::controller, "/forces/", Role::operate},
    Route{"release-all", "DELETE", "/v1/controllers/", Subject::controller, "/forces",
          Role::operate},
    Route{"reset", "PUT", "/v1/controllers/", Subject::controller, "/reset", Role::operate},
    Route{"deploy", "PUT", "/v1/controllers/", Subject::controller, "/revision", Role::deploy},
    Route{"host-id", "GET", "/v1/hosts/", Subject::host, "/id", Role::read},
    Route{"drain", "POST", "/v1/hosts/", Subject::host, "/drain", Role::operate},
    Route{"undrain", "POST", "/v1/hosts/", Subject::host, "/undrain", Role::operate},
    Route{"shutdown", "POST", "/v1/hosts/", Subject::host, "/shutdown", Role::operate},
    Route{"programs", "GET", "/v1/hosts/", Subject::host, "/programs", Role::read},
    Route{"prepare", "PUT", "/v1/hosts/", Subject::host, "/revision", Role::deploy},
    Route{"description", "GET", "/v1/hosts/", Subject::host, "/description", Role::read},
    Route{"tokens", "PUT", "/v1/hosts/", Subject::host, "/tokens", Role::administer},
    Route{"revocations", "GET", "/v1/hosts/", Subject::host, "/revocations", Role::read},
    Route{"record", "PUT", "/v1/hosts/", Subject::host, "/submission", Role::deploy},
    Route{"hold", "PUT", "/v1/hosts/", Subject::host, "/hold", Role::operate},
    Route{"keep-hold", "PUT", "/v1/hosts/", Subject::host, "/keep-hold", Role::operate},
};

const Route& route_of(Verb verb) {
  return kRoutes[static_cast<std::size_t>(verb)];
}

std::vector<std::string> split_tags(std::string_view text) {
  std::vector<std::string> tags(1);
  for (const char letter : text) {
    if (letter == kTagSeparator) {
      tags.emplace_back();
    } else {
      tags.back() += letter;
    }
  }
  return tags;
}

}  // namespace

std::string_view name_of(Verb verb) {
  return route_of(verb).name;
}

std::string_view method_of(Verb verb) {
  return route_of(verb).method;
}

Subject subject_of(Verb verb) {
  return route_of(verb).subject;
}

Role role_of(Verb verb) {
  return route_of(verb).needs.role;
}

bool is_change(Verb verb) {
  return method_of(verb) != "GET";
}

bool asks_for_id(Verb verb) {
  return verb == Verb::id || verb == Verb::host_id;
}

bool is_restart(Verb verb) {
  return verb == Verb::restart || verb == Verb::force_restart;
}

bool can_be_overtaken(Verb verb) {
  return method_of(verb) == "POST" && verb != Verb::stop;
}

std::string text_of(const std::vector<Assignment>& assignments) {
  std::string text;
  for (const auto& [tag, value] : assignments) {
    if (tag.find_first_of("\t\n") != std::string::npos || value.find('\n') != std::string::npos) {
      throw InputError("a tag and its value must fit on one line");
    }
    text += fmt::format("{}\t{}\n", tag, value);
  }
  return text;
}

std::vector<Assignment> assignments_in(std::string_view text) {
  std::vector<Assignment> assignments;
  do {
    const std::string_view line = text.substr(0, text.find('\n'));
    const std::size_t tab = line.find('\t');
    if (tab == std::string_view::npos || assignments.size() == kMaxTagsPerWrite) {
      throw InputError(fmt::format(
          "such a write has 1 to {} lines, each with a tag, a tab and a value", kMaxTagsPerWrite));
    }
    assignments.push_back({std::string(line.substr(0, tab)), std::string(line.substr(tab + 1))});
    text.remove_prefix(std::min(line.size() + 1, text.size()));
  } while (!text.empty());
  return assignments;
}

/// A primary of 0.7.0 demands two more flags, which would exempt the write from its order.
std::string text_of(const replica::PanelCommand& panel) {
  return fmt::format(
      "{} {} {} {} {} {} {:d} {:d} {:d} {:d} {} {} {} {:d} 0 0", panel.address, panel.connection,
      panel.host, panel.opened.time_since_epoch().count(), panel.heard.time_since_epoch().count(),
      panel.arrived.time_since_epoch().count(), panel.stops, panel.starts, panel.sets,
      panel.retired, panel.written.offset, panel.written.size, panel.map, panel.idle);
}

replica::PanelCommand panel_command_in(const std::string& text) {
  replica::PanelCommand panel;
  std::istringstream words(text);
  words >> panel.address >> panel.connection >> panel.host;
  for (Instant* time : {&panel.opened, &panel.heard, &panel.arrived}) {
    Duration::rep count = 0;
    words >> count;
    *time = Instant(std::max(Duration(count), Duration()));
  }
  bool unused = false;
  words >> panel.stops >> panel.starts >> panel.sets >> panel.retired >> panel.written.offset >>
      panel.written.size >> panel.map >> panel.idle >> unused >> unused;
  if (!words || !words.eof()) throw InputError(fmt::format("{} is only for hosts", kPanelHeader));
  return panel;
}

std::string text_of(const replica::Ticket& ticket) {
  return fmt::format("{} {}", ticket.drawn.time_since_epoch().count(), ticket.leeway.count());
}

replica::Ticket ticket_in(const std::string& text) {
  std::istringstream words(text);
  Duration::rep drawn = 0;
  Duration::rep leeway = 0;
  words >> drawn >> leeway;
  if (!words || !words.eof()) throw InputError(fmt::format("{} is only for hosts", kTicketHeader));
  // One from the future is from before this machine booted.
  const bool is_sound = drawn > 0 && Instant(Duration(drawn)) <= Instant::clock::now();
  return {Instant(Duration(is_sound ? drawn : 0)),
          std::clamp(Duration(leeway), Duration(), kMostLeeway)};
}

bool is_stop(const Call& call) {
  return call.verb == Verb::stop || (call.panel && call.panel->only_stops());
}

bool takes_value(Verb verb) {
  return verb == Verb::force_restart || method_of(verb) == "PUT";
}

void check_value_size(std::size_t bytes) {
  if (bytes > kMaxValueBytes) {
    throw InputError(fmt::format("a value may be at most {} bytes of text", kMaxValueBytes));
  }
}

void check_tag_bytes(std::size_t bytes) {
  if (bytes <= kMaxTagBytes) return;
  throw InputError(fmt::format("that is {} bytes of variables, and one call takes at most {}",
                               bytes, kMaxTagBytes));
}

void check(const Call& call) {
  if (call.verb == Verb::write && call.tags.size() != 1) {
    throw InputError("a write takes one tag, which may be a whole array or structure");
  }
  if ((call.verb == Verb::force || call.verb == Verb::release) && call.tags.size() != 1) {
    throw InputError("a force has one tag");
  }
  if (call.verb == Verb::read && (call.tags.empty() || call.tags.size() > kMaxTagsPerRead)) {
    throw InputError(fmt::format("a read takes 1 to {} tags", kMaxTagsPerRead));
  }
  for (const std::string& tag : call.tags) {
    if (tag.empty() || tag.find(kTagSeparator) != std::string::npos) {
      throw InputError(fmt::format("'{}' is not the name of a tag", tag));
    }
  }
  check_value_size(call.value.size());
}

std::uint64_t revision_of(const Call& call) {
  const std::uint64_t number = parse_number<std::uint64_t>(call.value).value_or(0);
  if (number > 0) return number;
  throw InputError("the body must be the number of a revision");
}

std::string path_of(const plant::Plant& plant, const Call& call) {
  const Route& route = route_of(call.verb);
  std::string_view subject;
  if (route.subject == Subject::controller) subject = plant.controllers[call.subject].name;
  if (route.subject == Subject::host) subject = plant.hosts[call.subject].name;
  return fmt::format("{}{}{}{}", route.prefix, subject, route.suffix,
                     percent_encode(fmt::to_string(fmt::join(call.tags, {&kTagSeparator, 1}))));
}

Call parse_call(const plant::Plant& plant, std::string_view method, std::string_view path) {
  for (std::size_t index = 0; index < kRoutes.size(); ++index) {
    const Route& route = kRoutes[index];
    if (method != route.method || !path.starts_with(route.prefix)) continue;
    std::string_view rest = path.substr(route.prefix.size());
    const std::string_view subject =
        rest.substr(0, route.subject == Subject::none ? 0 : rest.find('/'));
    rest.remove_prefix(subject.size());
    if (route.takes_tags() ? !rest.starts_with(route.suffix) : rest != route.suffix) continue;

    Call call{.verb = static_cast<Verb>(index)};
    if (route.subject == Subject::controller) call.subject = plant.controller_index(subject);
    if (route.subject == Subject::host) call.subject = plant.host_index(subject);
    if (route.takes_tags()) call.tags = split_tags(rest.substr(route.suffix.size()));
    return call;
  }
  throw InputError(fmt::format("{} {} {}", kNoSuchCall, method, path));
}

}  // namespace vplc::client
