// How variables move from one layout to another, worked out beforehand so that a scan can do it.
#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <set>

#include "st/program.hpp"
#include "st/run_copy.hpp"

namespace vplc::st {

/// A step of a chart that the new program lacks, or an action that it lacks or never resets.
struct RemovedStep {
  std::string tag;
  /// The BOOLs that show a step to be active or about to be, or an action to be stored or timed:
  /// their names, and their offsets in the old image.
  std::vector<std::pair<std::string, std::size_t>> marks;
  bool is_action = false;
  bool is_retained = false;
  /// No step of its instance stays, so no other branch can be left to wait for it.
  bool with_all_others = false;
  /// The step itself may stay, but it has turned on a BOOL that nothing would turn off.
  bool keeps_on = false;
  /// Somebody has agreed to its `loss`.
  bool is_given_up = false;

  /// A chart is always in some step, so a stopped controller may lose a whole one. A faulted one
  /// leaves no step, and its resume forgets all that is not retained.
  [[nodiscard]] bool must_rest(bool is_stopped, bool is_faulted) const {
    return !(is_stopped && (with_all_others || is_action || is_given_up)) &&
           !(is_faulted && !is_retained);
  }
  /// Why a change is refused while it is active, to follow the name of the controller.
  [[nodiscard]] std::string objection() const;
  /// If it `keeps_on`: what a stopped controller needs consent for while it is active.
  [[nodiscard]] std::string loss() const;
};

/// A drive whose control word lies beyond the new program's outputs. It gets 0 after the change, on
/// which it would coast, so the old program must stop it first. All are places in the old image.
struct LeftDrive {
  std::uint32_t status_word = 0;
  std::optional<std::uint32_t> io_status;
  /// See WiredAxis::Members.
  std::uint32_t is_interrupted = 0;

  /// Whether it says that it has power, and has not ended a quick stop.
  [[nodiscard]] bool may_move(ByteView old_image) const;
};

/// One dimension of an array, each element of which is carried as the first is.
struct Repeat {
  std::uint32_t count = 0;
  std::uint32_t old_stride = 0;
  std::uint32_t new_stride = 0;
};

class CarryPlan {
 public:
  /// Turns an old value into a new one. False if it did not survive as it was.
  using Conversion = std::function<bool(ByteView from, ByteSpan to)>;

  /// Throws InputError if a layout is damaged, or does not fit its image's size. With the new
  /// program's `initial` image, it also names the new instances that a carried reference would
  /// miss.
  static CarryPlan between(const std::string& old_layout, std::size_t old_bytes,
                           const std::string& new_layout, std::size_t new_bytes, Carry carry,
                           ByteView initial = {});

  void copy(Region from, std::uint32_t to);
  /// Copies those bits of one byte.
  void copy_bits(std::uint32_t from, std::uint32_t to, std::uint8_t mask);
  void clear(Region to);
  /// The steps that `plan_first` adds are taken for each element.
  void repeat(Repeat repeat, const std::function<void()>& plan_first);
  /// `loss` says what it means when the conversion returns false. Empty: nothing worth saying.
  void convert(Region from, Region to, Conversion conversion, std::string loss = {});
  /// Says that the last conversion only takes that bit of its byte to that bit of another.
  void note_moved_bit(std::uint8_t from, std::uint8_t to) { steps_.back().moved_bit = {from, to}; }
  /// Makes the steps so far act as if the old image held this.
  void replace(const Piece& old);
  /// For the next steps. Those of a higher rank are taken later.
  void set_rank(std::uint32_t rank) { rank_ = rank; }
  /// Puts the steps so far in order of rank. The mirrors are applied at this point among the steps.
  void end_variables();
  /// Gives those bits of each byte of the address what has been carried to the member.
  void mirror(const Twin& twin, Bytes bits);
  /// After all else, the member gets what its address holds.
  void refresh(const Twin& twin) { refreshed_.push_back(twin); }
  /// Has the steps read from each of these that is usable. A change takes along the variables that
  /// are not retained, so it does that only after a fault, whose resume will reset those.
  void undo_half_runs(std::vector<RunCopy> copies, Carry carry) {
    run_copies_ = std::move(copies);
    undoes_live_runs_ = carry == Carry::retained_only;
  }
  /// A loss that depends on no value.
  void lose(const std::string& loss);
  /// The same, for all of a variable or member.
  void drop(const std::string& name, const std::string& loss);
  /// Says that a conversion fails for some values.
  void warn(const std::string& risk);
  /// The same for a count, which fails only if the integer there is negative.
  void warn_if_negative(Region count, const std::string& risk);
  /// A risk only if the old image is another program's, which its layout cannot show.
  void warn_if_edited(const std::string& risk);

