#include "replica/roles/pace.hpp"

#include "replica/devices/devices.hpp"

namespace vplc::replica {
namespace {

/// A successor writes to devices 1.4 of the longer periods after it took its last scan. The rest
/// is for its first exchange.
constexpr int kPeriodsToOutlastLeases = 2;

std::uint32_t in_us(Duration period) {
  return std::chrono::ceil<std::chrono::microseconds>(period).count();
}

}  // namespace

void change_pace(Copy& copy, Instant beat, Instant began) {
  Context& context = copy.context;
  const Ledger& ledger = copy.ledger();
  const Duration period = context.timing.period;
  const Duration next = context.settings_of(context.edition_of(ledger)).period;
  if (next < period) {
    copy.image.set(ledger.former_period_us, in_us(context.pace()));
    copy.former_period_ends = kNever;
  }
  if (ledger.former_period_us != 0 && copy.former_period_ends == kNever) {
    copy.former_period_ends = began + kPeriodsToOutlastLeases * context.pace();
  } else if (ledger.former_period_us != 0 && began >= copy.former_period_ends) {
    copy.image.set(ledger.former_period_us, 0);
  } else if (ledger.former_period_us != 0 && ledger.level >= Level::k0_9 && next == period &&
             context.devices != nullptr && context.devices->lease().has_only_short_ones(began)) {
    copy.image.set(ledger.former_period_us, ledger.former_period_us | Ledger::kLongLeasesEnded);
  }
  if (context.follows(ledger)) return;
  const Samples::Ages ages = copy.samples.ages(copy.image);
  copy.follow_settings();
  if (context.devices != nullptr) {
    context.devices->recount(copy.image, began);
  } else {
    copy.samples.recount(copy.image, ages);
  }
  if (next != period) copy.beat = copy.due = beat + next;
}

std::uint32_t former_period_at_start(const Context& context, const Ledger& saved,
                                     bool ended_in_order) {
  const Edition& newest = context.editions.newest();
  // Revisions only go forward, so no scan after one of the newest has run an earlier edition.
  const bool is_of_newest = saved.revision != 0 && saved.revision == newest.provenance.revision;
  if (saved.edition == newest.id && saved.former_period_us == 0 && (ended_in_order || is_of_newest))
    return 0;
  Duration longest{};
  for (const Edition& edition : context.editions.all())
    longest = std::max(longest, context.settings_of(edition).period);
  const bool is_longer = longest > context.settings_of(newest).period;
  return is_longer && context.devices != nullptr ? in_us(longest) : 0;
}

}  // namespace vplc::replica
