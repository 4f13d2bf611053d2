#include "bench/workload/hot_counter_model.h"

#include <algorithm>
#include <utility>

#include "bench/workload/counter_model.h"

namespace slotkv::bench {

HotCounterModel::HotCounterModel(WorkloadContext& context) : context_(context) {
  // These two slots are on different shards if two or more shards have equal ranges.
  const std::vector<Slot> all_slots = context.config.slots.list_slots();
  slots_ = {all_slots[all_slots.size() * 2 / 5], all_slots.back()};
  slots_.resize(context.config.hot_key_count);
}

InlineText HotCounterModel::make_counter_key(size_t index) const {
  return make_key("hot", slots_[index], {context_.scope.run_id}, index);
}

size_t HotCounterModel::encode_increments(Operation& operation, ByteBuffer& output) const {
  operation.minimum = context_.statistics[Metric::kHotCounterValue] + 1;
  for (size_t index = 0; index < count_counters(); ++index) {
    encode_command(output, {"INCR", make_counter_key(index)});
  }
  return count_counters();
}

void HotCounterModel::check_increments(const Operation& operation, const Response& response) {
  const std::optional<uint32_t> value =
      slots_.empty() ? std::nullopt : observe_values(operation, response);
  if (!value) {
    return;
  }
  ++context_.statistics[Metric::kHotCounterReplies];
  context_.statistics[Metric::kHotCounterReplySum] += *value;
  is_value_returned_.resize(std::max(is_value_returned_.size(), size_t{*value} + 1));
  if (*value < operation.minimum || is_value_returned_[*value]) {
    context_.report_violation(
        Violation::kLostWrite, operation, make_counter_key(0), response.select_element(0),
        format_text("the value is repeated or below minimum={}", operation.minimum));
  }
  is_value_returned_[*value] = true;
}

bool HotCounterModel::prepare_audit(Operation& operation, size_t /*index*/) const {
  operation.kind = OperationKind::kReadHotCounters;
  operation.slot = slots_.front();
  operation.minimum = context_.statistics[Metric::kHotCounterValue];
  return true;
}

size_t HotCounterModel::encode_request(const Operation& /*operation*/, ByteBuffer& output) const {
  client::append_command_header(output, 1 + count_counters());
  client::append_argument(output, "MGET");
  for (size_t index = 0; index < count_counters(); ++index) {
    client::append_argument(output, make_counter_key(index));
  }
  return 1;
}

void HotCounterModel::check_response(const Operation& operation, const Response& response) {
  const std::optional<uint32_t> value = observe_values(operation, response);
  if (value && *value < operation.minimum) {
    context_.report_violation(Violation::kLostWrite, operation, make_counter_key(0),
                              response.select_element(0),
                              format_text("minimum={}", operation.minimum));
  }
}

std::optional<uint32_t> HotCounterModel::observe_values(const Operation& operation,
                                                        const Response& response) {
  const std::optional<int64_t> value = decode_count(response.reply.get_element(0));
  if (!value || !std::in_range<uint32_t>(*value)) {
    context_.report_violation(Violation::kWrongReply, operation, make_counter_key(0), response);
    return std::nullopt;
  }
  for (size_t index = 1; index < count_counters(); ++index) {
    if (decode_count(response.reply.get_element(index)) != value) {
      context_.report_violation(Violation::kPartialTransaction, operation, make_counter_key(index),
                                response.select_element(index),
                                format_text("the first counter is {}", *value));
    }
  }
  uint64_t& highest_value = context_.statistics[Metric::kHotCounterValue];
  highest_value = std::max<uint64_t>(highest_value, *value);
  return static_cast<uint32_t>(*value);
}

}  // namespace slotkv::bench
