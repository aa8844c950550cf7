#pragma once

#include <string>
#include <vector>

namespace vplc::cli {

using Row = std::vector<std::string>;

/// Prints columns that are as wide as their widest cell. Rows may differ in length.
void print_table(const std::vector<Row>& rows);

}  // namespace vplc::cli
