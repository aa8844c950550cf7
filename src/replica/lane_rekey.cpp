// The part of Lane that changes its keys while it runs.
#include "replica/lane.hpp"
#include "replica/seat.hpp"

namespace vplc::replica {

void Lane::rekey(const KeyRing& ring) {
  spare_keys_ = ring.has_spares ? &ring : nullptr;
  for (const auto& [name, pair] : ring.pairs) {
    const Entry* const entry = find(name);
    if (name == wire::kHostKeyName) {
      services_->config.host_key = pair.own;
    } else if (entry != nullptr) {
      seats_[entry->index]->set_coupler_key(pair.own);
    } else {
      continue;
    }
    services_->outbox.rekey(name, pair.own);
  }
}

}  // namespace vplc::replica
