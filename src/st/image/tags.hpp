// The variables of a program as clients see them: by name, and as text.
#pragma once

#include <map>

#include "st/program.hpp"

namespace vplc::st {

inline constexpr std::size_t kMostTokensOfValue = 1'000'000;

/// A structure whose only member has this name is indexed as an array of that member's bits.
inline constexpr std::string_view kPackedBits = "__Words";
bool is_packed(const Type& type);

/// Throws InputError if it is a REFERENCE TO, whose bytes are not the value that the program sees.
void require_own_value(const Tag& tag);

/// Other names for variables or their parts, as Logix has them.
struct Aliases {
  struct Whole {
    /// These two are as in a Tag.
    std::string name;
    std::string path;
    std::string target;
  };
  std::vector<Whole> of_tags;
  /// By "TYPE.MEMBER", the path that it stands for within its owner.
  std::map<std::string, std::string> of_members;

  /// Differs unless all are the same. Empty if there are none.
  [[nodiscard]] std::string text() const;
};

/// Whole variables by name. Each also answers to its full name, and to its last word unless that
/// is another's too. So a name outlasts a change that adds or drops the part in front.
class TagIndex {
 public:
  explicit TagIndex(std::vector<Tag> tags = {}, Aliases aliases = {});

  [[nodiscard]] const std::vector<Tag>& all() const { return tags_; }
  [[nodiscard]] const std::vector<Tag>& aliases() const { return aliases_; }
  [[nodiscard]] const std::map<std::string, std::string>& member_aliases() const {
    return member_aliases_;
  }
  /// The one whose own name this is, or else all that it could stand for.
  [[nodiscard]] std::vector<const Tag*> find(std::string_view name) const;
  /// Empty unless that member is an alias.
  [[nodiscard]] std::string_view member_alias(const Tag& owner, std::string_view member) const;

 private:
  void enter(const Tag& tag, std::size_t at);
  /// The aliases count on from the variables.
  [[nodiscard]] const Tag* tag_at(std::size_t at) const;

  std::vector<Tag> tags_;
  std::vector<Tag> aliases_;
  std::map<std::string, std::string> member_aliases_;
  std::map<std::string, std::size_t> by_name_;
  std::multimap<std::string, std::size_t> by_other_name_;
};

/// Null unless it is a compiled program, or wraps one.
const TagIndex* index_of(const Program* program);

/// Follows members, indexes and bit numbers from one of `roots`. Throws InputError.
Tag find_tag(const TagIndex& roots, std::string_view path, bool suggests = true);

std::string format_tag(const Tag& tag, ByteView value);
/// Throws InputError.
Bytes parse_tag(const Tag& tag, std::string_view text);

}  // namespace vplc::st
