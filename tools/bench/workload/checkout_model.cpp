#include "bench/workload/checkout_model.h"

#include <algorithm>
#include <boost/container/flat_set.hpp>

#include "bench/workload/checkout_script.h"
#include "util/sha1.h"

namespace slotkv::bench {
namespace {

using client::append_argument;
using client::append_command_header;

constexpr int kMaxSectionDrawCount = 32;

// Returns the index, from zero, of the ASSERT that rolled a transaction back.
std::optional<size_t> parse_failed_assertion(std::string_view error) {
  constexpr std::string_view kPrefix = "EXECABORT Transaction rolled back: command ";
  if (!error.starts_with(kPrefix) || error.find("ASSERTFAILED") == std::string_view::npos) {
    return std::nullopt;
  }
  error.remove_prefix(kPrefix.size());
  const std::optional<int64_t> number = parse_int64(error.substr(0, error.find(' ')));
  return number > 0 ? std::optional<size_t>(*number - 1) : std::nullopt;
}

}  // namespace

CheckoutModel::CheckoutModel(WorkloadContext& context, HoldModel& holds, OrderModel& orders,
                             CounterModel& counters, HotCounterModel& hot_counters,
                             KeySampler& sampler)
    : context_(context),
      holds_(holds),
      orders_(orders),
      counters_(counters),
      hot_counters_(hot_counters),
      sampler_(sampler),
      script_digest_(compute_sha1(kCheckoutScript)) {}

uint32_t CheckoutModel::get_sales_counter(const Order& order, HoldIndex hold) const {
  return CounterModel::get_sales_counter(context_.config.is_cross_shard ? order.counter_section
                                                                        : holds_.get_section(hold));
}

CheckoutModel::SalesIncrements CheckoutModel::list_increments(const Order& order,
                                                              const HoldList& holds) const {
  SalesIncrements increments;
  if (!uses_sales_counters()) {
    return increments;
  }
  for (const HoldIndex hold : holds) {
    if (increments.empty() || increments.back().counter != get_sales_counter(order, hold)) {
      increments.push_back({get_sales_counter(order, hold)});
    }
    ++increments.back().amount;
  }
  return increments;
}

bool CheckoutModel::prepare_checkout(Operation& operation) {
  const Party party = holds_.take_ready_party().value_or(Party());
  for (uint32_t seat = 0; seat < party.size; ++seat) {
    const HoldIndex hold = party.first_hold + seat;
    if (HoldLifetime& lifetime = holds_.get_lifetime(hold); lifetime.is_writable()) {
      lifetime.set_pending_write(HoldLifetime::Write::kRemove);
      operation.remaining_seats |= 1U << seat;
    }
  }
  if (operation.remaining_seats == 0) {
    return false;
  }
  if (context_.random.draw_boolean(context_.config.scan_share)) {
    operation.sample_kind = sampler_.draw_sample_kind();
  }
  start_order(operation, party.first_hold);
  if (uses_sales_counters()) {
    const Order& order = orders_.get_order(operation.index);
    for (const HoldIndex hold : order.list_holds(operation.remaining_seats)) {
      counters_.begin_increment(get_sales_counter(order, hold));
    }
  }
  return true;
}

void CheckoutModel::start_order(Operation& operation, HoldIndex first_hold) {
  operation.index = orders_.add_order(first_hold, operation.remaining_seats);
  if (context_.config.is_cross_shard) {
    spread_order(orders_.get_order(operation.index));
  }
  operation.slot = orders_.get_order_slot(operation.index);
  operation.attempt_seats = orders_.get_order(operation.index).attempted_seats;
  operation.may_have_applied = false;
  operation.is_resolving = false;
}

// Draws sections uniformly, so that only --hot-keys makes a key hot.
void CheckoutModel::spread_order(Order& order) {
  const SectionSampler& sections = context_.sections;
  boost::container::flat_set<ShardIndex, std::less<>,
                             boost::container::static_vector<ShardIndex, 3>>
      shards;
  const auto add_shard = [&](Slot slot) {
    return shards.insert(context_.routing.get_slot_shard(slot)).second;
  };
  const auto draw_section = [&] {
    SectionIndex section = 0;
    for (int draw = 0; draw < kMaxSectionDrawCount; ++draw) {
      section = context_.random.draw_below(sections.count_sections());
      if (add_shard(sections.get_slot(section))) {
        break;
      }
    }
    return section;
  };
  add_shard(order.slot);
  for (size_t index = 0; index < hot_counters_.count_counters(); ++index) {
    add_shard(hot_counters_.get_counter_slot(index));
  }
  if (uses_sales_counters()) {
    order.counter_section = draw_section();
  }
  if (shards.size() < shards.capacity()) {
    order.slot = sections.get_slot(draw_section());
  }
}

size_t CheckoutModel::encode_request(Operation& operation, ByteBuffer& output) {
  if (operation.is_resolving) {
    return encode_command(output, {"GET", orders_.make_order_key(operation.index)});
  }
  const Order& order = orders_.get_order(operation.index);
  operation.attempt_seats = orders_.select_shard_seats(order, operation.attempt_seats);
  const HoldList holds = order.list_holds(operation.attempt_seats);
  operation.has_other_slots = context_.config.is_cross_shard || !uses_sales_counters() ||
                              std::ranges::any_of(holds, [&](HoldIndex hold) {
                                return holds_.get_slot(hold) != order.slot;
                              });
  return uses_script() ? encode_script_call(operation, holds, output)
                       : encode_transaction(operation, holds, output);
}

std::string_view CheckoutModel::encode_order_value(const Operation& operation) {
  return context_.values.encode_value(operation.slot, operation.index, operation.attempt_seats);
}

size_t CheckoutModel::encode_transaction(Operation& operation, const HoldList& holds,
                                         ByteBuffer& output) {
  const InlineText order_key = orders_.make_order_key(operation.index);
  const InlineText order_token = make_token(context_.scope, operation.index);
  size_t command_count = encode_command(output, {"MULTI"});
  command_count += hot_counters_.encode_increments(operation, output);
  command_count += encode_command(output, {"ASSERT", order_key, "ABSENT"});
  for (const HoldIndex hold : holds) {
    const InlineText token = make_token(context_.scope, hold);
    command_count += encode_command(output, {"ASSERT", holds_.make_hold_key(hold), "EQ", token});
  }
  for (const HoldIndex hold : holds) {
    command_count += encode_command(output, {"ASSERT", holds_.make_sold_key(hold), "ABSENT"});
  }

  append_command_header(output, 3 + 2 * holds.size());
  append_argument(output, "MSET");
  append_argument(output, order_key);
  append_argument(output, encode_order_value(operation));
  for (const HoldIndex hold : holds) {
    append_argument(output, holds_.make_sold_key(hold));
    append_argument(output, order_token);
  }
  append_command_header(output, 1 + holds.size());
  append_argument(output, "DEL");
  for (const HoldIndex hold : holds) {
    append_argument(output, holds_.make_hold_key(hold));
  }
  command_count += 2;

  for (const auto& [counter, amount] : list_increments(orders_.get_order(operation.index), holds)) {
    const InlineText key = counters_.make_counter_key(counter);
    command_count += encode_command(output, {"INCRBY", key, std::to_string(amount)});
  }
  command_count += sampler_.encode_request(operation, output);
  return command_count + encode_command(output, {"EXEC"});
}

size_t CheckoutModel::encode_script_call(const Operation& operation, const HoldList& holds,
                                         ByteBuffer& output) {
  const bool has_sample = operation.sample_kind != SampleKind::kNone;
  const size_t key_count = 2 + 2 * holds.size();
  append_command_header(output, 3 + key_count + holds.size() + (has_sample ? 3 : 2));
  append_argument(output, "EVALSHA");
  append_argument(output, script_digest_);
  append_argument(output, std::to_string(key_count));
  append_argument(output, orders_.make_order_key(operation.index));
  for (const HoldIndex hold : holds) {
    append_argument(output, holds_.make_hold_key(hold));
  }
  for (const HoldIndex hold : holds) {
    append_argument(output, holds_.make_sold_key(hold));
  }
  append_argument(output, counters_.make_counter_key(get_sales_counter(
                              orders_.get_order(operation.index), holds.front())));
  for (const HoldIndex hold : holds) {
    append_argument(output, make_token(context_.scope, hold));
  }
  append_argument(output, encode_order_value(operation));
  append_argument(output, make_token(context_.scope, operation.index));
  if (has_sample) {
    const bool is_scan = operation.sample_kind == SampleKind::kScan;
    append_argument(output, is_scan ? std::string_view(sampler_.get_cursor(operation)) : "random");
  }
  return 1;
}

ReplyAction CheckoutModel::check_response(Operation& operation, const Response& response) {
  if (response.reply.is_error()) {
    const std::optional<size_t> index = parse_failed_assertion(response.reply.get_text());
    const size_t first_index = hot_counters_.count_counters();
    return index && *index >= first_index
               ? handle_failed_assertion(operation, response, *index - first_index)
               : ReplyAction::kFail;
  }
  if (operation.is_resolving) {
    return handle_stored_order(operation, response);
  }
  check_confirmation(operation, response);
  return settle_order(operation, operation.attempt_seats);
}

void CheckoutModel::check_confirmation(const Operation& operation, const Response& response) {
  const Order& order = orders_.get_order(operation.index);
  const HoldList holds = order.list_holds(operation.attempt_seats);
  hot_counters_.check_increments(operation, response);
  // The script omits the replies before that of DEL.
  size_t element_index = uses_script() ? 0 : hot_counters_.count_counters() + 2 + 2 * holds.size();
  const Response deleted_count = response.select_element(element_index++);
  if (deleted_count.reply.get_integer() != std::ssize(holds)) {
    return context_.report_violation(Violation::kWrongReply, operation,
                                     orders_.make_order_key(operation.index), deleted_count,
                                     format_text("DEL had {} holds", holds.size()));
  }
  for (const HoldIndex hold : holds) {
    holds_.observe_hold(hold, true, operation, response);
  }
  for (const auto& [counter, amount] : list_increments(order, holds)) {
    counters_.check_value(counter, amount, operation, response.select_element(element_index++));
  }
  sampler_.check_response(operation, response.select_element(element_index));
}

ReplyAction CheckoutModel::handle_failed_assertion(Operation& operation, const Response& response,
                                                   size_t assertion_index) {
  const HoldList holds = orders_.get_order(operation.index).list_holds(operation.attempt_seats);
  const auto report_phantom = [&](std::string_view key) {
    context_.report_violation(Violation::kPhantomWrite, operation, key, response,
                              "no accepted request has written this key");
  };
  if (assertion_index == 0) {
    if (!operation.may_have_applied) {
      report_phantom(orders_.make_order_key(operation.index));
    }
    ++context_.statistics[Metric::kOrdersRecovered];
    if (operation.attempt_seats == orders_.get_order(operation.index).attempted_seats) {
      return settle_order(operation, operation.attempt_seats);  // All attempts had the same seats.
    }
    operation.is_resolving = true;
    operation.route = Route::kPrimary;
    return ReplyAction::kSendNextRequest;
  }
  const HoldIndex hold = holds[(assertion_index - 1) % holds.size()];
  if (assertion_index <= holds.size()) {
    // The order key is absent, so no attempt has removed the hold, and none can any more.
    holds_.get_lifetime(hold).set_pending_write(HoldLifetime::Write::kNone);
    holds_.observe_hold(hold, false, operation, response);
  } else if (!holds_.is_contested(hold)) {
    report_phantom(holds_.make_sold_key(hold));
  }
  return settle_order(operation, 0);
}

ReplyAction CheckoutModel::handle_stored_order(Operation& operation, const Response& response) {
  if (response.reply.is_null()) {
    context_.report_violation(Violation::kLostWrite, operation,
                              orders_.make_order_key(operation.index), response,
                              "ASSERT has found this key");
  }
  return settle_order(operation, orders_.decode_order(operation, response).value_or(0));
}

ReplyAction CheckoutModel::settle_order(Operation& operation, SeatMask sold_seats) {
  Order& order = orders_.get_order(operation.index);
  order.sold_seats = sold_seats;
  order.is_settled = true;
  ++context_.statistics[sold_seats == 0 ? Metric::kOrdersDeclined : Metric::kOrdersConfirmed];
  if (sold_seats != 0 && !uses_sales_counters()) {
    ++context_.statistics[Metric::kHotCounterIncrements];
  }
  for (const HoldIndex hold : order.list_holds(sold_seats)) {
    ++context_.statistics[Metric::kSeatsSold];
    holds_.get_lifetime(hold).mark_gone();
    finish_seat(order, hold, Outcome::kCompleted);
  }
  operation.remaining_seats &= ~sold_seats;
  if (sold_seats == 0 || operation.remaining_seats == 0) {
    return ReplyAction::kComplete;
  }
  ++context_.statistics[Metric::kCheckoutsRegrouped];
  start_order(operation, order.first_hold);
  return ReplyAction::kSendNextRequest;
}

void CheckoutModel::finish_checkout(const Operation& operation, Outcome outcome) {
  if (outcome == Outcome::kUnknown) {
    return;
  }
  Order& order = orders_.get_order(operation.index);
  order.is_settled = true;
  for (const HoldIndex hold : order.list_holds(operation.remaining_seats)) {
    finish_seat(order, hold, Outcome::kFailed);
  }
}

void CheckoutModel::finish_seat(const Order& order, HoldIndex hold, Outcome outcome) {
  holds_.get_lifetime(hold).set_pending_write(HoldLifetime::Write::kNone);
  if (uses_sales_counters()) {
    counters_.finish_increment(get_sales_counter(order, hold), outcome);
  }
}

}  // namespace slotkv::bench
