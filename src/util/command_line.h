#pragma once

// Corrects two conversions of CLI11, which reads the integer "010" as octal, and the list element
// "[a,b]" as the two elements "a" and "b".

#include <CLI/CLI.hpp>
#include <optional>

namespace slotkv {

// The transform of each integer option. Removes the leading zeros of `text`.
inline std::string normalize_decimal(std::string text) {
  if (text.empty() || text.find_first_not_of("0123456789") != std::string::npos) {
    throw CLI::ValidationError("'" + text + "' is not a non-negative decimal integer");
  }
  return text.erase(0, std::min(text.find_first_not_of('0'), text.size() - 1));
}

// Makes each option of `command` and its subcommands remove the suffix that parse_arguments adds.
inline void add_suffix_transforms(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    option->transform([](const std::string& text) { return text.substr(0, text.find('\0')); });
  }
  for (CLI::App* subcommand : command.get_subcommands({})) {
    add_suffix_transforms(*subcommand);
  }
}

// Like app.parse, but brackets are literal. `arguments` excludes the name of the program.
inline void parse_arguments(CLI::App& app, std::vector<std::string> arguments) {
  // CLI11 splits only an element that ends with a bracket, and no argument contains a null byte.
  for (std::string& argument : arguments) {
    if (argument.ends_with(']')) {
      argument.push_back('\0');
    }
  }
  add_suffix_transforms(app);
  std::ranges::reverse(arguments);  // CLI11 consumes the vector from its end.
  app.parse(arguments);
}

// Returns the exit status if the program must end, after printing the help or the error.
inline std::optional<int> parse_main_arguments(CLI::App& app, int argc, char** argv) {
  try {
    parse_arguments(app, {argv + 1, argv + argc});
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  }
  return std::nullopt;
}

}  // namespace slotkv
