#pragma once

#include <bit>
#include <boost/container/static_vector.hpp>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "bench/workload/hold_model.h"
#include "bench/workload/record_log.h"
#include "bench/workload/workload_context.h"

namespace slotkv::bench {

using OrderIndex = uint32_t;
using HoldList = boost::container::static_vector<HoldIndex, kMaxPartySize>;

// One idempotent purchase. In the store it is an order key, whose value names the seats, and a sold
// key for each of those seats, whose value is the order's token.
struct Order {
  HoldIndex first_hold = 0;          // Of its party.
  Slot slot;                         // Of the order key.
  SectionIndex counter_section = 0;  // With --cross-shard, that of the sales counter.
  SeatMask attempted_seats = 0;
  SeatMask sold_seats = 0;  // Meaningful once the order is settled.
  bool is_settled = false;

  HoldIndex get_lowest_hold(SeatMask seats) const { return first_hold + std::countr_zero(seats); }
  SeatMask get_seat_mask(HoldIndex hold) const { return 1U << (hold - first_hold); }
  HoldList list_holds(SeatMask seats) const {
    HoldList holds;
    for (; seats != 0; seats &= seats - 1) {
      holds.push_back(get_lowest_hold(seats));
    }
    return holds;
  }
};

// One worker's orders, and the read-only transactions that read an order together with its seats.
class OrderModel {
 public:
  OrderModel(WorkloadContext& context, const HoldModel& holds) : context_(context), holds_(holds) {}

  // Starts an order for those of `seats` that are on the same shard as the lowest one, and puts its
  // key in the slot of that seat.
  OrderIndex add_order(HoldIndex first_hold, SeatMask seats);
  Order& get_order(OrderIndex index) { return orders_[index]; }
  Slot get_order_slot(OrderIndex index) const { return orders_[index].slot; }
  InlineText make_order_key(OrderIndex index) const;

  // Returns those of `seats` that are now routed to the same shard as the lowest one, or all of
  // them with --cross-shard.
  SeatMask select_shard_seats(const Order& order, SeatMask seats) const;
  // Returns the seats named by the order key's value in `response`, or none if the key is absent.
  // Reports a violation and returns nothing if no attempt can have written that value.
  std::optional<SeatMask> decode_order(const Operation& operation, const Response& response);

  // Returns false if there is no order yet.
  bool prepare_read(Operation& operation);
  size_t count_audit_items() const { return orders_.size(); }
  bool prepare_audit(Operation& operation, size_t index) const;

  // A read takes one transaction for each shard that a migration has spread the seats over.
  size_t encode_request(Operation& operation, ByteBuffer& output);
  ReplyAction check_response(Operation& operation, const Response& response);

 private:
  void select_order(Operation& operation, OrderIndex index) const;
  bool reads_order_key(const Operation& operation) const;
  void check_seat(const Operation& operation, const Response& response, HoldIndex hold,
                  SeatMask expected_seats);

  WorkloadContext& context_;
  const HoldModel& holds_;
  RecordLog<Order> orders_;
};

}  // namespace slotkv::bench
