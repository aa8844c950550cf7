// All that keeps a project from running.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "st/program.hpp"

namespace vplc::st {

struct Place {
  std::string file;
  std::uint32_t line = 1;
  std::uint32_t column = 1;
  /// In a diagram or an export, such as "Main, rung 3".
  std::string within;

  auto operator<=>(const Place&) const = default;
};

struct Blocker {
  enum class Kind : std::uint8_t { file, unsupported, library, stand_in, setting, error };

  Kind kind = Kind::error;
  std::string problem;
  std::string remedy;
  std::vector<Place> places;
};

struct ProjectSurvey {
  std::size_t files = 0;
  /// By their kinds, and then with the commonest first.
  std::vector<Blocker> blockers;
  /// A rung counts as one. Those of what could not be read are estimated.
  std::size_t statements = 0;
  std::size_t accepted = 0;
  /// The text of a stand-in for each missing name, by the name of its file.
  std::map<std::string, std::string> stand_ins;
};

/// Throws InputError if the files cannot be had at all.
ProjectSurvey survey(const std::vector<std::filesystem::path>& paths,
                     const CompileOptions& options);

}  // namespace vplc::st
