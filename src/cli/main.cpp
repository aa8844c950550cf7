#include <fmt/core.h>
#include <strings.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <charconv>
#include <filesystem>

#include "api/program/viewer_main.hpp"
#include "base/error.hpp"
#include "base/suggest.hpp"
#include "cli/command.hpp"
#include "lab/drill/cpu_note.hpp"
#include "os/thread.hpp"
#include "st/limits.hpp"

namespace vplc::cli {
namespace {

CLI::Option* add(CLI::App& app, const Argument& argument, bool* target) {
  return app.add_flag(argument.name, *target, argument.help);
}

CLI::Option* add(CLI::App& app, const Argument& argument, Duration* target) {
  const auto store = [target, name = argument.name](const std::string& text) {
    const std::optional<Duration> duration = parse_duration(text);
    if (!duration) throw CLI::ValidationError(name, text + " is not a time such as 10ms or 30s");
    *target = *duration;
  };
  return app.add_option_function<std::string>(argument.name, store, argument.help)
      ->type_name("TIME");
}

CLI::Option* add(CLI::App& app, const Argument& argument, std::vector<std::string>* target) {
  return app.add_option(argument.name, *target, argument.help)
      ->allow_extra_args(!argument.is_option());
}

/// Returns what is wrong, if anything. The parser itself would read "010" as eight.
template <typename Value>
std::string as_decimal(std::string& text) {
  Value value = 0;
  const char* const end = text.data() + text.size();
  const std::from_chars_result result = std::from_chars(text.data(), end, value);
  if (result.ec == std::errc::result_out_of_range) return text + " is too large";
  if (result.ec != std::errc{} || result.ptr != end)
    return text + " is not a number such as 0 or 12";
  text = std::to_string(value);
  return "";
}

template <typename Value>
CLI::Option* add(CLI::App& app, const Argument& argument, Value* target) {
  CLI::Option* option = app.add_option(argument.name, *target, argument.help);
  if constexpr (std::is_unsigned_v<Value>) option->transform(CLI::Validator(as_decimal<Value>, ""));
  // A command does something else without it, which a script's unset variable must not bring about.
  if (!argument.is_option() && !argument.required)
    option->check([](const std::string& text) { return text.empty() ? "this is empty" : ""; });
  return option;
}

void require_command(const std::string& word) {
  std::vector<std::string> names;
  for (const Command& command : commands()) names.push_back(command.name);
  if (word.starts_with('-') || std::ranges::count(names, word) > 0) return;
  names.insert(names.end(), {"--help", "--version"});
  throw InputError(fmt::format("`vplc --help` lists the commands, and '{}' is not one{}", word,
                               suggestion(word, names)));
}

/// The usage shows at once what was left out, which the parser can only guess by position.
std::string describe_mistake(const CLI::App* app, const CLI::Error& error) {
  if (app->get_subcommands().empty()) return CLI::FailureMessage::simple(app, error);
  const CLI::App* const command = app->get_subcommands().front();
  const std::string name = "vplc " + command->get_name();
  return fmt::format("{}\n{}  {}. `{} --help` says more\n", error.what(),
                     CLI::Formatter().make_usage(command, name), command->get_description(), name);
}

int run(int argc, char** argv) {
  if (argc == 1 && std::string_view(argv[0]) == api::kViewerName) {
    api::run_viewer();
    return kDone;
  }
  CLI::App app(kSummary, "vplc");
  app.set_version_flag("--version", "vplc " VPLC_VERSION);
  app.require_subcommand(1);
  app.failure_message(describe_mistake);
  std::ranges::sort(commands(), {}, &Command::name);
  for (const Command& command : commands()) {
    CLI::App* subcommand = app.add_subcommand(command.name, command.help);
    for (const Argument& argument : command.arguments) {
      std::visit([&](auto* target) { return add(*subcommand, argument, target); }, argument.target)
          ->required(argument.required)
          ->default_str(argument.default_text());
    }
  }
  if (argc < 2) throw InputError(app.help());
  require_command(argv[1]);
  // The one value that `vplc read` prints and that the parser would take for an option.
  static std::string minus_infinity = " -inf";
  const auto is_that = [](const char* word) { return strcasecmp(word, "-inf") == 0; };
  std::replace_if(argv, argv + argc, is_that, minus_infinity.data());
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? kDone : kBadInput;
  }
  const std::string chosen = app.get_subcommands().front()->get_name();
  const Command& command = *std::ranges::find(commands(), chosen, &Command::name);
  for (const Argument& argument : command.arguments) {
    if (argument.name == "PLANT")
      drill::keep_to_spare_cpus(*std::get<std::string*>(argument.target));
  }
  const int status = command.run();
  // A reader that has gone wants no more, but a file that is cut short must not pass for whole.
  if (std::fflush(stdout) != 0 && errno != EPIPE) {
    throw std::system_error(errno, std::generic_category(), "cannot write the output");
  }
  return status;
}

}  // namespace
}  // namespace vplc::cli

int main(int argc, char** argv) {
  vplc::os::reserve_stacks(2 * vplc::st::kMaxStackBytes);
  try {
    return vplc::cli::run(argc, argv);
  } catch (const vplc::InputError& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return vplc::cli::kBadInput;
  } catch (const std::filesystem::filesystem_error& error) {
    std::fprintf(stderr, "vplc: %s: %s\n", error.path1().c_str(), error.code().message().c_str());
    return vplc::cli::kFailed;
  } catch (const std::exception& error) {
    std::fprintf(stderr, "vplc: %s\n", error.what());
    return vplc::cli::kFailed;
  }
}
