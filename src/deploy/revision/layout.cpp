#include "deploy/revision/layout.hpp"

#include <algorithm>
#include <unordered_map>

#include "base/bits.hpp"
#include "base/error.hpp"

namespace vplc::deploy {
namespace {

/// Programs are checked against the word orders that the description states, which a stored map
/// may lack.
IoMap with_stated_orders(IoMap stored, const IoMap& described) {
  for (DeviceMap& device : stored.devices) {
    for (const DeviceMap& known : described.devices) {
      if (stored.couplers[device.coupler].name != described.couplers[known.coupler].name) continue;
      if (device.reads == known.reads) device.reads = known.reads;
      if (device.writes == known.writes) device.writes = known.writes;
    }
  }
  return stored;
}

}  // namespace

void put_by(const Placement& placement, const IndexOfHost& index_of_host,
            plant::Controller& controller) {
  if (std::ranges::all_of(placement.seats, &std::string::empty) ||
      placement.seats.size() > kMaxSeats || placement.period_class >= plant::kPeriodClasses) {
    throw std::runtime_error("the revision's placement of " + controller.name + " is damaged");
  }
  controller.seats.clear();
  controller.seat_numbers.clear();
  controller.empty_seats = 0;
  controller.closed_seats = placement.closed;
  controller.uncounted_seats = placement.uncounted;
  controller.founding = placement.founding;
  controller.seated_in = placement.seated_in;
  for (std::size_t rank = 0; rank < placement.seats.size(); ++rank) {
    const std::size_t seat = placement.order.empty() ? rank : placement.order[rank];
    if (placement.seats[seat].empty()) {
      controller.empty_seats |= bit(seat);
    } else {
      controller.seats.push_back(index_of_host(placement.seats[seat]));
      controller.seat_numbers.push_back(seat);
    }
  }
  controller.period_class = placement.period_class;
  controller.phase = Duration(placement.phase_ns);
}

IoMap with_addresses(IoMap stored, const IoMap& described) {
  for_each_address(stored, [&](NamedAddress& address) {
    for_each_address(described, [&](const NamedAddress& known) {
      if (!address.machine.empty() && address.machine == known.machine) address.ip = known.ip;
    });
  });
  return stored;
}

Placement placement_of(const plant::Plant& plant, const plant::Controller& controller) {
  Placement placement{.period_class = controller.period_class,
                      .phase_ns = controller.phase.count(),
                      .uncounted = controller.uncounted_seats,
                      .founding = controller.founding};
  for (const std::optional<std::uint32_t> host : controller.numbered_seats()) {
    placement.seats.push_back(host ? plant.hosts[*host].name : "");
  }
  if (controller.pinned) placement.pinned = placement.seats;
  return placement;
}

IndexOfHost remembering_indexes(const plant::Plant& plant) {
  auto indexes = std::make_shared<std::unordered_map<std::string, std::uint32_t>>();
  return [&plant, indexes](const std::string& host) {
    const auto known = indexes->find(host);
    return known != indexes->end() ? known->second : (*indexes)[host] = plant.host_index(host);
  };
}

void put(const Placement& placement, const plant::Plant& plant, plant::Controller& controller) {
  put_by(
      placement, [&](const std::string& host) { return plant.host_index(host); }, controller);
}

Revision revision_of_files(const plant::Plant& plant) {
  Revision revision{
      .rules = plant.rules, .level = plant.level, .description = plant::read_text(plant.file)};
  revision.take_files(plant, plant.all_controllers());
  for (const plant::Controller& controller : plant.controllers) {
    revision.placements[controller.name] = placement_of(plant, controller);
  }
  return revision;
}

plant::Plant read_by_any_rules(const std::filesystem::path& file, std::string_view text,
                               const plant::Wanted& wanted) try {
  return plant::load_text(file, text, wanted);
} catch (const InputError& by_newest) {
  for (const Level rules : {Level::k0_8, Level::k0_7}) {
    try {
      return plant::load_text(file, text, wanted, plant::resolve_by_system, rules);
    } catch (const InputError&) {
      continue;
    }
  }
  throw InputError(by_newest.what());
}

plant::Plant read_beside(const plant::Plant& local, std::string_view text,
                         const plant::Wanted& wanted, std::optional<Level> rules) {
  plant::Plant plant =
      rules ? plant::load_text(local.file, text, wanted, plant::resolve_by_system, *rules)
            : read_by_any_rules(local.file, text, wanted);
  plant.name = local.name;
  plant.keys_folder = local.keys_folder;
  plant.cache_folder = local.cache_folder;
  plant.revisions_folder = local.revisions_folder;
  plant.etcd = local.etcd;
  for (plant::Host& host : plant.hosts) {
    const auto own = std::ranges::find(local.hosts, host.name, &plant::Host::name);
    if (own != local.hosts.end()) host.data_folder = own->data_folder;
  }
  return plant;
}

plant::Plant plant_of(const Revision& revision, const plant::Plant& local,
                      const plant::Wanted& wanted) {
  if (revision.description.empty()) return local;
  // A search for each seat would cost the number of hosts times the number of controllers.
  std::unordered_map<std::string, std::uint32_t> indexes;
  const auto place = [&](const plant::Plant& plant, plant::Controller& controller) {
    const auto index_of_host = [&](const std::string& host) {
      const auto known = indexes.find(host);
      return known != indexes.end() ? known->second : indexes[host] = plant.host_index(host);
    };
    static const Placement none;
    const auto found = revision.placements.find(controller.name);
    put_by(found != revision.placements.end() ? found->second : none, index_of_host, controller);
  };
  plant::Plant plant = read_beside(
      local, revision.description,
      [&](const plant::Plant& read, const plant::Controller& each) {
        plant::Controller placed{.name = each.name};
        place(read, placed);
        return wanted(read, placed);
      },
      revision.rules);
  plant.level = revision.level;
  for (plant::Controller& controller : plant.controllers) {
    place(plant, controller);
    if (const auto moves = revision.moves.find(controller.name); moves != revision.moves.end())
      plant.pasts[controller.id] = moves->second.past_of(plant, controller);
    const auto sources = revision.controllers.find(controller.name);
    if (sources == revision.controllers.end()) continue;
    if (const std::optional<IoMap>& io = sources->second.io)
      controller.io = with_addresses(with_stated_orders(*io, controller.io), controller.io);
  }
  return plant;
}

}  // namespace vplc::deploy
