#include "replica/state/write_dates.hpp"

#include <xxhash.h>

#include "replica/state/anchor.hpp"

namespace vplc::replica {

void WriteDates::take_news(const Ledger& ledger, ScanId scan, bool is_next) {
  if (ledger.run_began == run_began_) keep_forgotten(ledger, is_next);
  run_began_ = ledger.run_began;
  write_count_ = ledger.write_count;
  for (std::size_t slot = 0; slot < dates_.size(); ++slot) {
    Date& date = dates_[slot];
    // After a jump, the same write may have entered another history at another time.
    if (!is_next || date.id != ledger.writes[slot]) {
      date = {ledger.writes[slot], is_next ? scan : ScanId{}};
    }
  }
}

void WriteDates::keep_forgotten(const Ledger& ledger, bool is_next) {
  // A takeover may have undone the ids after the anchor. While that stands, none was forgotten.
  const std::size_t newest = write_count_ % kRememberedWrites;
  const std::size_t anchor = (newest + kRememberedWrites - kAnchorDepth) % kRememberedWrites;
  const bool anchor_stands = dates_[anchor].id == ledger.writes[anchor];
  for (std::size_t slot = 0; slot < dates_.size(); ++slot) {
    const std::uint64_t id = dates_[slot].id;
    if (id == ledger.writes[slot] || id == 0) continue;
    if (is_next || (newest + kRememberedWrites - slot) % kRememberedWrites >= kAnchorDepth) {
      old_ids_->add(key_of(id, Past::made));
    } else if (!anchor_stands) {
      old_ids_->add(key_of(id, Past::perhaps_made));
    }
  }
}

/// With the run, since the next may begin from a state that lacks the write.
std::uint64_t WriteDates::key_of(std::uint64_t id, Past past) const {
  const std::array<std::uint64_t, 4> parts{id, controller_,
                                           static_cast<std::uint64_t>(run_began_.count()),
                                           static_cast<std::uint64_t>(past)};
  return XXH3_64bits(parts.data(), sizeof parts);
}

ScanId WriteDates::of(std::uint64_t id) const {
  const auto* const found = std::ranges::find(dates_, id, &Date::id);
  return found != dates_.end() ? found->scan : ScanId{};
}

WriteDates::Past WriteDates::past_of(std::uint64_t id) const {
  for (const Past past : {Past::made, Past::perhaps_made}) {
    if (old_ids_->has(key_of(id, past))) return past;
  }
  return Past::unseen;
}

}  // namespace vplc::replica
