#include "bench/workload/counter_model.h"

namespace slotkv::bench {

std::optional<int64_t> decode_count(client::ReplyView reply) {
  if (reply.is_null() || reply.get_type() == client::ReplyType::kInteger) {
    return reply.get_integer();
  }
  return parse_int64(reply.get_text());
}

CounterModel::CounterModel(WorkloadContext& context)
    : context_(context), counters_(2 * context.sections.count_sections()) {}

InlineText CounterModel::make_counter_key(uint32_t index) const {
  return make_key(index % 2 == 0 ? "views" : "sales", get_counter_slot(index), context_.scope, 0);
}

void CounterModel::begin_increment(uint32_t index) {
  counters_[index].begin_write(context_.advance_logical_time());
}

void CounterModel::finish_increment(uint32_t index, Outcome outcome) {
  counters_[index].finish_write(outcome, context_.advance_logical_time());
}

void CounterModel::check_value(uint32_t index, uint32_t minimum, const Operation& operation,
                               const Response& response) {
  MonotonicRegister& counter = counters_[index];
  const std::optional<int64_t> count = decode_count(response.reply);
  const std::optional<Violation> violation =
      count ? counter.observe_value(*count, minimum, response.history,
                                    context_.advance_logical_time())
            : Violation::kWrongReply;
  if (violation) {
    context_.report_violation(*violation, operation, make_counter_key(index), response,
                              counter.describe_state(minimum));
  }
}

void CounterModel::prepare_read(Operation& operation) {
  const SectionIndex section = context_.draw_section();
  const bool reads_sales = context_.random.draw_boolean(0.5);
  select_counter(operation, reads_sales ? get_sales_counter(section) : get_view_counter(section));
}

void CounterModel::prepare_increment(Operation& operation) {
  select_counter(operation, get_view_counter(context_.draw_section()));
  begin_increment(operation.index);
}

bool CounterModel::prepare_audit(Operation& operation, size_t index) const {
  operation.kind = OperationKind::kReadCounter;
  select_counter(operation, index);
  return true;
}

void CounterModel::select_counter(Operation& operation, uint32_t index) const {
  operation.index = index;
  operation.slot = get_counter_slot(index);
  __builtin_prefetch(&counters_[index]);  // For the check of the reply.
}

size_t CounterModel::encode_request(Operation& operation, ByteBuffer& output) {
  operation.minimum = operation.is_linearizable() ? counters_[operation.index].get_committed() : 0;
  operation.minimum += operation.is_write() ? 1 : 0;
  return encode_command(output,
                        {operation.is_write() ? "INCR" : "GET", make_counter_key(operation.index)});
}

}  // namespace slotkv::bench
