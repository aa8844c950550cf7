#include "field/field.hpp"

#include <fmt/ranges.h>
#include <sys/resource.h>

#include <set>

#include "base/coupler_identity.hpp"
#include "os/log.hpp"
#include "plant/keys/keys.hpp"

namespace vplc::field {
namespace {

constexpr rlim_t kSpareDescriptors = 256;

/// Devices and later threads need some too, so it takes all that it may have.
void allow_sockets(std::size_t sockets) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max = std::max(limit.rlim_max, sockets + kSpareDescriptors);
  os::checked(setrlimit(RLIMIT_NOFILE, &limit),
              fmt::format("this field needs {} open files: raise `ulimit -Hn`, or use more fields",
                          limit.rlim_cur));
}

/// A segment needs a second socket for its group, and can do without.
bool allow_group_sockets(std::size_t sockets) try {
  allow_sockets(2 * sockets);
  return true;
} catch (const std::system_error& error) {
  os::log(fmt::format("its segments take no multicast, for which {}", error.what()));
  return false;
}

std::size_t hash_of_build(const plant::Plant& plant, const plant::Controller& controller) {
  return std::hash<std::string>{}(fmt::to_string(plant::lasting_build_of(plant, controller)));
}

std::vector<std::string> hosts_of(const plant::Plant& plant, const plant::Controller& controller) {
  std::vector<std::string> names;
  for (const std::optional<std::uint32_t> host : controller.numbered_seats())
    names.push_back(host ? plant.hosts[*host].name : "");
  return names;
}

/// Those of its lanes, and of the segments that are in use, at any field.
std::set<Address> addresses_in(const plant::Plant& plant) {
  std::set<Address> addresses;
  for (const plant::Host& host : plant.hosts) {
    for (std::uint32_t lane = 0; lane < host.lanes(); ++lane)
      addresses.insert({host.address.ip, static_cast<std::uint16_t>(host.address.port + lane)});
  }
  for (const plant::Controller& controller : plant.controllers) {
    for (const SegmentMap& segment : controller.io.segments) {
      if ((segment.couplers & controller.io.in_use()) != 0) addresses.insert(segment.address);
    }
  }
  return addresses;
}

}  // namespace

Field::Field(const plant::Plant& plant, std::uint32_t index, const Options& options,
             Position position, PastPlant past)
    : name_(plant.fields[index].name),
      key_file_(plant::field_key_file(plant.keys_folder, name_)),
      later_options_{.record_folder = options.record_folder,
                     .loopback_only = options.loopback_only},
      permits_(options.data_folder),
      safe_note_(options.data_folder / "left-safe",
                 "each device is sent its safe values at the start"),
      past_(std::move(past)),
      position_(std::move(position)),
      addresses_(addresses_in(plant)) {
  try {
    follow_permits(plant, position_.revision);
    const std::exception_ptr missing_key = take_up(plant, options, nullptr);
    serve();
    follow_keys();
    if (std::ranges::any_of(banks_, &Bank::serves_any)) return;
    if (missing_key) std::rethrow_exception(missing_key);
    if (!unserved_.empty()) throw std::runtime_error(unserved_.begin()->second);
  } catch (...) {
    stop();
    throw;
  }
}

Field::~Field() {
  stop();
}

std::vector<std::string> Field::stop() {
  std::vector<std::string> left_on;
  if (std::exchange(has_stopped_, true)) return left_on;
  for (Bank& bank : banks_) bank.stop_frames();
  for (Bank& bank : banks_) bank.release_devices();
  permits_.store();
  for (Bank& bank : banks_)
    std::ranges::move(bank.drop_released(true), std::back_inserter(left_on));
  safe_note_.leave(left_safe_);
  return left_on;
}

bool Field::Served::stays_as(const plant::Plant& plant, const plant::Controller& controller) const {
  return build == hash_of_build(plant, controller) && extends(controller.io, io);
}

void Field::adopt_first_settings(const plant::Plant& plant) {
  for (const plant::Controller& controller : plant.controllers) {
    const auto found = served_.find(controller.id);
    if (found == served_.end() || found->second.stays_as(plant, controller)) continue;
    Served& served = found->second;
    IoMap io = served.io;
    const IoMap built = as_built(controller.io);
    for (const std::size_t number : Bits(io.all() & built.all()))
      put_settings(io, number, settings_of(built, number));
    if (!served.bank->has_driven(controller.id) || plant.fields[controller.field].name != name_ ||
        served.model.kind != controller.model.kind || served.model.seed != controller.model.seed ||
        !extends(built, io) ||
        numbering_of(served.io, served.period) != numbering_of(controller.io, controller.period))
      continue;
    served.build = hash_of_build(plant, controller);
    served.io = std::move(io);
  }
}

