#include "lab/verify/recorded_editions.hpp"

#include <fmt/core.h>

#include <set>

#include "base/error.hpp"
#include "base/parallel.hpp"
#include "deploy/archive/archive.hpp"
#include "deploy/revision/layout.hpp"
#include "host/spec.hpp"
#include "lab/verify/chronicle.hpp"
#include "record/events.hpp"
#include "st/runtime/temporary_folder.hpp"

namespace vplc::verify {
namespace {

std::set<std::uint64_t> unknown_editions(const Subject& subject,
                                         const record::Recording& recording) {
  std::set<std::uint64_t> ids;
  recording.read(subject.controller->id, [&](const record::Batch& batch, std::uint32_t /*file*/) {
    wire::Reader reader(batch.bytes);
    record::HostEvent event;
    if (batch.source.role != record::Role::host || !record::read_event(reader, event)) return;
    if (const auto* start = std::get_if<record::Started>(&event)) ids.insert(start->edition.value);
    if (const auto* scan = std::get_if<record::Scanned>(&event)) ids.insert(scan->edition.value);
  });
  std::erase_if(ids, [&](std::uint64_t id) { return subject.find_edition(id) != nullptr; });
  return ids;
}

class Search {
 public:
  Search(std::span<Subject> subjects, const record::Recording& recording) {
    wants_.resize(subjects.size());
    in_parallel(subjects.size(), [&](std::size_t index) {
      wants_[index] = {&subjects[index], unknown_editions(subjects[index], recording)};
    });
    forget_the_satisfied();
  }

  void look_in(const deploy::Archive& archive) {
    std::uint64_t number = 0;
    std::uint64_t oldest = 0;
    if (wants_.empty()) return;
    attempt([&] {
      oldest = archive.oldest();
      number = archive.newest();
    });
    for (; number > 0 && number >= oldest && !wants_.empty(); --number) {
      attempt([&] {
        const deploy::Revision revision = archive.get(number);
        attempt([&] { take(revision); });
        if (!wants_.empty()) take_with_own_periods(revision);
      });
    }
  }

  [[nodiscard]] std::string troubles() const { return wants_.empty() ? "" : troubles_; }

 private:
  struct Want {
    Subject* subject = nullptr;
    std::set<std::uint64_t> ids;
  };

  /// A revision that does not compile never ran, and is no obstacle to those before it.
  void attempt(const std::function<void()>& action) {
    try {
      action();
    } catch (const std::runtime_error& error) {
      troubles_ += fmt::format("{}\n", error.what());
    }
  }

  [[nodiscard]] std::vector<std::uint32_t> wanting() const {
    std::vector<std::uint32_t> indexes;
    indexes.reserve(wants_.size());
    for (const Want& want : wants_) indexes.push_back(want.subject->index);
    return indexes;
  }

  /// A program is compiled for its period and the tuning, which a later revision may have changed.
  void take_with_own_periods(const deploy::Revision& revision) {
    plant::Plant plant = *wants_.front().subject->plant;
    const plant::Plant later = deploy::plant_of(revision, plant, plant::seated_on({}));
    bool differs =
        std::exchange(plant.tuning.changes, later.tuning.changes) != later.tuning.changes;
    for (const std::uint32_t index : wanting()) {
      plant::Controller& ours = plant.controllers[index];
      const auto found = std::ranges::find(later.controllers, ours.id, &plant::Controller::id);
      if (found == later.controllers.end() || found->period == ours.period) continue;
      ours.period = found->period;
      ours.io.settings.reset();
      differs = true;
    }
    if (differs) take(revision, plant);
  }

  void take(const deploy::Revision& revision) { take(revision, *wants_.front().subject->plant); }

  void take(const deploy::Revision& revision, const plant::Plant& plant) {
    const st::TemporaryFolder sources;
    std::map<std::string, plant::Loaded> programs;
    try {
      programs = deploy::compile(plant, revision, wanting(), sources.path());
    } catch (const InputError&) {
      for (const std::uint32_t index : wanting())
        attempt([&] { programs.merge(deploy::compile(plant, revision, {index}, sources.path())); });
    }
    for (Want& want : wants_) {
      const auto found = programs.find(want.subject->controller->name);
      if (found == programs.end()) continue;
      const plant::Loaded& loaded = found->second;
      if (want.ids.erase(host::edition_of(loaded).id) > 0) {
        want.subject->add_edition(loaded);
      }
    }
    forget_the_satisfied();
  }

  void forget_the_satisfied() {
    std::erase_if(wants_, [](const Want& want) { return want.ids.empty(); });
  }

  std::vector<Want> wants_;
  std::string troubles_;
};

}  // namespace

std::string add_recorded_editions(std::span<Subject> subjects, const record::Recording& recording,
                                  std::span<const std::filesystem::path> folders) {
  if (subjects.empty()) return "";
  Search search(subjects, recording);
  for (const std::filesystem::path& folder : folders) {
    search.look_in(*deploy::folder_archive(revisions_in(folder)));
  }
  search.look_in(*deploy::archive_of(*subjects.front().plant));
  return search.troubles();
}

}  // namespace vplc::verify
