#include "field/bank.hpp"

#include <fmt/core.h>

#include <random>

#include "base/bits.hpp"
#include "base/coupler_identity.hpp"
#include "os/log.hpp"
#include "record/names.hpp"

namespace vplc::field {
namespace {

/// How long a program may seem to drive a device that another coupler still has.
constexpr Duration kLongestHandOver = std::chrono::seconds(5);
/// And how many of that one's scans on top, since it stays for some after its program's change.
constexpr int kScansOfHandOver = 10;

std::uint64_t fresh_seed() {
  std::random_device device;
  return std::uint64_t{device()} << 32 | device();
}

}  // namespace

Bank::Bank(const plant::Plant& plant, std::uint32_t index, const std::vector<Key>& keys,
           const Options& options, Permits& permits, Machines& left_safe, LaterCrew* shared)
    : permits_(permits),
      left_safe_(left_safe),
      loopback_only_(options.loopback_only),
      rigs_(plant, index, keys, fresh_seed(), os::now()),
      // Each bank has its own life, since a controller that comes back counts its batches from 1
      // again.
      rings_(
          options.record_folder,
          {record::Role::field, record::source_id(plant.fields[index].name), record::new_life()}),
      operator_ring_(rings_.take_small()),
      operator_draft_(rigs_, operator_ring_.get()),
      services_(rigs_.size()),
      crews_(rigs_, rings_, options, shared) {
  crews_.set_networks(plant);
  for (const plant::Controller& controller : plant.controllers) {
    note_machines(controller);
    note_own_watchdogs(controller);
  }
  for (std::size_t rig = 0; rig < rigs_.size(); ++rig) {
    set_switches(rig, staying_safe(rig), Switch::lock);
    set_switches(rig, io_of(rig).removed, Switch::withdraw);
  }
}

void Bank::stop_frames() {
  crews_.stop();
  for (std::size_t rig = 0; rig < rigs_.size(); ++rig) grant_permits(rig, services_[rig].couplers);
}

void Bank::release_devices() {
  for (std::size_t rig = 0; rig < rigs_.size(); ++rig) {
    for (const std::size_t coupler : Bits(services_[rig].couplers)) stop_device(rig, coupler);
  }
  for (const Device& device : releasing_) device.work->request_prompt_stop();
}

std::vector<std::string> Bank::drop_released(bool waits) {
  std::vector<std::string> left_on;
  releasing_.remove_if([&](const Device& device) {
    if (!waits && !device.work->has_ended()) return false;
    const std::string name = names_of(device.described).front();
    left_safe_.erase(name);
    if (device.work->leaves_it_safe()) left_safe_.insert(name);
    if (std::string coupler = device.work->left_on(); !coupler.empty())
      left_on.push_back(std::move(coupler));
    return true;
  });
  return left_on;
}

void Bank::note_own_watchdogs(const plant::Controller& controller) {
  const std::optional<std::size_t> rig = rig_of(controller.id);
  if (!rig) return;
  Service& service = services_[*rig];
  for (const std::size_t number : Bits(controller.io.in_use())) {
    const Duration time = service.own_watchdogs[number] = controller.own_watchdog_of(number);
    if (const auto device = service.devices.find(number); device != service.devices.end())
      device->second.work->set_own_watchdog(time);
  }
}

std::optional<std::size_t> Bank::rig_of(std::uint32_t controller_id) const {
  for (std::size_t rig = 0; rig < rigs_.size(); ++rig) {
    if (rigs_.spec(rig).controller.id == controller_id) return rig;
  }
  return std::nullopt;
}

CouplerSet Bank::unserved(std::size_t rig) const {
  const Service& service = services_[rig];
  return service.retired ? 0 : io_of(rig).in_use() & ~service.couplers;
}

CouplerSet Bank::staying_safe(std::size_t rig) const {
  CouplerSet found = 0;
  for (const std::size_t number : Bits(io_of(rig).all())) {
    if (io_of(rig).couplers[number].stay_safe) found |= only(number);
  }
  return found;
}

CouplerSet Bank::earning_permits(std::size_t rig, CouplerSet couplers) {
  CouplerSet found = 0;
  for (const std::size_t number : Bits(couplers & staying_safe(rig))) {
    if (operator_draft_.standing_of(rig, number).earns_permit()) found |= only(number);
  }
  return found;
}

Machines Bank::idle_machines() {
  Machines machines;
  for (std::size_t rig = 0; rig < rigs_.size(); ++rig) {
    for (const std::size_t number : Bits(earning_permits(rig, services_[rig].couplers)))
      machines.insert(services_[rig].machines[number]);
  }
  return machines;
}

void Bank::lock(const Machines& machines) {
  for (std::size_t rig = 0; rig < rigs_.size(); ++rig) {
    const plant::Controller& controller = rigs_.spec(rig).controller;
    for (const std::size_t number : Bits(services_[rig].couplers & staying_safe(rig))) {
      if (!machines.contains(services_[rig].machines[number])) continue;
      set_switches(rig, only(number), Switch::lock);
      if (!operator_draft_.standing_of(rig, number).locked) continue;
      os::log(
          fmt::format("{}/{} stays safe until it is reset, since it may have been at another field",
                      controller.name, controller.io.couplers[number].name));
    }
  }
}

void Bank::set_knowledge(Knowledge knowledge) {
  for (std::size_t rig = 0; rig < rigs_.size(); ++rig) {
    Service& service = services_[rig];
    if (service.retired || staying_safe(rig) == 0) continue;
    operator_draft_.set_knowledge(rig, knowledge);
    const std::uint64_t theirs = operator_draft_.told(rig).revision;
    if (!knowledge.is_cut_off || theirs <= knowledge.revision) continue;
    if (std::exchange(service.awaited_revision, theirs) == theirs) continue;
    os::log(
        fmt::format("{} runs revision {}, which this field cannot read. So a stay_safe coupler "
                    "that has been out of touch needs a reset",
                    rigs_.spec(rig).controller.name, theirs));
  }
}

void Bank::note_machines(const plant::Controller& controller) {
  const std::optional<std::size_t> rig = rig_of(controller.id);
  if (!rig) return;
  std::vector<std::string>& machines = services_[*rig].machines;
  machines.clear();
  for (const std::size_t number : Bits(controller.io.all()))
    machines.push_back(machine_of(controller, number));
}

void Bank::serve(const DeviceTest& held, Troubles& troubles) {
  for (std::size_t rig = 0; rig < rigs_.size(); ++rig) {
    hand_over(rig, io_of(rig).in_use(), held);
    for (const std::size_t number : Bits(unserved(rig))) {
      try {
        put_into_service(rig, number, held);
      } catch (const std::exception& error) {
        troubles.emplace(rigs_.spec(rig).controller.name, error.what());
      }
    }
  }
  crews_.settle();
}

void Bank::add_driven(StillDriven& driven) {
  for (std::size_t rig = 0; rig < rigs_.size(); ++rig) {
    if (services_[rig].retired || io_of(rig).removed == 0) continue;
    if (const Told told = operator_draft_.told(rig); told.is_recent(os::now()))
      driven[rigs_.spec(rig).controller.id] |= told.driven;
  }
}

void Bank::follow(const Mandate& mandate, const DeviceTest& taken) {
  const auto is_listed = [&](const std::string& name) { return mandate.released.contains(name); };
  for (std::size_t rig = 0; rig < rigs_.size(); ++rig) {
    const RigSpec& spec = rigs_.spec(rig);
    const IoMap& io = spec.controller.io;
    Service& service = services_[rig];
    for (const std::size_t number :
         Bits(service.couplers & ~service.successors & spec.device_couplers)) {
      const DeviceMap& device = *io.device_of(number);
      const Told told = operator_draft_.told(rig);
      const bool is_confirmed = mandate.confirms(told, number);
      const bool is_released = std::ranges::any_of(names_of(device), is_listed);
      if (!service.devices.contains(number)) {
        if (is_confirmed && !is_released && !taken(device)) start_device(rig, device, true);
        continue;
      }
      // A removed coupler keeps its device until its program has changed.
      if (is_confirmed && (!is_released || has_bit(io.removed, number))) continue;
      if (operator_draft_.standing_of(rig, number).driven) continue;
      // Another field may be waiting for it, or have it.
      service.devices.at(number).work->request_prompt_stop();
      stop_device(rig, number);
      os::log(fmt::format(
          "{}/{} is made safe and then left alone, {}", spec.controller.name,
          io.couplers[number].name,
          is_released
              ? "since a deploy gives its device to another field"
              : "until the revisions or its primary say that its device is still this field's"));
    }
  }
}

void Bank::add_devices(Machines& names) const {
  const auto add = [&](const Device& device) {
    std::ranges::move(names_of(device.described), std::inserter(names, names.end()));
  };
  std::ranges::for_each(releasing_, add);
  for (const Service& service : services_) {
    for (const auto& [coupler, device] : service.devices) add(device);
  }
}

std::vector<DeviceMap> Bank::devices_due_back(const StillDriven& couplers) const {
  std::vector<DeviceMap> devices;
  for (std::size_t rig = 0; rig < rigs_.size(); ++rig) {
    const Service& service = services_[rig];
    const auto found = couplers.find(rigs_.spec(rig).controller.id);
    if (found == couplers.end() || service.retired) continue;
    for (const std::size_t number : Bits(found->second & io_of(rig).removed & ~service.couplers)) {
      const IoMap& io = io_of(rig);
      if (io.segments[io.segment_of(number)].address.is_unresolved()) continue;
      if (const DeviceMap* device = io.device_of(number)) devices.push_back(*device);
    }
  }
  return devices;
}

void Bank::give_back(const DeviceMap& device) {
  for (std::size_t rig = 0; rig < rigs_.size(); ++rig) {
    CouplerSet early = 0;
    for (const auto& [number, other] : services_[rig].devices) {
      if (has_bit(io_of(rig).in_use(), number) && other.described.is_same_unit(device) &&
          other.work->may_write() && operator_draft_.standing_of(rig, number).applied == 0) {
        early |= only(number);
      }
    }
    if (early != 0) take_out_of_service(rig, early);
  }
}

void Bank::keep(const StillDriven& couplers, const DeviceTest& taken, Troubles& troubles) {
  for (std::size_t rig = 0; rig < rigs_.size(); ++rig) {
    const plant::Controller& controller = rigs_.spec(rig).controller;
    const IoMap& io = controller.io;
    const Service& service = services_[rig];
    const auto found = couplers.find(controller.id);
    if (found == couplers.end() || service.retired) continue;
    const CouplerSet wanted = found->second & io.removed;
    hand_over(rig, wanted, taken);
    for (const std::size_t number : Bits(wanted & ~service.couplers)) {
      if (io.segments[io.segment_of(number)].address.is_unresolved()) continue;
      try {
        put_into_service(rig, number, taken);
      } catch (const std::exception& error) {
        troubles.emplace(controller.name, error.what());
      }
    }
  }
}

void Bank::listen(const std::set<Address>& in_use) {
  for (std::size_t rig = 0; rig < rigs_.size(); ++rig) {
    const IoMap& io = io_of(rig);
    if (services_[rig].retired || io.removed == 0) continue;
    const Told told = operator_draft_.told(rig);
    const CouplerSet awaited = told.is_recent(os::now()) ? told.driven : kAllCouplers;
    for (std::size_t post = 0; post < io.segments.size(); ++post) {
      const SegmentMap& segment = io.segments[post];
      if ((segment.couplers & (io.in_use() | services_[rig].couplers)) != 0) continue;
      if ((segment.couplers & awaited) == 0 || segment.address.is_unresolved() ||
          in_use.contains(segment.address)) {
        crews_.close(rig, post);
        continue;
      }
      try {
        crews_.open(rig, post);
      } catch (const std::system_error&) {
        continue;  // The machine need not have kept that address.
      }
    }
  }
  crews_.settle();
}

void Bank::put_into_service(std::size_t rig, std::size_t number, const DeviceTest& held) {
  const plant::Controller& controller = rigs_.spec(rig).controller;
  const DeviceMap* device = controller.io.device_of(number);
  if (device != nullptr && loopback_only_ && !is_loopback(device->address)) {
    throw std::runtime_error(
        fmt::format("the device at {} is outside 127.0.0.0/8", format_address(device->address)));
  }
  const bool is_successor = device != nullptr && held(*device);
  if (is_successor && !must_read_ahead(rig, number)) {
    throw std::runtime_error(
        fmt::format("the device at {} still has another coupler", format_address(device->address)));
  }
  crews_.open(rig, controller.io.segment_of(number));
  if (controller.io.couplers[number].stay_safe) set_switches(rig, only(number), Switch::lock);
  if (!is_successor) take_permit(rig, number);
  // One that is owed nothing may have moved, so `follow` decides.
  if (device != nullptr && (is_successor || has_bit(controller.io.removed, number) ||
                            !left_safe_.contains(names_of(*device).front()))) {
    start_device(rig, *device, !is_successor);
  }
  if (is_successor) services_[rig].successors |= only(number);
  services_[rig].couplers |= only(number);
  if (has_bit(operator_draft_.switched_off(rig), number))
    set_switches(rig, only(number), Switch::on);
}

bool Bank::must_read_ahead(std::size_t rig, std::size_t number) const {
  const IoMap& io = io_of(rig);
  return has_bit(io.in_use(), number) && io.couplers[number].is_needed_to_start() &&
         (services_[rig].couplers & io.removed) != 0;
}

void Bank::hand_over(std::size_t rig, CouplerSet couplers, const DeviceTest& held) {
  Service& service = services_[rig];
  for (const std::size_t number : Bits(couplers & service.successors)) {
    Device& device = service.devices.at(number);
    if (held(device.described)) {
      if (!operator_draft_.standing_of(rig, number).has_followed()) continue;
      const std::optional<std::size_t> holder = holder_of(device.described);
      // The change that it has followed has removed that one, which leaves if the program runs.
      if (holder == rig) continue;
      const Duration period = holder ? rigs_.spec(*holder).controller.period : Duration();
      device.due = std::min(device.due, os::now() + kLongestHandOver + kScansOfHandOver * period);
      if (os::now() > device.due) set_switches(rig, only(number), Switch::withdraw);
      continue;
    }
    take_permit(rig, number);
    if (os::now() > device.due) set_switches(rig, only(number), Switch::on);
    service.successors &= ~only(number);
    device.work->let_write();
  }
}

std::optional<std::size_t> Bank::holder_of(const DeviceMap& device) const {
  for (std::size_t rig = 0; rig < rigs_.size(); ++rig) {
    for (const auto& [coupler, other] : services_[rig].devices) {
      if (has_bit(io_of(rig).removed, coupler) && other.described.is_same_unit(device)) return rig;
    }
  }
  return std::nullopt;
}

void Bank::take_permit(std::size_t rig, std::size_t number) {
  const plant::Controller& controller = rigs_.spec(rig).controller;
  const CouplerMap& coupler = controller.io.couplers[number];
  const bool permitted = permits_.use_up(services_[rig].machines[number]);
  if (!coupler.stay_safe) return;
  if (permitted) return set_switches(rig, only(number), Switch::permit);
  os::log(
      fmt::format("{}/{} stays safe until it is reset, since it is not known to have been halted "
                  "and unlocked",
                  controller.name, coupler.name));
}

void Bank::start_device(std::size_t rig, const DeviceMap& device, bool may_write) {
  Rings::Ring ring = rings_.take_small();
  auto work = std::make_unique<DeviceKeeper>(rigs_, ring.get(), rig, device.coupler, may_write,
                                             shortfalls_);
  work->set_own_watchdog(services_[rig].own_watchdogs[device.coupler]);
  services_[rig].devices[device.coupler] = {std::move(ring), std::move(work), device};
}

void Bank::stop_device(std::size_t rig, std::size_t coupler) {
  // A device that hangs must not hold up this thread.
  if (auto device = services_[rig].devices.extract(coupler))
    releasing_.emplace_back(std::move(device.mapped())).work->request_stop();
}

void Bank::set_switches(std::size_t rig, CouplerSet couplers, Switch position) {
  const std::vector<SegmentMap>& segments = io_of(rig).segments;
  for (std::size_t post = 0; post < segments.size(); ++post) {
    const auto here = static_cast<wire::CouplerMask>(pack_bits(couplers, segments[post].couplers));
    if (here != 0) operator_draft_.operate(rig, post, here, position, os::now());
  }
}

Operated Bank::operate(std::uint32_t controller_id, std::string_view coupler, Switch position) {
  const std::size_t rig = rig_of(controller_id).value();
  const IoMap& io = io_of(rig);
  CouplerSet couplers = services_[rig].couplers;
  for (const std::size_t number : Bits(io.all())) {
    const bool named = has_bit(io.in_use(), number) && io.couplers[number].name == coupler;
    if (!coupler.empty() && !named) couplers &= ~only(number);
  }
  const bool resets = position == Switch::reset;
  // A successor's machine may yet trip under the other coupler.
  set_switches(rig, resets ? couplers & ~services_[rig].successors : couplers, position);
  Operated operated;
  for (const std::size_t number : Bits(couplers)) {
    ++operated.named;
    if (resets && operator_draft_.standing_of(rig, number).locked) ++operated.still_locked;
  }
  return operated;
}

void Bank::grant_permits(std::size_t rig, CouplerSet couplers) {
  for (const std::size_t number : Bits(earning_permits(rig, couplers)))
    permits_.grant(services_[rig].machines[number]);
}

void Bank::take_out_of_service(std::size_t rig, CouplerSet couplers) {
  Service& service = services_[rig];
  set_switches(rig, couplers, Switch::withdraw);
  grant_permits(rig, couplers);
  service.couplers &= ~couplers;
  service.successors &= ~couplers;
  for (const std::size_t coupler : Bits(couplers)) {
    stop_device(rig, coupler);
    const std::size_t post = io_of(rig).segment_of(coupler);
    if ((io_of(rig).segments[post].couplers & service.couplers) == 0) crews_.close(rig, post);
  }
}

void Bank::retire(std::uint32_t controller_id) {
  const std::size_t rig = rig_of(controller_id).value();
  services_[rig].retired = true;
  take_out_of_service(rig, services_[rig].couplers);
  for (std::size_t post = 0; post < io_of(rig).segments.size(); ++post) crews_.close(rig, post);
  operator_draft_.retire(rig, os::now());
  crews_.settle();
}

void Bank::rekey(const std::map<std::string, plant::CouplerKeys>& keys) {
  for (std::size_t rig = 0; rig < rigs_.size(); ++rig) {
    const auto found = keys.find(rigs_.spec(rig).controller.name);
    if (found == keys.end() || services_[rig].retired) continue;
    operator_draft_.rekey(rig, found->second.key, found->second.spare);
  }
}

void Bank::rewire(const plant::Controller& controller) {
  const std::size_t rig = rig_of(controller.id).value();
  operator_draft_.rewire(rig, controller);
  note_machines(controller);
  set_switches(rig, controller.io.removed & ~services_[rig].couplers, Switch::withdraw);
}

void Bank::sweep(std::uint64_t revision) {
  for (std::size_t rig = 0; rig < rigs_.size(); ++rig) {
    CouplerSet due = services_[rig].couplers & io_of(rig).removed;
    if (due == 0) continue;
    due &= operator_draft_.told(rig).dismissed(revision, os::now());
    for (const std::size_t number : Bits(due)) {
      if (operator_draft_.standing_of(rig, number).driven) due &= ~only(number);
    }
    if (due != 0) take_out_of_service(rig, due);
  }
  crews_.settle();
  drop_released(false);
}

bool Bank::is_leaving(const DeviceMap& device) const {
  const auto is_it = [&](const Device& other) { return other.described.is_same_unit(device); };
  return holder_of(device) || std::ranges::any_of(releasing_, is_it);
}

bool Bank::has(const DeviceMap& device) const {
  const auto writes = [&](const Device& other) {
    return other.described.is_same_unit(device) && other.work->may_write();
  };
  return std::ranges::any_of(releasing_, writes) ||
         std::ranges::any_of(services_, [&](const Service& each) {
           return std::ranges::any_of(each.devices,
                                      [&](const auto& one) { return writes(one.second); });
         });
}

bool Bank::is_driven() const {
  for (std::size_t rig = 0; rig < rigs_.size(); ++rig) {
    if (services_[rig].couplers != 0 && rigs_.watchdog_due(rig) != kNever) return true;
  }
  return false;
}

bool Bank::serves_any() const {
  return std::ranges::any_of(services_, [](const Service& each) { return each.couplers != 0; });
}

os::Shortfalls Bank::shortfalls() const {
  os::Shortfalls all = crews_.shortfalls();
  os::merge(all, shortfalls_);
  return all;
}

}  // namespace vplc::field
