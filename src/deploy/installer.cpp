#include "deploy/installer.hpp"

#include <fmt/core.h>

#include "base/error.hpp"

namespace vplc::deploy {
namespace {

constexpr Duration kLookEvery = std::chrono::seconds(1);

}  // namespace

Installer::Installer(plant::Plant& plant, std::uint32_t host_index)
    : plant_(plant),
      folder_(plant.hosts[host_index].data_folder / "revisions"),
      archive_(archive_of(plant)),
      kept_(folder_archive(folder_)) {
  attempt([&] { fetch(); });
  const Revision revision = kept_->get(kept_->newest());
  number_ = revision.number;
  std::vector<std::uint32_t> from_files;
  for (std::uint32_t index = 0; index < plant.controllers.size(); ++index) {
    plant::Controller& controller = plant.controllers[index];
    if (std::ranges::count(controller.seats, host_index) == 0) continue;
    seated_.push_back(index);
    if (!revision.controllers.contains(controller.name)) from_files.push_back(index);
    apply(revision, folder_, {&controller, 1});
  }
  try {
    unrecorded_.take_files(plant, from_files);
  } catch (const InputError&) {
    plant::load_programs(plant, from_files);  // Its message says where the file is named.
    throw;
  }
}

std::jthread Installer::follow(host::Host& host) {
  host_ = &host;
  if (number_ > 0) {
    const std::scoped_lock work(work_mutex_);
    attempt([&] { install(kept_->get(number_), true); });
    attempt([&] { install(kept_->get(number_ - 1), false); });
  }
  return std::jthread([this](const std::stop_token& stop) {
    std::mutex idle;
    std::unique_lock lock(idle);
    std::condition_variable_any never;
    while (!never.wait_for(lock, stop, kLookEvery, [&] { return stop.stop_requested(); })) {
      attempt([&] { catch_up(); });
    }
  });
}

void Installer::attempt(const std::function<void()>& action) {
  std::string trouble;
  try {
    action();
  } catch (const std::exception& error) {
    trouble = error.what();
  }
  const std::scoped_lock lock(mutex_);
  trouble_ = std::move(trouble);
}

void Installer::fetch() {
  const std::uint64_t newest = archive_->newest();
  const std::uint64_t had = kept_->newest();
  if (newest < had) {
    throw std::runtime_error(fmt::format("{} ends at revision {}, but {} has revision {}",
                                         archive_->place(), newest, kept_->place(), had));
  }
  for (std::uint64_t number = std::max(had + 2, newest) - 1; number <= newest; ++number) {
    std::ignore = kept_->put(archive_->get(number));
  }
}

void Installer::catch_up() {
  const std::scoped_lock work(work_mutex_);
  fetch();
  const std::uint64_t newest = kept_->newest();
  if (newest == number_) return;
  install(kept_->get(newest), true);
  const bool skipped = number_.exchange(newest) + 1 < newest;
  // A revision that did not compile here is no obstacle to the one that replaces it.
  if (skipped) attempt([&] { install(kept_->get(newest - 1), false); });
}

void Installer::install(const Revision& revision, bool newest) {
  std::map<std::string, Target> targets;
  for (const auto& [name, loaded] : compile(plant_, revision, seated_, folder_)) {
    host_->offer(plant::controller_id(name), loaded, newest);
    targets[name] = {loaded, revision.accepts_loss};
  }
  const std::scoped_lock lock(mutex_);
  if (newest) targets_ = std::move(targets);
}

void Installer::reach(std::uint64_t number) {
  if (number_ < number) catch_up();
  if (number_ == number) return;
  throw std::runtime_error(
      number_ > number
          ? fmt::format("revision {} has replaced revision {}", number_.load(), number)
          : fmt::format("it finds no revision {} in {}. Hosts on several machines need etcd",
                        number, archive_->place()));
}

std::optional<Target> Installer::target(std::uint64_t number, const std::string& controller) {
  reach(number);
  const std::scoped_lock lock(mutex_);
  const auto found = targets_.find(controller);
  return found != targets_.end() ? std::optional(found->second) : std::nullopt;
}

Holdings Installer::holdings() const {
  Holdings holdings{.revision = number_, .unrecorded = unrecorded_};
  const std::vector<controller::SeatStatus> seats = host_->snapshot().seats;
  const std::scoped_lock lock(mutex_);
  for (const std::uint32_t index : seated_) {
    const plant::Controller& controller = plant_.controllers[index];
    holdings.shapes[controller.name] = shape_of(plant_, controller);
    const auto seat = std::ranges::find(seats, controller.id, &controller::SeatStatus::controller);
    const auto target = targets_.find(controller.name);
    if (target == targets_.end() || seat->role < controller::Role::learner) continue;
    const plant::Loaded& wanted = target->second.loaded;
    if (seat->edition != controller::make_edition(wanted.program, wanted.initial_image).id) {
      holdings.outdated.push_back(controller.name);
    }
  }
  return holdings;
}

std::string Installer::trouble() const {
  const std::scoped_lock lock(mutex_);
  return trouble_;
}

}  // namespace vplc::deploy
