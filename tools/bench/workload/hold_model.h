#pragma once

#include <boost/circular_buffer.hpp>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>

#include "bench/workload/hold_lifetime.h"
#include "bench/workload/record_log.h"
#include "bench/workload/workload_context.h"

namespace slotkv::bench {

inline constexpr size_t kMinPartySize = 2;
inline constexpr size_t kMaxPartySize = 4;

// Numbers a worker's holds in the order of their creation.
using HoldIndex = uint32_t;

// One buyer's consecutive holds. Their slots are on one shard when they are placed.
struct Party {
  HoldIndex first_hold = 0;
  uint8_t size = 0;
};

// One worker's seat holds: places, renews, releases and reads them.
//
// Most seats are chosen by one buyer only. Contested seats are the same for all workers and
// processes: a few of them go on sale in the busiest sections every few milliseconds.
class HoldModel {
 public:
  explicit HoldModel(WorkloadContext& context);

  // The methods that return a bool return false if they find no suitable hold.
  void prepare_placement(Operation& operation);
  bool prepare_renewal(Operation& operation);
  bool prepare_release(Operation& operation);
  bool prepare_read(Operation& operation);

  size_t count_audit_items() const { return holds_.size(); }
  bool prepare_audit(Operation& operation, size_t index) const;

  size_t encode_request(Operation& operation, ByteBuffer& output);
  void check_response(const Operation& operation, const Response& response);
  void finish_write(const Operation& operation, Outcome outcome);

  // Removes and returns the next party that is ready for checkout.
  std::optional<Party> take_ready_party();

  HoldLifetime& get_lifetime(HoldIndex index) { return holds_[index].lifetime; }
  SectionIndex get_section(HoldIndex index) const { return holds_[index].section; }
  Slot get_slot(HoldIndex index) const { return context_.sections.get_slot(get_section(index)); }
  bool is_contested(HoldIndex index) const { return holds_[index].is_contested; }
  InlineText make_hold_key(HoldIndex index) const { return make_seat_key("hold", index); }
  InlineText make_sold_key(HoldIndex index) const { return make_seat_key("sold", index); }

  // Checks a response which shows that hold `index` was present or absent during `operation`.
  void observe_hold(HoldIndex index, bool is_present, const Operation& operation,
                    const Response& response);
  // Checks a key name returned by SCAN or RANDOMKEY.
  void observe_listed_key(const Operation& operation, const Response& response);

 private:
  struct Hold {
    HoldLifetime lifetime;
    uint32_t seat_number = 0;  // The hold's index, unless the seat is contested.
    SectionIndex section = 0;
    bool is_contested = false;
    bool is_short = false;
  };

  struct ShortHold {
    HoldIndex index = 0;
    RunTime renewal_time{};
  };

  RunTime to_run_time(MonotonicTime time) const;
  InlineText make_seat_key(std::string_view prefix, HoldIndex index) const;
  Hold start_party(MonotonicTime now);
  SectionIndex draw_nearby_section(SectionIndex origin);
  bool select_hold(Operation& operation, HoldIndex index) const;
  bool begin_write(Operation& operation, HoldIndex index, HoldLifetime::Write write);
  bool begin_recent_write(Operation& operation, HoldLifetime::Write write);
  void advance_due_count(MonotonicTime now);
  void check_read(const Operation& operation, const Response& response);
  void check_placement(const Operation& operation, const Response& response);
  void record_deadline(const Operation& operation, const Response& response);

  WorkloadContext& context_;
  const std::string lifetime_ms_;
  const std::string short_lifetime_ms_;
  RecordLog<Hold> holds_;
  Party open_party_;
  boost::circular_buffer<Party> ready_parties_;  // When it is full, the oldest party is abandoned.

  RecordLog<ShortHold> short_holds_;  // One for each placement and renewal.
  size_t due_count_ = 0;              // The prefix of `short_holds_` past its renewal time.
  size_t renewed_count_ = 0;          // The value of `due_count_` at the last renewal.
};

}  // namespace slotkv::bench
