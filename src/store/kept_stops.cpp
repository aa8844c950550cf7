#include "store/kept_stops.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "replica/calls/pressing.hpp"

namespace vplc::store {

st::CarryPlan plan_for_buttons(const std::string& old_layout, std::size_t old_bytes,
                               const st::Program& next) {
  return st::CarryPlan::between(old_layout, old_bytes, next.layout(), next.initial_image().size(),
                                st::Carry::everything, next.initial_image());
}

void KeptStops::note(const replica::Ledger& ledger) {
  Buttons buttons;
  // The count comes first, since the times of a damaged ledger may overflow.
  const bool has_presses =
      ledger.presses.count != 0 && ledger.presses.count <= replica::PressList::kRoom;
  if (has_presses && replica::keeps_a_stop(ledger)) {
    buttons = {.edition = ledger.edition, .revision = ledger.revision};
    for (const replica::Press& press : ledger.presses.all()) {
      if (press.is_live_stop()) buttons.bits[buttons.count++] = press.button.bit;
    }
  }
  if (buttons == noted_) return;
  noted_ = buttons;
  buttons_.store(buttons);
}

std::optional<std::string> KeptStops::loss(const std::string& layout, std::size_t image_bytes,
                                           const st::Program& next) const {
  const std::uint64_t version = buttons_.version();
  const Buttons buttons = buttons_.load();
  if (buttons.count == 0) return std::nullopt;
  const std::hash<std::string> hash;
  const std::uint64_t question = (3 * hash(layout) + hash(next.layout()) + version) << 1;
  std::uint64_t answer = last_answer_;
  if (answer >> 1 != question >> 1) {
    const st::CarryPlan plan = plan_for_buttons(layout, image_bytes, next);
    const bool is_lost = std::any_of(buttons.bits.begin(), buttons.bits.begin() + buttons.count,
                                     [&](std::uint32_t bit) { return !plan.follow_bit(bit); });
    last_answer_ = answer = question | (is_lost ? 1 : 0);
  }
  if (answer == question) return std::nullopt;
  // Consent goes by the sentence, and must not cover a press under a later program.
  return fmt::format(
      "a Stop press{} is still kept, and the new program lacks its button, so the machine may run "
      "at `vplc start`",
      buttons.revision != 0 ? fmt::format(" under revision {}", buttons.revision) : "");
}

}  // namespace vplc::store
