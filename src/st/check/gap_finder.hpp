// The checker's help in a survey. A missing type becomes a placeholder, so that all around it is
// still checked. Code that touches one fails with no message, and is then read for what it shows.
#pragma once

#include "st/check/checker.hpp"
#include "st/syntax/findings.hpp"

namespace vplc::st {

class GapFinder {
 public:
  GapFinder(Checker& checker, Findings& findings) : checker_(checker), findings_(findings) {}

  const Type& placeholder(syntax::Name name);
  /// Notes that `heir` extends or implements what is missing.
  void note_ancestor(const Pou& heir, syntax::Name name, PouKind kind);
  /// Whether it is a placeholder, or may inherit members from one.
  [[nodiscard]] bool is_open(const Type& type) const { return open_part(type) != nullptr; }

  /// These throw a CompileError with no message.
  void stop_at_placeholder(const Type& type) const;
  void stop_if_open(const Pou* unit) const;
  void stop_if_inherited(std::string_view name) const;

  /// Reads a statement that has failed, but not the statements within it.
  void study(const syntax::Statement& statement);
  /// Reads the initial value of a type that `is_open`.
  void study(const Type& type, const syntax::Expression& value);

 private:
  /// What is known of an expression.
  struct Found {
    Guess type;
    /// The missing thing or part that it stands for, which learns from its use.
    Gap* gap = nullptr;
    const Type* known = nullptr;
  };

  [[nodiscard]] Gap* gap_of(const Type& type) const;
  [[nodiscard]] Gap* base_of(const Pou* unit) const;
  [[nodiscard]] Gap* open_part(const Type& type) const;
  /// The missing base that `name` most likely comes from, if the present block has one.
  [[nodiscard]] Gap* inherited_from(std::string_view name) const;
  [[nodiscard]] Found found_for(const Type& type) const;
  /// Gives nothing if the checker refuses it.
  std::optional<Found> peek(const syntax::Expression& source);
  [[nodiscard]] bool is_declared(std::string_view name) const;
  Found read(const syntax::Expression& source, const Guess& wanted = {});
  Found read_operation(const syntax::Expression& source, const Guess& wanted);
  Found read_name(const syntax::Expression& source);
  Found read_member(const syntax::Expression& source);
  Found read_index(const syntax::Expression& source);
  Found read_call(const syntax::Expression& source);
  Found read_own_call(const syntax::Expression& source, const Pou* callee);
  void read_arguments(Gap& callee, std::span<const syntax::Expression> arguments);
  const Pou* own_callee(const syntax::Expression& target);
  /// Each learns the other's type.
  static void match(const Found& one, const Found& other);

  Checker& checker_;
  Findings& findings_;
  std::map<const Gap*, const Type*> placeholders_;
  std::map<const Type*, Gap*> gaps_;
  std::map<const Pou*, Gap*> bases_;
  bool is_peeking_ = false;
};

}  // namespace vplc::st
