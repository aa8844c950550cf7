// The programs that a seat can run. A controller's ledger says which of them its state belongs to.
#pragma once

#include <algorithm>
#include <optional>

#include "base/coupler_set.hpp"
#include "base/level.hpp"
#include "base/settings.hpp"
#include "st/carry_plan.hpp"

namespace vplc::st {
struct WiredAxis;
}

namespace vplc::replica {

/// As in Spec. Copies need not agree on these, so each seat takes them up when its host does.
struct Tuning {
  bool standby_releases = true;
  bool ship_whole_image = false;
  double suspicion = 0;
  double lead = 0;
};

inline constexpr Duration kUsualOwnWatchdog = std::chrono::minutes(1);

/// Where a program stands among the plant's revisions. All are 0 for one that comes from files.
struct Provenance {
  /// The newest that the host knows to have it.
  std::uint64_t revision = 0;
  /// A resume goes past this epoch, of which only hosts that have left may know.
  std::uint64_t left_in_epoch = 0;
  /// The revision's Hold. See state/holds.hpp.
  std::uint64_t stopped_by = 0;
  /// A state that is older than this revision starts no run unasked. See deploy::Revision.
  std::uint64_t reseated_in = 0;
  /// The couplers whose devices are about to go to another field.
  CouplerSet released = 0;
  /// The Modbus devices in use that drop their outputs by themselves within kUsualOwnWatchdog.
  CouplerSet self_stopping = 0;
  /// In place of Spec::restarts_unasked.
  std::optional<bool> restarts_unasked;
  /// The plant's, as of that revision.
  Level level = Level::k0_7;
  std::optional<Tuning> tuning;
  /// In place of Spec::trusts_disks.
  std::optional<bool> trusts_disks;
};

/// A program with the initial values of one controller, the couplers that it drives, and its
/// settings.
struct Edition {
  std::shared_ptr<const st::Program> program;
  std::shared_ptr<const Bytes> initial_image;
  /// As IoMap::rewired.
  CouplerSet rewired = 0;
  /// Null for those that the controller was built with.
  std::shared_ptr<const Settings> settings;
  /// Covers all four, and is never 0.
  std::uint64_t id = 0;
  bool reads_calendar = false;
  /// Those with a drive or an encoder. Null if there are none.
  std::shared_ptr<const std::vector<st::WiredAxis>> axes;
  /// What `rewired` comes to, as voters and as their posts. The seat that takes it fills these in.
  CouplerSet couplers = 0;
  std::uint64_t posts = 0;
  /// It also copies what each scan needs of the program, whose own members are in no cache.
  Region inputs;
  Region outputs;
  bool assigns_inputs = false;
  bool has_slow_tasks = false;
  /// Counts only for the newest.
  Provenance provenance;
};

Edition make_edition(std::shared_ptr<const st::Program> program,
                     std::shared_ptr<const Bytes> initial_image, CouplerSet rewired = 0,
                     std::shared_ptr<const Settings> settings = nullptr);

/// Never empty.
class Editions {
 public:
  explicit Editions(Edition first) : editions_{std::move(first)} {}

  /// One that is known already can become the newest again.
  void add(const Edition& edition, bool as_newest) {
    auto known = std::ranges::find(editions_, edition.id, &Edition::id);
    if (known == editions_.end()) known = editions_.insert(editions_.begin(), edition);
    if (!as_newest) return;
    known->provenance = edition.provenance;
    std::rotate(known, known + 1, editions_.end());
  }

  /// Gives it up, unless it is the newest. The result has id 0 if nothing was removed.
  Edition remove(std::uint64_t id) {
    const auto found = std::ranges::find(editions_.begin(), editions_.end() - 1, id, &Edition::id);
    if (found == editions_.end() - 1) return {};
    Edition removed = std::move(*found);
    editions_.erase(found);
    return removed;
  }

  /// Null if there is none. Valid until the next `add` or `remove`.
  [[nodiscard]] const Edition* find(std::uint64_t id) const {
    const auto found = std::ranges::find(editions_.rbegin(), editions_.rend(), id, &Edition::id);
    return found == editions_.rend() ? nullptr : &*found;
  }
  /// What a run starts with.
  [[nodiscard]] const Edition& newest() const { return editions_.back(); }
  [[nodiscard]] std::span<const Edition> all() const { return editions_; }

 private:
  std::vector<Edition> editions_;
};

/// An online change, from the edition that its request names.
struct ProgramChange {
  std::uint64_t to = 0;
  st::CarryPlan plan;
  /// Result, within `plan`: why the scan did not make it.
  const st::RemovedStep* active_step = nullptr;
};

}  // namespace vplc::replica
