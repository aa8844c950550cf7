#include "st/front/codesys/application.hpp"

#include "st/front/openplc/json_text.hpp"
#include "st/front/xml/xml_file.hpp"

namespace vplc::st {

bool is_codesys_tasks(const std::filesystem::path& file) {
  return file.filename() == "TaskConfiguration.json";
}

bool is_global_list(const std::filesystem::path& file) {
  return upper(file.extension().string()) == ".GVL";
}

Excerpt read_codesys_tasks(std::string_view text, std::uint32_t file) {
  JsonText json(text, {file});
  if (!list_in(json.root(), "systemEvents").empty()) {
    throw CompileError{
        {file}, "system events are not supported; call that code in the first scan", true};
  }
  Excerpt excerpt{.tool = Tool::codesys};
  const auto add = [&](Position position, std::string spelt) {
    excerpt.passages.push_back({std::move(spelt), position, true});
  };
  add({file}, "");
  for (const Json& group : list_in(json.root(), "taskGroups")) {
    for (const auto& [name, task] : field(group, "tasks").items()) {
      const Position position = json.find(name);
      if (const std::string kind = text_in(task, "type"); kind != "Cyclic") {
        throw CompileError{
            position, fmt::format("a task of the type '{}' is not supported; make it cyclic", kind),
            true};
      }
      std::string calls;
      for (const Json& call : list_in(task, "calls")) {
        if (!call.is_string()) fail(position, "expected the name of a PROGRAM in 'calls'");
        if (is_visualisation(call.get<std::string>())) continue;
        calls += fmt::format("PROGRAM {0} WITH {1} : {0};", call.get<std::string>(), name);
      }
      if (calls.empty()) continue;
      add(position,
          fmt::format("CONFIGURATION {} TASK {}(INTERVAL := T#{:.0f}us, PRIORITY := {:.0f}); {} "
                      "END_CONFIGURATION",
                      syntax::kTaskFiles, name, number_in(task, "interval"),
                      number_in(task, "priority"), calls));
    }
  }
  return excerpt;
}

void drop_own_namespace(std::vector<Token>& tokens, std::string_view list) {
  const auto is = [&](std::size_t at, std::string_view word) {
    return upper(tokens[at].text) == upper(word);
  };
  const std::size_t count = tokens.size();  // The last is the end.
  if (count < 5 || !is(0, "NAMESPACE") || !is(1, list) || !is(count - 2, "END_NAMESPACE")) return;
  tokens[2].attributes.qualified_only |= tokens[0].attributes.qualified_only;
  tokens.erase(tokens.end() - 2);
  tokens.erase(tokens.begin(), tokens.begin() + 2);
}

}  // namespace vplc::st
