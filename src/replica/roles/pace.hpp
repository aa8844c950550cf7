// How a running controller goes from one period to another. spec/periods has the model.
//
// The scan that changes the edition still belongs to the old period: it is due by that, and moves
// the program's time on by that. The next is due one new period later.
//  - A longer period begins only once the couplers wait for it. See Notifier::await_period.
//  - After a shorter one has begun, watchdogs and leases go on allowing for the longer, by
//    Ledger::former_period_us, until every lease of that length has ended.
//  - The primary marks the first scan in which it knows that they have. A copy that takes it waits
//    for none, even if it has missed the change.
#pragma once

#include "replica/roles/copy.hpp"

namespace vplc::replica {

/// For the primary, at the end of a scan that began at that time. Its period began at `beat`.
void change_pace(Copy& copy, Instant beat, Instant began);

/// For Ledger::former_period_us of a run that begins with the seat's newest edition. A primary of
/// the last run may be out of reach, with a lease by another. It is 0 if the `saved` state shows
/// that all such leases had ended. `ended_in_order`: no scan has followed that state.
std::uint32_t former_period_at_start(const Context& context, const Ledger& saved,
                                     bool ended_in_order);

}  // namespace vplc::replica
