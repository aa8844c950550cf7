// A seat's part in its controller's links. A seat has one only if it needs it. It keeps these
// invariants:
//  - Only a scan that no takeover or rescue can lose leaves by a link.
//  - No scan, and no release of outputs, waits for a link.
#pragma once

#include "replica/exchange/delivery.hpp"
#include "replica/exchange/inflow.hpp"
#include "replica/roles/copy.hpp"

namespace vplc::replica {

class Exchange {
 public:
  /// With no couplers, only the exchange can tell a recorder which scans were released.
  static bool is_needed(const Context& context);

  explicit Exchange(Context& context) : context_(context), inflow_(context) {}

  /// `copy` is the seat's, and may be null. False if the message is malformed.
  bool on(const wire::Want& want, const Copy* copy, bool is_primary, Instant arrived);
  bool on(const wire::Values& values, const Copy* copy, bool is_primary, Instant arrived);
  bool on(const wire::Whereabouts& theirs, const Copy* copy, bool is_primary, Instant arrived);
  void find_senders() { inflow_.find_senders(); }

  // The rest is for a primary.

  /// Whether the newest edition would have its vital links. See Inflow::prepare.
  bool prepare_change(const Copy& copy, Instant now) {
    return inflow_.prepare(copy.image, context_.editions.newest(), now);
  }

  /// A scan calls these three in order: see Inflow.
  void recall(Copy& copy) { inflow_.recall(copy.image, unbroken(copy)); }
  void take(Image& image, ScanInput& input);
  void note_differences(Image& image, ScanInput& input) { inflow_.note_differences(image, input); }
  /// In place of a halted program's run. If it waits only for a ring that waits for it, the program
  /// runs on a copy of its variables, whose values go to the ring and nowhere else. A fault may
  /// come from the ring's old values, so it counts only once new ones have had time to arrive.
  /// Deploys refuse such rings now: see plant/description/link_rings.hpp.
  st::Fault rehearse(const Image& image);
  /// The held scan can no longer be lost.
  void release(const Copy& copy);
  void poll(const Copy& copy, Instant now);
  [[nodiscard]] Instant deadline(const Copy& copy) const;
  [[nodiscard]] std::uint64_t silent_feeds() const { return inflow_.silent_feeds(); }
  /// This host gets only the short datagrams of some link, so another should be the primary.
  [[nodiscard]] bool is_starved() const { return inflow_.is_starved(); }
  [[nodiscard]] bool needs_full_packets() const { return inflow_.needs_full_packets(); }

 private:
  /// This copy computed the scan that it holds, and has done nothing else to its image since.
  [[nodiscard]] bool unbroken(const Copy& copy) const {
    return copy.held == newest_.scan && copy.epoch == newest_.scan.epoch;
  }
  void offer(Delivery& delivery, const Copy& copy, Instant now) const;
  void relay(wire::Want want, const Copy* copy);

  Context& context_;
  Inflow inflow_;
  std::vector<Delivery> deliveries_;
  /// The last scan that this seat computed. The rest is filled in once it is released.
  wire::Origin newest_;
  bool released_ = false;
  /// What the last scan would have given. Empty unless it was rehearsed.
  Bytes rehearsed_;
  /// The periods of the rehearsals that have faulted in this wait.
  Duration faulted_for_{};
};

}  // namespace vplc::replica
