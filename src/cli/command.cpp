#include "cli/command.h"

#include <CLI/CLI.hpp>

#include "cli/argument_parsers.h"
#include "util/error.h"
#include "util/version.h"

namespace pipesort::cli {
namespace {

constexpr std::size_t kHelpColumnWidth = 32;

constexpr const char* kRootFooter = R"(Run 'pipesort COMMAND --help' for a command's options and examples.

Exit codes: 0 success, 1 job or verification failed, 2 invalid arguments or input, 3 refused,
4 dataset or job not found, 5 cluster unreachable or outcome unknown, 6 cancelled.)";

std::string get_selected_command_path(const CLI::App& app) {
  const std::vector<CLI::App*> selected = app.get_subcommands();
  return app.get_name() + (selected.empty() ? "" : " " + get_selected_command_path(*selected.front()));
}

// CLI11 reads [a,b] as a list, ++ as the end of a command, and `--name=` as an option whose value follows. A trailing
// NUL, which no real argument can contain, keeps such an argument literal.
std::string escape_argument(const std::string& argument) {
  const bool is_special = (argument.starts_with('[') && argument.ends_with(']')) || argument == "++" ||
                          (argument.starts_with("--") && argument.ends_with('='));
  return is_special ? argument + '\0' : argument;
}

std::string unescape_value(const std::string& value) { return value.substr(0, value.find('\0')); }

}  // namespace

Option Option::require() const { return Option(option_->required()); }

Option Option::allow_repeats() const {
  option_->multi_option_policy(CLI::MultiOptionPolicy::TakeAll);
  if (option_->get_positional()) option_->expected(1, -1)->allow_extra_args();
  return *this;
}

Option Option::exclude(Option other) const { return Option(option_->excludes(other.option_)); }

Command Command::add_command(const std::string& name, const std::string& description,
                             const std::vector<std::string>& examples) const {
  return Command(app_->add_subcommand(name, description)
                     ->footer(fmt::format("Examples:\n  pipesort {}", fmt::join(examples, "\n  pipesort "))));
}

Option Command::add_option(const std::string& name, const std::string& value_name, const std::string& description,
                           const ValueHandler& handle_value) const {
  const CLI::callback_t handle_values = [name, handle_value](const CLI::results_t& values) {
    try {
      for (const std::string& value : values) handle_value(unescape_value(value));
    } catch (const InvalidInputError& error) {
      throw InvalidInputError("{}: {}", name, error.what());
    }
    return true;
  };
  return Option(app_->add_option(name, handle_values, description)->type_name(value_name));
}

Option Command::add_string(const std::string& name, const std::string& value_name, const std::string& description,
                           std::string& target) const {
  return add_option(name, value_name, description, target, parse_utf8_string);
}

Option Command::add_path(const std::string& name, const std::string& value_name, const std::string& description,
                         std::string& target) const {
  return add_option(name, value_name, description, target, parse_nonempty_string);
}

Option Command::add_strings(const std::string& name, const std::string& value_name, const std::string& description,
                            std::vector<std::string>& target) const {
  return add_option(name, value_name, description,
                    [&target](const std::string& value) { target.push_back(parse_nonempty_string(value)); })
      .allow_repeats();
}

Option Command::add_flag(const std::string& name, const std::string& description,
                         const std::function<void()>& on_set) const {
  return Option(app_->add_flag_callback(name, on_set, description));
}

Option Command::add_flag(const std::string& name, const std::string& description, bool& target) const {
  return add_flag(name, description, [&target] { target = true; });
}

void Command::set_action(const std::function<void()>& action) const {
  app_->final_callback([app = app_, action] {
    if (app->get_subcommands().empty()) action();
  });
}

void Command::require_command() const { app_->require_subcommand(1); }

void run_command_line(int argument_count, const char* const* arguments,
                      const std::function<void(Command root)>& declare_commands) {
  CLI::App app("A pipelined two-pass external sort of fixed-size records, on a cluster or on one machine.", "pipesort");
  app.footer(kRootFooter);
  app.set_version_flag("--version", "pipesort " + get_version());
  app.get_formatter()->column_width(kHelpColumnWidth);
  // Subcommands inherit the maximum, so that a dataset may have the name of a command.
  app.require_subcommand(0, 1);
  declare_commands(Command(&app));
  std::vector<std::string> reversed_arguments;
  for (int index = argument_count - 1; index > 0; --index)
    reversed_arguments.push_back(escape_argument(arguments[index]));
  try {
    app.parse(reversed_arguments);
  } catch (const CLI::Success& request) {
    app.exit(request);
    return;
  } catch (const CLI::ParseError& error) {
    throw InvalidInputError("{}; run '{} --help' for usage", error.what(), get_selected_command_path(app));
  }
  if (app.get_subcommands().empty()) throw InvalidInputError("a command is required; run 'pipesort --help' for usage");
}

}  // namespace pipesort::cli
