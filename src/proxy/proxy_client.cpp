#include "proxy/proxy_client.h"

#include "execution/executor.h"
#include "proxy/local_commands.h"
#include "pubsub/subscription_replies.h"

namespace slotkv {
namespace {

// A node does not report that it defers a request, so a proxy infers that from so long a stall.
constexpr Duration kMinWaitDuration = 100ms;
// A cross-shard request needs one iteration for each of its round trips. If an iteration started a
// client's whole backlog, its pipeline would stay full. See journal/cross-shard-dependencies.md.
constexpr uint64_t kMaxTurnRequestCount = 128;

Error make_unsupported_error(const CommandSpec& command) {
  return make_error("ERR The command '{}' is not available through a proxy; send it to a node",
                    command.name);
}

bool has_legacy_node(LinkTable& links) {
  return std::ranges::any_of(links.get_links(),
                             [](const auto& entry) { return entry.second.is_legacy_node(); });
}

}  // namespace

bool ProxyClient::run_requests(ParsedRequests& requests, ByteBuffer& scratch) {
  Session& session = connection_.session;
  if (session.blocked) [[unlikely]] {
    pipeline_.advance_waiter();
    if (session.blocked) {
      return false;
    }
  }
  if (connection_.has_hung_up && stall_start_time_) [[unlikely]] {
    connection_.forbids_blocking_pops |=
        (operation_ && session.last_command->name.starts_with("wait")) ||
        proxy_.now - *stall_start_time_ >= kMinWaitDuration;
  }
  const uint64_t initial_request_count = finished_request_count_;
  session.last_request_time = proxy_.now;
  connection_.parser.release_arguments();
  requests.clear();
  bool is_unblocked = true;
  size_t discarded_bytes = 0;
  for (bool has_more_input = true; is_unblocked && has_more_input && !session.is_closing;) {
    const size_t max_reply_bytes = proxy_.settings.common.clients.max_output_bytes / 2;
    ReplyWriter reply(scratch, session.resp_version, max_reply_bytes);
    const uint64_t old_request_count = finished_request_count_;
    is_unblocked =
        operation_ ? advance_operation(reply) : run_next_request(requests, reply, has_more_input);
    if (reply.has_overflowed()) [[unlikely]] {
      scratch.clear();
      ReplyWriter(scratch, session.resp_version)
          .write_error(make_reply_limit_error(max_reply_bytes));
    }
    if (finished_request_count_ != old_request_count &&
        session.advance_reply_mode(session.last_command, scratch.get_view().starts_with('-')))
        [[unlikely]] {
      // Other replies end a turn by filling the output.
      discarded_bytes += scratch.size();
      scratch.clear();
    }
    if (is_unblocked && has_more_input &&
        (discarded_bytes >= kSmallBufferBytes ||
         (finished_request_count_ - initial_request_count >= kMaxTurnRequestCount &&
          !proxy_.cross_shard.running_requests.empty()))) [[unlikely]] {
      is_unblocked = false;
      proxy_.yielding_client_ids.push_back(session.id);
    }
    if (!scratch.empty()) {
      pipeline_.append_output(scratch.get_view());
      scratch.clear();
    }
    pipeline_.release_input(transaction_ ? transaction_->input_offset : parse_offset_);
  }
  if (is_unblocked) {
    reset_stall_timer();
    proxy_.clients.get_load_shedder().record_empty_queue(connection_, parse_offset_);
  } else if (!stall_start_time_ || finished_request_count_ != initial_request_count) {
    stall_start_time_ = proxy_.now;
  }
  if (has_ended_input_ && is_unblocked) [[unlikely]] {
    is_unblocked = pipeline_.is_empty();
    session.is_closing |= is_unblocked;
  }
  return is_unblocked;
}

bool ProxyClient::advance_operation(ReplyWriter& reply) {
  pipeline_.advance();
  if (!pipeline_.is_empty()) {
    return false;
  }
  const OperationRunner::Progress progress = operation_->run_round(reply);
  if (progress == OperationRunner::Progress::kFinished) {
    operation_.reset();
    ++finished_request_count_;
    pipeline_.release_operation_bytes();
  }
  return progress != OperationRunner::Progress::kQueued;
}

bool ProxyClient::run_next_request(ParsedRequests& requests, ReplyWriter& reply,
                                   bool& has_more_input) {
  const std::string_view input =
      connection_.input.get_view().substr(parse_offset_ - connection_.input_offset);
  has_more_input = !input.empty();
  if (!has_more_input || !pipeline_.accepts_requests() || proxy_.is_stopping) {
    return !has_more_input;
  }
  if (requests.is_empty()) {
    const RequestLimits& limits = connection_.session.is_authenticated()
                                      ? proxy_.settings.common.requests
                                      : kUnauthenticatedLimits;
    const ParseStatus status = requests.parse_first_request(connection_.parser, input, limits);
    if (status == ParseStatus::kIncomplete) {
      has_more_input = false;
      return true;
    }
    if (status == ParseStatus::kInvalid) [[unlikely]] {
      if (pipeline_.is_empty()) {
        proxy_.clients.close_with_error(connection_, connection_.parser.get_error());
      }
      return pipeline_.is_empty();
    }
    requests.parse_further_requests(input, limits);
    pipeline_.prefetch_routes(requests.get_list());
  }
  const auto [request, request_bytes] = requests.take_request();
  if (!request.arguments.empty() && !run_request(request, request_bytes, reply)) {
    return false;
  }
  if (Session& session = connection_.session; session.tracking && !session.transaction.is_open())
      [[unlikely]] {
    session.tracking->finish_command(request.command != nullptr ? request.command->name : "");
  }
  parse_offset_ += request_bytes;
  finished_request_count_ += request.arguments.empty() || operation_ ? 0 : 1;
  connection_.lockstep.record_request();
  ++proxy_.client_statistics.request_count;
  return true;
}

bool ProxyClient::run_request(const Request& request, size_t request_bytes, ReplyWriter& reply) {
  Session& session = connection_.session;
  session.last_command = request.command;
  if (request.command == nullptr) [[unlikely]] {
    reject_command(request, describe_invalid_request(request.arguments), reply);
    return true;
  }
  if (!session.is_permitted(*request.command)) [[unlikely]] {
    reject_command(request, make_denial_error(session, *request.command), reply);
    return true;
  }
  // No node sees these commands.
  if (request.command->flags.is_pubsub && request.command->flags.allows_subscribed_mode &&
      proxy_.links.denies_reads(session.credential_index)) [[unlikely]] {
    reject_command(request, Error{"NOPERM A node does not let this user read with this password"},
                   reply);
    return true;
  }
  if (session.is_in_subscribed_mode() && !request.command->flags.allows_subscribed_mode)
      [[unlikely]] {
    reject_command(request, make_subscribed_mode_error(*request.command), reply);
    return true;
  }
  if (session.transaction.is_open() && !request.command->flags.bypasses_transaction) {
    queue_command(request, request_bytes, reply);
    return true;
  }
  if (should_shed(request, request_bytes)) [[unlikely]] {
    ++proxy_.client_statistics.shed_request_count;
    reply.write_encoded(LoadShedder::kOverloadedReply);
    return true;
  }
  return run_command(request, request_bytes, reply);
}

// A request queues in the client's input if the proxy is overloaded, and else at the nodes.
bool ProxyClient::should_shed(const Request& request, size_t request_bytes) {
  LoadShedder& shedder = proxy_.clients.get_load_shedder();
  if (!shedder.is_enabled(connection_.session) || watch_) {
    return false;
  }
  const Duration input_delay = shedder.measure_delay(connection_, parse_offset_ + request_bytes);
  delay_estimator_.record_latency(pipeline_.take_max_latency());
  const Duration pipeline_delay = delay_estimator_.estimate_queueing_delay(
      pipeline_.count_unanswered_requests(), pipeline_.count_answered_requests(), proxy_.now);
  return shedder.should_shed(connection_.session, request.command,
                             std::max(input_delay, pipeline_delay));
}

bool ProxyClient::run_command(const Request& request, size_t request_bytes, ReplyWriter& reply) {
  TransactionQueue& transaction = connection_.session.transaction;
  const CommandPolicy policy = get_command_policy(*request.command);
  if ((policy == CommandPolicy::kLocal || policy == CommandPolicy::kClusterWide) &&
      !pipeline_.is_empty()) {
    return false;
  }
  // An earlier subscription must start before a request can publish.
  if (connection_.session.unconfirmed_request_count > 0 && policy != CommandPolicy::kLocal &&
      policy != CommandPolicy::kStateless) [[unlikely]] {
    return false;
  }
  if (!proxy_.clients.get_subscriptions().get_unconfirmed_clients().empty() &&
      !await_key_subscriptions(request)) [[unlikely]] {
    return false;
  }
  if (request.command->flags.is_pubsub && !proxy_.routes.is_complete() &&
      std::ranges::count(kSubscribeNames, request.command->name) > 0) [[unlikely]] {
    const bool has_timed_out =
        proxy_.now - proxy_.client_statistics.start_time >= proxy_.settings.retry_timeout;
    if (has_timed_out) {
      reply.write_encoded(kMissingMapError);
    }
    return has_timed_out;
  }
  if (watch_ && watch_->is_refused && !watch_->next && !transaction.is_open()) [[unlikely]] {
    watch_.reset();
    transaction.clear_watches();
  }
  if (request.command->flags.changes_catalog) [[unlikely]] {
    if (!pipeline_.is_empty()) {
      return false;
    }
    if (request.command->name == "script|flush") {
      if (!has_valid_flush_options(request.arguments, 2)) {
        reply.write_error("ERR SCRIPT FLUSH only support SYNC|ASYNC option");
        return true;
      }
      // No node can flush the scripts of the others before the upgrade has ended.
      if (broadcast_ || has_legacy_node(proxy_.links)) {
        return run_broadcast(request, reply);
      }
    }
  }
  switch (policy) {
    case CommandPolicy::kForward:
      if (request.may_block()) [[unlikely]] {
        return run_blocking_command(request, request_bytes);
      }
      [[fallthrough]];
    case CommandPolicy::kForwardScript:
    case CommandPolicy::kForwardToSlot:
      forward_request(create_request(request, request_bytes), follows_key_subscription(request));
      break;
    case CommandPolicy::kStateless:
    case CommandPolicy::kLocal:
      // The request that ends the watch needs the present user.
      if (request.command->name == "reset" && (watch_ || transaction.is_open())) {
        reset_transaction();
        return run_command(request, request_bytes, reply);
      }
      if (request.command->name == "info" && !await_key_counts(request)) {
        return false;
      }
      run_local_command(request, reply);
      break;
    case CommandPolicy::kClusterWide:
      operation_ =
          std::make_unique<OperationRunner>(request, connection_.session, proxy_, pipeline_);
      restart_operation_timer();
      pipeline_.charge_operation_bytes(request_bytes);
      break;
    case CommandPolicy::kNodeBroadcast:
      return pipeline_.is_empty() && run_broadcast(request, reply);
    case CommandPolicy::kMulti:
      transaction.open_transaction();
      has_queued_wait_ = false;
      queued_channels_.clear();
      transaction_ = create_request(request, request_bytes);
      transaction_->preceding_reply_count = 1;
      attach_watch(*transaction_);
      reply.write_ok();
      break;
    case CommandPolicy::kExec:
      if (has_queued_wait_ && !pipeline_.is_empty()) {
        return false;  // The shards of the earlier writes are not known yet.
      }
      run_exec(request_bytes, reply);
      break;
    case CommandPolicy::kDiscard:
      if (!transaction.is_open()) {
        reply.write_error("ERR DISCARD without MULTI");
        break;
      }
      [[fallthrough]];
    case CommandPolicy::kUnwatch:
      reset_transaction();
      reply.write_ok();
      break;
    case CommandPolicy::kWatch:
      return run_watch(request);
    case CommandPolicy::kUnsupported:
      reply.write_error(make_unsupported_error(*request.command));
      break;
  }
  return true;
}

// Only a primary serves it, so that a waiter needs no checks of its replica's health.
bool ProxyClient::run_blocking_command(const Request& request, size_t request_bytes) {
  if (!pipeline_.is_empty()) {
    return false;
  }
  if (!ClientTable::admit_request(connection_, request)) {
    proxy_.clients.schedule_update(connection_);
    return true;
  }
  std::unique_ptr<PendingRequest> pending = create_request(request, request_bytes);
  pending->may_block = true;
  pending->discards_reply = connection_.session.reply_mode != ReplyMode::kOn;
  pipeline_.submit_request(std::move(pending));
  return true;
}

bool ProxyClient::await_key_counts(const Request& request) {
  KeyCounter& counter = proxy_.key_counter;
  const Arguments names = request.arguments.subspan(1);
  if (key_count_round_ == 0) {
    if (!selects_info_section(names, "keyspace") ||
        (names.empty() && counter.has_recent_counts())) {
      return true;
    }
    key_count_round_ = counter.count_started_rounds() + 1;
  }
  const bool has_ended = counter.await_round(key_count_round_, connection_.session);
  key_count_round_ = has_ended ? 0 : key_count_round_;
  return has_ended;
}

// Celery subscribes to the name of a result's key, and reads that key on another connection without
// awaiting the confirmation. A result that follows the read must also follow the subscription's
// barrier. One wait covers all buffered input, so that later subscriptions cannot starve a client.
bool ProxyClient::await_key_subscriptions(const Request& request) {
  if (parse_offset_ < subscription_wait_offset_ ||
      !std::holds_alternative<ReadHandler>(request.command->handler)) {
    return true;
  }
  SubscriptionTable& table = proxy_.clients.get_subscriptions();
  const MonotonicTime unconfirmed_time = table.get_unconfirmed_clients().front().subscribe_time;
  if (!has_key_subscription_since(request, unconfirmed_time)) {
    return true;
  }
  subscription_wait_offset_ = connection_.input_offset + connection_.input.size();
  ++connection_.session.unconfirmed_request_count;
  table.add_unconfirmed_client(connection_.session.id);
  return false;
}

bool ProxyClient::has_key_subscription_since(const Request& request, MonotonicTime time) const {
  const SubscriptionTable& table = proxy_.clients.get_subscriptions();
  return table.has_clients() && std::ranges::any_of(request.keys, [&](const SlotKey& key) {
           const Topic* topic = table.find_topic(SubscriptionKind::kChannel, key.get_name());
           return topic != nullptr && topic->subscriptions.back().subscribe_time >= time;
         });
}

// A replica may lack a result from before the subscription's barrier, also once that is confirmed.
bool ProxyClient::follows_key_subscription(const Request& request) const {
  constexpr Duration kRecentSubscriptionAge = 10s;  // Twice the longest wait for a confirmation.
  return uses_replicas(connection_.session) &&
         has_key_subscription_since(request, proxy_.now - kRecentSubscriptionAge);
}

bool ProxyClient::run_broadcast(const Request& request, ReplyWriter& reply) {
  const bool is_script_flush = request.command->name == "script|flush";
  const bool is_config_set = request.command->name == "config|set";
  if (is_config_set && (request.arguments.size() != 4 ||
                        !equals_ignoring_case(request.arguments[2], "notify-keyspace-events"))) {
    reply.write_error(make_unsupported_error(*request.command));
    return true;
  }
  if (!broadcast_) {
    if (is_script_flush) {
      proxy_.scripts.flush_scripts();
    }
    broadcast_ = std::make_unique<NodeBroadcast>(proxy_, connection_, request.arguments);
    pipeline_.charge_operation_bytes(sizeof(NodeBroadcast));
  }
  const std::optional<std::string_view> node_reply = broadcast_->find_reply();
  if (node_reply) {
    if (is_script_flush && node_reply->starts_with('-') && !node_reply->starts_with("-UNKNOWN")) {
      reply.write_error(make_error("UNKNOWN Only the proxy has flushed its scripts: {}",
                                   node_reply->substr(1, node_reply->find('\r') - 1)));
    } else if (is_config_set && !node_reply->starts_with('-') && !has_legacy_node(proxy_.links)) {
      store_cluster_setting(request.arguments[2], request.arguments[3]);
    } else {
      reply.write_encoded(*node_reply);
    }
    broadcast_.reset();
    pipeline_.release_operation_bytes();
  }
  return node_reply.has_value();
}

// A client cannot repeat its CONFIG SET for a restarted node, because the proxy hides the restart.
void ProxyClient::store_cluster_setting(std::string_view name, std::string_view value) {
  auto pending = std::make_unique<PendingRequest>();
  pending->generated_bytes.get_mutable() = encode_command({"CLUSTER", "SETCONFIG", name, value});
  pending->route.may_write = pending->route.changes_catalog = true;
  forward_request(std::move(pending));
}

void ProxyClient::run_local_command(const Request& request, ReplyWriter& reply) {
  const auto* handler = std::get_if<ConnectionHandler>(&request.command->handler);
  if (handler == nullptr) {
    return find_local_handler(*request.command)(proxy_, request.arguments, reply);
  }
  ConnectionContext context{request.arguments,       connection_.session, proxy_.settings.common,
                            proxy_.client_directory, proxy_.now,          "standalone"};
  const uint32_t old_count = connection_.session.unconfirmed_request_count;
  (*handler)(context, reply);
  if (connection_.session.unconfirmed_request_count > old_count) {
    connection_.unconfirmed_replies.push_back(
        {connection_.output_offset + connection_.output.size(),
         request.command->flags.is_pubsub ? ConfirmationKind::kSubscription
                                          : ConfirmationKind::kBroadcast});
  }
}

void ProxyClient::reject_command(const Request& request, const Error& error, ReplyWriter& reply) {
  transaction_.reset();
  reject_request(request, error, connection_.session.transaction, reply);
  if (equals_ignoring_case(request.arguments.front(), "exec")) {
    reset_transaction();
  }
}

void ProxyClient::queue_command(const Request& request, size_t request_bytes, ReplyWriter& reply) {
  const CommandSpec& command = *request.command;
  if (command.flags.forbids_transaction) {
    return reject_command(request, make_forbidden_in_transaction_error(command), reply);
  }
  if (get_command_policy(command) == CommandPolicy::kUnsupported) {
    return reject_command(request, make_unsupported_error(command), reply);
  }
  if (transaction_) {
    const size_t max_bytes = proxy_.settings.common.clients.max_queued_transaction_bytes;
    if (parse_offset_ + request_bytes - transaction_->input_offset > max_bytes) {
      return reject_command(
          request, make_error("OOM the transaction exceeds max-transaction-memory={}", max_bytes),
          reply);
    }
    add_command(request, *transaction_);
    ++transaction_->preceding_reply_count;
    connection_.session.transaction.count_forwarded_request(request_bytes);
    if (command.is_publication() && !request.keys.empty()) [[unlikely]] {
      queued_channels_.try_emplace(request.keys.front().get_slot(), request.arguments[1]);
    }
    has_queued_wait_ |= command.name.starts_with("wait");
  }
  reply.write_simple_string("QUEUED");
}

void ProxyClient::run_exec(size_t request_bytes, ReplyWriter& reply) {
  if (!connection_.session.transaction.is_open()) {
    return reply.write_error("ERR EXEC without MULTI");
  }
  if (!transaction_) {
    reset_transaction();
    return reply.write_error("EXECABORT Transaction discarded because of previous errors.");
  }
  if (!transaction_->route.slot && transaction_->route.reads_keys &&
      proxy_.routes.select_slot_per_owner({{kAllSlots}}).size() > 1) {
    reset_transaction();
    return reply.write_error(kArbitraryShardError);
  }
  if (has_queued_wait_ && !route_to_written_shard(transaction_->route)) {
    reset_transaction();
    return reply.write_error(
        "CROSSSLOT This connection has written to another shard, so send WAIT outside the "
        "transaction");
  }
  connection_.session.transaction.reset();
  transaction_->input_bytes = parse_offset_ + request_bytes - transaction_->input_offset;
  transaction_->ends_watch = true;
  watch_.reset();
  const RequestRoute& route = transaction_->route;
  if (!queued_channels_.empty() && !route.has_slot_that([&](Slot slot) {
        return proxy_.routes.find_owner(slot) != proxy_.routes.find_owner(*route.slot);
      })) {
    queued_channels_.clear();
  }
  submit_channel_reads();
  forward_request(std::move(transaction_));
  submit_channel_reads();
}

// A participant logs its messages with the outcome, whose position no reply has. These reads are
// ordered like messages, and those behind the transaction await its locks on the channels' names.
void ProxyClient::submit_channel_reads() {
  std::set<const ShardLinks*> shards;
  for (const auto& [slot, channel] : queued_channels_) {
    if (shards.insert(proxy_.routes.find_owner(slot)).second) {
      auto pending = std::make_unique<PendingRequest>();
      pending->generated_bytes.get_mutable() = encode_command({"ASSERT", channel, "ANY"});
      pending->discards_reply = true;
      pending->route = {.slot = slot, .may_write = true, .may_publish = true, .reads_keys = true};
      pipeline_.submit_request(std::move(pending));
    }
  }
}

bool ProxyClient::route_to_written_shard(RequestRoute& route) const {
  return std::ranges::all_of(pipeline_.list_written_shards(), [&](Slot slot) {
    route.slot = route.slot.value_or(slot);
    return proxy_.routes.find_owner(slot) == proxy_.routes.find_owner(*route.slot);
  });
}

bool ProxyClient::run_watch(const Request& request) {
  // Its shard depends on whether the first WATCH succeeds.
  if (watch_ && watch_->circuit_number == 0 && !pipeline_.is_empty()) {
    return false;
  }
  connection_.session.transaction.count_forwarded_watches(
      request.keys, proxy_.settings.common.clients.max_queued_transaction_bytes);
  // Each shard gets a WATCH of its own. If one fails, so does the transaction.
  std::vector<std::unique_ptr<PendingRequest>> pieces;
  std::vector<std::vector<std::string_view>> piece_arguments;
  for (const SlotKey& key : request.keys) {
    const std::shared_ptr<WatchState>& watch = select_watch(key);
    const size_t index = std::ranges::find(pieces, watch, &PendingRequest::watch) - pieces.begin();
    if (index == pieces.size()) {
      PendingRequest& piece = *pieces.emplace_back(std::make_unique<PendingRequest>());
      piece.watch = watch;
      piece.discards_reply = true;
      piece.route.reads_keys = true;
      piece.route.add_slot(watch->slot);
      piece_arguments.push_back({"WATCH"});
    }
    pieces[index]->route.add_slot(key.get_slot());
    piece_arguments[index].push_back(key.get_name());
  }
  pieces.back()->discards_reply = connection_.session.reply_mode != ReplyMode::kOn;
  for (size_t index = 0; index < pieces.size(); ++index) {
    pieces[index]->generated_bytes.get_mutable() = encode_command(piece_arguments[index]);
    pipeline_.submit_request(std::move(pieces[index]));
  }
  return true;
}

const std::shared_ptr<WatchState>& ProxyClient::select_watch(const SlotKey& key) {
  const ShardLinks* owner = proxy_.routes.find_owner(key.get_slot());
  std::shared_ptr<WatchState>* watch = &watch_;
  while (*watch && proxy_.routes.find_owner((*watch)->slot) != owner) {
    watch = &(*watch)->next;
  }
  if (!*watch) {
    *watch = std::make_shared<WatchState>(WatchState{std::string(key.get_name()), key.get_slot()});
  }
  return *watch;
}

void ProxyClient::reset_transaction() {
  connection_.session.transaction.reset();
  transaction_.reset();
  while (watch_) {
    std::shared_ptr<WatchState> next_watch = std::move(watch_->next);
    auto pending = std::make_unique<PendingRequest>();
    pending->generated_bytes.get_mutable() = encode_command({"UNWATCH"});
    pending->discards_reply = pending->ends_watch = true;
    attach_watch(*pending);
    watch_ = std::move(next_watch);
    pipeline_.submit_request(std::move(pending));
  }
}

std::unique_ptr<PendingRequest> ProxyClient::create_request(const Request& request,
                                                            size_t request_bytes) {
  auto pending = std::make_unique_for_overwrite<PendingRequest>();
  pending->input_offset = parse_offset_;
  pending->input_bytes = request_bytes;
  key_hashes_.clear();
  add_command(request, *pending);
  if (request.command->name == "script|exists") [[unlikely]] {
    pending->generated_bytes.get_mutable() =
        proxy_.scripts.encode_existence_check(request.arguments);
    pending->input_bytes = 0;
  }
  return pending;
}

void ProxyClient::add_command(const Request& request, PendingRequest& pending) {
  pending.route.add_request(request);
  key_hashes_.add_request(request);
  if (const TrackedClient* tracking = connection_.session.tracking.get()) [[unlikely]] {
    const CommandSpec& command = *request.command;
    if (tracking->tracks_next_request() &&
        (std::holds_alternative<ReadHandler>(command.handler) || command.is_script())) {
      pending.tracks_reads = true;
      pending.tracking.get_mutable().read_keys.add_request(request);
    }
    if (command.may_change_state() && !command.is_publication() &&
        !tracking->options.skips_own_writes) {
      pending.tracking.get_mutable().written_keys.add_request(request);
    }
  }
  if (const CommandPolicy policy = get_command_policy(*request.command);
      policy == CommandPolicy::kForwardScript) {
    proxy_.scripts.record_request(request, pending.script_digests);
  } else if (policy == CommandPolicy::kForwardToSlot) {
    pending.route.add_slot(parse_slot(request.arguments[2]).value_or(Slot{}));
  }
}

void ProxyClient::attach_watch(PendingRequest& pending) {
  pending.watch = watch_;
  for (const WatchState* watch = watch_.get(); watch != nullptr; watch = watch->next.get()) {
    pending.route.add_slot(watch->slot);
  }
}

void ProxyClient::forward_request(std::unique_ptr<PendingRequest> pending, bool needs_primary) {
  RequestRoute& route = pending->route;
  pending->discards_reply = connection_.session.reply_mode != ReplyMode::kOn;
  route.allows_replica = uses_replicas(connection_.session) && route.reads_keys &&
                         !route.may_write && !pending->watch && !needs_primary;
  pipeline_.submit_request(std::move(pending), &key_hashes_);
}

}  // namespace slotkv
