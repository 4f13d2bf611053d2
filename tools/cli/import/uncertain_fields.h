#pragma once

#include <set>

#include "cli/import/local_database.h"

namespace slotkv::cli {

inline constexpr const char* kUncertainFieldsMessage =
    "the log does not show which of its fields had expired";

// A source skips an expired hash field without logging that, and a log has no times. So a replay
// cannot always tell whether a command has affected a field whose deadline has passed since. This
// describes such fields of one key, until later commands settle them.
class UncertainFields {
 public:
  bool is_empty() const {
    return stored_names_.empty() && deleted_names_.empty() && incremented_names_.empty();
  }

  // Precedes the replay of a command that reads the key, whose value is `entry` or null. Fails if
  // the result can depend on an uncertain field. `name` is arguments[0] in lower case.
  Status handle_command(std::string_view name, Arguments arguments, const Entry* entry);
  // Follows handle_command for an HSET of `field` that may have been an HINCRBYFLOAT.
  void handle_possible_increment(std::string_view field, const Entry* entry);
  // `entry` is the result of COPY or RESTORE, which may have omitted expired fields.
  void handle_copy(const Entry* entry);
  // Fails if the final value has a live field that may have expired on the source.
  Status check_final_value(const Entry* entry) const;
  // Whether a field of the final value may have a deadline only on the source.
  bool may_lack_field_deadline(const Entry* entry) const;

  // Whether HSETEX may have logged this HDEL for fields that it found expired. The source then
  // keeps the key's deadline, even if they were its last fields.
  bool may_hide_key_deadline(Arguments deletion, const Entry* entry) const;
  // Whether the source's key certainly exists.
  bool has_certain_field(const Entry* entry) const;

 private:
  void add_possibly_skipped_fields(std::string_view name, Arguments fields, const Entry* entry);
  void erase_field(std::string_view field);

  // The source may lack these fields, or store them as expired. The replay has only the first set.
  std::set<std::string, std::less<>> stored_names_;
  std::set<std::string, std::less<>> deleted_names_;
  // The replay of an HSET has removed their deadlines, which the source may have kept.
  std::set<std::string, std::less<>> incremented_names_;
  bool had_key_deadline_ = false;  // When the replay last had the key.
};

}  // namespace slotkv::cli
