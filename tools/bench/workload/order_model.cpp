#include "bench/workload/order_model.h"

namespace slotkv::bench {
namespace {

// Few enough that reads race with checkouts and with their replication.
constexpr size_t kRecentOrderCount = 256;

}  // namespace

OrderIndex OrderModel::add_order(HoldIndex first_hold, SeatMask seats) {
  Order order;
  order.first_hold = first_hold;
  order.slot = holds_.get_slot(order.get_lowest_hold(seats));
  order.attempted_seats = select_shard_seats(order, seats);
  orders_.push_back(order);
  return orders_.size() - 1;
}

InlineText OrderModel::make_order_key(OrderIndex index) const {
  return make_key("order", get_order_slot(index), context_.scope, index);
}

SeatMask OrderModel::select_shard_seats(const Order& order, SeatMask seats) const {
  if (context_.config.is_cross_shard) {
    return seats;
  }
  const Slot first_slot = holds_.get_slot(order.get_lowest_hold(seats));
  SeatMask selected_seats = 0;
  for (const HoldIndex hold : order.list_holds(seats)) {
    if (context_.routing.is_same_shard(first_slot, holds_.get_slot(hold))) {
      selected_seats |= order.get_seat_mask(hold);
    }
  }
  return selected_seats;
}

std::optional<SeatMask> OrderModel::decode_order(const Operation& operation,
                                                 const Response& response) {
  if (response.reply.is_null()) {
    return 0;
  }
  const OrderIndex index = operation.index;
  const std::optional<uint32_t> seats =
      context_.values.decode_version(get_order_slot(index), index, response.reply.get_text());
  if (!seats || (*seats & ~uint32_t{orders_[index].attempted_seats}) != 0) {
    context_.report_violation(Violation::kWrongReply, operation, make_order_key(index), response);
    return std::nullopt;
  }
  return static_cast<SeatMask>(*seats);
}

bool OrderModel::prepare_read(Operation& operation) {
  if (orders_.empty()) {
    return false;
  }
  select_order(operation, draw_recent_index(context_.random, orders_.size(), kRecentOrderCount));
  return true;
}

bool OrderModel::prepare_audit(Operation& operation, size_t index) const {
  operation.kind = OperationKind::kReadOrder;
  select_order(operation, index);
  return true;
}

void OrderModel::select_order(Operation& operation, OrderIndex index) const {
  operation.index = index;
  operation.slot = get_order_slot(index);
  operation.remaining_seats = orders_[index].attempted_seats;
}

bool OrderModel::reads_order_key(const Operation& operation) const {
  return operation.remaining_seats == orders_[operation.index].attempted_seats;
}

size_t OrderModel::encode_request(Operation& operation, ByteBuffer& output) {
  const Order& order = orders_[operation.index];
  operation.was_settled = order.is_settled;
  operation.attempt_seats = select_shard_seats(order, operation.remaining_seats);
  size_t command_count = encode_command(output, {"MULTI"});
  for (const HoldIndex hold : order.list_holds(operation.attempt_seats)) {
    command_count += encode_command(output, {"GET", holds_.make_sold_key(hold)});
  }
  if (reads_order_key(operation)) {
    command_count += encode_command(output, {"GET", make_order_key(operation.index)});
  }
  return command_count + encode_command(output, {"EXEC"});
}

ReplyAction OrderModel::check_response(Operation& operation, const Response& response) {
  const Order& order = orders_[operation.index];
  const HoldList holds = order.list_holds(operation.attempt_seats);
  const auto report = [&](Violation violation, const Response& cause) {
    context_.report_violation(violation, operation, make_order_key(operation.index), cause);
    return ReplyAction::kComplete;
  };
  if (response.reply.count_elements() != holds.size() + (reads_order_key(operation) ? 1 : 0)) {
    return report(Violation::kWrongReply, response);
  }
  std::optional<SeatMask> expected_seats;
  if (operation.was_settled && operation.is_linearizable()) {
    expected_seats = order.sold_seats;
  }
  if (reads_order_key(operation)) {
    const Response order_value = response.select_element(holds.size());
    const std::optional<SeatMask> stored_seats = decode_order(operation, order_value);
    if (stored_seats && expected_seats && stored_seats != expected_seats) {
      return report(stored_seats == 0 ? Violation::kLostWrite : Violation::kPhantomWrite,
                    order_value);
    }
    expected_seats = stored_seats;
  }
  for (size_t index = 0; expected_seats && index < holds.size(); ++index) {
    check_seat(operation, response.select_element(index), holds[index], *expected_seats);
  }
  operation.remaining_seats &= ~operation.attempt_seats;
  if (operation.remaining_seats == 0) {
    return ReplyAction::kComplete;
  }
  operation.slot = holds_.get_slot(order.get_lowest_hold(operation.remaining_seats));
  return ReplyAction::kSendNextRequest;
}

void OrderModel::check_seat(const Operation& operation, const Response& response, HoldIndex hold,
                            SeatMask expected_seats) {
  const InlineText token = make_token(context_.scope, operation.index);
  const bool names_order = response.reply.get_text() == token.get_view();
  const bool is_expected = (expected_seats & orders_[operation.index].get_seat_mask(hold)) != 0;
  if (names_order == is_expected) {
    return;
  }
  const bool names_other_order = !names_order && !response.reply.is_null();
  context_.report_violation(
      names_other_order ? Violation::kSeatSoldTwice : Violation::kPartialTransaction, operation,
      holds_.make_sold_key(hold), response,
      format_text("{} {} this seat", make_order_key(operation.index).get_view(),
                  is_expected ? "includes" : "does not include"));
}

}  // namespace slotkv::bench
