// Keeps one host at the newest revision. It gives the host that revision's seats, and supplies them
// with the programs of the two newest, which are the only ones that a controller can be running. It
// never changes the program that runs.
#pragma once

#include <mutex>
#include <thread>

#include "deploy/agent/last_start.hpp"
#include "deploy/agent/left_revisions.hpp"
#include "deploy/agent/map_poll.hpp"
#include "deploy/agent/name_finder.hpp"
#include "deploy/agent/own_description.hpp"
#include "deploy/agent/share.hpp"
#include "deploy/archive/archive.hpp"
#include "deploy/archive/signs.hpp"
#include "deploy/heal/noticeboard.hpp"
#include "deploy/rollout/shipping.hpp"
#include "host/host.hpp"

namespace vplc::deploy {

/// What a controller should run.
struct Target {
  plant::Loaded loaded;
  Consent consent;
  /// What `loaded` was made from.
  Sources sources;
  Duration period{};
  plant::ChangeDetection changes{};
  std::vector<st::InputEvents> input_events;
  /// The id of `loaded`.
  std::uint64_t edition = 0;
};

/// A controller whose primary is here, and does not run the newest revision's program.
struct Laggard {
  std::string name;
  /// The one that it should run.
  std::uint64_t edition = 0;
};

/// A deploy that has not called a host for this long is taken to have ended.
inline constexpr Duration kAttendance = std::chrono::seconds(10);

/// Thread-safe. A revision is on the host's own disk before any seat is given its programs, so a
/// host can restart without the archive.
class Installer {
 public:
  /// An empty folder stands for what `own` names. `accept_loss` lets it take seats that leave
  /// stored values behind. Throws InputError if the plant in effect has no such host or would do
  /// that, or ArchiveDown if the plant in effect cannot be had yet, or if its own name has no
  /// address.
  Installer(OwnDescription own, std::string host_name, const std::filesystem::path& data_folder,
            const std::filesystem::path& revisions_folder, bool accept_loss);

  /// Its share of the newest that has this host, with programs that name the revision's sources.
  [[nodiscard]] std::shared_ptr<const plant::Plant> plant() const;
  /// The same with every controller. That of a large plant takes memory for a while.
  [[nodiscard]] std::shared_ptr<const plant::Plant> whole_plant() const {
    return whole_.of(plant(), [this](plant::Plant& whole) { amend(notices_.amendments(), whole); });
  }
  /// Whether it is what one of those two gives.
  [[nodiscard]] bool is_in_effect(const plant::Plant& some) const {
    return &some == plant().get() || whole_.keeps(some, *plant());
  }
  /// The description that it was started from, if no revision has replaced it.
  [[nodiscard]] std::optional<std::string> own_description() const;
  /// The same, with where this host finds the keys and the revisions. It has no controllers.
  [[nodiscard]] OwnDescription own() const { return {own_description().value_or(""), local_}; }
  /// Its revision in base64. Empty if it has none, or one that is too large for an answer.
  [[nodiscard]] std::string revision_for_commands() const;
  /// The digest of its description, or nothing.
  [[nodiscard]] std::string description_id() const;
  /// The newest revision does not have this host.
  [[nodiscard]] bool dismissed() const { return dismissed_; }
  [[nodiscard]] host::Host& host() const { return *host_; }

  /// Call once, with a host made from that plant. It follows the archive until the result ends.
  /// A drill's data folder is not remembered.
  [[nodiscard]] std::jthread follow(host::Host& host, bool is_drilled = false);

  /// Call once the API serves, so that any later deploy reaches this host. Takes up what was
  /// recorded while the host was loading its programs, and then lets it start runs.
  void release_starts();

  /// Throws if the host cannot get or compile that revision, or if there is a newer one.
  void reach(std::uint64_t number);
  /// Copies the machine code of its programs to its own disk, where that lacks it.
  void keep_code();
  /// Records a revision for the holder of a named token, and copies it to its own disk at once.
  void record(const Submission& submission);
  /// Reaches the revision first. Nothing if it does not have the controller.
  std::optional<Target> target(std::uint64_t number, const std::string& controller);
  /// For a deploy that `is_being_prepared`, it does not look for losses which that has looked for.
  [[nodiscard]] Holdings holdings(bool is_being_prepared) const;

