// Types and constants as C. Nothing that the user wrote is copied into the C text as it stands:
// names become numbers, and strings become escapes.
#pragma once

#include "st/types/value.hpp"

namespace vplc::st {

/// Arrays and structures become C structures with the same layout, rather than offsets, because
/// that tells the C compiler that a write to an element changes no other variable.
class CTypes {
 public:
  /// The C type of a variable.
  const std::string& stored(const Type& type);
  /// The C type of a value. It differs for strings, whose values are views.
  std::string value(const Type& type) { return type.is(Kind::string) ? "text" : stored(type); }
  /// The C lvalue of a member of `owner`, which is a C lvalue of `type`.
  std::string member(std::string_view owner, const Type& type, const Variable& field);
  [[nodiscard]] const std::string& definitions() const { return definitions_; }

 private:
  std::string members(const Type& type);

  std::map<const Type*, std::string> names_;
  std::map<std::string, std::string> names_by_members_;
  std::string definitions_;
};

std::string c_bytes(std::string_view bytes);
/// Of a scalar or a string.
std::string c_constant(const Type& type, const Constant& value);

}  // namespace vplc::st
