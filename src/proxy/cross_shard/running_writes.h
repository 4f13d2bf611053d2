#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "proxy/cross_shard/key_layout.h"
#include "util/auto_unlink_list.h"

namespace slotkv {

class RequestPipeline;

// The cross-shard writes of a proxy that have an attempt, by the keys that they lock.
//
// A cross-shard read that overlaps such a write on two shards would wait for the lock on one, and
// then fail its validation on the other. So it waits in the proxy, which saves three round trips.
// No result depends on this. See journal/cross-shard-dependencies.md.
class RunningWrites {
 public:
  // The state of one request. It is linked while it is a waiting read.
  class Member : public AutoUnlinkHook {
   public:
    Member(RunningWrites& writes, RequestPipeline& pipeline, const KeyLayout& layout)
        : writes_(writes), pipeline_(pipeline), layout_(layout) {}
    Member(const Member&) = delete;
    Member& operator=(const Member&) = delete;
    ~Member() { end_write(); }

    void begin_write();
    // Advances the pipelines of the waiting reads.
    void end_write();
    // Returns false while the read waits. It waits for at most one write.
    bool admit_read();

   private:
    bool has_key_outside(const Member& read, ShardIndex shard_index) const;

    RunningWrites& writes_;
    RequestPipeline& pipeline_;
    const KeyLayout& layout_;
    bool is_writing_ = false;
    bool has_waited_ = false;
    AutoUnlinkList<Member> waiting_reads_;
  };

 private:
  boost::unordered_flat_map<uint64_t, Member*> writes_by_key_hash_;  // The first of each key.
};

}  // namespace slotkv
