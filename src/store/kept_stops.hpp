// The Stop presses of a stored state that its program has yet to take. A program that lacks one of
// their buttons starts only with consent, as it does if it would lose a retained value.
#pragma once

#include <atomic>

#include "os/seqlock.hpp"
#include "replica/state/ledger.hpp"
#include "st/carry_plan.hpp"

namespace vplc::store {

/// A warm restart's own plan knows only retained variables, and a button need not be one.
st::CarryPlan plan_for_buttons(const std::string& old_layout, std::size_t old_bytes,
                               const st::Program& next);

class KeptStops {
 public:
  /// Call with each state's ledger, from one thread at a time. Never allocates or waits.
  void note(const replica::Ledger& ledger);

  // For any thread.
  /// A sentence if `next` lacks one of the buttons. The state has that layout and image size.
  [[nodiscard]] std::optional<std::string> loss(const std::string& layout, std::size_t image_bytes,
                                                const st::Program& next) const;
  /// Covers only the presses that are kept now.
  void accept_loss() { accepted_ = buttons_.version(); }
  [[nodiscard]] bool is_loss_accepted() const { return accepted_ == buttons_.version(); }

 private:
  struct Buttons {
    std::uint64_t edition = 0;
    std::uint32_t revision = 0;
    std::uint32_t count = 0;
    std::array<std::uint32_t, replica::PressList::kRoom> bits{};

    bool operator==(const Buttons&) const = default;
  };

  /// Only for `note`.
  Buttons noted_;
  os::Seqlock<Buttons> buttons_;
  std::atomic<std::uint64_t> accepted_ = 0;
  /// A digest of the last question to `loss`, with the answer in its lowest bit. A start that waits
  /// asks again and again, and planning is slow.
  mutable std::atomic<std::uint64_t> last_answer_ = 0;
};

}  // namespace vplc::store
