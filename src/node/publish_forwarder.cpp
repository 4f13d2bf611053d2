#include "node/publish_forwarder.h"

#include "execution/disk_admission.h"
#include "pubsub/feed_producer.h"

namespace slotkv {
namespace {

// A request has only the unavailable timeout for all of its attempts.
constexpr Duration kResendInterval = 50ms;
constexpr Duration kLargeResendInterval = 200ms;  // From kSmallBufferBytes on.
constexpr size_t kMaxBatchBytes = kMiB;
// Beyond this, the events of further reads are dropped. A publisher is bounded by its held replies.
constexpr size_t kMaxEventBatchCount = 32;

}  // namespace

void PublishForwarder::forward_effects(std::string_view effects, ClientConnection& connection,
                                       size_t reply_bytes) {
  bool has_message = false;
  visit_notifications(effects, [&](const Effect& effect, std::string_view /*encoded*/) {
    has_message |= is_message_effect(effect);
  });
  if (!has_message && batches_.size() >= kMaxEventBatchCount) {
    return;
  }
  if (batches_.empty() || batches_.back().request.term != Term{} ||
      batches_.back().request.effects.size() >= kMaxBatchBytes) {
    batches_.push_back({.request = {.shard_id = node_.log.get_shard_id(), .number = ++batch_count_},
                        .start_time = node_.now.monotonic});
  }
  batches_.back().request.effects += effects;
  if (has_message) {
    const ClientId id = connection.session.id;
    batches_.back().replies.push_back(
        {id, connection.output.size() - reply_bytes - offset_shifts_[id], reply_bytes});
    ++connection.session.forwarded_publication_count;
  }
}

MonotonicTime PublishForwarder::flush_output() {
  const MonotonicTime now = node_.now.monotonic;
  const ReplicatedLog& log = node_.log;
  while (!batches_.empty()) {
    Batch& batch = batches_.front();
    PublishRequest& request = batch.request;
    const bool is_sent = request.term != Term{};
    const Member* primary = log.find_primary();
    if (now >= batch.start_time + node_.settings.unavailable_timeout ||
        (is_sent ? request.term != log.get_term()
                 : primary != nullptr && primary->id == log.get_node_id())) {
      finish_batch(is_sent ? kUnknownOutcomeError
                           : "CLUSTERDOWN The primary has failed or changed");
      continue;
    }
    if (primary != nullptr && (!is_sent || now >= resend_time_)) {
      request.term = log.get_term();
      resend_time_ = now + (request.effects.size() < kSmallBufferBytes ? kResendInterval
                                                                       : kLargeResendInterval);
      sender_.send_message(primary->address.get_peer_endpoint(), request);
    }
    return resend_time_ > now ? std::min(resend_time_, now + kResendInterval)
                              : now + kResendInterval;
  }
  return MonotonicTime::max();
}

void PublishForwarder::handle_response(const PublishResponse& response) {
  if (batches_.empty() || response.run_id != sender_.get_run_id() ||
      response.number != batches_.front().request.number) {
    return;
  }
  finish_batch(response.error);
  if (!batches_.empty()) {
    batches_.front().start_time = node_.now.monotonic;
  }
}

void PublishForwarder::finish_batch(std::string_view error) {
  const Batch batch = std::move(batches_.front());
  batches_.pop_front();
  for (const HeldReply& reply : batch.replies) {
    ClientConnection* connection = clients_.find_connection(reply.client_id);
    if (connection != nullptr && !connection->is_aborted && !error.empty() &&
        reply.byte_count > 0) {
      replace_reply(*connection, reply, error);
    }
    if (connection == nullptr || --connection->session.forwarded_publication_count == 0) {
      offset_shifts_.erase(reply.client_id);
    }
    if (connection != nullptr) {
      clients_.schedule_update(*connection);
    }
  }
}

void PublishForwarder::replace_reply(ClientConnection& connection, const HeldReply& reply,
                                     std::string_view error) {
  size_t& shift = offset_shifts_[reply.client_id];
  const size_t offset = reply.offset + shift;
  const std::string later_output(connection.output.get_view().substr(offset + reply.byte_count));
  connection.output.truncate_to(offset);
  ReplyWriter(connection.output, connection.session.resp_version).write_error(error);
  const size_t error_bytes = connection.output.size() - offset;
  connection.output.append(later_output);
  connection.shared_values.replace_range(offset, reply.byte_count, error_bytes);
  shift += error_bytes - reply.byte_count;
  node_.statistics.errors.record_error(error);
}

void PublishForwarder::handle_request(const Endpoint& peer, uint64_t run_id,
                                      PublishRequest request) {
  const ReplicatedLog& log = node_.log;
  if (request.shard_id != log.get_shard_id() || request.term != log.get_term()) {
    return;
  }
  std::erase_if(received_requests_,
                [&](const auto& entry) { return entry.second.request.term != request.term; });
  ReceivedRequest& received = received_requests_[{peer, run_id}];
  if (request.number > received.request.number) {
    received = {.request = std::move(request), .needs_response = true};
  } else {
    received.needs_response |= request.number == received.request.number;
  }
  has_new_request_ = true;
}

void PublishForwarder::log_requests(const Executor& executor) {
  if (!std::exchange(has_new_request_, false)) [[likely]] {
    return;
  }
  for (auto& [source, received] : received_requests_) {
    if (!received.needs_response || received.request.term != node_.log.get_term()) {
      continue;
    }
    if (!received.error) {
      std::vector<SlotKey> shard_channels;
      visit_notifications(received.request.effects, [&](const Effect& effect, std::string_view) {
        if (effect.kind == EffectKind::kShardMessage) {
          shard_channels.push_back(keyspace_.get_hasher().make_key(effect.name));
        }
      });
      Admission admission = executor.admit_publication(shard_channels, {});
      if (admission.is_granted()) {
        admission = admit_effect_bytes(
            node_.log, {}, received.request.effects,
            keyspace_.get_open_effects().size() + received.request.effects.size());
      }
      if (admission.wait_reason != WaitReason::kNone || node_.feeds.has_congested_consumer()) {
        has_new_request_ = true;
        continue;
      }
      received.error = !admission.refusal ? ""
                       : admission.refusal->code == ErrorCode::kRedirect
                           ? "TRYAGAIN The slot of a shard channel has moved"
                           : admission.refusal->message;
      const std::string effects = std::exchange(received.request.effects, {});
      visit_notifications(admission.refusal ? std::string_view() : effects,
                          [this](const Effect& effect, std::string_view /*encoded*/) {
                            keyspace_.record_notification(effect);
                          });
      node_.log.expedite_next_entry();
    }
    received.needs_response = false;
    held_sender_.send_message(
        source.first, PublishResponse{source.second, received.request.number, *received.error});
  }
}

}  // namespace slotkv
