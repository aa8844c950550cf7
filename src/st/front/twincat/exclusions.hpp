// What a TwinCAT project excludes from its build. Its .plcproj holds those marks.
#pragma once

#include <filesystem>

#include "st/syntax/source.hpp"

namespace vplc::st {

bool is_twincat_project(const std::filesystem::path& file);

class Exclusions {
 public:
  /// Adds the marks of a .plcproj. Throws CompileError.
  void read(std::string_view text, std::uint32_t file);

  /// `path` is relative to the project's folder.
  [[nodiscard]] bool has_file(std::filesystem::path path) const;
  /// Such as `Door.Safe`.
  [[nodiscard]] bool has_member(std::string_view name) const {
    return members_.contains(upper(name));
  }
  [[nodiscard]] bool has_members() const { return !members_.empty(); }

 private:
  std::map<std::string, bool> paths_;
  std::set<std::string> members_;
};

/// Those of one .plcproj, which has that `content`. Throws InputError.
Exclusions exclusions_of(const std::filesystem::path& project, const std::string& content);

/// Removes the files that a .plcproj among them excludes. That stays only if it excludes members,
/// which the compiler must then know. Throws InputError.
void drop_excluded(std::set<std::filesystem::path>& files);

}  // namespace vplc::st
