#include "replica/tape/taping.hpp"

#include "replica/roles/copy.hpp"
#include "replica/tape/tape.hpp"

namespace vplc::replica {

void Taping::annotate(Copy& copy, bool follows_secure) {
  if (copy.context.services.config.tape == nullptr) return;
  const Activity& activity = copy.context.activity;
  const Ledger& ledger = copy.ledger();
  const Cycle cycle = copy.held.cycle + 1;
  copy.image.set(ledger.follows_doubt, follows_secure ? 0 : 1);
  if (std::exchange(trips_, activity.trips) != activity.trips)
    copy.image.set(ledger.tripped_in, cycle);
  if (std::exchange(faults_, activity.faults) != activity.faults)
    copy.image.set(ledger.faulted_in, cycle);
}

void Taping::record(const Copy& copy, ByteView changes, ScanId from, Instant at) {
  Tape* const tape = copy.context.services.config.tape;
  if (tape == nullptr) return;
  const Ledger& ledger = copy.ledger();
  // A standby may get the state that a run begins from. That is no scan, but has the cycle of one.
  if (copy.held.cycle == ledger.run_from) return;
  if (const auto count = tape->beginnings(); std::exchange(beginnings_, count) != count)
    taped_ = taped_from_ = {};
  // Most takeovers undo a scan, and a whole state for each would flood the tape in a storm.
  const bool undoes = from && from == taped_from_;
  // So it is for a new copy, and after the tape was full.
  const bool whole = !undoes && (!from || from != taped_);
  const TapedScan scan{.controller = copy.context.spec.id,
                       .whole = whole,
                       .undoes = undoes,
                       .follows_secure = ledger.follows_doubt == 0,
                       .scan = copy.held,
                       .at = at,
                       .edition = ledger.edition,
                       .tripped_in = ledger.tripped_in,
                       .faulted_in = ledger.faulted_in};
  if (!tape->append(scan, whole ? copy.image.state() : changes)) return;
  taped_ = copy.held;
  taped_from_ = whole || from.cycle + 1 != taped_.cycle ? ScanId() : from;
}

}  // namespace vplc::replica
