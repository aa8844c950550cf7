#include "st/front/text/unsupported.hpp"

#include <algorithm>

#include "base/error.hpp"

namespace vplc::st {
namespace {

struct Feature {
  /// Keywords, and the names of XML elements. The rest are keys for what has no one word.
  std::vector<std::string_view> words;
  std::string_view message;
};

const Feature* find_feature(std::string_view word) {
  static const std::vector<Feature> features{
      {{"CLASS"}, "classes are not supported; write a FUNCTION_BLOCK"},
      {{"NAMESPACE", "USING"}, "namespaces are not supported; give each unit a name of its own"},
      {{"LIBRARY."},
       "vendors' libraries are not supported; add the source of this type to the program's files, "
       "and leave out the library's name"},
      {{"(BODY)"},
       "text outside a unit is not supported; put a line such as PROGRAM Main and the declarations "
       "before it, as the editor's upper pane shows them"},
      {{"<<<<<<<"},
       "the marks of a merge conflict are not supported; keep one of the two versions"},
      {{"INITIAL_STEP", "STEP", "TRANSITION"},
       "steps among statements are not supported; make the chart the whole body of a PROGRAM or "
       "FUNCTION_BLOCK"},
      {{"LD", "LDN", "<IL>"}, "Instruction List is not supported; rewrite it in Structured Text"},
      {{"<CFC>", "<LADDER>"},
       "CFC and other vendors' kinds of diagram are not supported; redraw this body in FBD or LD"},
      {{"JMP", "GOTO"}, "JMP is not supported; use IF, EXIT or RETURN"},
      {{"UNION", "<UNION>"},
       "unions are not supported; use parts such as Word.%B0, or a POINTER TO the other type"},
      {{"VAR_ACCESS", "<ACCESSVARS>"},
       "VAR_ACCESS is not supported; leave it out, since clients reach variables by their names"},
      {{"(CONFIG)"},
       "initial values in VAR_CONFIG are not supported; give each where its instance is declared"},
      {{"VAR_GENERIC"}, "VAR_GENERIC is not supported; size the block with a global constant"},
      {{"{{"}, "C code within {{ }} is not supported; rewrite it in Structured Text"},
      {{"{IF"}, "conditional compilation is not supported; keep only the branch that applies"},
      {{"(:=)"},
       "an assignment within an expression is not supported; make it a statement of its own, or "
       "compare with '='"},
      {{"__TRY"}, "__TRY is not supported; test for the cause before the statement"},
      {{"__NEW", "__DELETE"}, "dynamic memory is not supported; declare an ARRAY"},
      {{"#", "BEGIN", "REGION", "DATA_BLOCK", "ORGANIZATION_BLOCK", "<DOCUMENT>"},
       "Siemens SCL is not supported; rewrite it as IEC 61131-3 Structured Text, with no '#' "
       "before "
       "names, no quotes around them, and no BEGIN or REGION"},
      {{"IE_VER"}, "Rockwell's L5K is not supported; export the project as L5X"},
      {{"ACCESS"}, "B&R's ACCESS is not supported; use a POINTER TO, and follow it with '^'"}};
  const auto found = std::ranges::find_if(
      features, [&](const Feature& each) { return std::ranges::count(each.words, word) > 0; });
  return found == features.end() ? nullptr : &*found;
}

}  // namespace

bool is_unsupported(std::string_view word) {
  return find_feature(word) != nullptr;
}

std::string_view why_unsupported(std::string_view word) {
  const Feature* feature = find_feature(word);
  VPLC_INVARIANT(feature != nullptr);
  return feature->message;
}

void fail_unsupported(Position position, std::string_view word) {
  throw CompileError{position, std::string(why_unsupported(word)), true};
}

}  // namespace vplc::st
