// Data types, and the variables that have them.
#pragma once

#include <deque>
#include <map>

#include "base/bytes.hpp"
#include "st/front/text/literals.hpp"
#include "st/syntax/tree.hpp"

namespace vplc::st {

enum class Kind : std::uint8_t {
  nothing,  ///< The result of a call that has none.
  boolean,
  signed_integer,
  unsigned_integer,
  bits,
  real,
  character,
  duration,
  date,
  time_of_day,
  date_and_time,
  enumeration,
  pointer,
  any_integer,  ///< A literal that takes its type from its use.
  any_real,
  string,
  array,
  open_array,  ///< ARRAY[*], whose bounds come with each call.
  structure,
  block,  ///< An instance of a FUNCTION_BLOCK or PROGRAM.
};

enum class Storage : std::uint8_t {
  member,     ///< In a structure or instance, at `offset`.
  global,     ///< In the image, at `offset`.
  located,    ///< In the image, at `location`.
  local,      ///< Lives for one call.
  reference,  ///< VAR_IN_OUT: the caller's variable, for one call.
};

/// What a type of the kind `pointer` stands for. All are offsets into the image.
enum class Binding : std::uint8_t {
  raw,        ///< POINTER TO and REF_TO.
  reference,  ///< REFERENCE TO, which is followed wherever it is named.
  interface,  ///< Any instance that implements `pou`.
};

struct Type;
struct Pou;

struct Variable {
  std::string name;
  Position position;
  const Type* type = nullptr;  ///< Null if the declaration had an error.
  Section section = Section::plain;
  Storage storage = Storage::member;
  std::uint32_t offset = 0;
  Location location;  ///< A BIT of a structure has only its `bit`.
  Bytes initial;      ///< Empty for the type's own initial value.
  bool constant = false;
  bool retained = false;
  /// Not retained, even as a member of something that is.
  bool non_retain = false;
  /// The first that an extension adds, so it lies beyond all of the base.
  bool begins_extension = false;
  /// Its initial value names other variables, so code sets it: see check/start.cpp.
  bool starts_late = false;
  /// An online change gives it its initial value again, if it is a global or a PROGRAM's.
  bool renewed = false;
  bool is_wire = false;           ///< See syntax::Declaration.
  std::vector<std::string> keys;  ///< See syntax::Declaration.
  bool is_never_stored = false;   ///< Likewise.
  /// What the checker learns from the statements that use the variable.
  mutable bool address_taken = false;
  mutable bool assigned_as_member = false;  ///< As `owner.name`, or as the input of a call.
  mutable std::uint32_t writes = 0;
  /// A BOOL whose byte the emitted code takes to be 0 or 1.
  mutable bool is_strict = false;
  /// Code may store an address in it, as an integer: see image/kept_addresses.hpp.
  mutable bool holds_address = false;
  /// An enumeration indexes this array, or code uses it whole: see image/loose_indexes.hpp.
  mutable bool may_go_by_names = false;
};

/// Variables in order of declaration, found by name in any letter case. They never move.
class Variables {
 public:
  /// Throws CompileError if the name is taken.
  Variable& add(Variable variable);
  [[nodiscard]] const Variable* find(std::string_view name) const;
  [[nodiscard]] std::vector<std::string> names() const;

  [[nodiscard]] std::size_t size() const { return list_.size(); }
  const Variable& operator[](std::size_t at) const { return list_[at]; }
  Variable& operator[](std::size_t at) { return list_[at]; }
  [[nodiscard]] auto begin() const { return list_.begin(); }
  [[nodiscard]] auto end() const { return list_.end(); }
  auto begin() { return list_.begin(); }
  auto end() { return list_.end(); }

