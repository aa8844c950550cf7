// A revision: the description, where each controller sits, and the source text and settings of its
// program. It never changes.
#pragma once

#include <map>

#include "deploy/revision/consent.hpp"
#include "deploy/revision/moves.hpp"
#include "plant/plant.hpp"

namespace vplc::deploy {

/// All that one controller's edition is made from, apart from its first settings.
struct Sources {
  /// The name of each file without its folder, and the digest of its text.
  std::vector<std::pair<std::string, std::string>> files;
  std::string program_name;
  std::uint32_t step_budget = 0;
  /// Stored sources that state no rules have the first.
  st::Dialect dialect{.rules = Level::k0_7};
  std::vector<std::pair<std::string, std::string>> initial_values;
  /// Its couplers, if changes to the running controller have numbered them otherwise than the
  /// description does, or have changed any Settings.
  std::optional<IoMap> io;
  plant::Links links;

  /// The controller may be that of a later revision.
  [[nodiscard]] std::vector<st::InputEvents> input_events(
      const plant::Controller& controller) const;
  bool operator==(const Sources&) const = default;
};

/// What a description leaves to be worked out, and must not be worked out anew while it runs.
struct Placement {
  /// The host of each seat. Empty for a seat that has none.
  std::vector<std::string> seats;
  /// The description's `hosts`.
  std::vector<std::string> pinned;
  std::uint32_t period_class = 0;
  std::int64_t phase_ns = 0;
  /// The seats' numbers, best first. Empty if that is their own order.
  std::vector<std::uint8_t> order;
  /// See plant::Controller::closed_seats.
  std::uint8_t closed = 0;
  /// See plant::Controller::uncounted_seats and founding.
  std::uint8_t uncounted = 0;
  std::uint64_t founding = 0;
  /// The last revision in which a deploy gave it other seats than the running hosts did. What they
  /// had made of an earlier one is void. See heal/amendment.hpp.
  std::uint64_t seated_in = 0;

  /// The hosts, best first.
  [[nodiscard]] std::vector<std::string> preferred() const;
  /// Puts the seats in the order of `hosts`, which has them all. Empty ones go last.
  void prefer(const std::vector<std::string>& hosts);
  bool operator==(const Placement&) const = default;
};

inline constexpr std::uint32_t kRelease = 7;
/// The first release whose revisions state it.
inline constexpr std::uint32_t kFirstStatedRelease = 6;

/// By a field's name, the `names_of` some Modbus devices.
using DevicesByField = std::map<std::string, std::set<std::string>>;
/// By a controller's name, the `places_of` some stock devices.
using DevicesByController = DevicesByField;

/// By the controller's name.
using Maps = std::map<std::string, IoMap>;

/// By the path of each folder that the description names as a program, the paths of its files.
/// All are relative to the description's folder.
using Folders = std::map<std::string, std::vector<std::string>>;

/// Where a controller that no placement names has left its retained values.
struct Remains {
  /// See Past::move.
  std::uint64_t move = 0;
  std::set<std::string> hosts;

  bool operator==(const Remains&) const = default;
};

struct Revision {
  /// Counts from 1. 0: not recorded.
  std::uint64_t number = 0;
  /// Random. Empty up to release 0.6.0.
  std::string id;
  std::string user;
  std::string time;
  /// The minor number of the release that stored it, where 4 stands for any up to 0.4.0.
  std::uint32_t release = kRelease;
  /// Those that `description` is read by. Each of `controllers` has its own in its dialect.
  Level rules = kNewestLevel;
  /// The plant's, from this revision on.
  Level level = kNewestLevel;
  /// The `origin_of` the plant that recorded it. May be empty.
  std::string origin;
  /// Its author has agreed to drop or narrow retained values.
  bool accepts_loss = false;
  /// Which ones. Nothing, if a release up to 0.4.0 recorded it.
  std::optional<Losses> losses_shown;
  /// 0 unless a rollback recorded it. Then it is the revision that completes that rollback: an
  /// older one to go back to, or else its own number.
  std::uint64_t rollback_goal = 0;
  /// That rollback undoes another. A repeat of its command must not undo it in turn.
  bool is_undo = false;
  /// 0 unless `vplc stop` recorded it. Then it is the last before it that a deploy recorded.
  std::uint64_t repeats = 0;
  /// Unless 0, the hosts have passed over that revision, which an earlier release recorded since
  /// the last `vplc deploy`. See archive/in_force.hpp.
  std::uint64_t passed_over = 0;
  /// Its seats were worked out with no knowledge of those that the hosts had before.
  bool seats_unchecked = false;
  /// The last revision that went on with the line but worked out all seats afresh, as a rebuild
  /// does. A host whose own is from before that checks what it would lose.
  std::uint64_t rebuilt_in = 0;
  /// By the id of a controller that was deleted from the file before the first deploy.
  std::map<std::uint32_t, Remains> remains;
  /// By the name of a controller that was rebuilt, brought back or held, the revision that did so.
  /// Its next run begins stopped.
  std::map<std::string, std::uint64_t> stopped_by;
  /// For each of those, its replica::Hold. Releases up to 0.6.0 gave none.
  std::map<std::string, std::uint64_t> holds;
  /// By the name of a controller. That of a removed one stays.
  std::map<std::string, Moves> moves;
  /// The devices that fields are to let go of, until a deploy has seen them do so. One that this
  /// revision still uses there is about to move. See plan/device_moves.hpp.
  DevicesByField released;
  /// The same for those that hosts drove.
  DevicesByController given_up;
  /// By the name of a controller, the last revision that left it fewer than three of its hosts. It
  /// was running then, so no state from before that ended its last run, whatever other disks say.
  std::map<std::string, std::uint64_t> reseated_in;
  /// By the name of a controller, its epoch when it was last relocated or removed. Its next run
  /// must outrank what stays on the disks of the hosts that it has left, since they may come back.
  std::map<std::string, std::uint64_t> left_in_epoch;
  /// The `identity_of` each revision before it, the latest last, as far back as is known. See
  /// ancestry.hpp.
  std::vector<std::string> ancestors;
  /// By the controller's name.
  std::map<std::string, Sources> controllers;
  /// By digest.
  std::map<std::string, std::string> texts;
  /// Nothing, if a release up to 0.7.0 recorded it, or if its programs came from the hosts.
  std::optional<Folders> folders;
  /// The digest of each TwinCAT project in those folders, by its path. Only a pull needs them, so a
  /// Share lacks their texts.
  std::map<std::string, std::string> projects;