void Field::require_primaries_at(const plant::Plant& plant, std::uint64_t revision) {
  for (const auto& [id, served] : served_) {
    const Told told = served.bank->told(id);
    if (!told.is_recent(os::now()) || told.revision == revision || !served.bank->has_driven(id))
      continue;
    const auto next = std::ranges::find(plant.controllers, id, &plant::Controller::id);
    const bool is_removed = next == plant.controllers.end();
    if (!is_removed && served.stays_as(plant, *next)) continue;
    // Nobody could stop a primary whose host has left the plant.
    const std::size_t seat = wire::seat_of(told.epoch);
    if (seat >= served.hosts.size() ||
        std::ranges::count(plant.hosts, served.hosts[seat], &plant::Host::name) == 0) {
      continue;
    }
    throw std::runtime_error(fmt::format(
        "it {} {}, which {} still runs by revision {}. {}", is_removed ? "removes" : "rebuilds",
        served.name, served.hosts[seat], told.revision,
        is_removed ? "Roll back, and stop it first" : "Stop it, with `vplc stop`"));
  }
}

void Field::reshape(const plant::Plant& plant, std::uint64_t revision, Machines released) {
  if (position_.revision == 0 && revision != 0) adopt_first_settings(plant);
  if (revision != position_.revision) require_primaries_at(plant, revision);
  if (std::exchange(position_.revision, revision) != revision) confirmed_at_ = os::now();
  position_.released = std::move(released);
  addresses_ = addresses_in(plant);
  std::set<std::uint32_t> staying;
  awaited_.clear();
  for (const plant::Controller& controller : plant.controllers) {
    const auto found = served_.find(controller.id);
    if (found == served_.end() || !found->second.stays_as(plant, controller)) continue;
    Served& served = found->second;
    served.hosts = hosts_of(plant, controller);
    staying.insert(controller.id);
    served.bank->note_own_watchdogs(controller);
    if (controller.io == served.io || awaits_name(controller)) continue;
    served.bank->rewire(controller);
    served.io = controller.io;
  }
  for (auto each = served_.begin(); each != served_.end();) {
    if (staying.contains(each->first)) {
      ++each;
    } else {
      each->second.bank->retire(each->first);
      each = served_.erase(each);
    }
  }
  follow_permits(plant, revision);
  take_up(plant, later_options_, &later_crew_);
  sweep();
}

bool Field::awaits_name(const plant::Controller& controller) {
  const auto& segments = controller.io.segments;
  const auto lacking = std::ranges::find_if(segments, [&](const SegmentMap& segment) {
    return segment.address.is_unresolved() && (segment.couplers & controller.io.in_use()) != 0;
  });
  if (lacking == segments.end()) return false;
  awaited_[controller.name] = fmt::format("the name '{}' has no address", lacking->address.machine);
  return true;
}

void Field::follow_permits(const plant::Plant& plant, std::uint64_t revision) {
  Machines idle;
  for (Bank& bank : banks_) idle.merge(bank.idle_machines());
  const Machines lent = permits_.follow(
      revision, whereabouts_in(plant, name_),
      [this](std::uint64_t skipped) { return whereabouts_in(past_(skipped), name_); }, idle);
  for (Bank& bank : banks_) bank.lock(lent);
}

void Field::sweep() {
  for (Bank& bank : banks_) bank.sweep(position_.revision);
  banks_.remove_if([&](const Bank& bank) {
    const auto has_it = [&](const auto& each) { return each.second.bank == &bank; };
    return !bank.is_releasing() && std::ranges::none_of(served_, has_it);
  });
  serve();
  follow_keys();
}