 private:
  std::deque<Variable> list_;
  std::map<std::string, std::size_t> index_;
};

struct Enumerator {
  std::string name;
  Integer value = 0;
};

/// What becomes of a negative value that was stored while a counter had INTs.
enum class Negative : std::uint8_t { misfits, wraps, is_zero };

struct Type {
  Kind kind = Kind::nothing;
  std::string name;
  std::uint32_t size = 0;
  std::uint32_t alignment = 1;
  /// The values of an integer, subrange or enumeration, or the indexes of an array.
  Integer low = 0;
  Integer high = 0;
  /// Of an array or string, what a pointer points to, or what an enumeration is stored as.
  /// An array of several dimensions is an array of arrays.
  const Type* element = nullptr;
  /// What an alias or subrange was derived from, at the root.
  const Type* base = nullptr;
  /// For times and dates, which all count nanoseconds: the unit of conversions to numbers.
  std::int64_t unit = 1;
  std::uint32_t rank = 0;  ///< The dimensions of an open array.
  int depth = 0;           ///< Levels of arrays and structures.
  Binding binding = Binding::raw;
  /// Or the mark of a class. Clients can write only the other parts.
  bool holds_pointers = false;
  bool holds_raw_pointers = false;
  bool needs_start = false;  ///< Code sets up some part of it.
  /// The first four bytes of each instance of a block that code may reach by another type, or 0.
  std::uint32_t class_mark = 0;
  const Type* extends = nullptr;  ///< Of a structure.
  bool holds_retained = false;
  bool holds_non_retain = false;
  /// Some retained member has a NON_RETAIN member of its own.
  bool holds_partly_retained = false;
  bool holds_instances = false;
  bool prints_names = false;    ///< TO_STRING gives the name of an enumeration's value.
  bool qualified_only = false;  ///< No value of this enumeration hides a variable.
  bool is_strict = false;       ///< This enumeration takes no number, even in CODESYS.
  /// Code can copy a structure's bytes, so those between its members are values too.
  bool is_solid = false;
  /// The enumeration that an array's bounds, or its indexes in the code, are taken from.
  mutable const Type* indexed_by = nullptr;
  bool has_named_bounds = false;  ///< Both bounds are values of that enumeration.
  Negative negative = Negative::misfits;
  std::vector<Enumerator> enumerators;
  const Variables* fields = nullptr;
  const Pou* pou = nullptr;
  Bytes initial;  ///< Empty for zero, or for the initial values of the parts.

  [[nodiscard]] const Type& root() const { return base != nullptr ? *base : *this; }
  [[nodiscard]] bool is(Kind other) const { return kind == other; }
  [[nodiscard]] bool is_reference() const { return binding == Binding::reference; }
  [[nodiscard]] bool is_interface() const { return binding == Binding::interface; }
  [[nodiscard]] bool is_integer() const {
    return is(Kind::signed_integer) || is(Kind::unsigned_integer) || is(Kind::bits) ||
           is(Kind::any_integer);
  }
  [[nodiscard]] bool is_real() const { return is(Kind::real) || is(Kind::any_real); }
  [[nodiscard]] bool is_number() const { return is_integer() || is_real(); }
  [[nodiscard]] bool is_untyped() const { return is(Kind::any_integer) || is(Kind::any_real); }
  [[nodiscard]] bool is_time() const {
    return kind >= Kind::duration && kind <= Kind::date_and_time;
  }
  [[nodiscard]] bool is_text() const { return is(Kind::string) || is(Kind::character); }
  [[nodiscard]] bool is_scalar() const { return kind > Kind::nothing && kind < Kind::string; }
  [[nodiscard]] bool is_subrange() const {
    return is_integer() && (low != root().low || high != root().high);
  }
  [[nodiscard]] bool holds(Integer value) const { return value >= low && value <= high; }
  /// Elements of an array, or characters that a string has room for.
  [[nodiscard]] std::uint32_t count() const { return static_cast<std::uint32_t>(high - low + 1); }
  /// Bytes in one character of a string or character type.
  [[nodiscard]] std::uint32_t character_size() const {
    return is(Kind::string) ? element->size : size;
  }
};

/// A standard type by its name in capitals, or null. ANY_INT and ANY_REAL are those of literals.
const Type* find_elementary(std::string_view name);
/// The same, for a name that is known to exist.
const Type& elementary(std::string_view name);
std::vector<std::string> elementary_names();
const Type& nothing_type();
/// The type of NULL and of ADR. Every pointer type converts to every other.
const Type& any_pointer_type();
/// The WORD of a counter's PV, which wraps, or of its CV.
const Type& counter_word(Negative negative);
/// The BOOL of a tag whose byte must be 0 or 1.
const Type& strict_boolean();
/// The integer or bit-string type of this kind and size.
const Type& integer_type(Kind kind, std::uint32_t size);

/// A STRING or WSTRING with room for `length` characters, or for as many as any string may have.
const Type& string_type(std::uint32_t character_size, std::uint32_t length);
Type make_pointer(const Type& target, Binding binding = Binding::raw);
/// Throws CompileError if it is too large.
Type make_array(const Type& element, Integer low, Integer high, Position position);
/// Gives the members of `fields` their offsets, and `type` its size. None is aligned to more than
/// `packing` bytes. Throws CompileError.
void lay_out(Type& type, Variables& fields, Position position, std::uint32_t packing = UINT32_MAX);

/// Whether the two have the same layout and meaning, whatever their names.
bool same_type(const Type& left, const Type& right);

constexpr std::uint64_t align_up(std::uint64_t offset, std::uint32_t alignment) {
  return (offset + alignment - 1) / alignment * alignment;
}

}  // namespace vplc::st
