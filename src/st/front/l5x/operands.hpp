// Finds tags, and works out values by the rules of Logix. All here throws CompileError.
#pragma once

#include <span>

#include "st/front/l5x/coder.hpp"
#include "st/front/l5x/project.hpp"

namespace vplc::st::logix {

/// The parameter by which the routines of an add-on instruction get their tag.
inline constexpr std::string_view kInstance = "__Instance";
inline constexpr std::string_view kFirstScan = "S:FS";
inline constexpr std::string_view kNegative = "S:N";
inline constexpr std::string_view kZero = "S:Z";

/// With each InOut parameter comes the address at which the caller's whole tag ends.
inline std::string end_parameter(const Tag& in_out) {
  return "End:" + in_out.name;
}

struct Value {
  Expression code;
  const DataType* type = nullptr;
  /// The whole tag, or null if the value is in none.
  const Tag* root = nullptr;
  /// Within `root`, unless a subscript varies.
  std::optional<std::uint32_t> offset;
  /// Of a BOOL whose number varies. `code` is then its word.
  std::optional<Expression> bit;
};

/// As a client would write it. Its subscripts must be numbers.
std::string path_of(const Expression& place);

/// What the code of all routines needs besides.
struct Needs {
  std::set<const Tag*> used;
  struct Part {
    const DataType* type = nullptr;
    /// As a whole, and not just on the way to a smaller part.
    int uses = 0;
  };
  /// The parts of each connected tag that are named, by their paths.
  std::map<const Tag*, std::map<std::string, Part>> connected;
  /// The constant that holds each literal.
  std::map<std::string, Tag> strings;
};

/// That in which the two are worked out, which is at least a DINT.
const DataType& common_type(const DataType& one, const DataType& other);

class Operands : public Coder {
 public:
  Operands(Project& project, const logix::Scope& scope, Position position, Needs& needs)
      : Coder(project.diagnostics, position), project_(project), scope_(scope), needs_(needs) {}

  [[nodiscard]] Project& project() const { return project_; }

  // places.cpp
  /// With an `owner`, the path begins with one of its members.
  Value place(const Expression& path, const Value* owner = nullptr);
  Value place(const Tag& tag);
  /// By its name, or by that of a parameter.
  Value module(std::string_view wanted);
  Value member_of(Value owner, std::string_view wanted);
  Value element_of(Value array, std::vector<Expression> subscripts);
  /// The argument of an InOut parameter may be longer than the parameter.
  Expression count_of(const Value& array, std::size_t dimension);
  /// The first element of an array, or else the value itself.
  Value first_of(Value value);
  /// These two are LINTs.
  Expression address(const Value& value);
  Expression end_of_tag(const Value& value);
  /// Counts so many bytes from `first` on as used, or with no count the rest of its tag.
  void note_range(const Value& first, std::optional<std::uint64_t> bytes);
  Expression read(const Value& value);
  void write(const Value& target, Expression value);
  [[nodiscard]] Value writable(Value target) const;
  [[noreturn]] void fail_type(const Value& value, std::string_view wanted) const;

  // expressions.cpp
  /// `target`, if it is a number, takes part in choosing the type to work in.
  Value evaluate(const Expression& source, const DataType* target = nullptr);
  Expression convert(const Value& value, const DataType& type);
  Expression truth(const Value& value);
  /// A SINT or INT with zeros above it, as the logical instructions take it.
  Value zero_filled(Value value);
  /// `operands` are of `type`, and so is the result.
  Expression apply(std::string_view sign, const DataType& type,
                   const std::vector<Expression>& operands);
  Expression compare(std::string_view sign, const Value& left, const Value& right);
  /// Its address and capacity in one number, as runtime/logix.h takes them.
  Expression string_of(const Value& value);
  void store(const Value& target, const Value& value);
  /// Also sets S:N and S:Z.
  void store_result(const Value& target, const Value& value);

 protected:
  enum class Subscripts : std::uint8_t {
    plain,
    held,     ///< Worked out once, however often the place is used.
    guarded,  ///< Each adds to `guards_` that it is in range.
  };

  Project& project_;
  const logix::Scope& scope_;
  Subscripts subscripts_ = Subscripts::plain;
  std::vector<Expression> guards_;
  /// See Routine::lines.
  std::span<const Position> lines_;

 private:
  struct Term;

  [[nodiscard]] bool is_tag(std::string_view wanted) const;
  [[nodiscard]] bool is_open(const Value& array) const;
  Value follow(const Expression& path, const Value* owner);
  Value root(std::string_view wanted);
  Value aliased(const Tag& alias, const Value* owner);
  Value bit_of(Value word, Expression index);
  Expression subscript(const Expression& source, const Expression& count);
  Value noted(Value value, int uses = 1);
  void note_parts(const Value& whole, std::uint64_t begin, std::uint64_t end);
  Value noted_in(const Value& whole, Value part);
  Value literal(const Expression& source, bool is_negative);
  Term term(const Expression& source);
  Value worked_out(const Term& source, const DataType* target);

  Needs& needs_;
  /// While an alias is followed, the scope that declares it.
  const logix::Scope* searched_ = &scope_;
  int aliases_ = 0;
};

}  // namespace vplc::st::logix
