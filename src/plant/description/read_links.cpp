#include "plant/description/read_links.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <set>
#include <unordered_map>

#include "base/error.hpp"
#include "plant/description/read_description.hpp"
#include "plant/description/tag_names.hpp"
#include "plant/placement/link_flows.hpp"

namespace vplc::plant {
namespace {

constexpr Duration kLongestWatchdog = std::chrono::minutes(10);
constexpr std::uint32_t kNone = UINT32_MAX;

using Indexes = std::unordered_map<std::string_view, std::uint32_t>;
/// For each controller, some others.
using Graph = std::vector<std::vector<std::uint32_t>>;

/// Marks all that can be reached from `start` and has no mark yet. Adds each to `finished` after
/// those that it led to.
void walk(const Graph& graph, std::uint32_t start, std::vector<std::uint32_t>& marks,
          std::vector<std::uint32_t>& finished) {
  if (marks[start] != kNone) return;
  marks[start] = start;
  for (std::vector<std::pair<std::uint32_t, std::size_t>> path{{start, 0}}; !path.empty();) {
    auto& [node, edge] = path.back();
    if (edge == graph[node].size()) {
      finished.push_back(node);
      path.pop_back();
    } else if (const std::uint32_t next = graph[node][edge++]; marks[next] == kNone) {
      marks[next] = start;
      path.emplace_back(next, 0);
    }
  }
}

/// That of each controller. Rings are the strongly connected parts of the graph of links that
/// count.
std::vector<Ring> rings_of(const Plant& plant, const Indexes& indexes,
                           bool (IncomingLink::*counts)() const) {
  const std::size_t count = plant.controllers.size();
  Graph senders(count);
  Graph receivers(count);
  for (const std::uint32_t index : plant.all_controllers()) {
    for (const IncomingLink& link : plant.controllers[index].links.incoming) {
      if (!(link.*counts)()) continue;
      senders[index].push_back(indexes.at(link.sender));
      receivers[indexes.at(link.sender)].push_back(index);
    }
  }
  std::vector<std::uint32_t> ring_of(count, kNone);
  std::vector<std::uint32_t> order;
  for (const std::uint32_t index : plant.all_controllers()) walk(senders, index, ring_of, order);
  std::ranges::fill(ring_of, kNone);
  std::vector<Ring> rings(count);
  for (auto start = order.rbegin(); start != order.rend(); ++start) {
    std::vector<std::uint32_t> ring;
    walk(receivers, *start, ring_of, ring);
    if (ring.size() < 2) continue;
    for (const std::uint32_t member : ring)
      rings[member] = {plant.controllers[*start].id, static_cast<std::uint32_t>(ring.size())};
  }
  return rings;
}

void find_rings(Plant& plant, const Indexes& indexes) {
  const std::vector<Ring> vital = rings_of(plant, indexes, &IncomingLink::is_vital);
  const std::vector<Ring> starting = rings_of(plant, indexes, &IncomingLink::is_needed_to_start);
  for (const std::uint32_t index : plant.all_controllers()) {
    plant.controllers[index].ring = starting[index];
    for (IncomingLink& link : plant.controllers[index].links.incoming) {
      if (vital[indexes.at(link.sender)] == vital[index]) link.ring = vital[index].size;
    }
  }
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

void LinkReader::read(const Table& table, std::uint32_t lines_before) {
  for (const Value& value : table.list("link")) {
    const Table keys =
        value.table({"from", "to", "valid", "substitute", "hold_inputs", "watchdog"});
    IncomingLink link{.from = keys.require("from").text(), .to = keys.require("to").text()};
    if (const auto valid = keys.find("valid")) {
      link.valid = valid->text();
      if (link.valid.empty()) valid->expected("the name of a BOOL of the receiver");
    }
    if (const auto substitute = keys.find("substitute")) {
      link.substitute = to_literal(*substitute);
      if (link.substitute.empty()) substitute->expected("a value. An empty string is \"''\"");
    }
    if (const auto hold = keys.find("hold_inputs")) {
      link.hold_inputs = hold->boolean();
      if (link.hold_inputs && !link.substitute.empty()) {
        hold->refuse("a link cannot both hold its value and have a `substitute`");
      }
    }
    if (const auto time = keys.find("watchdog")) {
      link.watchdog = time->duration(kShortestPeriod, kLongestWatchdog);
    }
    link.line = {lines_before + value.line()};
    described_.push_back(std::move(link));
  }
}

void LinkReader::finish(Plant& plant) && {
  if (described_.empty()) return;
  const TagNames names(plant);
  Indexes indexes;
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
  find_rings(plant, indexes);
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
