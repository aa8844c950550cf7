// What a copy knows of its partner while the third of three seats is away and no coupler answers.
// If that partner restarts, no coupler and no majority can show that it has forgotten no resume.
// But it could have made one only with the third seat, which had gone before it and has not been
// heard since. So this seat vouches for it, if its disk is as it was when it left.
// That relies on what docs/faults.md assumes of a disk that is put back beside a silent host.
#pragma once

#include "replica/context.hpp"

namespace vplc::replica {

class LastPair {
 public:
  explicit LastPair(const Context& context) : context_(context) {}

  /// A record or an acknowledgement has come from that seat, while this one is current.
  void hear(SeatIndex partner, const Roster& roster, Cycle held) {
    if (std::popcount(context_.all_seats()) == 3) note(partner, roster, held);
  }
  void on_report(const wire::Report& report, bool is_kin);
  [[nodiscard]] bool vouches_for(SeatIndex seat) const {
    return seat == partner_ && disk_ == Disk::as_it_was;
  }

 private:
  enum class Disk : std::uint8_t { unseen, as_it_was, changed };

  void note(SeatIndex partner, const Roster& roster, Cycle held);
  void forget();

  const Context& context_;
  /// The seats that have said that they are not current.
  std::uint64_t doubted_ = 0;
  /// Since when the third seat is away.
  Instant alone_since_ = kNever;
  /// Once it has long outlasted the third: the partner, and the last cycle that both had.
  SeatIndex partner_ = wire::kNoSeat;
  Cycle parted_in_ = 0;
  Disk disk_ = Disk::unseen;
};

}  // namespace vplc::replica
