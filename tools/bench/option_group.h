#pragma once

#include <CLI/CLI.hpp>
#include <charconv>
#include <map>
#include <string>
#include <type_traits>

#include "util/clock.h"
#include "util/result.h"

namespace slotkv::bench {

template <typename Number>
Result<Number> parse_number(const std::string& text, Number minimum, Number maximum) {
  Number number{};
  const char* end = text.data() + text.size();
  const std::from_chars_result result = std::from_chars(text.data(), end, number);
  if (result.ec == std::errc() && result.ptr == end && number >= minimum && number <= maximum) {
    return number;
  }
  return make_error("'{}' is not a number from {} to {}", sanitize_text(text), minimum, maximum);
}

// Adds options under one heading of the help text. The targets' values are the defaults.
class OptionGroup {
 public:
  OptionGroup(CLI::App& command, std::string heading)
      : command_(command), heading_(std::move(heading)) {}

  void add_flag(const std::string& name, bool& target, const std::string& help) {
    command_.add_flag(name, target, help)->group(heading_);
  }

  // `parse` takes the option's text and returns a Result.
  template <typename Value, typename Parse>
  CLI::Option* add_parsed(const std::string& name, const std::string& type_name, Value& target,
                          const Parse& parse, const std::string& help) {
    const auto assign = [name, parse, &target](const std::string& text) {
      auto result = parse(text);
      if (!result) {
        throw CLI::ValidationError(name, result.get_error().message);
      }
      target = *std::move(result);
    };
    return command_.add_option_function<std::string>(name, assign, help)
        ->type_name(type_name)
        ->group(heading_);
  }

  template <typename Number>
  CLI::Option* add_number(const std::string& name, Number& target,
                          std::type_identity_t<Number> minimum,
                          std::type_identity_t<Number> maximum, const std::string& help) {
    const auto parse = [=](const std::string& text) {
      return parse_number(text, minimum, maximum);
    };
    CLI::Option* option = add_parsed(name, "N", target, parse, help);
    return target < minimum ? option : option->default_str(format_text("{}", target));
  }

  void add_share(const std::string& name, double& target, const std::string& help) {
    add_number(name, target, 0, 1, help)->type_name("0..1");
  }

  void add_duration(const std::string& name, Duration& target, Duration unit, Duration minimum,
                    const std::string& help) {
    const auto to_units = [unit](Duration duration) {
      return static_cast<double>(duration.count()) / static_cast<double>(unit.count());
    };
    const auto parse = [=](const std::string& text) -> Result<Duration> {
      const Result<double> count = parse_number(text, to_units(minimum), to_units(kMaxDuration));
      SLOTKV_RETURN_IF_ERROR(count);
      return std::chrono::round<Duration>(unit * *count);
    };
    CLI::Option* option = add_parsed(name, unit == 1s ? "SECONDS" : "N", target, parse, help);
    if (target >= minimum) {
      option->default_str(format_text("{}", to_units(target)));
    }
  }

  template <typename Enum>
  void add_choice(const std::string& name, Enum& target,
                  const std::map<std::string, std::type_identity_t<Enum>>& choices,
                  const std::string& help) {
    std::string names;
    for (const auto& [choice_name, value] : choices) {
      names += (names.empty() ? "" : "|") + choice_name;
    }
    const auto parse = [=](const std::string& text) -> Result<Enum> {
      if (!choices.contains(text)) {
        return make_error("'{}' is not one of {}", sanitize_text(text), names);
      }
      return choices.at(text);
    };
    add_parsed(name, names, target, parse, help);
  }

 private:
  static constexpr Duration kMaxDuration = std::chrono::days(7);

  CLI::App& command_;
  std::string heading_;
};

}  // namespace slotkv::bench
