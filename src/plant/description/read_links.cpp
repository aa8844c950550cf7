#include "plant/description/read_links.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <set>
#include <unordered_map>

#include "base/error.hpp"
#include "plant/description/link_rings.hpp"
#include "plant/description/read_description.hpp"
#include "plant/description/tag_names.hpp"
#include "plant/placement/link_flows.hpp"

namespace vplc::plant {
namespace {

constexpr Duration kLongestWatchdog = std::chrono::minutes(10);

std::string value_of(const Value& value) {
  std::string literal = to_literal(value);
  if (literal.empty()) value.expected("a value. An empty string is \"''\"");
  return literal;
}

void connect(IncomingLink link, Controller& sender, Controller& receiver) {
  if (&sender == &receiver) throw InputError("a link joins two controllers, and this has only one");
  const Duration least = shortest_link_watchdog(sender.period, receiver.period);
  if (link.watchdog != Duration() && link.watchdog < least) {
    throw InputError(
        fmt::format("'watchdog' must be at least {} at these periods", format_duration(least)));
  }
  link.watchdog = std::max(link.watchdog, least);
  link.sender = sender.name;
  link.senders_period = sender.period;
  // `valid` is always the receiver's, so it may leave out that name.
  if (link.valid.starts_with(receiver.name + '.')) link.valid.erase(0, receiver.name.size() + 1);

  std::vector<IncomingLink>& incoming = receiver.links.incoming;
  const auto fellows = std::ranges::count(incoming, link.sender, &IncomingLink::sender);
  if (fellows == kMaxLinksPerSender) {
    throw InputError(fmt::format("at most {} links lead from {} to {}: put some in a structure",
                                 kMaxLinksPerSender, sender.name, receiver.name));
  }
  sender.links.outgoing.push_back({link.from, link.line});
  incoming.push_back(std::move(link));
  if (fellows > 0) return;
  std::set<std::string_view> senders;
  for (const IncomingLink& each : incoming) senders.insert(each.sender);
  if (senders.size() > kMaxSenders) {
    throw InputError(
        fmt::format("{} can have links from at most {} controllers", receiver.name, kMaxSenders));
  }
}

}  // namespace

void LinkReader::read(const Table& table, std::uint32_t lines_before, Level rules) {
  for (const Value& value : table.list("link")) {
    const Table keys =
        value.table({"from", "to", "valid", "substitute", "hold_inputs", "initial", "watchdog"});
    IncomingLink link{.from = keys.require("from").text(), .to = keys.require("to").text()};
    if (const auto valid = keys.find("valid")) {
      link.valid = valid->text();
      if (link.valid.empty()) valid->expected("the name of a BOOL of the receiver");
    }
    if (const auto substitute = keys.find("substitute")) link.substitute = value_of(*substitute);
    if (const auto hold = keys.find("hold_inputs")) {
      link.hold_inputs = hold->boolean();
      if (link.hold_inputs && !link.substitute.empty()) {
        hold->refuse("a link cannot both hold its value and have a `substitute`");
      }
    }
    if (const auto initial = keys.find("initial")) {
      initial->require_rules(rules, Level::k0_8);
      link.initial = value_of(*initial);
      if (!link.substitute.empty())
        initial->refuse("a link with a `substitute` begins with that, so it takes no `initial`");
      if (link.valid.empty() && !link.hold_inputs) {
        initial->refuse(
            "this program waits for the link, so it would never run on `initial`. Add "
            "`hold_inputs = true` or `valid`, or make it a `substitute`");
      }
    }
    if (const auto time = keys.find("watchdog")) {
      link.watchdog = time->duration(std::chrono::milliseconds(1), kLongestWatchdog);
    }
    link.line = {lines_before + value.line()};
    described_.push_back(std::move(link));
  }
}

void LinkReader::finish(Plant& plant) && {
  if (described_.empty()) return;
  const TagNames names(plant);
  std::unordered_map<std::string_view, std::uint32_t> indexes;
  for (const std::uint32_t index : plant.all_controllers()) {
    indexes[plant.controllers[index].name] = index;
  }
  for (IncomingLink& link : described_) {
    const std::uint32_t line = link.line.number;
    try {
      const TagName from = names.split(link.from);
      const TagName to = names.split(link.to);
      link.from = from.tag;
      link.to = to.tag;
      connect(std::move(link), plant.controllers[indexes.at(from.controller)],
              plant.controllers[indexes.at(to.controller)]);
    } catch (const InputError& error) {
      throw InputError(fmt::format("{}:{}: {}", plant.file.string(), line, error.what()));
    }
  }
  find_rings(plant);
  for (Controller& controller : plant.controllers) {
    auto& [incoming, outgoing] = controller.links;
    std::ranges::sort(incoming, {}, [](const IncomingLink& link) {
      return std::tie(link.sender, link.valid, link.to);
    });
    std::ranges::stable_sort(outgoing, {}, &OutgoingLink::from);
    outgoing.erase(std::unique(outgoing.begin(), outgoing.end()), outgoing.end());
  }
  estimate_flows(plant);
}

}  // namespace vplc::plant
