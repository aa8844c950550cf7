#include "replica/calls/pressing.hpp"

#include <utility>

#include "base/bits.hpp"

namespace vplc::replica {
namespace {

using Phase = Press::Phase;

void replace_marks(Image& image, PressMark from, PressMark to) {
  for (const std::uint64_t& entry : image.ledger().writes) {
    if (mark_in(entry) == from) image.set(entry, with_mark(entry, to));
  }
}

void settle_marks(Image& image, PressMark to) {
  replace_marks(image, PressMark::pressing, to);
  replace_marks(image, PressMark::stopping, to);
}

void keep(PressList list, Image& image) {
  list.kept_at = image.ledger().clock();
  image.set(image.ledger().presses, list);
}

/// Ends those that `is_ended`, and notes that their writes were not seen.
void cut_short(PressList& list, Image& image, const auto& is_ended) {
  for (Press& press : list.all()) {
    if (!press.is_live() || !is_ended(press)) continue;
    replace_marks(image, PressMark::pressing, PressMark::unseen);
    if (press.button.stops != 0) replace_marks(image, PressMark::stopping, PressMark::unseen);
    press.rest();
  }
}

bool is_start(const Press& press) {
  return press.button.stops == 0;
}

/// The newest press of that button which some task has yet to see, or null.
const Press* last_live(const PressList& list, st::Button button) {
  const Press* last = nullptr;
  for (const Press& press : list.all()) {
    if (press.is_live() && press.button.bit == button.bit) last = &press;
  }
  return last;
}

/// Where the program sees a press of the variable at that bit, or 0 if there is none.
std::uint32_t button_at(std::optional<std::uint32_t> found, const st::Program& to) {
  if (!found) return 0;
  for (const st::Twin& twin : to.twins()) {
    const std::uint32_t within = *found - 8 * twin.member.offset;
    if (twin.both_ways && within < 8 * twin.member.size)
      return 8 * twin.address + twin.bit.value_or(0) + within;
  }
  return *found;
}

/// Where a change of program takes the button, or 0.
std::uint32_t follow(std::uint32_t bit, const st::Program& from, const st::Program& to,
                     const st::CarryPlan& plan) {
  std::optional<std::uint32_t> found;
  for_each_member_at(bit, from, [&](std::uint32_t member) { found = plan.follow_bit(member); });
  return button_at(found ? found : plan.follow_bit(bit), to);
}

/// For the starts that a restart ends.
void mark_starts_unseen(Ledger& ledger) {
  for (std::uint64_t& entry : ledger.writes) {
    if (mark_in(entry) == PressMark::pressing) entry = with_mark(entry, PressMark::unseen);
  }
}

/// The views in which the press, which is owed, can be held now.
st::Views free_views(const Press& press, const PressList& list) {
  st::Views views = press.views;
  std::array<std::size_t, st::kViews> held{};
  for (const Press& other : list.all()) {
    if (other.button.bit == press.button.bit && (other.phase != Phase::owed || &other < &press))
      views &= ~other.views;
    if (other.phase != Phase::held) continue;
    for (const std::size_t view : Bits(std::uint64_t{other.views})) {
      if (++held[view] == st::Presses::kMost) views &= ~bit(view);
    }
  }
  return views;
}

/// Whether one of the write's stops would have to wait for an earlier press. A successor of 0.8.0
/// knows of no press that is owed, and would confirm it though it was never made.
bool would_be_owed(const Request& request, const PressList& list) {
  std::size_t others = 0;
  for (const Press& press : list.all()) {
    const auto is_it = [&](st::Button button) { return button.bit == press.button.bit; };
    if (std::ranges::any_of(request.presses, is_it)) return true;
    if (press.is_live_stop()) ++others;
  }
  return others != 0 && others + request.presses.size() > st::Presses::kMost;
}

/// Each view gets an entry of its own, so that it goes at its own pace.
void hold_if_free(Press& press, PressList& list) {
  // Kept for the quick tasks' view of further stops.
  constexpr std::size_t kSpare = 2 * st::Presses::kMost;
  st::Views free = free_views(press, list);
  for (const std::size_t view : Bits(std::uint64_t{free})) {
    const auto own = static_cast<st::Views>(bit(view));
    if (press.views == own || list.count + (view == 0 ? 0 : kSpare) >= PressList::kRoom) break;
    list.push({press.button, own, Phase::held, press.has_begun});
    press.views &= ~own;
    free &= ~own;
  }
  if (free == press.views) press.phase = Phase::held;
}

}  // namespace

bool presses_only_stops(const Request& request) {
  return std::ranges::all_of(request.presses, [](st::Button each) { return each.stops != 0; });
}

void take_up_presses(Image& image) {
  const Ledger& ledger = image.ledger();
  const bool is_idle = ledger.presses.count == 0 && !st::Presses::any_in(image.program());
  if (is_idle || ledger.presses.is_kept_up_at(ledger.clock())) return;
  PressList list{.panel_mark = ledger.presses.panel_mark};
  const st::Presses inherited(image.program());
  for (const st::Button button : inherited.buttons()) {
    const bool is_held = inherited.is_held() && button.is_live();
    if (button.bit != 0) list.push({button, 1, is_held ? Phase::held : Phase::resting});
  }
  keep(list, image);
}

bool drops_a_stop(const Ledger& ledger, const st::Program& from, const st::Program& to,
                  const st::CarryPlan& plan) {
  return std::ranges::any_of(ledger.presses.all(), [&](const Press& press) {
    return press.is_live_stop() && follow(press.button.bit, from, to, plan) == 0;
  });
}

void carry_presses(Image& image, const st::Program& from, const st::Program& to,
                   const st::CarryPlan& plan) {
  PressList list = image.ledger().presses;
  if (list.count == 0) return;
  const bool keeps_views =
      st::button_readers_of(from).view_count() > 1 && st::button_readers_of(to).view_count() > 1;
  for (Press& press : list.all()) {
    press.button.bit = follow(press.button.bit, from, to, plan);
    // The new program's tasks may be others, and be due in other scans.
    if (!keeps_views) press.views = st::kAllViews;
    if (press.views > 1) press.views |= st::kAllViews - 1;
    press.age = 0;
    if (!press.is_live()) continue;
    press.phase = Phase::owed;
    Press* const first = std::find_if(list.room.data(), &press, [&](const Press& other) {
      return other.is_live() && other.button == press.button;
    });
    if (first == &press) continue;
    first->views |= std::exchange(press.views, 0);
    first->has_begun |= press.has_begun;
  }
  const auto is_gone = [](const Press& press) { return press.button.bit == 0; };
  cut_short(list, image, is_gone);
  list.erase_if([&](const Press& press) { return is_gone(press) || press.views == 0; });
  keep(list, image);
}

bool has_room_for(const Request& request, const Ledger& ledger) {
  if (!presses_only_stops(request)) return ledger.presses.count == 0;
  if (ledger.level < Level::k0_9 && !ledger.halted() && would_be_owed(request, ledger.presses))
    return false;
  // A press that is still owed stands for the next of its button too.
  const auto needs_entry = [&](st::Button button) {
    return std::ranges::none_of(ledger.presses.all(), [&](const Press& press) {
      return press.button.bit == button.bit && press.phase == Phase::owed && press.has_begun == 0;
    });
  };
  return std::cmp_less_equal(std::ranges::count_if(request.presses, needs_entry),
                             PressList::kRoom - ledger.presses.count);
}

void end_starts(Image& image) {
  PressList list = image.ledger().presses;
  if (list.count == 0) return;
  cut_short(list, image, is_start);
  keep(list, image);
}

void end_presses_under(const Force& force, Image& image) {
  PressList list = image.ledger().presses;
  if (list.count == 0) return;
  cut_short(list, image, [&](const Press& press) {
    return force.holds(press.button.offset(), press.button.mask());
  });
  keep(list, image);
}

PressMark add_presses(Request& request, Image& image) {
  if (request.presses.empty()) return PressMark::seen;
  PressList list = image.ledger().presses;
  // These are of presses that a restart has dropped.
  if (!list.has_live()) settle_marks(image, PressMark::unseen);
  for (st::Button& button : request.presses) {
    // Where an earlier press of the button has yet to begin, that stands for this one too.
    const Press* const last = last_live(list, button);
    button.turn = last != nullptr ? last->button.turn + 1 : 0;
    st::Views views = st::kAllViews;
    Press* owed = nullptr;
    for (Press& other : list.all()) {
      if (!other.is_live() || other.button.bit != button.bit || other.has_begun != 0) continue;
      views &= ~other.views;
      button.turn = other.button.turn;
      if (other.phase == Phase::owed) owed = &other;
    }
    if (owed != nullptr) {
      owed->views |= views;
      button.turn = owed->button.turn;
    } else {
      list.push({button, views});
    }
  }
  keep(list, image);
  return presses_only_stops(request) ? PressMark::stopping : PressMark::pressing;
}

void join_presses(Request& request, const Ledger& ledger) {
  for (st::Button& button : request.presses) {
    if (const Press* last = last_live(ledger.presses, button)) button.turn = last->button.turn;
  }
}

ByteView show_presses(Image& image, const st::Program& program, ViewPatches& room) {
  PressList list = image.ledger().presses;
  if (list.count == 0 && !st::Presses::any_in(image.program())) return {};
  for (Press& press : list.all())
    press.views &= st::button_readers_of(program).views_of(press.button.bit);
  list.erase_if([](const Press& press) { return press.views == 0; });
  for (Press& press : list.all()) {
    if (press.phase == Phase::owed) hold_if_free(press, list);
  }
  keep(list, image);
  return put_views(list, program, image, room);
}

void advance_presses(Image& image, const st::Program& program, bool ran) {
  PressList list = image.ledger().presses;
  if (!ran) {
    cut_short(list, image, is_start);
    return keep(list, image);
  }
  const auto is_seen = [&](const Press& press) {
    return st::button_readers_of(program).have_all_run(press.button.bit, press.views, press.age,
                                                       image.program());
  };
  const bool had_live = list.has_live();
  for (Press& press : list.all()) {
    if (press.phase == Phase::owed) continue;
    if (press.age != INT16_MAX) ++press.age;
    press.has_begun = 1;
    if (press.is_live() && (is_reset(press, program, image.program()) || is_seen(press)))
      press.rest();
  }
  list.erase_if([&](const Press& press) { return !press.is_live() && is_seen(press); });
  if (had_live && !list.has_live()) settle_marks(image, PressMark::seen);
  keep(list, image);
}

PressFate fate_of(const Request& request, const Ledger& ledger) {
  const auto is_own = [&](const Press& press) {
    return press.is_live() && std::ranges::any_of(request.presses, [&](st::Button button) {
             return button.bit == press.button.bit && button.turn == press.button.turn;
           });
  };
  const std::uint64_t* const entry = find_write(ledger, request.id);
  const PressMark mark = entry != nullptr ? mark_in(*entry) : PressMark::unseen;
  if (mark == PressMark::seen) return PressFate::seen;
  if (mark == PressMark::unseen || !ledger.presses.has_live()) return PressFate::cut_short;
  // Marks are settled only once no press at all is live.
  return std::ranges::any_of(ledger.presses.all(), is_own) ? PressFate::under_way : PressFate::seen;
}

bool keeps_a_stop(const Ledger& saved) {
  return saved.presses.is_kept_up_at(saved.clock()) &&
         std::ranges::any_of(saved.presses.all(), &Press::is_live_stop);
}

void carry_kept_stops(Ledger& saved, const Edition& to, const st::CarryPlan& plan) {
  PressList kept{.kept_at = saved.presses.kept_at, .panel_mark = saved.presses.panel_mark};
  for (const Press& press : saved.presses.all()) {
    if (!press.is_live_stop()) continue;
    st::Button button = press.button;
    button.bit = button_at(plan.follow_bit(button.bit), *to.program);
    if (button.bit == 0) return;
    if (last_live(kept, button) == nullptr) kept.push({button});
  }
  const auto is_live_start = [](const Press& press) { return press.is_live() && is_start(press); };
  if (std::ranges::any_of(saved.presses.all(), is_live_start)) mark_starts_unseen(saved);
  saved.presses = kept;
  saved.edition = to.id;
  saved.fault_site = UINT32_MAX;  // It names a place in the old program.
}

void restore_presses(const Ledger& saved, std::uint64_t edition, Ledger& ledger) {
  if (!saved.presses.is_kept_up_at(saved.clock())) return;
  if (saved.edition != edition) {
    if (keeps_a_stop(saved)) ledger.stopped |= kStoppedByOperator;
    return;
  }
  ledger.presses = saved.presses;
  ledger.presses.kept_at = ledger.clock();
  for (Press& press : ledger.presses.all()) {
    press.age = 0;
    if (!is_start(press) || !press.is_live()) continue;
    press.rest();
    mark_starts_unseen(ledger);
  }
}

}  // namespace vplc::replica
