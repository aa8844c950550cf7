#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "base/bits.hpp"
#include "base/error.hpp"
#include "base/parallel.hpp"
#include "os/memory.hpp"
#include "os/own_heap.hpp"
#include "plant/description/link_programs.hpp"
#include "plant/description/safe_drives.hpp"
#include "plant/description/tag_names.hpp"
#include "plant/description/unwired.hpp"
#include "plant/description/word_order.hpp"
#include "st/carry_plan.hpp"
#include "st/given_values.hpp"
#include "st/study.hpp"

namespace vplc::plant {
namespace {

using ProgramPointer = std::shared_ptr<const st::Program>;

[[noreturn]] void refuse(const Plant& plant, const Controller& controller, std::string_view cause) {
  throw InputError(fmt::format("{}:{}: controller '{}': {}", plant.file.string(),
                               controller.source_line, controller.name, cause));
}

auto program_key(const Controller& controller) {
  return std::tie(controller.program_files, controller.program_name, controller.period,
                  controller.step_budget, controller.dialect);
}

std::vector<st::InputEvents> events_of(const Controller& controller) {
  return controller.input_events ? *controller.input_events
                                 : input_events(controller.io, controller.io.in_use());
}

ProgramPointer compile(const Plant& plant, const Controller& controller) {
  for (const std::filesystem::path& file : controller.program_files) {
    if (!std::filesystem::exists(file)) {
      refuse(plant, controller, fmt::format("there is no file {}", file.string()));
    }
  }
  return st::compile(controller.program_files,
                     {.program_name = controller.program_name,
                      .period = controller.period,
                      .step_budget = controller.step_budget,
                      .dialect = controller.dialect,
                      .input_events = events_of(controller),
                      .mark_writes = plant.tuning.changes == ChangeDetection::marks,
                      .cache_folder = plant.cache_folder,
                      .code_source = plant.code_source});
}

/// Call it once the links have been checked.
void require_whole_values(const Plant& plant, const Controller& controller,
                          const st::Program& program) {
  for (const auto find : {find_wrong_word_order, find_partly_wired, find_unsafe_drive}) {
    if (const std::string cause = find(controller, program); !cause.empty())
      refuse(plant, controller, cause);
  }
}

void require_addresses(const Plant& plant, const Controller& controller,
                       const st::Program& program) {
  if (const std::string cause = find_unaddressed(controller, program); !cause.empty())
    refuse(plant, controller, cause);
}

/// No program runs under a new meaning until somebody has deployed it so.
void require_same_meaning(const st::Program& program) {
  for (const std::string& change : program.changes()) {
    if (!change.ends_with(st::kNewChange)) continue;
    const std::size_t file = change.rfind('/', change.find(": ")) + 1;
    throw InputError(change.substr(file) +
                     ". Check the lines that `vplc check` lists, and deploy again");
  }
}

/// Adds the place in the description to whatever `action` throws.
auto about_links(const Plant& plant, const Controller& controller, const auto& action) {
  try {
    return action();
  } catch (const LinkError& error) {
    if (error.line.number == 0) refuse(plant, controller, error.what());
    throw InputError(
        fmt::format("{}:{}: {}", plant.file.string(), error.line.number, error.what()));
  } catch (const InputError& error) {
    refuse(plant, controller, error.what());
  }
}

ProgramPointer linked(const Plant& plant, const Controller& controller, ProgramPointer program) {
  return about_links(plant, controller, [&] { return with_links(controller, std::move(program)); });
}

/// Gives the programs with their links.
std::vector<ProgramPointer> check_all_links(const Plant& plant,
                                            const std::vector<ProgramPointer>& programs) {
  std::map<std::string_view, const st::Program*> by_name;
  for (const std::uint32_t index : plant.all_controllers()) {
    if (!plant.controllers[index].links.empty()) {
      by_name[plant.controllers[index].name] = programs[index].get();
    }
  }
  std::vector<ProgramPointer> results(programs.size());
  in_parallel(programs.size(), [&](std::size_t at) {
    const Controller& controller = plant.controllers[at];
    about_links(plant, controller, [&] {
      check_links(controller,
                  [&](const std::string& name) -> const st::Program& { return *by_name.at(name); });
    });
    results[at] = linked(plant, controller, programs[at]);
  });
  return results;
}

/// Compiles once for each key.
std::vector<ProgramPointer> compile_by(std::size_t count, const auto& key_of,
                                       const auto& compile_for) {
  std::map<decltype(key_of(0)), std::size_t> program_of;
  std::vector<std::size_t> first_users;
  for (std::size_t at = 0; at < count; ++at) {
    if (program_of.emplace(key_of(at), first_users.size()).second) first_users.push_back(at);
  }
  std::vector<ProgramPointer> distinct(first_users.size());
  in_parallel(distinct.size(), [&](std::size_t at) {
    distinct[at] = os::make_in_own_heap<const st::Program>([&] {
      ProgramPointer program = compile_for(first_users[at]);
      // A host would otherwise plan these one by one, while its flusher is stopped.
      st::warm_restart(*program, *program);
      return program;
    });
  });
  std::vector<ProgramPointer> programs;
  programs.reserve(count);
  for (std::size_t at = 0; at < count; ++at)
    programs.push_back(distinct[program_of.at(key_of(at))]);
  return programs;
}

}  // namespace

std::vector<st::InputEvents> input_events(const IoMap& io, CouplerSet couplers) {
  std::vector<st::InputEvents> all;
  for (const std::size_t number : Bits(couplers)) {
    const CouplerMap& map = io.couplers[number];
    st::InputEvents own;
    for (const std::uint16_t bit : map.latched_bits)
      own.latched.push_back(8 * map.inputs.offset + bit);
    for (const std::uint8_t flag : {kStatusTripped, kStatusLostEdges}) {
      if (map.status_offset) own.news.push_back(8 * *map.status_offset + std::countr_zero(flag));
    }
    if (own != st::InputEvents()) all.push_back(std::move(own));
  }
  // A program's id must not depend on how its couplers are numbered.
  std::ranges::sort(all);
  return all;
}

std::vector<ProgramPointer> compile_programs(const Plant& plant,
                                             const std::vector<std::uint32_t>& controllers) {
  const auto user = [&](std::size_t at) -> const Controller& {
    return plant.controllers[controllers[at]];
  };
  const std::vector<ProgramPointer> shared = compile_by(
      controllers.size(), [&](std::size_t at) { return program_key(user(at)); },
      [&](std::size_t at) { return compile(plant, user(at)); });
  // Only now is it known which programs depend on their couplers.
  const auto other_events = [&](std::size_t at) {
    std::optional<std::vector<st::InputEvents>> events;
    if (shared[at]->has_slow_tasks()) events = events_of(user(at));
    return events == st::origin_of(*shared[at]).options.input_events ? std::nullopt : events;
  };
  return compile_by(
      controllers.size(), [&](std::size_t at) { return std::pair(shared[at], other_events(at)); },
      [&](std::size_t at) { return other_events(at) ? compile(plant, user(at)) : shared[at]; });
}

Bytes initial_image(const Plant& plant, const Controller& controller, const st::Program& program) {
  try {
    std::vector<st::GivenValue> values;
    for (const InitialValue& value : controller.initial_values) {
      const st::Tag tag = program.find_tag(value.tag);
      if (!tag.writable) throw InputError(value.tag + ": it is a constant or an input");
      values.push_back({tag, program.parse(tag, value.text)});
    }
    Bytes image = !values.empty()
                      ? st::set_up_with(program, values)
                      : Bytes(program.initial_image().begin(), program.initial_image().end());
    for (const auto& [tag, value] : values) st::put_value(tag, value, image);
    return image;
  } catch (const InputError& error) {
    refuse(plant, controller, fmt::format("initial value of {}", error.what()));
  }
}

/// A stored revision may have such a setup, so it is not refused as the description is read.
static void check_setups(const Plant& plant, const Controller& controller) {
  for (const DeviceMap& device : controller.io.devices) {
    for (const ModbusSetting setting : device.setup) {
      if (has_bit(controller.io.removed, device.coupler) || !device.is_written(setting)) continue;
      refuse(plant, controller,
             fmt::format("the 'setup' register {} of coupler {} is also one of its outputs",
                         setting.address, controller.io.couplers[device.coupler].name));
    }
  }
}

std::vector<ProgramPointer> check_programs(const Plant& plant) {
  const std::vector<std::uint32_t> all = plant.all_controllers();
  std::vector<ProgramPointer> programs = compile_programs(plant, all);
  in_parallel(all.size(),
              [&](std::size_t at) { initial_image(plant, plant.controllers[at], *programs[at]); });
  const std::vector<ProgramPointer> with_links = check_all_links(plant, programs);
  check_exposed(plant, with_links);
  in_parallel(all.size(), [&](std::size_t at) {
    require_whole_values(plant, plant.controllers[at], *programs[at]);
    check_setups(plant, plant.controllers[at]);
    require_addresses(plant, plant.controllers[at], *with_links[at]);
  });
  return programs;
}

std::shared_ptr<const Settings> changed_settings_of(const IoMap& io) {
  return io.settings ? std::make_shared<Settings>(io.settings->present) : nullptr;
}

std::vector<Loaded> load_programs(const Plant& plant,
                                  const std::vector<std::uint32_t>& controllers) {
  std::map<std::pair<ProgramPointer, std::vector<std::string>>, std::shared_ptr<const Bytes>>
      images;
  std::vector<Loaded> loaded;
  loaded.reserve(controllers.size());
  for (const ProgramPointer& compiled : compile_programs(plant, controllers)) {
    const Controller& controller = plant.controllers[controllers[loaded.size()]];
    const ProgramPointer program = linked(plant, controller, compiled);
    // A revision's programs are compiled without their couplers, which the deploy has checked.
    if (!controller.io.couplers.empty()) require_whole_values(plant, controller, *compiled);
    // A stored revision may be older than `unwired`.
    if (controller.deployed == Deployed::never) require_addresses(plant, controller, *program);
    if (controller.deployed == Deployed::by_earlier_release) require_same_meaning(*program);
    std::vector<std::string> values;
    for (const auto& [tag, text] : controller.initial_values)
      values.insert(values.end(), {tag, text});
    std::shared_ptr<const Bytes>& image = images[{program, std::move(values)}];
    if (!image) {
      Bytes bytes = initial_image(plant, controller, *compiled);
      bytes.resize(program->initial_image().size());  // What links add begins as zero.
      // A host keeps one for every seat, and most variables begin as zero.
      image = os::keep_sparsely(std::move(bytes));
    }
    loaded.push_back({program, image, controller.io.rewired(), changed_settings_of(controller.io)});
  }
  return loaded;
}

}  // namespace vplc::plant
