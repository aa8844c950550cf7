// The compiler's warnings. Some are about variables with no address, which a description may yet
// account for, so they are put into words only when they are shown.
#pragma once

#include <functional>
#include <span>
#include <string>
#include <vector>

namespace vplc::st {

struct Warning {
  using Wording = std::function<std::string(std::span<const std::string> unwired)>;

  /// "file:line:column: ", and the rung or the like.
  std::string place;
  Wording word;
  /// The variables with no address that it is about, if it is about any.
  std::vector<std::string> unwired;
};

/// Whether a variable needs no address.
using IsAccountedFor = std::function<bool(const std::string& name)>;

/// The first few, each as "file:line:column: message", and then the number of the rest.
std::vector<std::string> lines_of(std::span<const Warning> warnings,
                                  const IsAccountedFor& is_accounted_for = {});

class Program;

/// Takes what `compile` gave, or what wraps that.
std::span<const Warning> warnings_in(const Program& program);

}  // namespace vplc::st
