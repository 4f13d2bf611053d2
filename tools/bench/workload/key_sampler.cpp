#include "bench/workload/key_sampler.h"

namespace slotkv::bench {

SampleKind KeySampler::draw_sample_kind() {
  return context_.random.draw_boolean(0.5) ? SampleKind::kRandomKey : SampleKind::kScan;
}

void KeySampler::prepare_sample(Operation& operation) {
  operation.slot = context_.sections.get_slot(context_.draw_section());
  operation.sample_kind = draw_sample_kind();
}

std::string& KeySampler::get_cursor(const Operation& operation) {
  const size_t shard = context_.routing.get_slot_shard(operation.slot);
  if (shard >= cursors_.size()) {
    cursors_.resize(shard + 1, "0");
  }
  return cursors_[shard];
}

size_t KeySampler::encode_request(const Operation& operation, ByteBuffer& output) {
  if (operation.sample_kind == SampleKind::kScan) {
    return encode_command(output, {"SCAN", get_cursor(operation), "MATCH", "hold:*"});
  }
  return operation.sample_kind == SampleKind::kRandomKey ? encode_command(output, {"RANDOMKEY"})
                                                         : 0;
}

void KeySampler::check_response(const Operation& operation, const Response& response) {
  if (operation.sample_kind == SampleKind::kRandomKey) {
    // A checkout has just written keys. Any other node may have none.
    if (operation.is_write() || !response.reply.is_null()) {
      check_listed_key(operation, response);
    }
  } else if (operation.sample_kind == SampleKind::kScan) {
    const std::string_view cursor = response.reply.get_element(0).get_text();
    const client::ReplyView keys = response.reply.get_element(1);
    if (cursor.empty() || keys.get_type() != client::ReplyType::kArray) {
      return context_.report_violation(Violation::kWrongReply, operation, "hold:*", response);
    }
    get_cursor(operation) = cursor;
    for (const client::ReplyView key : keys) {
      check_listed_key(operation, {key, response.received_at, response.history});
    }
  }
}

void KeySampler::check_listed_key(const Operation& operation, const Response& response) {
  if (response.reply.get_type() != client::ReplyType::kBulkString) {
    return context_.report_violation(Violation::kWrongReply, operation, "*", response);
  }
  holds_.observe_listed_key(operation, response);
}

}  // namespace slotkv::bench
