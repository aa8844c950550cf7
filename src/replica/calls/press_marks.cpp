#include "replica/calls/press_marks.hpp"

#include <algorithm>

namespace vplc::replica {
namespace {

using enum PressMark;

bool has_marks(const Ledger& ledger) {
  return ledger.level >= Level::k0_8;
}

PressMark mark_in(std::uint64_t entry) {
  return static_cast<PressMark>(entry >> kPressMarkShift);
}

std::uint64_t with_mark(std::uint64_t id, PressMark mark) {
  return without_mark(id) | static_cast<std::uint64_t>(mark) << kPressMarkShift;
}

void replace_marks(Image& image, PressMark from, PressMark to) {
  if (!has_marks(image.ledger())) return;
  for (const std::uint64_t& entry : image.ledger().writes) {
    if (mark_in(entry) == from) image.set(entry, with_mark(entry, to));
  }
}

}  // namespace

bool presses_only_stops(const Request& request) {
  return std::ranges::all_of(request.presses, [](st::Button each) { return each.stops != 0; });
}

const std::uint64_t* find_write(const Ledger& ledger, std::uint64_t id) {
  const auto* const found = std::ranges::find(ledger.writes, without_mark(id), without_mark);
  return found != ledger.writes.end() ? found : nullptr;
}

std::uint64_t entry_for(const Request& request, const Ledger& ledger) {
  if (!has_marks(ledger)) return request.id;
  if (request.presses.empty()) return with_mark(request.id, seen);
  return with_mark(request.id, presses_only_stops(request) ? stopping : pressing);
}

bool was_seen(const Request& request, const Ledger& ledger) {
  const std::uint64_t* const entry = find_write(ledger, request.id);
  return !has_marks(ledger) || (entry != nullptr && mark_in(*entry) == seen);
}

void mark_displaced_presses(Image& image, const Request& request, bool others_are_held) {
  if (!others_are_held) replace_marks(image, stopping, unseen);
  if (!others_are_held || presses_only_stops(request)) replace_marks(image, pressing, unseen);
}

void mark_ended_presses(Image& image, bool ran) {
  if (!ran) return replace_marks(image, pressing, unseen);
  if (st::Presses(image.program()).is_held()) return;
  replace_marks(image, pressing, seen);
  replace_marks(image, stopping, seen);
}

}  // namespace vplc::replica