void Field::serve() {
  const DeviceTest held = [this](const DeviceMap& device) {
    return std::ranges::any_of(banks_, [&](const Bank& bank) { return bank.is_leaving(device); });
  };
  const DeviceTest taken = [this](const DeviceMap& device) {
    return std::ranges::any_of(banks_, [&](const Bank& bank) { return bank.has(device); });
  };
  unserved_.clear();
  const bool is_cut_off = position_.currency != Currency::newest;
  if (position_.currency != Currency::unknown) confirmed_at_ = is_cut_off ? Instant() : os::now();
  StillDriven driven;
  for (Bank& bank : banks_) {
    bank.set_knowledge({permits_.revision(), is_cut_off});
    bank.add_driven(driven);
  }
  // A field that starts gives them to the new couplers, since it has had no notice yet.
  for (const Bank& former : banks_) {
    for (const DeviceMap& device : former.devices_due_back(driven)) {
      for (Bank& bank : banks_) bank.give_back(device);
    }
  }
  // First, since a coupler that is to succeed one of these must wait for its device.
  for (Bank& bank : banks_) bank.keep(driven, taken, unserved_);
  for (Bank& bank : banks_) bank.serve(held, unserved_);
  for (Bank& bank : banks_) {
    bank.follow({is_cut_off ? confirmed_at_ : kNever, position_.released}, taken);
    bank.listen(addresses_);
  }
}

void Field::follow_keys() {
  std::map<std::string, plant::CouplerKeys> keys;
  try {
    keys = plant::read_field_keys(key_file_);
  } catch (const std::runtime_error&) {
    return;  // It is being copied, or `vplc rekey` will go on asking for it.
  }
  for (Bank& bank : banks_) bank.rekey(keys);
}

std::exception_ptr Field::take_up(const plant::Plant& plant, const Options& options,
                                  LaterCrew* shared) {
  plant::Plant part{.keys_folder = plant.keys_folder,
                    .fields = plant.fields,
                    .networks = plant.networks,
                    .one_port = plant.one_port};
  std::map<std::uint32_t, Served> arriving;
  std::vector<Key> keys;
  std::optional<std::map<std::string, plant::CouplerKeys>> by_name;
  std::exception_ptr missing_key;
  std::size_t segments = 0;
  for (const plant::Controller& controller : plant.controllers) {
    if (plant.fields[controller.field].name != name_ || controller.io.segments.empty()) continue;
    segments += controller.io.segments.size();
    if (served_.contains(controller.id) || awaits_name(controller)) continue;
    try {
      if (!by_name) by_name = plant::read_field_keys(key_file_);
      keys.push_back(plant::key_among(*by_name, controller.name, key_file_));
    } catch (const std::runtime_error& error) {
      awaited_[controller.name] = error.what();
      if (!missing_key) missing_key = std::current_exception();
      continue;
    }
    part.controllers.push_back(controller);
    arriving[controller.id] = {
        controller.name, hosts_of(plant, controller), hash_of_build(plant, controller),
        controller.io,   controller.period,           controller.model};
  }
  const std::size_t sockets = plant.networks.are_two() ? 2 * segments : segments;
  allow_sockets(sockets);
  if (arriving.empty()) return missing_key;
  // AF_XDP gives a datagram to one segment only.
  part.tuning.multicast = plant.tuning.multicast && !options.xdp && allow_group_sockets(sockets);
  Bank& bank = banks_.emplace_back(part, plant.field_index(name_), keys, options, permits_,
                                   left_safe_, shared);
  for (auto& [id, served] : arriving) served.bank = &bank;
  served_.merge(arriving);
  return missing_key;
}

Operated Field::operate(std::uint32_t controller_id, std::string_view coupler, Switch position) {
  const auto found = served_.find(controller_id);
  if (found == served_.end()) return {};
  return found->second.bank->operate(controller_id, coupler, position);
}

Machines Field::let_go() const {
  Machines held;
  for (const Bank& bank : banks_) bank.add_devices(held);
  Machines names = position_.released;
  std::erase_if(names, [&](const std::string& name) { return held.contains(name); });
  return names;
}

std::optional<std::uint64_t> Field::revision_of_primaries() {
  std::optional<std::uint64_t> highest;
  for (const auto& [id, served] : served_) {
    if (const Told told = served.bank->told(id); told.is_recent(os::now()))
      highest = std::max(highest.value_or(0), told.revision);
  }
  return highest;
}

Troubles Field::troubles() const {
  Troubles all = awaited_;
  all.insert(unserved_.begin(), unserved_.end());
  return all;
}

os::Shortfalls Field::shortfalls() const {
  os::Shortfalls all;
  for (const Bank& bank : banks_) os::merge(all, bank.shortfalls());
  return all;
}

Counters Field::counters() const {
  Counters total = later_crew_.counters();
  for (const Bank& bank : banks_) total.add(bank.counters());
  return total;
}

}  // namespace vplc::field
