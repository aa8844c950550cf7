#include "st/translate.hpp"

#include "base/error.hpp"
#include "base/file.hpp"
#include "st/check/checker.hpp"
#include "st/emit/task_inputs.hpp"
#include "st/front/excerpt.hpp"
#include "st/front/folders.hpp"
#include "st/front/text/parser.hpp"
#include "st/image/lasting_in_outs.hpp"
#include "st/image/late_sources.hpp"
#include "st/image/loose_indexes.hpp"
#include "st/library/blocks.hpp"
#include "st/library/motion.hpp"
#include "st/limits.hpp"
#include "st/study.hpp"

namespace vplc::st {

namespace {

/// Gives nothing if it has added to `needs`. With a `student`, it emits no code.
std::optional<Translation> translate_with(std::vector<Source> sources,
                                          const CompileOptions& options, CounterNeeds& needs,
                                          const Student& student) {
  sources.push_back({"standard library", ""});
  Diagnostics diagnostics(sources);
  if (student) diagnostics.keep_marks();
  syntax::Tree user;
  syntax::Tree library;
  std::vector<std::vector<Excerpt>> excerpts(sources.size());  // The trees point into these.
  std::vector<Tool> tools(sources.size());
  Exclusions excluded;
  for (std::uint32_t file = 0; file < sources.size(); ++file) {
    if (is_twincat_project(sources[file].name))
      diagnostics.attempt([&] { excluded.read(sources[file].text, file); });
  }
  Translation result{std::make_unique<Module>()};
  std::string motion;
  for (std::uint32_t file = 0; file < sources.size(); ++file) {
    if (file + 1 == sources.size()) {
      motion = motion_library(user, options.dialect, tools);
      sources[file].text =
          standard_blocks(sources, needs.kinds, std::ranges::count(tools, Tool::openplc) > 0) +
          motion;
    }
    if (logix::is_export(sources[file].text)) {
      result.logix_names = logix::read_export(sources[file].text, options, diagnostics, user,
                                              excerpts[file].emplace_back().passages);
      continue;
    }
    excerpts[file] =
        excerpts_of(sources[file], file, excluded,
                    file + 1 < sources.size() ? options.dialect : Dialect(), diagnostics);
    for (Excerpt& excerpt : excerpts[file]) {
      std::vector<Token> tokens = tokenize(excerpt, diagnostics);
      const bool is_text = !is_xml(sources[file].text);
      tools[file] = is_text ? tool_of(excerpt, tokens, diagnostics) : excerpt.tool;
      syntax::Parser(std::move(tokens), excerpt.list, diagnostics, tools[file])
          .parse_file(file + 1 < sources.size() ? user : library);
    }
  }
  // The .st files of a project of OpenPLC's editor show no sign of it.
  if (std::ranges::any_of(sources, is_openplc_project, &Source::name))
    std::replace(tools.begin(), tools.end() - 1, Tool::unknown, Tool::openplc);
  diagnostics.throw_if_broken();
  for (std::uint32_t file = 0; file + 1 < sources.size(); ++file) {
    if (excerpts[file].empty() || logix::is_export(sources[file].text)) continue;
    result.meanings.files[tools[file] == Tool::in_doubt ? Tool::unknown : tools[file]].push_back(
        std::filesystem::path(sources[file].name).filename());
  }
  if (options.dialect.tool != Tool::unknown &&
      !result.meanings.files.contains(options.dialect.tool)) {
    diagnostics.warn({}, "`tool` has no effect, since each file shows its own; the program has " +
                             result.meanings.describe());
  }
  drop_unused_utilities(library, user);
  if (!motion.empty()) fit_motion_library(library, user, diagnostics);
  const CounterNeeds known = needs;
  try {
    Checker(*result.module, diagnostics, std::move(tools), &needs).check(user, library, options);
  } catch (const InputError&) {
    if (needs == known) throw;
  }
  if (needs != known) return std::nullopt;
  for (syntax::Pou& pou : user.pous)
    std::ranges::move(pou.charts, std::back_inserter(result.charts));
  std::vector<Passage*> passages;
  for (std::vector<Excerpt>& of_file : std::span(excerpts).first(sources.size() - 1)) {
    for (Excerpt& excerpt : of_file) {
      for (Passage& passage : excerpt.passages) passages.push_back(&passage);
    }
  }
  if (student) {
    diagnostics.attempt(
        [&] { result.plan = plan_with_task_inputs(*result.module, options.input_events); });
    diagnostics.throw_if_any();
    user = {};
    student(
        {std::move(result.module), result.plan, diagnostics, passages, std::move(result.charts)});
    return Translation{};
  }
  diagnostics.attempt([&] {
    result.plan = plan_with_task_inputs(*result.module, options.input_events);
    result.emitted = Emitter(*result.module, result.plan, options).emit();
    const StackFrames& frames = result.emitted.stack_frames;
    if (deepest_stack(*result.module, frames) > kMaxStackBytes) {
      result.emitted = Emitter(*result.module, result.plan, options, frames).emit();
    }
  });
  diagnostics.throw_if_any();
  for (Passage* passage : passages)
    std::ranges::move(passage->diagrams, std::back_inserter(result.diagrams));
  result.warnings = diagnostics.warnings();
  result.unwired_inputs = diagnostics.unwired();
  result.meanings.unconfirmed = diagnostics.unconfirmed();
  result.changes = diagnostics.changes();
  for (const Position site : result.emitted.fault_sites) {
    if (site.place != 0) result.places[site.place] = diagnostics.place_of(site);
  }
  result.late_sources = find_late_sources(*result.module);
  result.module->lasting_in_outs = find_lasting_in_outs(*result.module);
  result.module->loose_indexes = find_loose_indexes(*result.module);
  result.module->lent = std::move(result.emitted.lent);
  result.slow_tasks = list_slow_tasks(*result.module, result.plan);
  // Only the declarations are needed from here on, and a host keeps them for as long as it runs.
  for (Pou& pou : result.module->pous) pou.body = Block();
  return result;
}

Translation translate_for(const Student& student, const std::vector<Source>& sources,
                          const CompileOptions& options) {
  if (sources.empty()) throw InputError("a program needs at least one file");
  const auto exported = std::ranges::find_if(sources, logix::is_export, &Source::text);
  if (exported != sources.end() && sources.size() > 1)
    throw InputError(exported->name + ": a Logix export is a whole program, so give it alone");
  if (exported == sources.end() && !options.dialect.wired_tags.empty())
    throw InputError(sources[0].name +
                     ": `tags` is for a Logix export; locate these variables with AT");
  for (CounterNeeds needs;;) {
    if (auto result = translate_with(sources, options, needs, student)) return std::move(*result);
  }
}

}  // namespace

Translation translate(const std::vector<Source>& sources, const CompileOptions& options) {
  return translate_for(nullptr, sources, options);
}

void study(const std::vector<Source>& sources, const CompileOptions& options,
           const Student& student) {
  translate_for(student, sources, options);
}

std::vector<Source> read_sources(const std::vector<std::filesystem::path>& files) {
  std::vector<Source> sources;
  std::map<std::size_t, std::size_t> totals;  // By their limits.
  for (const std::filesystem::path& file : files) {
    static const std::set<std::string> exports{".L5X", ".XML", ".TCPOU", ".LD", ".FBD", ".PLCPROJ"};
    const std::size_t limit =
        exports.contains(upper(file.extension().string())) ? kMaxExportBytes : kMaxSourceBytes;
    const std::string content = read_file(file, limit);
    totals[limit] += content.size();
    if (totals[limit] > limit) {
      throw InputError(
          fmt::format("{}: the files together exceed the limit of {} bytes", file.string(), limit));
    }
    sources.push_back({file.string(), std::string(plain_text(content, file.string()))});
  }
  return sources;
}

}  // namespace vplc::st
