// What a user wants a capture of: `Jam`, `NOT Running` or `Level >= 80`.
#pragma once

#include "capture/probe.hpp"
#include "st/types/value.hpp"

namespace vplc::capture {

/// Throws InputError if there are too many, or one is too long or not plain text.
std::vector<std::string> conditions_in(std::string_view text);

class Condition {
 public:
  /// `names` must outlive it. Throws InputError.
  Condition(std::string_view text, const Names& names);

  /// The state is one of this release.
  [[nodiscard]] bool holds(State& state);

 private:
  st::Tag tag_;
  Probe probe_;
  /// One of = <> < <= > >=.
  std::string relation_ = "=";
  st::Constant value_;
};

/// Follows a controller's scans, and tells when one of its conditions turns true.
class Watch {
 public:
  /// One that holds in this state must first cease to.
  Watch(const std::vector<std::string>& texts, std::shared_ptr<const Names> names, State state);

  /// The texts of the conditions that this frame makes true.
  std::vector<std::string> play(const Frame& frame, const std::shared_ptr<const Names>& names);

 private:
  struct Watched {
    std::string text;
    /// Nothing while it does not fit the program.
    std::optional<Condition> condition;
    bool holds = false;
  };

  void follow(std::shared_ptr<const Names> names);
  std::vector<std::string> look();

  std::shared_ptr<const Names> names_;
  std::vector<Watched> watched_;
  State state_;
};

}  // namespace vplc::capture
