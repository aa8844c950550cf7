// One controller in a host's flight recorder: its reel, and the causes for which to keep it.
#pragma once

#include "capture/allowance.hpp"
#include "capture/condition.hpp"
#include "capture/reel.hpp"

namespace vplc::capture {

class Track {
 public:
  /// Of each cause, it keeps so many in a row, and then one in each tenth of the refill.
  static constexpr int kCapturesAtOnce = 10;
  static constexpr Duration kRefill = std::chrono::minutes(10);

  /// What `review` has found.
  struct News {
    std::vector<Film> films;
    /// Conditions that have turned true in a released scan.
    std::vector<Met> met;
  };

  /// Call it first.
  void name(std::string controller, Duration period);
  /// Scans of that edition may come, for as long as somebody else holds the program.
  void learn(std::uint64_t edition, const std::shared_ptr<const st::Program>& program,
             bool as_newest);
  /// False if it has lost track, and takes no more until a whole scan.
  bool add(const replica::TapedScan& scan, const Frame& frame);
  /// Drops all that it has of scans, and takes no more until a whole one.
  void give_up();
  void set_conditions(const std::string& text);
  /// Cuts the captures that are complete, or with `ending` all, and then lets old scans go.
  void review(Instant now, bool ending, News& news);

  /// The last scans, up to that one.
  [[nodiscard]] Film cut(Cause cause, Cycle last) const;
  /// The id under which its last fault, or a trip that came after that scan, is kept. May be empty.
  std::string link(Cause cause, Cycle since);
  /// A capture that stands for the id with that cycle is waiting for scans that are coming.
  [[nodiscard]] bool is_recording(Cycle cycle) const;
  /// Those of the program that runs, or would.
  [[nodiscard]] std::shared_ptr<const Names> names() const;
  [[nodiscard]] bool has_scans() const { return names_ != nullptr; }

  [[nodiscard]] const std::string& controller() const { return blank_.controller; }
  [[nodiscard]] Duration period() const { return blank_.period; }
  [[nodiscard]] Reel& reel() { return reel_; }

 private:
  /// A capture whose last scan has not been released yet.
  struct Mark {
    Label label;
    /// What there is of it has been kept, since scans have stopped coming.
    bool is_cut = false;
  };
  /// What it knows of one cause.
  struct Seen {
    /// When it last came, and the capture that has that, or 0.
    Cycle cycle = 0;
    Cycle kept_as = 0;
    /// The last scan of that capture.
    Cycle kept_until = 0;
    Allowance allowance{kCapturesAtOnce, kRefill};
  };

  [[nodiscard]] std::shared_ptr<const st::Program> program_of(std::uint64_t edition) const;
  [[nodiscard]] Label label_for(Cause cause, Cycle cycle) const;
  /// Begins a capture, unless one has that scan already or the allowance is spent.
  void notice(Cause cause, Cycle cycle, const std::string& detail = {});
  void notice_condition(Cycle cycle, const std::string& text);
  /// Tells of the conditions whose scans are released, and names each in its capture.
  void tell_conditions(News& news);
  /// Returns whether it is done with.
  bool review(Mark& mark, bool is_quiet, News& news);
  /// Forgets what it saw in scans that the reel has dropped.
  void rewind();
  void begin_watch();
  Seen& seen(Cause cause) { return seen_.at(static_cast<std::size_t>(cause)); }

  Label blank_;
  /// An edition that is deployed again is compiled again, and either program may go first.
  std::multimap<std::uint64_t, std::weak_ptr<const st::Program>> programs_;
  std::weak_ptr<const st::Program> newest_program_;
  Reel reel_;
  bool awaits_whole_ = false;
  /// Of the newest scan. The names are null while it has none.
  std::uint64_t edition_ = 0;
  std::shared_ptr<const Names> names_;
  Instant at_;
  Duration time_{};

  std::string conditions_;
  std::optional<Watch> watch_;
  /// For each condition that was met, the last scan that its event stands for.
  std::map<std::string, Cycle> told_until_;
  std::array<Seen, static_cast<std::size_t>(Cause::request)> seen_;
  std::vector<Mark> marks_;
  std::vector<Met> untold_;
};

}  // namespace vplc::capture
