#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "client/request.h"
#include "util/clock.h"
#include "util/random.h"

namespace slotkv::bench {

enum class StoreBug : uint8_t {
  kNone,
  kLosesWrite,
  kLosesTransaction,
  kAppliesRefusedRequest,
  kSkipsAssertion,
  kSkipsDeletion,
  kExpiresLate,
  kExpiresEarly,
  kListsExpiredKeys,
  kRewindsReplica,
  kCorruptsValue,
};

struct InjectedBug {
  StoreBug kind = StoreBug::kNone;
  std::string trigger;  // Limits the bug to the keys or requests that contain this text.
};

// An in-memory store for the commands of the on-sale, with at most one injected bug. It keeps all
// versions, so that it can also answer as a lagging replica.
class ReferenceStore {
 public:
  ReferenceStore(InjectedBug bug, uint64_t random_seed)
      : bug_(std::move(bug)), random_(random_seed) {}

  // Each takes one command or one MULTI block. The first two return its last reply.
  std::string execute_on_primary(std::string_view request, MonotonicTime now);
  std::string execute_on_replica(std::string_view request, MonotonicTime now);
  void refuse_request(std::string_view request, MonotonicTime now);

  void catch_up_replica() { replica_position_ = log_position_; }

 private:
  struct Version {
    uint64_t position = 0;
    std::vector<std::string> values;  // None if deleted, one for a string, more for a hash.
    MonotonicTime deadline;
  };

  bool has_bug(StoreBug kind, std::string_view text) const;
  std::string execute_request(std::string_view request);
  std::string execute_command(const client::Command& command);
  std::string execute_write(const client::Command& command);
  std::string execute_set(const client::Command& command);
  std::string draw_live_key();
  const Version* find_version(const std::string& key) const;
  std::vector<std::string> read_values(const std::string& key) const;
  void write_values(const std::string& key, std::vector<std::string> values,
                    MonotonicTime deadline = MonotonicTime::max());

  InjectedBug bug_;
  Random random_;
  std::map<std::string, std::vector<Version>> versions_;
  std::vector<std::string> written_keys_;
  uint64_t log_position_ = 0;
  uint64_t replica_position_ = 0;
  // Of the current request.
  uint64_t read_position_ = 0;
  MonotonicTime now_;
  bool discards_writes_ = false;
};

}  // namespace slotkv::bench