  /// `new_image` holds initial values. Allocates only to add to `losses`, which may be null.
  void apply(ByteView old_image, ByteSpan new_image, std::vector<std::string>* losses) const;
  /// The bit of a new image that `apply` copies that bit of an old one to. A BOOL that lies within
  /// a wider variable counts before that. Never allocates.
  [[nodiscard]] std::optional<std::uint32_t> follow_bit(std::uint32_t bit) const;
  /// For each byte of a new image of that size, the bits that `apply` may set.
  [[nodiscard]] Bytes bits_set(std::size_t image_bytes) const;
  /// The parts of an old image that `apply` reads, in order and apart from each other.
  [[nodiscard]] std::vector<Region> sources() const;
  /// A sentence for each retained value that is, or may be, dropped or narrowed.
  [[nodiscard]] const std::vector<std::string>& risks() const { return risks_; }
  /// The retained variables and members that are dropped whole. See with_dropped_notes.
  [[nodiscard]] const std::set<std::string>& dropped() const { return dropped_; }
  /// Whether there is a risk, other than to counts that this image has in range, or of an edit that
  /// is known not to have been made.
  [[nodiscard]] bool endangers(ByteView old_image, bool is_unedited) const;

  void leave_drive(const LeftDrive& drive) { left_drives_.push_back(drive); }
  [[nodiscard]] std::span<const LeftDrive> left_drives() const { return left_drives_; }

  void remove_steps(std::vector<RemovedStep> steps) { removed_steps_ = std::move(steps); }
  [[nodiscard]] const std::vector<RemovedStep>& removed_steps() const { return removed_steps_; }
  /// Gives up each whose loss `is_accepted`.
  void give_up_steps(const std::function<bool(const std::string& loss)>& is_accepted);
  /// The first of those that forbids the change in this image, or null. Never allocates.
  [[nodiscard]] const RemovedStep* step_in_the_way(ByteView old_image, bool is_stopped,
                                                   bool is_faulted) const;

 private:
  struct Step {
    Region from;
    Region to;
    /// Empty: a plain copy.
    Conversion conversion;
    std::string loss;
    std::uint32_t rank = 0;
    /// The bits of each byte that a copy takes.
    std::uint8_t mask = UINT8_MAX;
    /// The outermost first.
    std::vector<Repeat> repeats;
    /// See `note_moved_bit`.
    std::optional<std::pair<std::uint8_t, std::uint8_t>> moved_bit;

    [[nodiscard]] bool is_single_copy() const { return !conversion && repeats.empty(); }
  };

  struct Mirror {
    Twin twin;
    /// For each byte of the address, those that it sets.
    Bytes bits;
  };

  /// The last step, if it is a copy that may be made to take more.
  Step* open_copy();

  std::vector<Step> steps_;
  /// So many steps came before the element that is being planned.
  std::size_t closed_steps_ = 0;
  std::uint32_t rank_ = 0;
  std::size_t steps_before_mirrors_ = 0;
  std::vector<Mirror> mirrors_;
  std::vector<Twin> refreshed_;
  std::vector<RunCopy> run_copies_;
  bool undoes_live_runs_ = false;
  std::vector<std::string> risks_;
  std::set<std::string> warned_;
  std::set<std::string> dropped_;
  std::vector<RemovedStep> removed_steps_;
  std::vector<LeftDrive> left_drives_;
  /// Only their `from` and `repeats` count.
  std::vector<Step> counts_;
  std::set<std::string> risks_of_counts_;
  std::set<std::string> risks_of_edits_;
};

/// The plans for one program's warm restarts, one for each layout that it may start from.
class WarmRestarts {
 public:
  explicit WarmRestarts(const Program& program) : program_(program) {}
  WarmRestarts(const WarmRestarts&) = delete;
  ~WarmRestarts();

  /// The first call for a layout plans, which takes milliseconds, and throws as CarryPlan::between.
  /// Later ones only look it up. Any thread may call, and none waits for another.
  const CarryPlan& from(const std::string& layout, std::size_t image_bytes);

 private:
  struct Known {
    std::uint64_t key;
    CarryPlan plan;
    const Known* next;
  };

  const Program& program_;
  std::atomic<const Known*> first_ = nullptr;
};

/// Plans it, unless `to` has the plan already.
const CarryPlan& warm_restart(const Program& from, const Program& to);

/// For a change while running: every variable, the count that tasks go by, and the inputs by
/// address.
CarryPlan plan_online_change(const Program& from, const Program& to);

}  // namespace vplc::st
