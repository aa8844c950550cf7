#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace vplc::st {

/// Reads CSV as spreadsheets save it: with commas, semicolons or tabs, whichever the first line
/// uses, with quoted cells, and with any line ending.
class CsvReader {
 public:
  /// `text` must outlive the reader.
  CsvReader(std::string name, std::string_view text);

  /// The next row's cells, without the blanks around them. Skips empty lines. Throws InputError.
  std::optional<std::vector<std::string>> next_row();

  [[nodiscard]] char separator() const { return separator_; }
  /// "file:line" of the last row.
  [[nodiscard]] std::string where() const;

 private:
  std::string next_cell();
  bool skip_line_end();
  void skip_blanks();

  std::string name_;
  std::string_view rest_;
  char separator_ = ',';
  std::size_t line_ = 1;
  std::size_t row_line_ = 1;
  bool has_header_ = false;
  /// Then a blank line is a row with an empty cell, and is not skipped.
  bool has_one_column_ = false;
};

/// In quotes, if it needs them.
std::string csv_cell(std::string_view text);

}  // namespace vplc::st
