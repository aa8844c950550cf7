#include "deploy/plan/rewiring.hpp"

#include <fmt/core.h>

#include "base/error.hpp"
#include "deploy/plan/device_moves.hpp"
#include "model/catalog.hpp"

namespace vplc::deploy {
namespace {

/// All that makes a coupler the one that it is, within its segment.
std::pair<CouplerMap, std::optional<DeviceMap>> makeup_of(const IoMap& io, std::size_t number) {
  std::pair<CouplerMap, std::optional<DeviceMap>> makeup{io.couplers[number], std::nullopt};
  makeup.first.name.clear();
  if (const DeviceMap* device = io.device_of(number)) makeup.second.emplace(*device).coupler = 0;
  return makeup;
}

SegmentMap& segment_at(IoMap& io, const NamedAddress& address) {
  const auto found = std::ranges::find(io.segments, address, &SegmentMap::address);
  return found != io.segments.end() ? *found : *io.segments.insert(found, {address});
}

std::size_t numbers_for(const IoMap& io) {
  return io.is_direct() ? kMaxDirectDevices : kMaxCouplersPerController;
}

/// A coupler with no `name` is called by its number in the description.
bool is_named(const CouplerMap& coupler) {
  return coupler.name.size() < 2 || coupler.name[0] != 'c' ||
         coupler.name.find_first_not_of("0123456789", 1) != std::string::npos;
}

bool uses_name_of(const IoMap& io, const CouplerMap& coupler) {
  bool found = false;
  for (const std::size_t each : Bits(io.in_use())) found |= io.couplers[each].name == coupler.name;
  return found && is_named(coupler);
}

/// A name that both maps use stays with its coupler, whatever settings another has now.
bool is_unchanged(const IoMap& old, std::size_t number, const IoMap& described, std::size_t index) {
  const CouplerMap& was = old.couplers[number];
  const CouplerMap& is = described.couplers[index];
  return makeup_of(old, number) == makeup_of(described, index) &&
         (was.name == is.name || !(uses_name_of(described, was) || uses_name_of(old, is)));
}

/// Puts a described coupler into use, under the number that it once had or else the next. False if
/// there is none left.
bool take_up(IoMap& io, const IoMap& old, const IoMap& described, std::size_t index) {
  CouplerSet all = io.all();
  CouplerSet& neighbours =
      described.is_direct()
          ? all
          : segment_at(io, described.segments[described.segment_of(index)].address).couplers;
  // A removed one may have the same settings as the one that runs.
  for (const CouplerSet& among : {old.in_use(), old.removed}) {
    for (const std::size_t number : Bits(neighbours & among)) {
      if (!is_unchanged(old, number, described, index)) continue;
      io.couplers[number].name = described.couplers[index].name;
      io.removed &= ~only(number);
      return true;
    }
  }
  const std::size_t number = io.couplers.size();
  if (number == numbers_for(described)) return false;
  io.couplers.push_back(described.couplers[index]);
  if (const auto device = makeup_of(described, index).second)
    io.devices.emplace_back(*device).coupler = number;
  neighbours |= only(number);
  io.added |= only(number);
  return true;
}

std::string obstacle_to(const plant::Controller& running, const IoMap& io) {
  const CouplerSet before = running.io.in_use();
  for (const std::size_t gone : Bits(before & ~io.in_use())) {
    for (const std::size_t come : Bits(io.in_use() & ~before)) {
      // An adapter would refuse the new connection while it has the old. With no field to switch it
      // over, the safe values of the old would overwrite the outputs of the new. One of the two
      // programs would get inputs under the other's setup.
      const DeviceMap* const old = io.device_of(gone);
      const DeviceMap* const next = io.device_of(come);
      const bool would_clash = old != nullptr && next != nullptr &&
                               (old->enip || io.is_direct() || old->setup != next->setup) &&
                               (old->is_same_unit(*next) || is_same_station(*old, *next));
      if (io.couplers[come].name != running.io.couplers[gone].name && !would_clash) continue;
      if (old != nullptr && next != nullptr && old->enip && next->enip &&
          (old->enip->rpi != next->enip->rpi || old->enip->timeout() != next->enip->timeout())) {
        return fmt::format(
            "the adapter {} would need a new connection, which drops its outputs. To keep the one "
            "that it has, give it an `rpi` of {}, and a `watchdog` that with two periods comes to "
            "over {} and at most {}",
            io.couplers[come].name, format_duration(old->enip->rpi),
            format_duration(old->enip->timeout() / 2), format_duration(old->enip->timeout()));
      }
      if (old != nullptr && next != nullptr && old->profinet && next->profinet &&
          (old->profinet->cycle != next->profinet->cycle ||
           old->profinet->timeout() != next->profinet->timeout())) {
        return fmt::format(
            "the station {} would need a new connection, which drops its outputs. To keep the one "
            "that it has, give it a `cycle` of {}, and a `watchdog` that with two periods comes to "
            "{}",
            io.couplers[come].name, format_duration(old->profinet->cycle),
            format_duration(old->profinet->timeout()));
      }
      return fmt::format(
          "coupler {} gets other settings or addresses. To keep it as it is, give it `name`, "
          "`inputs_at`, `outputs_at` and any `status_at`. To change it, remove it in one deploy "
          "and "
          "add it in the next",
          io.couplers[come].name);
    }
  }
  if ((before & io.in_use()) == 0) {
    return "none of its couplers stays. Add the new ones in one deploy, and remove the old in the "
           "next";
  }
  if (io.segments.size() > kMaxSegmentsPerController) {
    return fmt::format("it has used up its {} segments, counting those that were removed",
                       kMaxSegmentsPerController);
  }
  for (const SegmentMap& segment : io.segments) {
    if (io.has_room(segment)) continue;
    return fmt::format(
        "removed couplers still take up the room of the segment at {}. Use a new segment",
        format_address(segment.address));
  }
  try {
    model::check_wiring(running.model.kind, io);
  } catch (const InputError& error) {
    return fmt::format("{}, counting the couplers that were removed", error.what());
  }
  return "";
}

std::string describe(const plant::Controller& running, const IoMap& io) {
  std::string text;
  for (const std::size_t number : Bits(io.all())) {
    const std::string& name = io.couplers[number].name;
    const bool was = has_bit(running.io.in_use(), number);
    if (was && has_bit(io.removed, number)) {
      text += fmt::format("- coupler {}/{}\n", running.name, name);
    } else if (was && running.io.couplers[number].name != name) {
      text += fmt::format("~ coupler {}/{}, was {}\n", running.name, name,
                          running.io.couplers[number].name);
    } else if (!was && !has_bit(io.removed, number) && io.is_direct()) {
      text += fmt::format("+ coupler {}/{}\n", running.name, name);
    } else if (!was && !has_bit(io.removed, number)) {
      const std::size_t post = io.segment_of(number);
      const SegmentMap& segment = io.segments[post];
      text += fmt::format("+ coupler {}/{} at {}, post {}, place {}\n", running.name, name,
                          format_address(segment.address), post, segment.place_of(number));
    }
  }
  return text;
}

/// The segment of `io` that a described one continues, perhaps at another address.
SegmentMap& successor(IoMap& io, const IoMap& described, const SegmentMap& segment) {
  const auto is_in = [](const IoMap& map, const SegmentMap& some) {
    return std::ranges::count(map.segments, some.address, &SegmentMap::address) > 0;
  };
  for (SegmentMap& old : io.segments) {
    if (is_in(io, segment) || is_in(described, old)) continue;
    for (const std::size_t number : Bits(old.couplers)) {
      for (const std::size_t index : Bits(segment.couplers)) {
        if (io.couplers[number].name == described.couplers[index].name)
          old.address = segment.address;
      }
    }
  }
  return segment_at(io, segment.address);
}

/// How sure it is that a described coupler is an old one. 0: it is not.
int likeness(const IoMap& old, std::size_t number, const IoMap& described, std::size_t index) {
  const CouplerMap& was = old.couplers[number];
  const CouplerMap& is = described.couplers[index];
  const bool in_use = has_bit(old.in_use(), number);
  if (is_named(is) && was.name == is.name) return in_use ? 4 : 3;
  if (!in_use) return 0;
  if (is_unchanged(old, number, described, index)) return 2;
  // It has had no name, so only its order tells.
  return !is_named(was) && !uses_name_of(old, is) ? 1 : 0;
}

}  // namespace

Places places_of(const IoMap& io) {
  Places places;
  if (!io.devices.empty()) return places;
  for (const std::size_t number : Bits(io.is_direct() ? 0 : io.in_use())) {
    const std::size_t post = io.segment_of(number);
    places[io.couplers[number].name] = {post, io.segments[post].place_of(number)};
  }
  return places;
}

std::optional<IoMap> with_places_kept(const IoMap& old, const plant::Controller& controller) {
  const IoMap& described = controller.io;
  const Places plain = places_of(described);
  if (plain.empty() || places_of(old).empty()) return described;
  IoMap io{.couplers = old.couplers, .segments = old.segments, .removed = old.all()};
  for (const SegmentMap& segment : described.segments) {
    CouplerSet& neighbours = successor(io, described, segment).couplers;
    CouplerSet left = segment.couplers & described.in_use();
    for (const int sure : {4, 3, 2, 1}) {
      for (const std::size_t index : Bits(left)) {
        for (const std::size_t number : Bits(neighbours & io.removed)) {
          if (likeness(old, number, described, index) != sure) continue;
          io.couplers[number] = described.couplers[index];
          io.removed &= ~only(number);
          left &= ~only(index);
          break;
        }
      }
    }
    for (const std::size_t index : Bits(left)) {
      if (io.couplers.size() == kMaxCouplersPerController) return std::nullopt;
      neighbours |= only(io.couplers.size());
      io.couplers.push_back(described.couplers[index]);
    }
  }
  if (places_of(io) == plain) return described;
  const bool fits = io.segments.size() <= kMaxSegmentsPerController &&
                    std::ranges::all_of(io.segments, std::bind_front(&IoMap::has_room, &io));
  try {
    model::check_wiring(controller.model.kind, io);
  } catch (const InputError&) {
    return std::nullopt;
  }
  return fits ? std::optional(io) : std::nullopt;
}

bool moves_a_coupler(const IoMap& old, const plant::Controller& controller) {
  return with_places_kept(old, controller) != controller.io;
}

Rewiring rewire(const plant::Controller& running, const IoMap& described) {
  if (running.io.is_direct() != described.is_direct()) {
    return {.obstacle = described.is_direct() ? "it begins to drive devices itself"
                                              : "it no longer drives devices itself"};
  }
  IoMap io = running.io;
  io.removed = io.all();
  for (const std::size_t index : Bits(described.all())) {
    if (take_up(io, running.io, described, index)) continue;
    return {.obstacle = fmt::format(
                "it has used up its {} coupler numbers, counting the couplers that were removed",
                numbers_for(described))};
  }
  return {io, describe(running, io), obstacle_to(running, io)};
}

}  // namespace vplc::deploy
