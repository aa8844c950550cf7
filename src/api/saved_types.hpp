// The comments of a backup that say of which type each instance was. With those, a restore takes an
// instance's state only where a deploy would carry it.
#pragma once

#include "api/retained_columns.hpp"
#include "st/image/kinship.hpp"

namespace vplc::api {

/// `columns` go by member.
std::string format_types(const st::Program& program, std::span<const Column> columns);

class SavedTypes {
 public:
  /// Releases up to 0.8.0 stated no types, so all that they saved fits.
  SavedTypes(const st::Program& program, std::string_view backup);

  /// A sentence if the column is a part of an instance that was of an unrelated type, or nothing.
  [[nodiscard]] std::string misfit_of(const Column& column) const;

 private:
  [[nodiscard]] const st::Lineage* find(const std::string& name) const;

  /// By a variable's name, or by TYPE/MEMBER, in capitals.
  std::map<std::string, st::Lineage> types_;
  /// The same for the last word of a variable's name, which a new namesake may have qualified. Null
  /// if several have that word.
  std::map<std::string, const st::Lineage*> by_word_;
  std::set<std::string> saved_blocks_;
  std::set<std::string> blocks_;
};

}  // namespace vplc::api
