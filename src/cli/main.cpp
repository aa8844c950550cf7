#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>

#include "base/error.hpp"
#include "cli/command.hpp"

namespace vplc::cli {

std::vector<Command>& commands() {
  static std::vector<Command> all;
  return all;
}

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
  CLI::Option* option = app.add_option_function<std::string>(argument.name, store, argument.help);
  return option->type_name("TIME")->default_str(format_duration(*target));
}

CLI::Option* add(CLI::App& app, const Argument& argument, std::vector<std::string>* target) {
  const bool positional = !argument.name.starts_with('-');
  return app.add_option(argument.name, *target, argument.help)->allow_extra_args(positional);
}

template <typename Value>
CLI::Option* add(CLI::App& app, const Argument& argument, Value* target) {
  CLI::Option* option = app.add_option(argument.name, *target, argument.help);
  if constexpr (std::is_unsigned_v<Value>) option->check(CLI::NonNegativeNumber.description(""));
  return option->capture_default_str();
}

int run(int argc, char** argv) {
  CLI::App app("Virtual controllers that keep running when a server dies", "vplc");
  app.set_version_flag("--version", "vplc " VPLC_VERSION);
  app.require_subcommand(1);
  std::ranges::sort(commands(), {}, &Command::name);
  for (const Command& command : commands()) {
    CLI::App* subcommand = app.add_subcommand(command.name, command.help);
    for (const Argument& argument : command.arguments) {
      std::visit([&](auto* target) { return add(*subcommand, argument, target); }, argument.target)
          ->required(argument.required);
    }
  }
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? kDone : kBadInput;
  }
  const std::string chosen = app.get_subcommands().front()->get_name();
  return std::ranges::find(commands(), chosen, &Command::name)->run();
}

}  // namespace
}  // namespace vplc::cli

int main(int argc, char** argv) {
  try {
    return vplc::cli::run(argc, argv);
  } catch (const vplc::InputError& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return vplc::cli::kBadInput;
  } catch (const std::exception& error) {
    std::fprintf(stderr, "vplc: %s\n", error.what());
    return vplc::cli::kFailed;
  }
}
