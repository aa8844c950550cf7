#include "st/translate.hpp"

#include "base/error.hpp"
#include "base/file.hpp"
#include "st/check/checker.hpp"
#include "st/emit/task_inputs.hpp"
#include "st/front/codesys/application.hpp"
#include "st/front/codesys/unreached.hpp"
#include "st/front/excerpt.hpp"
#include "st/front/folders.hpp"
#include "st/front/stand_ins.hpp"
#include "st/front/text/parser.hpp"
#include "st/front/text/unsupported.hpp"
#include "st/image/kept_addresses.hpp"
#include "st/image/lasting_in_outs.hpp"
#include "st/image/late_sources.hpp"
#include "st/image/loose_indexes.hpp"
#include "st/library/blocks.hpp"
#include "st/library/motion.hpp"
#include "st/library/vendors.hpp"
#include "st/limits.hpp"
#include "st/study.hpp"
#include "st/survey/translation.hpp"

namespace vplc::st {

namespace {

std::vector<Source> with_library(std::vector<Source> sources) {
  sources.push_back({"standard library", ""});
  return sources;
}

/// Runs `check` as far as it gets, and leaves only the project's own statements counted.
void check_in_survey(const std::vector<Source>& sources, const StandIns& stand_ins,
                     syntax::Tree& user, Findings& findings, const std::function<void()>& check) {
  // The reader of an export has checked and counted its rungs. The checker sees only the code that
  // was made of them, which is worth its time only if that is to run.
  const bool is_export = logix::is_export(sources[0].text);
  const std::set<Position> rungs = findings.counted();
  if (is_export && findings.has_errors()) {
    for (syntax::Pou& pou : user.pous) pou.body = {};
  }
  try {
    check();
  } catch (const Findings::End&) {
    VPLC_INVARIANT(findings.has_errors());
  }
  findings.keep_statements_if([&](Position position) {
    if (is_export) return rungs.contains(position);
    return position.file + 1 < sources.size() && !stand_ins.has(position.file);
  });
}

/// What becomes of the code in CODESYS's and TwinCAT's files that nothing uses.
enum class Unused : std::uint8_t { kept, dropped };

/// Gives nothing if it has added to `needs`. With a `student`, it emits no code. The last source
/// gets the library's text.
std::optional<Translation> translate_with(std::vector<Source>& sources, Diagnostics& diagnostics,
                                          const CompileOptions& options, CounterNeeds& needs,
                                          const Student& student, Unused unused) {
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
  const bool is_new = options.dialect.rules >= Level::k0_8;
  Dialect dialect = options.dialect;
  if (dialect.tool == Tool::unknown &&
      std::ranges::any_of(sources, is_codesys_tasks, &Source::name))
    dialect.tool = Tool::codesys;
  StandIns stand_ins(sources, options.dialect.rules, diagnostics);
  Translation result{std::make_unique<Module>()};
  std::string motion;
  for (std::uint32_t file = 0; file < sources.size(); ++file) {
    if (file + 1 == sources.size()) {
      // In a survey, code that could not be read may use any other.
      const Findings* const findings = diagnostics.findings();
      const bool may_drop = options.dialect.rules >= Level::k0_9 ||
                            (is_new && !user.type_names.contains(kOfUnknownLibrary));
      if (unused == Unused::dropped && may_drop && options.program_name.empty() &&
          (findings == nullptr || !findings->has_errors()))
        drop_unreached(user, tools, diagnostics);
      motion = motion_library(user, options.dialect, tools);
      // They may use the standard blocks, which come by what the sources mention.
      if (is_new && !logix::is_export(sources[0].text))
        sources[file].text = vendor_library(user, options.dialect.rules, diagnostics);
      sources[file].text +=
          standard_blocks(sources, needs.kinds, std::ranges::count(tools, Tool::openplc) > 0) +
          motion;
    }
    if (logix::is_export(sources[file].text)) {
      result.logix_names = logix::read_export(sources[file].text, options, diagnostics, user,
                                              excerpts[file].emplace_back().passages);
      continue;
    }
    excerpts[file] = excerpts_of(sources[file], file, excluded,
                                 file + 1 < sources.size() ? dialect : Dialect(), diagnostics);
    for (Excerpt& excerpt : excerpts[file]) {
      std::vector<Token> tokens = tokenize(excerpt, diagnostics);
      if (is_new && is_global_list(sources[file].name)) drop_own_namespace(tokens, excerpt.list);
      stand_ins.unqualify(tokens);
      const bool is_text = !is_xml(sources[file].text);
      tools[file] = is_text ? tool_of(excerpt, tokens, diagnostics) : excerpt.tool;
      syntax::Parser(std::move(tokens), excerpt.list, diagnostics, tools[file])
          .parse_file(file + 1 < sources.size() ? user : library);
    }
  }
  // The .st files of a project of OpenPLC's editor show no sign of it.
  if (std::ranges::any_of(sources, is_openplc_project, &Source::name))
    std::replace(tools.begin(), tools.end() - 1, Tool::unknown, Tool::openplc);
  stand_ins.check(user);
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
  const auto check = [&] {
    Checker(*result.module, diagnostics, std::move(tools), &needs).check(user, library, options);
  };
  try {
    diagnostics.findings() == nullptr
        ? check()
        : check_in_survey(sources, stand_ins, user, *diagnostics.findings(), check);
  } catch (const InputError&) {
    if (needs == known) throw;
  }
  if (needs != known) return std::nullopt;
  diagnostics.throw_if_any();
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
        [&] { result.plan = plan_with_task_inputs(*result.module, options, diagnostics); });
    diagnostics.throw_if_any();
    user = {};
    student(
        {std::move(result.module), result.plan, diagnostics, passages, std::move(result.charts)});
    return Translation{};
  }
  diagnostics.attempt([&] {
    result.plan = plan_with_task_inputs(*result.module, options, diagnostics);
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
  result.module->keeps_addresses = find_kept_addresses(*result.module);
  result.module->lent = std::move(result.emitted.lent);
  result.slow_tasks = list_slow_tasks(*result.module, result.plan);
  // Only the declarations are needed from here on, and a host keeps them for as long as it runs.
  for (Pou& pou : result.module->pous) pou.body = Block();
  return result;
}

void require_one_program(const std::vector<Source>& sources, const CompileOptions& options) {
  if (sources.empty()) throw InputError("a program needs at least one file");
  const auto exported = std::ranges::find_if(sources, logix::is_export, &Source::text);
  if (exported != sources.end() && sources.size() > 1)
    throw InputError(exported->name + ": a Logix export is a whole program, so give it alone");
  if (exported == sources.end() && !options.dialect.left_out.empty())
    throw InputError(sources[0].name + ": `leave_out` is for the safety task of a Logix export");
  if (exported == sources.end() && !options.dialect.wired_tags.empty())
    throw InputError(sources[0].name +
                     ": `tags` is for a Logix export; locate these variables with AT");
}

Translation translate_once(const Student& student, const std::vector<Source>& sources,
                           const CompileOptions& options, Unused unused) {
  for (CounterNeeds needs;;) {
    std::vector<Source> all = with_library(sources);
    Diagnostics diagnostics(all);
    if (auto result = translate_with(all, diagnostics, options, needs, student, unused))
      return std::move(*result);
  }
}

/// A program that is sound as a whole keeps all its code, for people to read.
Translation translate_for(const Student& student, const std::vector<Source>& sources,
                          const CompileOptions& options) {
  require_one_program(sources, options);
  try {
    return translate_once(student, sources, options, Unused::kept);
  } catch (const InputError&) {
    if (options.dialect.rules < Level::k0_8 || logix::is_export(sources[0].text)) throw;
  }
  return translate_once(student, sources, options, Unused::dropped);
}

}  // namespace

void translate_for_survey(const std::vector<Source>& sources, const CompileOptions& options,
                          const std::function<Findings&()>& begin) {
  require_one_program(sources, options);
  for (CounterNeeds needs;;) {
    std::vector<Source> all = with_library(sources);
    Findings& findings = begin();
    Diagnostics diagnostics(all, &findings);
    try {
      if (translate_with(all, diagnostics, options, needs, nullptr, Unused::dropped)) return;
    } catch (const Findings::End&) {
      return findings.name_places(diagnostics);
    }
  }
}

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
