// Turns the differences between two looks at a host's seats into events. A lane only counts, so
// a storm costs it nothing. Only a controller's primary records, so nothing is recorded twice.
#pragma once

#include "capture/label.hpp"
#include "history/history.hpp"
#include "replica/status.hpp"

namespace vplc::history {

/// Of whether a controller runs.
std::string run_topic(const plant::Controller& controller);
/// Of whether a `lost` has yet to be answered. The run's topic cannot tell, since a later state may
/// be there before the loss arrives.
std::string loss_topic(const plant::Controller& controller);
std::string trip_topic(const plant::Controller& controller);
/// By the clock of the host that saw it, or 0. The topic's own time never goes back.
Time last_trip(const Log& log, const plant::Controller& controller);
/// As plant::vital_rack, by the word of the primary alone.
std::optional<std::string> vital_rack(const plant::Plant& plant,
                                      const plant::Controller& controller,
                                      const replica::SeatStatus& primary);

/// One controller, as one of its hosts sees it.
class SeatWatch {
 public:
  /// A state must last this long, and three periods, to be recorded.
  static constexpr Duration kSettling = std::chrono::milliseconds(250);

  struct Look {
    const plant::Plant& plant;
    const plant::Controller& controller;
    const replica::SeatStatus& seat;
    Time time;
    Instant now;
    /// The couplers that its program drives.
    CouplerSet driven;
    /// Gives the `message` and `revision` of its fault.
    std::function<Event()> describe_fault;
    /// The senders whose links to it are not valid.
    std::vector<std::string> silent_links;
    /// As capture::Recorder::link.
    std::function<std::string(capture::Cause, wire::Cycle since)> capture_of = [](auto...) {
      return "";
    };
  };

  void update(History& history, const Look& look);

 private:
  /// Gives each value once, when it has lasted.
  template <typename Value>
  class Settled {
   public:
    /// When the value began, if it has just settled. If it had settled before, this gives `again`.
    std::optional<Time> update(const Value& value, const Look& look, Duration settling,
                               std::optional<Time> again = {}) {
      if (value != value_) {
        value_ = value;
        time_ = look.time;
        due_ = look.now + settling;
      }
      if (look.now < due_) return due_ == kNever ? again : std::nullopt;
      due_ = kNever;
      return time_;
    }

   private:
    std::optional<Value> value_;
    Time time_{};
    Instant due_;
  };
  struct States {
    Settled<std::string> run;
    /// All that the history says of the controller, and when to read that next.
    Settled<std::string> told;
    Instant read_at = Instant::min();
    Settled<bool> degraded;
    Settled<std::string> rack;
    Settled<CouplerSet> silent;
    Settled<CouplerSet> locked;
    Settled<std::vector<std::string>> links;
  };

  /// Gives a time whenever the history has changed and then rested. All states are then recorded
  /// again, which replaces the word of a deposed primary or of a host beyond a cut.
  std::optional<Time> review(const History& history, const Look& look, Duration settling);
  void record_counts(History& history, const Look& look);
  void record_new_faults(History& history, const Look& look);
  void record_run(History& history, const Look& look, Duration settling, std::optional<Time> again);
  void record_rack(History& history, const Look& look, Duration settling,
                   std::optional<Time> again);

  replica::Activity activity_;
  wire::Epoch started_{};
  wire::Cycle cycle_ = 0;
  /// Any fault that the seat has now is in the history, or is from before its start.
  bool fault_is_old_ = false;
  States states_;
};

}  // namespace vplc::history
