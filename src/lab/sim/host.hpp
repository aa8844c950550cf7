// A simulated server: a clock, a link, a disk, and a Worker for each lane that it uses.
#pragma once

#include <set>

#include "host/standing.hpp"
#include "lab/sim/disk.hpp"
#include "lab/sim/surroundings.hpp"
#include "replica/lane.hpp"

namespace vplc::sim {

/// A client's request, and what to do with the answer. A host that crashes never answers.
struct Call {
  std::uint32_t controller = 0;
  std::function<void(replica::Request&)> prepare;
  Duration patience{};
  std::function<void(replica::Outcome, const replica::Request&)> answered;
};

/// The programs of the two newest revisions, which are the same for all controllers.
struct Revisions {
  plant::Loaded newest;
  plant::Loaded previous;
  /// How many couplers the newest one's maps have.
  std::size_t couplers = 0;
  /// The newest one's. With 0, no host can tell that it is behind.
  std::uint64_t number = 0;
  /// As replica::Provenance::stopped_by, for every controller.
  std::uint64_t stopped_by = 0;
};

/// As in deploy::Revision.
struct LayoutRevision {
  std::uint64_t number = 0;
  std::map<std::string, std::uint64_t> reseated_in;
  std::map<std::string, std::uint64_t> left_in_epoch;
  std::map<std::string, std::uint64_t> holds;
  Level level = Level::k0_7;
};

class Worker;

/// Controllers are named by their index in the plant.
class Host {
 public:
  Host(const Surroundings& surroundings, std::uint32_t index, Layout layout, std::uint64_t seed);
  ~Host();

  /// Does nothing if it is up.
  void start();
  /// Stops dead, and tells nobody.
  void crash();
  /// Writes out what is waiting for the disk, then ends.
  void stop();
  void freeze(Duration length);
  /// These two strike in the middle of a lane's work, once the host has sent that many more
  /// datagrams.
  void crash_after(std::uint32_t datagrams) { strike_ = {datagrams, kForever}; }
  void freeze_after(std::uint32_t datagrams, Duration length) { strike_ = {datagrams, length}; }
  [[nodiscard]] bool awaits_strike() const { return strike_.has_value(); }
  /// Every wake-up is up to this much later than usual.
  void set_sluggishness(Duration delay) { sluggishness_ = delay; }
  /// All its work takes this many times as long.
  void set_slowdown(double factor) { slowdown_ = factor; }
  /// Its calendar then shows so much less than the true time.
  void set_calendar_back(Duration by) { calendar_behind_ = by; }
  [[nodiscard]] const Clock& clock() const { return clock_; }
  void set_drift(double drift) { clock_.set_drift(around_.timeline.now(), drift); }
  /// From its next start on, it acts as a release that can follow no later level.
  void set_release(Level newest) { newest_level_ = newest; }
  /// Ends whatever makes it slow, and calls off a strike.
  void mend();
  /// In the copy's program image. Null if there is no copy.
  std::uint8_t* byte_at(std::uint32_t controller, std::size_t offset);
  /// Flips one bit of that byte.
  void damage(std::uint32_t controller, std::size_t offset);

  void set_presence(replica::Presence presence);
  void submit(Call call);
  /// Gives its seats these programs, now if it is up, and at every later start.
  void install(const Revisions& revisions);
  /// The same for its seats.
  void adopt(Layout layout);
  /// Names the revision that its next layout is from.
  void hear_of(LayoutRevision revision);

  [[nodiscard]] const Layout& layout() const { return layout_; }
  [[nodiscard]] bool draining() const { return draining_; }
  [[nodiscard]] bool up() const { return up_; }
  [[nodiscard]] bool responsive() const { return up_ && around_.timeline.now() >= frozen_until_; }
  [[nodiscard]] bool vacated() const;
  /// Its lanes have taken all that they were given.
  [[nodiscard]] bool caught_up() const;
  /// Vacant if the host is down, or has no seat.
  [[nodiscard]] replica::SeatStatus status(std::uint32_t controller) const;
  /// Since it last started.
  [[nodiscard]] std::uint64_t datagrams_sent() const;
  [[nodiscard]] const Node& node() const { return node_; }
  [[nodiscard]] Disk& disk() { return disk_; }

 private:
  friend class Worker;

  struct Strike {
    std::uint32_t datagrams;
    /// For ever: a crash.
    Duration length;
  };

  [[nodiscard]] Worker* worker_for(std::uint32_t controller) const;
  void note(std::string_view event) const;

  Surroundings around_;
  std::uint32_t index_;
  Layout layout_;
  LayoutRevision layout_revision_;
  Random random_;
  Clock clock_;
  Node node_;
  Disk disk_;
  bool up_ = false;
  bool draining_ = false;
  /// Counts crashes, which cancel whatever was under way.
  std::uint32_t incarnation_ = 0;
  Duration frozen_until_{};
  Duration sluggishness_{};
  double slowdown_ = 1;
  Level newest_level_ = kNewestLevel;
  Duration calendar_behind_{};
  std::optional<Strike> strike_;
  std::optional<Revisions> revisions_;
  /// Made anew at each start. It hears of revisions only from the states of its own copies.
  std::unique_ptr<host::Standing> standing_;
  /// By lane.
  std::map<std::uint32_t, std::unique_ptr<Worker>> workers_;
};

}  // namespace vplc::sim
