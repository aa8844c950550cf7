// Tells a `vplc field` what it could otherwise learn only from the revisions.
#pragma once

#include <utility>

#include "replica/context.hpp"
#include "replica/state/image.hpp"

namespace vplc::replica {

/// For a primary. It also sends when all is well, since it cannot know what the field was last
/// told.
class Notifier {
 public:
  /// `agreed` is the roster that every rival has.
  Notifier(Context& context, const Image& image, const Roster& agreed)
      : context_(context), image_(image), agreed_(agreed) {}

  /// Call before each scan in which a change to that period waits.
  void await_period(Duration period) { awaited_ = period; }
  /// Every coupler in the roster would wait for outputs that come so seldom.
  [[nodiscard]] bool is_ready_for(Duration period) const;

  void on_scan(ScanId scan, Instant now) {
    const Duration period = std::max(context_.pace(), std::exchange(awaited_, {}));
    if (period != period_) [[unlikely]] {
      tell_of_period(scan, period);
    } else if (!tells_unasked()) {
      if (now >= next_roll_call_) tell_the_silent(scan, now);
    } else if (now >= next_look_ || has_let_go()) {
      next_look_ = context_.now() + wire::kNoticeEvery;
      send(scan, context_.posts_of(needed()));
    }
  }
  void on_answer(ScanId scan, const wire::Answer& answer);

 private:
  [[nodiscard]] CouplerSet removed() const {
    return context_.spec.io.all() & ~context_.editions.newest().couplers;
  }
  /// A field may wait for word before it uses a device, or brings a removed coupler back.
  [[nodiscard]] bool tells_unasked() const {
    return !context_.spec.io.devices.empty() || removed() != 0;
  }
  /// A coupler that the last notice kept in service may go.
  [[nodiscard]] bool has_let_go() const {
    return (needed_ & removed()) != 0 && needed() != needed_;
  }
  [[nodiscard]] CouplerSet needed() const;
  /// A revision that this host lacks may have removed them, so that they answer only once told.
  void tell_the_silent(ScanId scan, Instant now);
  void tell_of_period(ScanId scan, Duration period);
  void send(ScanId scan, std::uint64_t posts);

  Context& context_;
  const Image& image_;
  const Roster& agreed_;
  Instant next_look_{};
  Instant next_roll_call_{};
  /// The posts that have not answered since the last.
  std::uint64_t silent_ = 0;
  CouplerSet needed_ = 0;
  /// The one that its notices name, and that of a change which waits.
  Duration period_ = context_.pace();
  Duration awaited_{};
  /// The posts that take notices, and those of them that have answered with that period.
  std::uint64_t heeding_ = 0;
  std::uint64_t told_ = 0;
};

}  // namespace vplc::replica
