// The comments at the end of a backup that say what its numbers stood for, since a deploy may give
// them other meanings: the indexes of arrays, and the numbered state of diagrams.
#pragma once

#include <set>

#include "api/retained_columns.hpp"
#include "st/image/renumbering.hpp"
#include "st/types/type.hpp"

namespace vplc::api {

/// Whether it is an edge or a feedback wire, whose name only numbers it.
bool is_numbered(const Column& column);

/// `columns` go by member. `lists_numbers`: the lists have an enumeration's values as numbers.
std::string format_legend(const st::Program& program, std::span<const Column> columns,
                          bool lists_numbers);

class Legend {
 public:
  /// `columns` are those of the present program.
  Legend(std::string_view backup, const st::Program& program, std::span<const Column> columns);

  /// Releases up to 0.6.0 wrote none.
  [[nodiscard]] bool empty() const { return meanings_.empty(); }
  /// By saved index, the present one, or none. Any that is left out stays.
  [[nodiscard]] std::map<std::int64_t, std::optional<std::int64_t>> moves_in(
      const st::Tag& array) const;
  /// An enumeration that may choose the array's elements as a mere number, and whose values had
  /// other numbers. Otherwise null.
  [[nodiscard]] const st::Type* shifts(const st::Tag& array) const;
  /// Whether the backup has the numbers of the enumeration, and they still stand for the same.
  [[nodiscard]] bool confirms(const st::Type& enumeration) const;
  /// Whether the edge or feedback wire of that name served another purpose.
  [[nodiscard]] bool meant_another(const Column& column) const;

 private:
  /// Knows a renamed one by the names of its values. Empty if several of `gone` are as like it,
  /// and number those differently.
  [[nodiscard]] std::string saved_name(const st::Type& enumeration,
                                       const std::set<std::string>& gone) const;
  [[nodiscard]] std::optional<std::int64_t> saved_index(const std::string& enumeration,
                                                        const st::Enumerator& value) const;
  /// Throws InputError if it is not known which of the backup's enumerations it was.
  [[nodiscard]] st::Numbering saved_numbering(const st::Type& enumeration) const;

  std::map<std::string, std::string> meanings_;
  std::map<const st::Type*, std::string> saved_names_;
  std::vector<const st::Type*> loose_;
};

}  // namespace vplc::api