  /// Gives the host the seats that the amendments on its noticeboard leave it. It needs no archive,
  /// and gets what it lacks of a program from the controller's other hosts. Throws if it cannot.
  void take_up_amendments();

  // The rest never wait for the archive.

  [[nodiscard]] Noticeboard& notices() { return notices_; }
  /// The signed machine code with that id, if its own disk has that.
  [[nodiscard]] std::string parcel(const std::string& id) const;

  /// The later revision that the plant runs and this host lacks, or 0. While there is one, the host
  /// follows, but changes and starts no program, and `plant` may be out of date.
  [[nodiscard]] std::uint64_t missed_revision() const { return host_->standing().missed(); }
  /// Its disk does not take the newest revision, or that one's programs.
  [[nodiscard]] bool is_refused_by_disk() const { return is_refused_by_disk_; }
  /// It goes by the description of the running hosts, since this machine's differs from that.
  [[nodiscard]] bool ignores_its_file() const { return borrowed_ && !description_id().empty(); }
  /// See own_description.hpp. As of its start.
  [[nodiscard]] const std::string& unheeded_data() const { return unheeded_data_; }
  /// It runs from a file that exposes other tags than those of other hosts, so it must serve none.
  [[nodiscard]] bool has_odd_map() const {
    return map_poll_.is_outvoted() && !description_id().empty();
  }
  /// The controllers whose seats it has left, since it lacks their programs.
  [[nodiscard]] std::vector<std::string> left_seats() const;
  /// For host::Options::stopped_by.
  [[nodiscard]] const auto& first_stops() const { return first_stops_; }
  /// By name, the controllers that do not start since their programs are refused, with the cause.
  [[nodiscard]] std::map<std::string, std::string> refusals() const;
  [[nodiscard]] std::vector<Laggard> laggards() const;
  [[nodiscard]] Signs signs() const;
  /// By name, the controllers that do not start for want of consent. See host::Host.
  [[nodiscard]] std::map<std::string, std::vector<std::string>> unaccepted_losses() const;
  /// It has refused a change whose losses the deploy did not show, as that of an earlier release
  /// may not. So its holdings name them, for the next deploy.
  void note_lack_of_consent() { lacked_consent_in_ = number_.load(); }
  /// A deploy is at work, and changes the controllers in an order of its own.
  void note_attendance() { attended_until_ = Instant::clock::now() + kAttendance; }
  [[nodiscard]] bool attended() const { return Instant::clock::now() < attended_until_.load(); }
  [[nodiscard]] std::uint64_t number() const { return number_; }
  /// As in client::HostReport.
  [[nodiscard]] std::string revision_id() const;
  /// It started with a revision that it had not had before.
  [[nodiscard]] bool began_with_news() const { return began_with_news_; }

  struct Stamp {
    std::uint64_t number = 0;
    std::string user;
    std::string time;
  };
  /// Of the last revision that it has taken up since it started.
  [[nodiscard]] Stamp stamp() const;
  /// Why the last look at the archive failed. Empty if it did not.
  [[nodiscard]] std::string trouble() const;
  /// The same, or else that a revision which was recorded since the last deploy does not count.
  [[nodiscard]] std::string alarm() const;
  /// A field of an earlier release would follow a revision that this host has passed over. See
  /// archive/in_force.hpp.
  [[nodiscard]] bool differs_from_old_fields() const;
  /// Its place in the description.
  [[nodiscard]] std::uint32_t own_index() const { return plant()->host_index(host_name_); }

 private:
  /// As it was before this host left it.
  struct LeftSeat {
    plant::Build shape;
    Placement placement;
  };

