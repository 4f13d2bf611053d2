#pragma once

#include <deque>
#include <string>
#include <vector>

#include "commands/request_list.h"
#include "util/clock.h"

namespace slotkv {

inline constexpr std::string_view kRedactedArgument = "(redacted)";

struct SlowLogArgument {
  std::string text;
  bool may_be_value = false;  // It is neither the name of a command nor a key.
};

struct SlowLogEntry {
  UnixTime time;
  Duration duration{};
  std::vector<SlowLogArgument> arguments;
  std::string client_address;
  std::string client_name;
  uint64_t id = 0;  // Set by SlowLog.
};

// Returns a bounded copy of the arguments of `request`, without those that can be secrets.
std::vector<SlowLogArgument> summarize_request(const Request& request);
// Returns "EXEC", followed by the name and first key of a bounded number of `requests`.
std::vector<SlowLogArgument> summarize_transaction(const RequestList& requests);

class SlowLog {
 public:
  // Drops the oldest entries beyond `max_entry_count`.
  void add_entry(SlowLogEntry entry, size_t max_entry_count);
  void clear_entries() { entries_.clear(); }
  const std::deque<SlowLogEntry>& get_entries() const { return entries_; }  // Newest first.

 private:
  std::deque<SlowLogEntry> entries_;
  uint64_t next_id_ = 0;
};

}  // namespace slotkv
