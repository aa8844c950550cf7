// How a primary makes presses. All that it knows of them is in the ledger's PressList, so a
// successor goes on where it left off.
//
// - In each view of the buttons, a press is held until every task that may use its button has had
//   a whole run with it. It then rests until each has had one without, and only then can that
//   button be pressed again there. No view waits for another.
// - A stop is always taken at once, and owed until its button can be pressed. It outlasts a halt,
//   a change of program and a restart.
// - Any other press is taken only while the list is empty, so that its write's other values stay
//   with it. A stop or a halt ends it.
//
// See journal/one-order-of-commands.md.
#pragma once

#include "replica/calls/button_views.hpp"
#include "replica/calls/press_marks.hpp"

namespace vplc::replica {

bool presses_only_stops(const Request& request);

/// False for nearly every scan, which then needs none of the functions below unless it has a write.
inline bool may_have_presses(Image& image) {
  return st::Presses::any_in(image.program()) || image.ledger().unrun != 0;
}

// In the order in which a scan calls them.

/// Makes the list one that counts. After a primary of 0.8.0, it gets the presses of the image.
void take_up_presses(Image& image);
/// Whether that change would leave a stop that the program has yet to see with no button.
bool drops_a_stop(const Ledger& ledger, const st::Program& from, const st::Program& to,
                  const st::CarryPlan& plan);
/// The image has just changed from one program to the other by that plan.
void carry_presses(Image& image, const st::Program& from, const st::Program& to,
                   const st::CarryPlan& plan);
bool has_room_for(const Request& request, const Ledger& ledger);
/// For a stop. Ends the presses that are none.
void end_starts(Image& image);
/// Ends the presses of the buttons that the force holds.
void end_presses_under(const Force& force, Image& image);
/// For a new write that there is room for. Gives the mark for its id.
PressMark add_presses(Request& request, Image& image);
/// For the repeat of a write, so that it waits for its presses if those are still under way.
void join_presses(Request& request, const Ledger& ledger);
/// Tells the program which buttons its next scan has pressed. Gives patches in `room` that do the
/// same, or none.
ByteView show_presses(Image& image, const st::Program& program, ViewPatches& room);
/// After a scan that `ran` the program or did not, if the image has any presses.
void advance_presses(Image& image, const st::Program& program, bool ran);

enum class PressFate : std::uint8_t {
  /// Some task has yet to see it.
  under_way,
  seen,
  /// It is over, and some task may have missed it.
  cut_short,
};
/// Of a write that has entered the ring of ids.
PressFate fate_of(const Request& request, const Ledger& ledger);

/// Whether a `saved` ledger has a stop that the program has yet to see.
bool keeps_a_stop(const Ledger& saved);
/// Makes it a ledger of the program `to`, with those stops at their buttons' new places. Does
/// nothing if one has no such place. `plan` carries every variable.
void carry_kept_stops(Ledger& saved, const Edition& to, const st::CarryPlan& plan);
/// Gives the ledger of a new run the presses of the `saved` one that outlast a restart. If a stop
/// among them is still for another program, it cannot be pressed, so the run begins stopped.
void restore_presses(const Ledger& saved, std::uint64_t edition, Ledger& ledger);

}  // namespace vplc::replica