  /// What it needs of any revision, given the one that it has.
  [[nodiscard]] Share share() const;
  [[nodiscard]] std::shared_ptr<const plant::Plant> narrowed(
      const std::shared_ptr<const plant::Plant>& whole,
      const std::map<std::string, LeftSeat>& left) const;
  /// Copies the archive's two newest revisions to the host's disk. Gives the newest, if that is
  /// new.
  std::optional<Revision> fetch();
  /// A revision is kept only after this, so that the host can start from its newest on a full disk.
  void unpack_sources(const Revision& revision) const;
  /// An archive that was emptied or put back gives a number out again. This drops the host's copies
  /// then, and throws if the archive's revision would leave stored values behind.
  void drop_copies_if_replaced(std::uint64_t newest);
  /// The same throw, for the host's revision `had` and the archive's `newest`.
  void require_fit_replacement(std::uint64_t had, std::uint64_t newest) const;
  /// `newest`, unless that lowers the level: see in_force.hpp. Throws if that leaves nothing after
  /// `had`.
  std::uint64_t last_to_follow(std::uint64_t newest, std::uint64_t had);
  /// From the host's own disk, where a damaged copy is replaced. Throws ArchiveDown if it cannot
  /// be.
  Revision kept_copy(std::uint64_t number);
  /// For a revision with no description: reads its own by the rules that the plant goes by.
  void take_rules(const Revision& revision);
  /// Before the first deploy, takes the description that running hosts go by.
  void join_running_plant();
  /// Takes their programs too, where the files differ or have gone with the edit. Throws
  /// ArchiveDown if this host has the only seat of one, and has not even a copy from its last
  /// start.
  void borrow_programs(const Revision& revision);
  /// Takes this host out of the seats whose programs are to be had nowhere, which must not cost the
  /// other controllers their copies here.
  [[nodiscard]] std::map<std::string, LeftSeat> leave_seats(
      const Revision& revision, std::shared_ptr<const plant::Plant>& plant) const;
  /// Takes those seats whose programs a running host gives by now.
  void return_to_seats();
  /// Throws InputError if stored values would be left behind with nobody's consent.
  void require_values_kept(const Revision& revision, const plant::Plant& next) const;
  [[nodiscard]] Revision head() const;
  [[nodiscard]] std::map<std::string, std::uint64_t> holds_under(const Revision& revision) const;
  /// Lets new seats start runs, once `release_starts` has been called.
  void release_seats();
  /// An archive that has gone back may have given a field its former devices. So controllers with
  /// devices start only once each such field has seen the sign of that, or has let go for want of
  /// word.
  void await_outdated_fields();
  /// Catches up, or else finds out whether other hosts are ahead.
  void look();
  void find_out_if_behind();
  void hear_peers();
  /// See acceptance.hpp.
  void accept_for_fields(std::uint64_t number);
  /// See `note_host`.
  void note_that_it_runs();
  void catch_up();
  /// Gives the lanes the addresses of hosts and segments whose names had none, and of hosts that
  /// have moved.
  void find_names();
  void take_up(const Revision& revision, bool with_predecessor);
  /// Deletes the copies of all but the two newest revisions, and the sources and code that only
  /// they had.
  void discard_older(std::uint64_t newest);
  /// The plant as this host is to run it. Nothing if it is not in it.
  [[nodiscard]] std::shared_ptr<const plant::Plant> plant_for(const Revision& revision) const;
  [[nodiscard]] std::vector<std::uint32_t> seated_in(const plant::Plant& plant) const;
  void reshape(const Revision& revision);
  /// Takes other seats under the revision that it has.
  void reseat();
  /// For a host that cannot take a seat of that plant, but must still find the other hosts' seats.
  void follow_without_new_seats(const std::shared_ptr<plant::Plant>& next);
  /// Before the first deploy: gives the controllers that it gains the programs that they run.
  void borrow_gained_programs(const Revision& revision, plant::Plant& next);
  /// As st::CodeSource.
  [[nodiscard]] std::optional<std::string> find_code(const std::string& id) const;
  /// Whether a controller that has a stand-in must keep that under this revision.
  [[nodiscard]] bool stays_refused(const Revision& revision, std::uint32_t index) const;
  /// Compiles only what differs from `targets_`.
  [[nodiscard]] std::map<std::string, Target> targets_in(const Revision& revision) const;
  void install(const Revision& revision, bool newest);
  /// The newest revision was compared with the one before, so consent given there still counts.
  [[nodiscard]] Consent consent_for(const std::string& controller) const;
  /// Lets those controllers start whose stored states lose no more than was agreed to.
  void pass_on_consent();
  /// What the change of a running controller may lose, beyond what a revision accepts.
  [[nodiscard]] std::vector<std::string> unaccepted_risks(const std::string& controller,
                                                          bool is_being_prepared) const;
  void let_go_of_older_programs();
  [[nodiscard]] std::set<std::string> code_in_use() const;
  /// Makes a failure the `trouble`.
  void attempt(const std::function<void()>& action);

