#include "field/field.hpp"

#include <fmt/ranges.h>
#include <sys/resource.h>

#include <set>

namespace vplc::field {
namespace {

constexpr rlim_t kSpareDescriptors = 256;

void allow_sockets(std::size_t sockets) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = std::max(limit.rlim_cur, sockets + kSpareDescriptors);
  limit.rlim_max = std::max(limit.rlim_max, limit.rlim_cur);
  os::checked(setrlimit(RLIMIT_NOFILE, &limit),
              fmt::format("this field needs {} open files: raise `ulimit -Hn`, or use more fields",
                          limit.rlim_cur));
}

std::size_t hash_of_build(const plant::Plant& plant, const plant::Controller& controller) {
  return std::hash<std::string>{}(fmt::to_string(plant::lasting_build_of(plant, controller)));
}

}  // namespace

Field::Field(const plant::Plant& plant, std::uint32_t index, const Options& options)
    : name_(plant.fields[index].name),
      key_file_(plant::field_key_file(plant.keys_folder, name_)),
      record_folder_(options.record_folder),
      data_folder_(options.data_folder) {
  take_up(plant, options);
}

void Field::reshape(const plant::Plant& plant) {
  std::set<std::uint32_t> staying;
  awaited_.clear();
  for (const plant::Controller& controller : plant.controllers) {
    const auto found = served_.find(controller.id);
    if (found == served_.end() || found->second.build != hash_of_build(plant, controller)) continue;
    Served& served = found->second;
    if (!extends(controller.io, served.io)) continue;
    staying.insert(controller.id);
    if (controller.io == served.io || awaits_name(controller)) continue;
    // One that comes back needs a new socket.
    sockets_ += controller.io.segments.size();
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
  banks_.remove_if([&](const Bank& bank) {
    return std::ranges::none_of(served_,
                                [&](const auto& each) { return each.second.bank == &bank; });
  });
  require_free_devices(plant);
  allow_sockets(sockets_);
  for (Bank& bank : banks_) bank.serve_added();
  take_up(plant, {.record_folder = record_folder_, .data_folder = data_folder_});
}

bool Field::awaits_name(const plant::Controller& controller) {
  const auto& segments = controller.io.segments;
  const auto lacking = std::ranges::find_if(segments, [&](const SegmentMap& segment) {
    return segment.address.is_unresolved() && (segment.couplers & controller.io.in_use()) != 0;
  });
  if (lacking != segments.end()) awaited_[controller.name] = lacking->address.machine;
  return lacking != segments.end();
}

void Field::sweep() {
  for (Bank& bank : banks_) bank.sweep();
  follow_keys();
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

void Field::require_free_devices(const plant::Plant& plant) const {
  for (const plant::Controller& controller : plant.controllers) {
    for (const ModbusDevice& device : controller.io.devices) {
      const auto holds_it = [&](const Bank& bank) { return bank.is_leaving(device); };
      if (has_bit(controller.io.removed, device.coupler) || std::ranges::none_of(banks_, holds_it))
        continue;
      throw std::runtime_error(
          fmt::format("the device at {} still has the coupler that is being removed",
                      format_address(device.address)));
    }
  }
}

void Field::take_up(const plant::Plant& plant, const Options& options) {
  plant::Plant part{.keys_folder = plant.keys_folder, .fields = plant.fields};
  std::map<std::uint32_t, Served> arriving;
  std::size_t segments = 0;
  for (const plant::Controller& controller : plant.controllers) {
    if (plant.fields[controller.field].name != name_ || served_.contains(controller.id)) continue;
    if (awaits_name(controller)) continue;
    part.controllers.push_back(controller);
    arriving[controller.id] = {hash_of_build(plant, controller), controller.io};
    segments += controller.io.segments.size();
  }
  if (arriving.empty()) return;
  allow_sockets(sockets_ + segments);
  Bank& bank = banks_.emplace_back(part, plant.field_index(name_), options);
  sockets_ += segments;
  for (auto& [id, served] : arriving) served.bank = &bank;
  served_.merge(arriving);
  os::merge(shortfalls_, bank.shortfalls());
  follow_keys();
}

bool Field::operate(std::uint32_t controller_id, CouplerSet couplers, Switch position) {
  const auto found = served_.find(controller_id);
  return found != served_.end() && found->second.bank->operate(controller_id, couplers, position);
}

Counters Field::counters() const {
  Counters total;
  for (const Bank& bank : banks_) total.add(bank.counters());
  return total;
}

}  // namespace vplc::field
