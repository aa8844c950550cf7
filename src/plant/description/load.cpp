#include <fmt/core.h>

#include <algorithm>
#include <future>
#include <thread>

#include "base/error.hpp"
#include "base/file.hpp"
#include "os/memory.hpp"
#include "plant/description/eds_files.hpp"
#include "plant/description/hasty_lookups.hpp"
#include "plant/description/plant_cache.hpp"
#include "plant/description/read_description.hpp"
#include "plant/description/read_modbus.hpp"
#include "plant/description/toml_text.hpp"
#include "plant/placement/placement.hpp"

namespace vplc::plant {
namespace {

constexpr std::size_t kMaxDescriptionBytes = 32U << 20;
/// A shorter description is read in about 10 ms.
constexpr std::size_t kLeastBytesToCache = 128U << 10;

Plant parse(const std::filesystem::path& file, std::string_view text, const Resolver& resolve,
            Level rules, std::vector<LookUp>& look_ups) {
  const auto noting = [&](const std::string& name) {
    const std::optional<std::uint32_t> ip = resolve(name);
    if (ip) look_ups.emplace_back(name, *ip);
    return ip;
  };
  Plant plant = read_description(file, text, noting, rules);
  check_fields_with_devices(plant);
  assign_timing(plant);
  return plant;
}

Plant outlined(const Plant& whole, const Wanted& wanted) {
  Plant plant = without_controllers(whole);
  plant.controllers.reserve(whole.controllers.size());
  for (const Controller& each : whole.controllers)
    plant.controllers.push_back(wanted(whole, each) ? Controller(each) : outline_of(each));
  return plant;
}

/// What a host keeps would lie all over the memory of the whole plant, and pin it. So another
/// thread, which has another heap, makes the whole and lends it.
Plant outlined_apart(const std::function<Plant()>& make, const Wanted& wanted) {
  std::promise<const Plant*> made;
  std::future<const Plant*> lent = made.get_future();
  std::jthread maker;
  std::promise<void> loan;  // It ends first, which lets the thread end.
  maker = std::jthread([&, returned = loan.get_future()] {
    try {
      const Plant whole = make();
      made.set_value(&whole);
      returned.wait();
    } catch (const std::exception&) {
      made.set_exception(std::current_exception());
    }
    os::give_back_freed();
  });
  return outlined(*lent.get(), wanted);
}

}  // namespace

std::string read_text(const std::filesystem::path& file) {
  if (is_directory(file)) {
    throw InputError(fmt::format("{} is a folder: name the description, such as {}", file.string(),
                                 (file / "plant.toml").string()));
  }
  if (file.extension() == ".st") {
    throw InputError(file.string() + " is a program: name the description, such as plant.toml");
  }
  std::string text(plain_text(read_file(file, kMaxDescriptionBytes), file.string()));
  // Only in a file, which can be mended. A stored revision must go on meaning what it meant.
  refuse_based_numbers(file, text);
  append_eds_files(file, text);
  return text;
}

Plant load_text(const std::filesystem::path& file, std::string_view text, const Wanted& wanted,
                const Resolver& resolve, Level rules) {
  std::vector<LookUp> look_ups;
  if (text.size() < kLeastBytesToCache)
    return outlined(parse(file, text, resolve, rules, look_ups), wanted);
  const std::filesystem::path folder = guess_cache_folder(file, text);
  const PlantCache cache(folder, full_path(file), text, rules);
  if (std::optional<Plant> cached = cache.find(resolve, wanted)) return std::move(*cached);
  const auto parse_and_store = [&] {
    Plant whole = parse(file, text, resolve, rules, look_ups);
    if (whole.cache_folder == folder && unresolved_names(whole).empty())
      cache.store(whole, look_ups);
    return whole;
  };
  // Another thread would not share this one's haste.
  return has_hasty_lookups() ? outlined(parse_and_store(), wanted)
                             : outlined_apart(parse_and_store, wanted);
}

bool every_controller(const Plant& /*plant*/, const Controller& /*controller*/) {
  return true;
}

Wanted seated_on(std::string_view host_name) {
  return [name = std::string(host_name)](const Plant& plant, const Controller& controller) {
    return std::ranges::any_of(controller.seats,
                               [&](std::uint32_t host) { return plant.hosts[host].name == name; });
  };
}

Plant load(const std::filesystem::path& file, const Resolver& resolve) {
  return load_text(file, read_text(file), every_controller, resolve);
}

}  // namespace vplc::plant