  std::string host_name_;
  /// Only for the constructor, which leaves it packed.
  std::string own_description_;
  /// Both are guarded by `mutex_`, and emptied by the first revision that has a description.
  std::string packed_description_;
  std::string description_id_;
  /// From `leave_seats`, and changed under both mutexes. They are reported, or
  /// it would seem that this host has another description.
  std::map<std::string, LeftSeat> untaken_seats_;
  plant::Plant local_;
  std::filesystem::path data_folder_;
  std::filesystem::path folder_;
  std::unique_ptr<Archive> archive_;
  std::unique_ptr<Archive> kept_;
  LeftRevisions left_{data_folder_};
  mutable Noticeboard notices_{data_folder_};
  CodeReceiver receiver_{local_, *archive_, *kept_};
  /// Changed under both mutexes.
  Revision unrecorded_;
  host::Host* host_ = nullptr;
  bool accept_loss_;
  /// No option overrides the description's data folder.
  bool has_described_data_;
  std::string unheeded_data_;
  bool began_without_archive_ = false;
  bool began_with_news_ = false;
  bool borrowed_ = false;
  mutable WholePlant whole_;
  MapPoll map_poll_;
  /// Only for `find_names`.
  NameFinder names_;
  /// Only for `take_up_amendments`: the Noticeboard::stamp that it has got to.
  std::uint64_t amended_to_ = notices_.stamp();
  /// The same for `follow_without_new_seats`.
  std::uint64_t followed_to_ = 0;
  std::atomic<Instant> attended_until_ = Instant::min();

  /// Held while it fetches and compiles.
  std::mutex work_mutex_;
  bool awaits_fields_ = false;
  bool has_noted_run_ = false;
  /// The revision that it last accepted. The archive may lose that, as when it is restored.
  std::uint64_t accepted_ = 0;
  Instant accept_again_at_;
  Instant fields_know_at_ = kNever;
  std::atomic<bool> starts_released_ = false;
  std::atomic<std::uint64_t> number_ = 0;
  /// The revision of the last `note_lack_of_consent`.
  std::atomic<std::uint64_t> lacked_consent_in_ = 0;
  /// False if the host started from a revision, and its seats have yet to be offered that.
  std::atomic<bool> supplied_ = true;
  /// The host's copies have been compared with the archive, since that last failed.
  std::atomic<bool> compared_ = false;
  std::atomic<bool> archive_is_behind_ = false;
  std::atomic<bool> passes_over_ = false;
  /// See WordOfPeers.
  std::atomic<bool> peer_has_left_own_ = false;
  std::map<std::uint32_t, std::uint64_t> first_stops_;
  /// Those of a revision that it refuses, since that repeats older programs or lowers the level.
  std::map<std::string, std::uint64_t> stray_holds_;
  /// A sound revision that the host's disk did not take.
  std::atomic<std::uint64_t> uncopied_ = 0;
  std::atomic<bool> is_refused_by_disk_ = false;
  /// Neither the archive nor any peer has said yet which revision the plant runs.
  std::atomic<bool> awaits_word_ = false;
  std::atomic<bool> dismissed_ = false;
  /// Of the description and placements that the host has been given.
  std::string layout_;
  /// For the digest of each source text, the newest revision that has it.
  std::map<std::string, std::uint64_t> last_uses_;

  mutable std::mutex mutex_;
  std::shared_ptr<const plant::Plant> plant_;
  /// Changed only with both mutexes held, so either will do to read it.
  std::map<std::string, Target> targets_;
  /// The same, for the revision before.
  std::map<std::string, Target> earlier_targets_;
  /// Changed under both mutexes.
  std::map<std::string, std::string> refusals_;
  std::string trouble_;
  Stamp stamp_;
  /// The `head_only` of the revision that it runs.
  Revision head_;
};

}  // namespace vplc::deploy
