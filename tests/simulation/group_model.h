#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "simulation/history.h"

namespace slotkv::simulation {

// A reference implementation of the commands that the workload sends to one group.
class GroupModel {
 public:
  // Applies a write command. Ignores any other.
  void apply_command(const Command& command);

  // Returns the reply to a read or ASSERT at `now`, in the form of normalize_reply. Returns nullopt
  // for a write and for TIME.
  std::optional<std::string> evaluate_command(const Command& command, UnixTime now) const;

  std::set<UnixTime> list_deadlines() const;

 private:
  struct Value {
    std::string text;
    UnixTime deadline = kNoDeadline;
    std::map<std::string, std::string> fields;  // Of a hash, a set or a sorted set.
    std::deque<std::string> elements;
  };

  const Value* find_live_value(const std::string& key, UnixTime now) const;

  std::map<std::string, Value> values_;
};

// Formats the reply to `command`, sorting it where the order is unspecified.
std::string normalize_reply(const Command& command, const Reply& reply);

}  // namespace slotkv::simulation
