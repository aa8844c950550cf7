#include "st/front/diagram/order.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace vplc::st::diagram {
namespace {

using Indexes = std::vector<std::size_t>;

/// In Beremiz, heights under 10 apart are one row. That is no strict order, since a third element
/// may share a row with only one of two. So this makes the comparisons that Python's sort makes of
/// a short list: a first run, and then insertion by bisection.
void sort_by_position(Indexes& list, const Diagram& diagram) {
  const auto is_before = [&](std::size_t left, std::size_t right) {
    const Point one = diagram.elements[left].corner;
    const Point other = diagram.elements[right].corner;
    const double lower = std::trunc(other.y) - std::trunc(one.y);
    return std::abs(lower) < 10 ? std::trunc(one.x) < std::trunc(other.x) : lower > 0;
  };
  if (list.size() < 2) return;
  constexpr std::size_t kSlowToInsert = 10'000;
  if (list.size() > kSlowToInsert) {
    std::ranges::stable_sort(list, {}, [&](std::size_t index) {
      return std::pair(diagram.elements[index].corner.y, diagram.elements[index].corner.x);
    });
  }
  const bool falls = is_before(list[1], list[0]);
  auto next = list.begin() + 2;
  while (next != list.end() && is_before(*next, *(next - 1)) == falls) ++next;
  if (falls) std::reverse(list.begin(), next);
  for (; next != list.end(); ++next) {
    auto low = list.begin();
    for (auto high = next; low < high;) {
      const auto middle = low + (high - low) / 2;
      if (is_before(*next, *middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    std::rotate(low, next, next + 1);
  }
}

bool changes_course(const Element& element) {
  return element.kind == Kind::jump || element.kind == Kind::label || element.kind == Kind::leave;
}

bool acts(const Element& element) {
  return element.kind == Kind::coil || element.kind == Kind::sink || element.kind == Kind::block ||
         element.kind == Kind::code || changes_course(element);
}

}  // namespace

void find_networks(Diagram& diagram) {
  std::vector<Element>& elements = diagram.elements;
  Indexes leaders(elements.size());
  std::iota(leaders.begin(), leaders.end(), 0);
  Indexes from_top = leaders;
  const auto leader_of = [&](std::size_t index) {
    while (leaders[index] != index) index = leaders[index] = leaders[leaders[index]];
    return index;
  };
  for (std::size_t index = 0; index < elements.size(); ++index) {
    for (const Pin& input : elements[index].inputs) {
      for (const Wire& wire : input.wires) {
        if (elements[index].kind != Kind::rail && elements[wire.element].kind != Kind::rail)
          leaders[leader_of(index)] = leader_of(wire.element);
      }
    }
  }
  std::ranges::stable_sort(from_top, {},
                           [&](std::size_t index) { return elements[index].corner.y; });
  std::map<std::size_t, std::size_t> numbers;
  for (const std::size_t index : from_top) {
    if (elements[index].kind == Kind::rail) continue;
    // A label belongs to the network below it.
    elements[index].network =
        elements[index].kind == Kind::label
            ? numbers.size()
            : numbers.try_emplace(leader_of(index), numbers.size()).first->second;
    diagram.networks.resize(std::max(diagram.networks.size(), elements[index].network + 1));
  }
}

void join_connectors(Diagram& diagram) {
  std::map<std::string, std::size_t> connectors;
  for (std::size_t index = 0; index < diagram.elements.size(); ++index) {
    const Element& element = diagram.elements[index];
    if (is_connector(element) && !connectors.emplace(upper(element.text), index).second)
      fail(element.position, "there is already a connector '{}'", element.text);
  }
  for (Element& element : diagram.elements) {
    if (element.kind != Kind::junction || !element.inputs.empty()) continue;
    const auto connector = connectors.find(upper(element.text));
    if (connector == connectors.end())
      fail(element.position, "there is no connector '{}' for this to continue", element.text);
    element.inputs.push_back({.name = element.text, .wires = {{connector->second}}});
  }
}

std::vector<std::size_t> turns_of(const Diagram& diagram, const Wiring& wiring, Order sequence) {
  const std::vector<Element>& elements = diagram.elements;
  // Beremiz has no jumps. With them, a block must run in its own network.
  const bool blocks_wait =
      diagram.rules == Rules::beremiz && std::ranges::none_of(elements, changes_course);
  Indexes turns;
  Indexes placed;
  Indexes waiting;
  for (std::size_t index = 0; index < elements.size(); ++index) {
    const Element& element = elements[index];
    if (diagram.is_numbered) {
      if (element.order) turns.push_back(index);
    } else if (diagram.rules == Rules::codesys) {
      if (element.kind != Kind::rail && wiring.uses(index).empty()) turns.push_back(index);
    } else if (acts(element) && element.order && element.kind != Kind::coil) {
      turns.push_back(index);
    } else if (acts(element) || (is_connector(element) && !blocks_wait)) {
      (element.kind == Kind::block && blocks_wait ? waiting : placed).push_back(index);
    }
  }
  std::ranges::stable_sort(turns, {}, [&](std::size_t index) {
    return diagram.rules == Rules::codesys && !diagram.is_numbered
               ? elements[index].network
               : elements[index].order.value_or(0);
  });
  for (Indexes* list : {&placed, &waiting}) {
    if (sequence != Order::by_file || !blocks_wait) sort_by_position(*list, diagram);
    turns.insert(turns.end(), list->begin(), list->end());
  }
  return turns;
}

}  // namespace vplc::st::diagram
