// The bits of an image that a backup has given a value, and those values.
#pragma once

#include "api/backup_legend.hpp"

namespace vplc::api {

class RestoreDraft {
 public:
  /// The places that the left of an assignment names.
  struct Target {
    /// The first of them.
    st::Tag tag;
    /// From that one. Empty for an element that the array no longer has.
    std::vector<std::optional<std::int64_t>> steps{0};
    bool is_list = false;
  };

  /// What an assignment gave in vain.
  struct LeftOut {
    /// Places that the program no longer has.
    std::size_t places = 0;
    bool has_unretained = false;
  };

  explicit RestoreDraft(const st::Program& program);

  /// Throws InputError if the text is no value for the target.
  LeftOut assign(const Target& target, std::string_view text);
  /// A step that the backup lacks could stay active beside the saved one. So this takes back the
  /// other steps of its instance, and returns its name.
  std::vector<std::string> drop_partial_charts();
  /// Takes back the steps and actions of the instance that has, or had, that step.
  void drop_chart_of(const std::string& step);
  /// Takes back the edges and feedback wires of diagrams. False if it had none.
  bool drop_numbered_state();
  /// Takes back each column that has been given a value, and of which `misfit_of` gives a sentence.
  /// Returns those sentences, each once.
  std::vector<std::string> drop_misfits(const std::function<std::string(const Column&)>& misfit_of);
  /// Keeps the state that the compiler has added from contradicting the present program.
  void settle_hidden_state(const Legend& legend);
  /// Puts what library blocks have read from the saved run's clock on the present one.
  void move_moments(std::optional<Duration> saved_at, Duration now);

  [[nodiscard]] std::span<const Column> columns() const { return columns_; }
  [[nodiscard]] std::vector<std::string> untouched() const;
  /// A run of wire::Patch.
  [[nodiscard]] Bytes patches() const;
  /// Where those have the values that `move_moments` has moved.
  [[nodiscard]] std::vector<std::uint32_t> moments_in(ByteView patches) const;

 private:
  /// `masks` has the bits of `value` that count. Returns false if some of those are not retained.
  bool set(const st::Tag& tag, std::size_t offset, Bytes value, ByteView masks);

  void drop(const Column& column);

  const st::Program& program_;
  /// By member.
  std::vector<Column> columns_;
  Bytes values_;
  Bytes given_;
  Bytes retained_;
};

}  // namespace vplc::api
