#include "field/field.hpp"

#include <fmt/core.h>

#include <map>

#include "base/error.hpp"
#include "cli/left_on.hpp"
#include "cli/session.hpp"
#include "deploy/agent/own_description.hpp"
#include "deploy/archive/archive.hpp"
#include "deploy/archive/field_signs.hpp"
#include "deploy/archive/watch.hpp"
#include "field/admin_socket.hpp"
#include "os/clock.hpp"
#include "os/log.hpp"
#include "os/stop_signals.hpp"

namespace vplc::cli {
namespace {

constexpr int kLookEveryMs = 250;
constexpr Duration kLookUpEvery = std::chrono::seconds(1);

std::string plant_file;
std::string name;
std::string record_folder;
std::string data_folder;
std::string revisions_folder;
std::string cpus;
bool spin = false;
bool xdp = false;
bool loopback_only = false;
std::vector<std::string> words;

field::Machines released_by(const deploy::Revision& revision) {
  const auto found = revision.released.find(name);
  return found != revision.released.end() ? found->second : field::Machines{};
}

field::Currency currency_of(bool cut_off, const deploy::FieldSigns& signs) {
  if (cut_off) return field::Currency::unknown;
  if (signs.are_revisions_lost()) return field::Currency::doubted;
  return signs.is_fresh() ? field::Currency::newest : field::Currency::unknown;
}

/// The admin socket follows, since it is named after the field's first address.
void take_up(const plant::Plant& plant, const deploy::Revision& revision, field::Field& field,
             std::optional<field::AdminSocket>& admin) {
  field.reshape(plant, revision.number, released_by(revision));
  if (std::ranges::count(plant.fields, name, &plant::Field::name) == 0) return admin.reset();
  if (admin) return admin->follow(plant, plant.field_index(name));
  admin.emplace(plant, plant.field_index(name), field);
}

std::string describe(const field::Field& field, std::uint64_t revision) {
  std::string line = revision == 0
                         ? name + " has its couplers"
                         : fmt::format("{} has the couplers of revision {}", name, revision);
  for (const auto& [controller, cause] : field.troubles()) {
    line += fmt::format("\n  but not those of {}, since {}", controller, cause);
  }
  return line;
}

void serve(field::Field& field, std::optional<field::AdminSocket>& admin, deploy::Watch& watch,
           deploy::FieldSigns& signs, const os::Descriptor& stop) {
  deploy::Revision newest = watch.first();
  bool pending = false;
  bool cut_off = true;
  Instant look_up_at = os::now() + kLookUpEvery;
  // A start with no trouble needs no line.
  for (std::string said = field.troubles().empty() ? describe(field, newest.number) : "";;) {
    std::array<pollfd, 2> sources{
        {{stop.get(), POLLIN}, {admin ? admin->descriptor() : -1, POLLIN}}};
    poll(sources.data(), sources.size(), kLookEveryMs);
    if (sources[0].revents != 0) return;
    const bool is_failing = watch.is_failing();
    if (std::optional<deploy::Revision> news = watch.take()) {
      newest = std::move(*news);
      pending = true;
    }
    // Until it has taken up what it missed.
    cut_off = is_failing || (cut_off && pending);
    watch.set_revision_of_hosts(cut_off ? field.revision_of_primaries() : std::nullopt);
    std::string line;
    try {
      if (sources[1].revents != 0) admin->serve_one();
      signs.set_driven(field.is_driven());
      field.set(currency_of(cut_off, signs));
      field.sweep();
      if (!pending && newest.number > 0 && watch.has_stored())
        signs.set_progress(newest, field.let_go());
      if (pending || (!field.awaited().empty() && os::now() >= look_up_at)) {
        look_up_at = os::now() + kLookUpEvery;
        plant::Plant plant = deploy::plant_of(newest, watch.local(), plant::every_controller);
        plant::set_addresses(plant, plant::resolve_again(plant));
        signs.follow(plant, !is_failing);
        field.set(currency_of(cut_off, signs));
        take_up(plant, newest, field, admin);
        pending = false;
      }
      line = describe(field, newest.number);
    } catch (const std::exception& error) {
      line =
          fmt::format("{} cannot take up revision {} yet: {}", name, newest.number, error.what());
    }
    if (std::exchange(said, line) != line) os::log(line);
  }
}

int run_field() {
  const os::Descriptor stop = os::catch_stop_signals();
  // A closed connection or a file size limit must not end the process.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  const os::BackgroundLog writer;
  const plant::Plant local = deploy::with_archive(
      deploy::read_own(plant_file, plant::every_controller).plant, revisions_folder);
  if (data_folder.empty()) data_folder = local.file.parent_path() / "data" / ("field-" + name);
  deploy::Watch watch(local, deploy::FieldCopy(local, name, data_folder));
  const bool cut_off = watch.is_failing();
  const plant::Plant plant =
      deploy::plant_of(watch.first(), watch.local(), plant::every_controller);
  const std::uint32_t index = plant.field_index(name);
  deploy::FieldSigns signs(plant, name, !cut_off);
  field::Field field(
      plant, index,
      {record_folder, cpus.empty() ? os::CpuList{} : os::parse_cpu_list(cpus), spin, data_folder,
       xdp, loopback_only},
      {watch.first().number, currency_of(cut_off, signs), released_by(watch.first())},
      [&watch](std::uint64_t number) {
        return deploy::plant_of(deploy::archive_of(watch.local())->get(number), watch.local(),
                                plant::every_controller);
      });
  std::optional<field::AdminSocket> admin(std::in_place, plant, index, field);
  for (const std::string& shortfall : field.shortfalls()) {
    os::log(fmt::format("{} runs without {}", name, shortfall));
  }
  serve(field, admin, watch, signs, stop);
  const field::Counters counters = field.counters();
  if (counters.dropped() > 0) {
    os::log(fmt::format("{} dropped {} malformed, {} forged and {} replayed datagrams", name,
                        counters.count(wire::Receipt::malformed),
                        counters.count(wire::Receipt::forged),
                        counters.count(wire::Receipt::replayed)));
  }
  admin.reset();
  require_none_left_on(field.stop());
  return kDone;
}

int run_coupler() {
  if (words.size() > 2) throw InputError("name one coupler at most, and then one action");
  const plant::Plant plant = running_plant(plant_file, plant::every_controller);
  const plant::Controller& controller = plant.controllers[plant.controller_index(name)];
  if (controller.io.couplers.empty()) throw InputError(controller.name + " has no couplers");
  using enum field::Switch;
  const std::map<std::string, std::vector<field::Switch>> actions{
      {"off", {off}}, {"on", {on}}, {"reboot", {off, on}}, {"reset", {reset}}};
  const auto action = actions.find(words.back());
  if (action == actions.end()) {
    throw InputError(
        fmt::format("the last word must be off, on, reboot or reset, not '{}'", words.back()));
  }
  const std::string coupler = words.size() == 1 ? "" : words[0];
  if (words.size() > 1 && coupler.empty()) throw InputError("a coupler's name cannot be empty");
  if (controller.io.is_direct())
    throw InputError(name + " drives its devices itself. To release their locks, use `vplc reset`");
  field::Operated operated;
  for (const field::Switch position : action->second) {
    operated = field::operate(plant, controller, coupler, position);
  }
  if (operated.still_locked == 0) return kDone;
  const std::string left = fmt::format(
      "still locked: {}. A reset does not count while a coupler is silent or gets no frames, or "
      "its program waits for "
      "inputs. Repeat it after that",
      coupler.empty() ? fmt::format("{} of its couplers", operated.still_locked) : coupler);
  if (operated.still_locked == operated.named) throw std::runtime_error(left);
  fmt::print(stderr, "vplc: {}\n", left);
  return kDone;
}

const Registration kField({
    "field",
    "Run one field's couplers, in front of Modbus devices or simulated machines",
    {
        plant_argument(plant_file),
        {"NAME", &name, "Which of its fields", true},
        {"--record", &record_folder, "Hand every coupler event to a recorder through this folder"},
        {"--data", &data_folder,
         "Keep its revision and stay_safe permits here, not in data/field-NAME"},
        {"--revisions", &revisions_folder, "Read revisions here, not where the description says"},
        {"--cpus", &cpus, "Run a thread on each of these, such as 2-5,8"},
        {"--xdp", &xdp, kXdpHelp},
        {"--loopback", &loopback_only, "Send nothing to a device outside 127.0.0.0/8"},
        {"--poll", &spin, "Spin instead of sleeping"},
    },
    run_field,
});

const Registration kCoupler({
    "coupler",
    "Switch or reset couplers on their field's machine",
    {
        plant_argument(plant_file),
        {"CONTROLLER", &name, "Whose couplers", true},
        {"ACTION", &words, "[COUPLER] off|on|reboot|reset. With no COUPLER, all of them", true},
    },
    run_coupler,
});

}  // namespace
}  // namespace vplc::cli
