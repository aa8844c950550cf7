#include "plant/description/link_rings.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <unordered_map>

#include "base/error.hpp"
#include "plant/description/link_programs.hpp"

namespace vplc::plant {
namespace {

constexpr std::uint32_t kNone = UINT32_MAX;
constexpr std::size_t kMostListed = 10;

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

/// Each link by which a member of the ring waits for another, with its place.
std::vector<std::string> links_in(const Plant& plant, Ring ring) {
  std::set<std::string_view> members;
  for (const Controller& controller : plant.controllers) {
    if (controller.ring == ring) members.insert(controller.name);
  }
  std::vector<std::string> lines;
  for (const Controller& receiver : plant.controllers) {
    for (const IncomingLink& link : receiver.links.incoming) {
      if (receiver.ring != ring || !members.contains(link.sender) || !link.is_needed_to_start())
        continue;
      lines.push_back(fmt::format("{}:{}: {}", plant.file.string(), link.line.number,
                                  name_of(link, receiver.name)));
    }
  }
  return lines;
}

}  // namespace

void find_rings(Plant& plant) {
  Indexes indexes;
  for (const std::uint32_t index : plant.all_controllers())
    indexes[plant.controllers[index].name] = index;
  const std::vector<Ring> vital = rings_of(plant, indexes, &IncomingLink::is_vital);
  const std::vector<Ring> starting = rings_of(plant, indexes, &IncomingLink::is_needed_to_start);
  for (const std::uint32_t index : plant.all_controllers()) {
    plant.controllers[index].ring = starting[index];
    for (IncomingLink& link : plant.controllers[index].links.incoming) {
      if (vital[indexes.at(link.sender)] == vital[index]) link.ring = vital[index].size;
    }
  }
}

std::string describe_ring(const Plant& plant) {
  const auto member = std::ranges::find_if(
      plant.controllers, [](const Controller& each) { return each.ring != Ring(); });
  if (member == plant.controllers.end()) return "";
  std::vector<std::string> lines = links_in(plant, member->ring);
  if (const std::size_t count = lines.size(); count > kMostListed) {
    lines.resize(kMostListed);
    lines.push_back(fmt::format("and {} more", count - kMostListed));
  }
  return fmt::format(
      "these links form a ring in which each controller waits for another's first scan:\n  {}\n"
      "Choose a controller to begin, and give each of its links here a `substitute` or a `valid` "
      "flag. A link with `hold_inputs` may have `initial` instead",
      fmt::join(lines, "\n  "));
}

void require_no_rings(const Plant& plant) {
  if (plant.rules < Level::k0_8) return;
  if (const std::string ring = describe_ring(plant); !ring.empty()) throw InputError(ring);
}

}  // namespace vplc::plant
