// The comments at the end of a backup that say what its numbers stood for, since a deploy may give
// them other meanings: the indexes of arrays, and the numbered state of diagrams.
#pragma once

#include <set>

#include "api/retained_columns.hpp"

namespace vplc::api {

/// `columns` go by member.
std::string format_legend(std::span<const Column> columns);

class Legend {
 public:
  /// `columns` are those of the present program.
  Legend(std::string_view backup, std::span<const Column> columns);

  /// By saved index, the present one, or none. Any that is left out stays.
  [[nodiscard]] std::map<std::int64_t, std::optional<std::int64_t>> moves_in(
      const st::Type& array) const;
  /// Whether the edge or feedback wire of that name served another purpose.
  [[nodiscard]] bool meant_another(const Column& column) const;

 private:
  /// Knows a renamed one by the names of its values. Empty if several of `gone` are as like it.
  [[nodiscard]] std::string saved_name(const st::Type& enumeration,
                                       const std::set<std::string>& gone) const;

  std::map<std::string, std::string> meanings_;
  std::map<const st::Type*, std::string> saved_names_;
};

}  // namespace vplc::api
