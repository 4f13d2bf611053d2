#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

#include "bench/workload/counter_model.h"
#include "bench/workload/hold_model.h"
#include "bench/workload/hot_counter_model.h"
#include "bench/workload/key_sampler.h"
#include "bench/workload/order_model.h"

namespace slotkv::bench {

// Turns a party's holds into sold seats with this transaction:
//
//   ASSERT order ABSENT; ASSERT hold EQ token...; ASSERT sold ABSENT...
//   MSET order seats, sold token...; DEL hold...; INCRBY sales count...; [RANDOMKEY | SCAN]
//
// At most one attempt of an order can apply, so an attempt of unknown outcome is simply repeated.
// If a migration has split the seats, the repeat keeps those on the order key's shard, and the rest
// get a new order afterwards. Each attempt thus has a subset of the conditions of the earlier ones,
// and a failed condition never holds again. A declined attempt therefore settles the order: no
// delayed earlier attempt can apply either.
//
// With --cross-shard, the order key and one sales counter are on two other shards than the seats.
// Hot counters replace that counter, and their INCRs come first. Beside two of them, the order key
// stays with the seats, so that the checkout still spans three shards.
class CheckoutModel {
 public:
  CheckoutModel(WorkloadContext& context, HoldModel& holds, OrderModel& orders,
                CounterModel& counters, HotCounterModel& hot_counters, KeySampler& sampler);

  // Returns false if no party is ready.
  bool prepare_checkout(Operation& operation);
  size_t encode_request(Operation& operation, ByteBuffer& output);
  ReplyAction check_response(Operation& operation, const Response& response);
  void finish_checkout(const Operation& operation, Outcome outcome);

 private:
  struct SalesIncrement {
    uint32_t counter = 0;
    uint32_t amount = 0;
  };
  using SalesIncrements = boost::container::static_vector<SalesIncrement, kMaxPartySize>;

  bool uses_script() const { return context_.config.server_kind != ServerKind::kSlotkv; }
  bool uses_sales_counters() const { return hot_counters_.count_counters() == 0; }
  uint32_t get_sales_counter(const Order& order, HoldIndex hold) const;
  SalesIncrements list_increments(const Order& order, const HoldList& holds) const;
  void start_order(Operation& operation, HoldIndex first_hold);
  void spread_order(Order& order);

  size_t encode_transaction(Operation& operation, const HoldList& holds, ByteBuffer& output);
  size_t encode_script_call(const Operation& operation, const HoldList& holds, ByteBuffer& output);
  std::string_view encode_order_value(const Operation& operation);

  void check_confirmation(const Operation& operation, const Response& response);
  ReplyAction handle_failed_assertion(Operation& operation, const Response& response,
                                      size_t assertion_index);
  ReplyAction handle_stored_order(Operation& operation, const Response& response);
  ReplyAction settle_order(Operation& operation, SeatMask sold_seats);
  void finish_seat(const Order& order, HoldIndex hold, Outcome outcome);

  WorkloadContext& context_;
  HoldModel& holds_;
  OrderModel& orders_;
  CounterModel& counters_;
  HotCounterModel& hot_counters_;
  KeySampler& sampler_;
  const std::string script_digest_;
};

}  // namespace slotkv::bench
