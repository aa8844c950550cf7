// What a command says if hosts fail to take up a revision.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <stdexcept>
#include <string>

namespace vplc::deploy {

/// A failure whose message says that the command's revision is recorded.
struct Recorded : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// `what` is for a revision that only comes before the command's own. `failures` are lines.
class Unfinished : public std::runtime_error {
 public:
  Unfinished(std::uint64_t revision, const std::string& failures)
      : std::runtime_error(fmt::format(
            "this change was not recorded, since revision {} must first be confirmed everywhere. "
            "Mend what follows, and run this again. A rollback would undo an earlier deploy, and "
            "not this one.{}",
            revision, failures)),
        as_own_(fmt::format(
            "revision {} is recorded, but not in effect everywhere. Hosts finish it by themselves "
            "where they can, and so does the same command. If that had no --rollback, you can add "
            "it to go back.{}",
            revision, failures)) {}

  /// For the revision that has what the command was asked for.
  [[nodiscard]] Recorded as_own() const { return as_own_; }

 private:
  Recorded as_own_;
};

}  // namespace vplc::deploy
