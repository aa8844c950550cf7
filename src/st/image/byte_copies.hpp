// Where a program may copy bytes with no regard to their types: by MEMCPY, or through a pointer.
#pragma once

#include <map>

#include "st/check/module.hpp"

namespace vplc::st {

bool outlasts_call(const Expression& place);

/// A variable, or what a pointer leads to, seen as values of a type that is no array.
struct Memory {
  const Variable* holder = nullptr;
  const Type* type = nullptr;
  bool lasts = false;

  auto operator<=>(const Memory&) const = default;
};

/// All pointers that are ever assigned to each other count as leading to the same variables.
class ByteCopies {
 public:
  void assign(const Variable* pointer, const Expression& address);
  /// Both are addresses.
  void copy(const Expression& from, const Expression& to);
  void access(const Expression& dereference, bool writes);

  /// Each source with its target.
  std::set<std::pair<Memory, Memory>> all();

 private:
  /// What an address is worked out from.
  struct Ends {
    std::set<Memory> places;
    std::set<const Variable*> pointers;

    auto operator<=>(const Ends&) const = default;
  };

  static Ends ends_of(const Expression& address);
  /// The one pointer that stands for all that are assigned to each other.
  const Variable* leader_of(const Variable* pointer);

  std::multimap<const Variable*, Memory> places_;
  std::map<const Variable*, const Variable*> leaders_;
  /// By leader, a holder for all that its pointers lead to.
  std::map<const Variable*, Variable> stand_ins_;
  std::set<std::pair<Ends, Ends>> copies_;
};

}  // namespace vplc::st
