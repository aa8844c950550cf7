// The variables of a program as clients see them: by name, and as text.
#pragma once

#include <map>

#include "st/program.hpp"

namespace vplc::st {

/// Whole variables by name. Each also answers to its full name, and to its last word unless that
/// is another's too. So a name outlasts a change that adds or drops the part in front.
class TagIndex {
 public:
  explicit TagIndex(std::vector<Tag> tags = {});

  [[nodiscard]] const std::vector<Tag>& all() const { return tags_; }
  /// The one whose own name this is, or else all that it could stand for.
  [[nodiscard]] std::vector<const Tag*> find(std::string_view name) const;

 private:
  std::vector<Tag> tags_;
  std::map<std::string, std::size_t> by_name_;
  std::multimap<std::string, std::size_t> by_other_name_;
};

/// Follows members, indexes and bit numbers from one of `roots`. Throws InputError.
Tag find_tag(const TagIndex& roots, std::string_view path, bool suggests = true);

std::string format_tag(const Tag& tag, ByteView value);
/// Throws InputError.
Bytes parse_tag(const Tag& tag, std::string_view text);

}  // namespace vplc::st
