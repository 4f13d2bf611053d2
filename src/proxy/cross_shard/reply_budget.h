#pragma once

#include <cstddef>

#include "util/auto_unlink_list.h"

namespace slotkv {

class ClientTable;
class RequestPipeline;
struct ClientLimits;

// Bounds the large replies of the parts of all cross-shard attempts of a proxy.
//
// The size of a reply is unknown until it arrives. So an attempt starts without a reservation, and
// reserves its bytes as they come. If they do not fit, it is given up, and waits in turn for a
// reservation of its expected size. The oldest reservation may always grow, so each request ends.
class ReplyBudget {
 public:
  // The state of one request. It is in the list of the holders or in that of the waiters.
  class Reservation : public AutoUnlinkHook {
   public:
    Reservation(ReplyBudget& budget, RequestPipeline& pipeline)
        : budget_(budget), pipeline_(pipeline) {}
    Reservation(const Reservation&) = delete;
    Reservation& operator=(const Reservation&) = delete;
    ~Reservation() { release_bytes(); }

    // Returns whether an attempt may start. Otherwise its pipeline advances when its turn comes.
    bool admit_attempt();
    // Returns whether the running attempt, which has `part_count` parts, may keep `total_bytes`.
    bool extend_to(size_t total_bytes, size_t part_count);
    void release_bytes();

   private:
    friend ReplyBudget;

    void reserve_bytes(size_t total_bytes);

    ReplyBudget& budget_;
    RequestPipeline& pipeline_;
    size_t reserved_bytes_ = 0;
    size_t expected_bytes_ = 0;  // Zero until an attempt has been given up.
  };

  ReplyBudget(const ClientLimits& limits, const ClientTable& clients)
      : limits_(limits), clients_(clients) {}

  // Starts the attempts of the first waiters, as long as they fit.
  void run_turns();

 private:
  bool has_capacity(size_t byte_count) const;

  const ClientLimits& limits_;
  const ClientTable& clients_;
  size_t reserved_bytes_ = 0;
  AutoUnlinkList<Reservation> holders_;  // The oldest first.
  AutoUnlinkList<Reservation> waiters_;
  const Reservation* turn_owner_ = nullptr;
};

}  // namespace slotkv
