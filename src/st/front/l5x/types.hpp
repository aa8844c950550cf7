// Tags and data types. They lie in memory as in a Logix controller, since COP copies bytes.
#pragma once

#include <deque>

#include "base/level.hpp"
#include "st/front/xml/xml_file.hpp"
#include "st/image/tags.hpp"

namespace vplc::st::logix {

inline std::string_view attribute(pugi::xml_node node, const char* name) {
  return node.attribute(name).value();
}

/// Throws CompileError.
void require_name(std::string_view text, Position position);

struct DataType;

/// A tag, a parameter, or a member of a structure.
struct Tag {
  std::string name;
  const DataType* type = nullptr;  ///< Null for an alias.
  Position position;
  /// Holds its saved value, or its default.
  pugi::xml_node node;
  std::string alias_for;
  /// The variable that it becomes. Empty for a member.
  std::string variable;
  std::uint32_t offset = 0;
  std::optional<std::uint8_t> bit;
  /// A member that nobody names, and one that lies within such a member.
  bool is_host = false;
  bool is_guest = false;
  /// In Logix, a module or another controller gives or takes its value.
  bool is_connected = false;
  /// It tells of a connection, so a start from disk does not bring its value back.
  bool is_transient = false;
  /// By offset, the presets and lengths that rungs state.
  mutable std::map<std::uint32_t, std::int32_t> presets;
  /// Of a module's tag that a description states, the runs of bytes that lie as their addresses do.
  std::vector<std::pair<std::uint32_t, std::uint32_t>> wired_runs;

  [[nodiscard]] bool is_constant() const { return node.attribute("Constant").as_bool(); }
};

/// In order of declaration, and found in any letter case. They never move.
class Tags {
 public:
  /// Throws CompileError if the name is taken, or is none.
  Tag& add(Tag tag);
  [[nodiscard]] const Tag* find(std::string_view name) const;
  [[nodiscard]] auto begin() const { return list_.begin(); }
  [[nodiscard]] auto end() const { return list_.end(); }

 private:
  std::deque<Tag> list_;
  std::map<std::string, std::size_t> index_;
};

enum class Shape : std::uint8_t {
  boolean,
  integer,
  real,
  array,
  bits,  ///< An array of BOOL.
  structure,
  unknown,  ///< Refused where it is declared.
};

struct DataType {
  Shape shape = Shape::structure;
  std::string name;
  std::uint32_t size = 0;
  std::uint32_t alignment = 4;
  /// Mixed numbers are worked out in the type of the highest rank.
  int rank = 0;
  const DataType* element = nullptr;
  std::vector<std::uint32_t> dimensions;
  Tags members;
  /// The characters that a string has room for, and otherwise 0.
  std::uint32_t capacity = 0;
  /// False if the export does not tell where Logix keeps each member.
  bool is_exact = true;
  /// False if it has members that the export does not name.
  bool is_complete = true;
  /// Of a block that looks for edges. Its EnableOut begins FALSE whatever was saved, and so tells
  /// its first run from the others.
  bool marks_first_run = false;
  int depth = 0;

  [[nodiscard]] bool is(Shape other) const { return shape == other; }
  [[nodiscard]] bool is_number() const { return is(Shape::integer) || is(Shape::real); }
  [[nodiscard]] bool is_scalar() const { return is_number() || is(Shape::boolean); }
  [[nodiscard]] std::uint32_t count() const;
};

/// BOOL or a type of number, which must exist.
const DataType& atomic(std::string_view name);
/// The name by which the checker knows a type that is no array.
std::string checked_name(const DataType& type);

/// Why a tag of this type is refused. Empty if it is not.
std::string objection_to(const DataType& type);

/// Reads each type when it is first asked for. Throws CompileError.
class Types {
 public:
  Types(const XmlFile& xml, Diagnostics& diagnostics, Level rules);

  /// Only then are the types of motion known. Otherwise they are as the saved values show them.
  [[nodiscard]] bool has_axes() const { return has_axes_; }

  const DataType& find(std::string_view name, Position position);
  /// What a Tag, Member, Parameter or LocalTag declares, or a member of a saved value.
  Tag read_tag(pugi::xml_node node);
  /// The same, with no report if its type is unknown.
  Tag read_any_tag(pugi::xml_node node);
  const DataType& array_of(const DataType& element, std::string_view dimensions, Position position);
  /// A type that is in no export.
  const DataType& structure_of(const std::string& name, std::vector<Tag> members,
                               bool is_exact = true);
  const DataType& string_of(std::uint32_t capacity, Position position);

  [[nodiscard]] syntax::TypeSpec spec_of(const DataType& type, Position position) const;
  /// Of all that have been read. Adds their members that are aliases.
  std::vector<syntax::Declaration> declarations(Aliases& aliases) const;

 private:
  bool read_predefined(DataType& type);
  bool read_motion_type(DataType& type);
  void read_user_type(DataType& type, pugi::xml_node node);
  void read_add_on(DataType& type, pugi::xml_node node);
  void read_example(DataType& type, pugi::xml_node node);
  void make_loop(DataType& type);
  void make_message(DataType& type);
  void make_string(DataType& type, std::uint32_t capacity, Position position);

  const XmlFile& xml_;
  Diagnostics& diagnostics_;
  Level rules_;
  /// The definition of each type, or else a value that shows its members.
  std::map<std::string, pugi::xml_node> sources_;
  /// Null while it is being read, or if that has failed.
  std::map<std::string, const DataType*> known_;
  std::deque<DataType> types_;
  int depth_ = 0;
  bool has_axes_ = false;
};

}  // namespace vplc::st::logix
