#pragma once

#include <bitset>
#include <boost/unordered/unordered_flat_set.hpp>
#include <string>

#include "commands/command_table.h"

namespace slotkv {

// The keys that a request may reach, by their hashes.
struct KeyHashSet {
  void add_request(const Request& request) {
    has_all_keys |= request.command->is_script() ||
                    (request.command->is_write() && request.command->flags.is_keyspace_wide);
    for (const SlotKey& key : request.keys) {
      hashes.insert(key.get_hash());
    }
  }
  bool is_empty() const { return !has_all_keys && hashes.empty(); }
  bool contains(uint64_t hash) const { return has_all_keys || hashes.contains(hash); }

  boost::unordered_flat_set<uint64_t> hashes;
  bool has_all_keys = false;
};

// What a request of a client with CLIENT TRACKING does to that client's cache.
struct TrackedRequest {
  KeyHashSet read_keys;
  KeyHashSet written_keys;         // Empty with NOLOOP.
  bool has_several_slots = false;  // A cross-shard request narrows its route to the decider.
  std::string pushes;              // The invalidations that follow its reply.
  boost::unordered_flat_set<std::string> pushed_keys;  // Those in `pushes`.
  bool has_pushed_all_keys = false;
  // An invalidation of all keys behind a request from this number to its own serves for it too.
  uint64_t first_covering_number = 0;
};

// What a client may have cached. It has false positives.
struct CacheSummary {
  static constexpr size_t kBitCount = 4096;

  uint64_t first_route_change_count = 0;  // At its first request.
  bool has_replica_reads = false;
  uint64_t last_read_number = 0;    // Of a request that reads keys.
  uint64_t last_clear_number = 0;   // Of a request that an invalidation of all keys follows.
  std::bitset<kBitCount> key_bits;  // By the hashes of the keys that it has read.
};

}  // namespace slotkv
