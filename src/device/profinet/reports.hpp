#pragma once

#include "device/profinet/alarms.hpp"
#include "device/profinet/caller.hpp"
#include "device/profinet/port.hpp"

namespace vplc::profinet {

/// Answers one connection's alarms, and keeps up with the station's diagnoses.
class Reports {
 public:
  Reports(const ProfinetStation& station, std::uint32_t ip) : station_(station), ip_(ip) {}

  /// It reads no diagnoses before one of these two.
  void inherit(bool may_have_diagnoses) {
    may_read_ = true;
    is_outdated_ = may_have_diagnoses;
  }
  /// Keeps the start-up's caller for some seconds, and makes its own calls with that.
  void adopt(Caller caller, Instant now);
  /// False if it is no news, or if the history has had enough of them for now.
  bool take(Alarm alarm, Instant now);
  /// As the cyclic frames say.
  void note_problem(bool has_problem) {
    is_outdated_ = std::exchange(has_problem_, has_problem) != has_problem || is_outdated_;
  }
  void await(device::Waits& waits) const;
  /// Whether `diagnoses` is new.
  bool step(device::Waits& waits, const Port& port, Instant lease, Instant now);

  /// Empty if there is none.
  [[nodiscard]] const std::string& diagnoses() const { return diagnoses_; }
  [[nodiscard]] bool may_have_diagnoses() const {
    return is_outdated_ || is_reading() || !diagnoses_.empty();
  }

 private:
  /// An answer that the station has not yet had.
  struct Owed {
    Alarm alarm;
    Instant send_at = kNever;
    int tries = 0;
  };

  [[nodiscard]] bool is_reading() const { return caller_ && caller_->is_calling(); }
  /// Gives the diagnoses once a read has ended.
  std::optional<std::string> read_diagnoses(device::Waits& waits, Instant lease, Instant now);

  const ProfinetStation& station_;
  std::uint32_t ip_;
  /// By urgency.
  std::array<Owed, 2> owed_;
  Instant logged_until_;
  bool has_problem_ = false;
  bool may_read_ = false;
  bool is_outdated_ = false;
  std::optional<Caller> caller_;
  Instant keeps_caller_until_;
  Instant read_from_;
  /// As last read, and as shown. While reads fail, the second may say that there are others.
  std::string last_read_;
  std::string diagnoses_;
  /// An alarm has told of a diagnosis since the last read.
  bool has_unread_ = false;
  /// It doubles while reads fail.
  Duration pause_{};
};

}  // namespace vplc::profinet