  /// The text. Empty in format 1, whose processes go by their own files, and for a Share
  /// that has it already.
  std::string description;
  /// By the controller's name. That of a removed one stays, to find its stored values again.
  std::map<std::string, Placement> placements;
  /// Those of removed controllers, whose couplers get their places again if they return.
  Maps former_maps;

  /// `former_maps`, and each Sources::io.
  [[nodiscard]] Maps maps() const;
  [[nodiscard]] Consent consent_for(const std::string& controller) const;
  /// Reads the files that the description names for these controllers. Throws InputError.
  void take_files(const plant::Plant& plant, const std::vector<std::uint32_t>& indexes);
  /// Takes over what `other` has for that controller.
  void take(const Revision& other, const std::string& controller);
  /// The same for `folders` and `projects`.
  void take_folders(const Revision& other);
};

/// What one host needs of a revision. Of a large one, it is given no more.
struct Share {
  /// It needs the sources of these controllers, and of those that the revision seats on this host.
  std::set<std::string> controllers;
  std::string host;
  /// It needs no description or placements if this is their `layout_digest`.
  std::string layout;
};

/// What a host tells `vplc deploy` of itself.
struct Holdings {
  /// The newest revision that it can run.
  std::uint64_t revision = 0;
  /// Its `head_only`, with the last few ancestors. Release 0.8.0 gives none.
  std::optional<Revision> head;
  /// When it stored that revision, by its own clock. Empty if that is not known.
  std::string stored_at;
  /// The present by that clock. Release 0.8.0 gives none.
  std::optional<Duration> calendar;
  /// The programs that it started from files, since no revision had them.
  Revision unrecorded;
  /// The `shape_of` each controller that has a seat there.
  std::map<std::string, plant::Build> shapes;
  /// The controllers of which it has a copy that runs an older program.
  std::vector<std::string> outdated;
  /// Those of which it has a copy that does not. A learner is left out, since it may hold no scan
  /// yet, or one from long ago.
  std::vector<std::string> current;
  /// By controller, the retained values whose loss it needs consent for, to start or to change.
  std::map<std::string, std::vector<std::string>> unaccepted_losses;
  /// The `identity_of` its revision, if the archive has gone back or has one that it refuses.
  std::string ahead_with;
  /// See LeftRevisions::apart_from.
  std::set<std::string> left;
  /// Archive::probes.
  std::set<std::string> probes;
  /// The names of all hosts of its plant.
  std::set<std::string> hosts;
  /// The largest image among the programs that it is to run.
  std::size_t image_bytes = 0;
  /// See host::Host::unseated.
  std::map<std::uint32_t, std::uint64_t> unseated;
};

/// A file's name may be in any encoding, and a revision takes only one.
std::string as_utf8(const std::string& name);

/// A digest of the plant's name, and of that of its description's file.
std::string origin_of(const plant::Plant& plant);

/// What a controller's hosts must agree on: a digest for each aspect, by that aspect's name. It is
/// empty for one that this process cannot know.
plant::Build shape_of(const plant::Plant& plant, const plant::Controller& controller);

/// Makes the controllers that the revision has name its sources, which it writes under `folder`.
void apply(const Revision& revision, const std::filesystem::path& folder,
           std::span<plant::Controller> controllers);
/// For those who start no controller, so that its new meanings need no deploy.
void apply_as_approved(const Revision& revision, const std::filesystem::path& folder,
                       std::span<plant::Controller> controllers);
/// Compiles what the revision has for these controllers. The result is by name.
std::map<std::string, plant::Loaded> compile(const plant::Plant& plant, const Revision& revision,
                                             const std::vector<std::uint32_t>& indexes,
                                             const std::filesystem::path& folder);
/// The same without the initial images, which take far longer in a large plant.
std::map<std::string, std::shared_ptr<const st::Program>> compile_programs(
    const plant::Plant& plant, const Revision& revision, const std::vector<std::uint32_t>& indexes,
    const std::filesystem::path& folder);

/// The same, but it leaves out each that is refused, as one that an earlier release stored may be.
std::map<std::string, std::shared_ptr<const st::Program>> compile_accepted(
    const plant::Plant& plant, const Revision& revision, const std::vector<std::uint32_t>& indexes,
    const std::filesystem::path& folder, std::set<std::string>* refusals = nullptr);

std::string encode(const Revision& revision);
std::string encode(const Holdings& holdings);
/// Each throws std::runtime_error.
Revision decode_revision(std::string_view text, const std::optional<Share>& share = {});
Holdings decode_holdings(std::string_view text);

}  // namespace vplc::deploy
