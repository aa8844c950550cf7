#include "st/offline/csv.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/error.hpp"

namespace vplc::st {

CsvReader::CsvReader(std::string name, std::string_view text)
    : name_(std::move(name)), rest_(text) {
  while (skip_line_end()) {
  }
  const std::string_view first = rest_.substr(0, rest_.find_first_of("\r\n"));
  if (first.starts_with("sep=") && first.size() == 5) {
    separator_ = first.back();
    rest_.remove_prefix(first.size());
  } else if (const std::size_t at = first.find_first_of(";\t"); at != std::string_view::npos) {
    separator_ = first[at];
  }
}

bool CsvReader::skip_line_end() {
  if (!rest_.starts_with('\r') && !rest_.starts_with('\n')) return false;
  rest_.remove_prefix(rest_.starts_with("\r\n") ? 2 : 1);
  ++line_;
  return true;
}

void CsvReader::skip_blanks() {
  while (rest_.starts_with(' ')) rest_.remove_prefix(1);
}

std::optional<std::vector<std::string>> CsvReader::next_row() {
  do {
    skip_blanks();
  } while (!has_one_column_ && skip_line_end());
  if (rest_.empty()) return std::nullopt;
  row_line_ = line_;
  std::vector<std::string> cells{next_cell()};
  while (rest_.starts_with(separator_)) {
    rest_.remove_prefix(1);
    cells.push_back(next_cell());
  }
  if (!rest_.empty() && !skip_line_end())
    throw InputError(where() + ": text follows a closing quote");
  if (!std::exchange(has_header_, true)) has_one_column_ = cells.size() == 1;
  return cells;
}

std::string CsvReader::next_cell() {
  skip_blanks();
  std::string cell;
  if (!rest_.starts_with('"')) {
    cell = rest_.substr(0, rest_.find_first_of(std::string{separator_, '\r', '\n'}));
    rest_.remove_prefix(cell.size());
    cell.erase(cell.find_last_not_of(' ') + 1);
    return cell;
  }
  while (rest_.starts_with('"')) {
    const std::size_t closing = rest_.find('"', 1);
    if (closing == std::string_view::npos) throw InputError(where() + ": a quote is not closed");
    cell += rest_.substr(1, closing - 1);
    rest_.remove_prefix(closing + 1);
    if (rest_.starts_with('"')) cell += '"';
  }
  line_ += std::ranges::count(cell, '\n');
  skip_blanks();
  return cell;
}

std::string CsvReader::where() const {
  return fmt::format("{}:{}", name_, row_line_);
}

std::string csv_cell(std::string_view text) {
  if (text.find_first_of(",\"\r\n") == std::string_view::npos) return std::string(text);
  std::string quoted = "\"";
  for (const char letter : text) quoted.append(letter == '"' ? 2 : 1, letter);
  return quoted + '"';
}

}  // namespace vplc::st
