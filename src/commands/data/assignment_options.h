#pragma once

// The options that SET, MSETEX, GETEX and DELEX share.

#include <string>

#include "commands/argument_parsing.h"
#include "commands/command_context.h"

namespace slotkv {

// What must hold of a key for a command to change it.
struct WriteCondition {
  enum class Kind : uint8_t {
    kAlways,
    kAbsent,          // NX
    kExists,          // XX
    kEqual,           // IFEQ
    kNotEqual,        // IFNE
    kDigestEqual,     // IFDEQ
    kDigestNotEqual,  // IFDNE
  };

  Kind kind = Kind::kAlways;
  std::string_view operand;

  bool compares_value() const { return kind >= Kind::kEqual; }
  // `entry` is null for an absent key. Comparing a value that is not a string fails.
  Result<bool> is_satisfied_by(const Entry* entry) const {
    if (compares_value()) {
      return compare_value(entry);
    }
    return kind == Kind::kAlways || (kind == Kind::kExists) == (entry != nullptr);
  }

 private:
  Result<bool> compare_value(const Entry* entry) const;
};

// Consumes IFEQ, IFNE, IFDEQ or IFDNE and its operand, if they are next.
std::optional<WriteCondition> consume_comparison(OptionReader& reader);

// The XXH3 hash of `value`, in 16 hexadecimal digits.
std::string format_value_digest(std::string_view value);

enum class AssignmentSyntax : uint8_t { kSet, kMsetex, kGetex };

struct AssignmentOptions {
  WriteCondition condition;
  std::optional<UnixTime> deadline;  // Empty if the key keeps its deadline.
  bool returns_old_value = false;
};

// Parses the arguments from `first_index` on. An option may be repeated, but not contradicted.
Result<AssignmentOptions> parse_assignment_options(const CommandContext& context,
                                                   size_t first_index, AssignmentSyntax syntax);

}  // namespace slotkv
