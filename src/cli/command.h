#pragma once

#include <functional>
#include <string>
#include <vector>

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
class Option;
}  // namespace CLI

namespace pipesort::cli {

// A handle to a declared option or positional argument.
class Option {
 public:
  explicit Option(CLI::Option* option) : option_(option) {}

  Option require() const;
  // The option may be given several times; a positional argument takes all remaining values.
  Option allow_repeats() const;
  Option exclude(Option other) const;

 private:
  CLI::Option* option_;
};

// A handle to a command of the parser. This facade keeps CLI11, which is slow to compile, in one translation unit.
// A `name` without leading dashes declares a positional argument. Targets must outlive the parser.
class Command {
 public:
  using ValueHandler = std::function<void(const std::string&)>;

  explicit Command(CLI::App* app) : app_(app) {}

  // `examples` are command lines for --help, without the program name.
  Command add_command(const std::string& name, const std::string& description,
                      const std::vector<std::string>& examples) const;

  // Calls `handle_value` for each value. An InvalidInputError from it is reported with the option's name.
  Option add_option(const std::string& name, const std::string& value_name, const std::string& description,
                    const ValueHandler& handle_value) const;

  // Assigns parse(value) to `target`.
  template <typename Target, typename Parser>
  Option add_option(const std::string& name, const std::string& value_name, const std::string& description,
                    Target& target, Parser parse) const {
    return add_option(name, value_name, description,
                      [&target, parse](const std::string& value) { target = parse(value); });
  }

  // Assigns the value, which may be any bytes but not empty, to `target`.
  Option add_path(const std::string& name, const std::string& value_name, const std::string& description,
                  std::string& target) const;

  // Assigns the value to `target`. It must be nonempty UTF-8, since JSON cannot carry other bytes to the API unchanged.
  Option add_string(const std::string& name, const std::string& value_name, const std::string& description,
                    std::string& target) const;

  // Appends each value to `target`.
  Option add_strings(const std::string& name, const std::string& value_name, const std::string& description,
                     std::vector<std::string>& target) const;

  Option add_flag(const std::string& name, const std::string& description, const std::function<void()>& on_set) const;
  Option add_flag(const std::string& name, const std::string& description, bool& target) const;

  // `action` runs after the whole command line has been accepted.
  void set_action(const std::function<void()>& action) const;

  // Makes this command a group, which needs one of its subcommands.
  void require_command() const;

 private:
  CLI::App* app_;
};

// Parses the command line with the commands that `declare_commands` adds, and runs the selected action, or prints help
// or the version. Throws InvalidInputError for bad arguments, and whatever the action throws.
void run_command_line(int argument_count, const char* const* arguments,
                      const std::function<void(Command root)>& declare_commands);

}  // namespace pipesort::cli
