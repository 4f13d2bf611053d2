#include "simulation/cross_shard_workload.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "storage/transaction_table.h"
#include "transaction/broken_transactions.h"
#include "util/log.h"

namespace slotkv::simulation {
namespace {

constexpr size_t kProxyCount = 2;
constexpr size_t kClientCount = 6;
constexpr size_t kRegistersPerSlot = 2;
constexpr size_t kMaxAccessCount = 4;
constexpr size_t kMaxPipelineDepth = 3;
constexpr Duration kRaceInterval = 200ms;

// These promise that nothing was applied.
constexpr auto kRefusalCodes =
    std::to_array<std::string_view>({"CLUSTERDOWN", "TRYAGAIN", "CROSSSLOT", "EXECABORT", "OOM",
                                     "NOREPLICAS", "TXCONFLICT", "TXSTALE", "LOCKED"});

bool has_writes(const std::vector<RegisterAccess>& accesses) {
  return std::ranges::any_of(accesses, &RegisterAccess::is_write);
}

// The script returns the replies of `commands`, as EXEC does.
Command build_script(const std::vector<Command>& commands, const std::vector<std::string>& keys) {
  std::vector<std::string> calls;
  calls.reserve(commands.size());
  for (const Command& command : commands) {
    calls.push_back(format_text("redis.call('{}')", fmt::join(command, "','")));
  }
  Command script{"EVAL", format_text("return {{{}}}", fmt::join(calls, ",")),
                 std::to_string(keys.size())};
  script.insert(script.end(), keys.begin(), keys.end());
  return script;
}

}  // namespace

CrossShardWorkload::CrossShardWorkload(Cluster& cluster, Duration end_time,
                                       const std::vector<Slot>& moving_slots)
    : Actor(cluster, end_time),
      clients_(kClientCount),
      race_clients_(kProxyCount),
      max_step_delay_(random_.draw_boolean(0.3) ? 10ms : 40ms),
      hot_register_share_(random_.draw_boolean(0.3) ? 0.6 : 0) {
  for (const Slot slot : moving_slots) {
    slots_.insert(slots_.end(), kRegistersPerSlot, slot);
  }
  for (const Shard& shard : cluster.get_shards()) {
    slots_.insert(slots_.end(), kRegistersPerSlot, shard.pinned_slot);
  }
  while (proxies_.size() < kProxyCount) {
    proxies_.emplace_back(cluster, end_time);
  }
  schedule_before_end(kRaceInterval, [this] { start_expiry_race(); });
}

std::string CrossShardWorkload::make_key(size_t register_index, std::string_view kind) const {
  return format_text("{}:cross:{}{}", get_hash_tag(slots_[register_index]), kind, register_index);
}

// Several clients often start at once, so that their transactions conflict.
void CrossShardWorkload::run_step() {
  schedule_step(random_.draw_boolean(0.5) ? 500us : max_step_delay_);
  Client& client = world_.draw_element(clients_);
  if (client.is_waiting) {
    return;
  }
  if (!client.socket || !client.socket->is_open()) {
    connect_client(client, world_.draw_element(proxies_).get_proxy(), random_.draw_boolean(0.4));
  }
  if (!client.is_read_only && random_.draw_boolean(0.2)) {
    return watch_register(client);
  }
  std::vector<std::vector<RegisterAccess>> access_lists(
      random_.draw_boolean(0.7) ? 1 : 1 + random_.draw_below(kMaxPipelineDepth));
  std::ranges::generate(access_lists, [this] { return draw_accesses(); });
  send_requests(client, access_lists);
}

void CrossShardWorkload::connect_client(Client& client, ProxyMachine& proxy, bool is_read_only) {
  client = {Socket::connect_to(world_, proxy), ++connection_count_, is_read_only};
  if (is_read_only) {
    client.socket->send_commands({{"READONLY"}}, [](const std::vector<Reply>& /*replies*/) {});
  }
}

std::vector<RegisterAccess> CrossShardWorkload::draw_accesses() {
  const bool may_write = random_.draw_boolean(0.55);
  std::vector<RegisterAccess> accesses;
  const auto add_access = [&](size_t index, bool is_write) {
    if (std::ranges::count(accesses, index, &RegisterAccess::register_index) == 0) {
      accesses.push_back({.register_index = index,
                          .is_write = is_write,
                          .creates_hold = random_.draw_boolean(0.5),
                          .hold_lifetime = Milliseconds(
                              1 + random_.draw_below(random_.draw_boolean(0.5) ? 30 : 600))});
    }
  };
  for (uint64_t count = 1 + random_.draw_below(kMaxAccessCount); count > 0; --count) {
    add_access(random_.draw_below(slots_.size()), may_write && random_.draw_boolean(0.7));
  }
  if (may_write && random_.draw_boolean(hot_register_share_)) {
    add_access(0, /*is_write=*/true);
  }
  return accesses;
}

// A successful EXEC shows that the watched register still has the state that was read here.
void CrossShardWorkload::watch_register(Client& client) {
  const size_t index = random_.draw_below(slots_.size());
  const std::string journal_key = make_key(index, "journal");
  const std::string hold_key = make_key(index, "hold");
  client.is_waiting = true;
  client.socket->send_with_timeout(
      {{"WATCH", journal_key, hold_key}, {"MGET", journal_key, hold_key}}, kClientTimeout,
      [this, &client, index](const std::vector<Reply>& replies) {
        client.is_waiting = false;
        if (replies.size() < 2 || std::ranges::any_of(replies, &Reply::is_error)) {
          return world_.schedule_event(
              {}, [socket = std::exchange(client.socket, nullptr)] { socket->close_socket(); });
        }
        RegisterAccess watched{.register_index = index};
        parse_state(replies[1].elements.at(0), replies[1].elements.at(1), watched);
        send_requests(client, {draw_accesses()}, watched);
      });
}

// A hold expires between the prepare and the decision of a transaction that reads it. If a second
// client can observe that expiry, and then the decider's register without the transaction's write,
// a decider whose clock is behind commits a transaction that fits no serial order.
void CrossShardWorkload::start_expiry_race() {
  constexpr Duration kHoldLifetime = 30ms;
  schedule_before_end(kRaceInterval, [this] { start_expiry_race(); });
  const size_t hold_index = random_.draw_below(slots_.size());
  const size_t order_index = random_.draw_below(slots_.size());
  if (cluster_.find_owner(slots_[hold_index]) == cluster_.find_owner(slots_[order_index])) {
    return;
  }
  send_race_request(0, {{.register_index = hold_index,
                         .is_write = true,
                         .creates_hold = true,
                         .hold_lifetime = kHoldLifetime}});
  schedule_before_end(kHoldLifetime - 5ms, [=, this] {
    send_race_request(0, {{.register_index = order_index, .is_write = true, .hold_lifetime = 1ms},
                          {.register_index = hold_index}});
    // The prepare has left the proxy by then, and the vote has not arrived.
    schedule_before_end(world_.draw_duration(300us, 700us), [this] {
      proxies_[0].get_proxy().pause_process(world_.draw_duration(7ms, 15ms));
    });
  });
  schedule_before_end(kHoldLifetime + world_.draw_duration(500us, 2ms), [=, this] {
    send_race_request(1, {{.register_index = hold_index}},
                      [=, this] { send_race_request(1, {{.register_index = order_index}}); });
  });
}

void CrossShardWorkload::send_race_request(size_t proxy_index, std::vector<RegisterAccess> accesses,
                                           std::function<void()> on_reply) {
  Client& client = race_clients_[proxy_index];
  if (client.is_waiting) {
    return;
  }
  if (!client.socket || !client.socket->is_open()) {
    connect_client(client, proxies_[proxy_index].get_proxy(), /*is_read_only=*/false);
  }
  client.on_reply = std::move(on_reply);
  send_requests(client, {std::move(accesses)});
}

void CrossShardWorkload::send_requests(Client& client,
                                       const std::vector<std::vector<RegisterAccess>>& access_lists,
                                       const std::optional<RegisterAccess>& watched) {
  std::vector<Request> requests;
  std::vector<Command> commands;
  for (const std::vector<RegisterAccess>& accesses : access_lists) {
    Request& request = requests.emplace_back(Request{.id = history_.transactions.size()});
    request.register_count = accesses.size();
    request.must_fail = random_.draw_boolean(0.05);
    if (!watched && !request.must_fail && random_.draw_boolean(0.4)) {
      request.form =
          has_writes(accesses) || random_.draw_boolean(0.2) ? Form::kScript : Form::kMultiKeyRead;
    }
    RegisterTransaction& transaction = history_.transactions.emplace_back(
        RegisterTransaction{.accesses = accesses,
                            .start_time = world_.get_elapsed(),
                            .connection_id = client.connection_id,
                            .may_be_stale = client.is_read_only && !has_writes(accesses)});
    if (watched) {
      transaction.accesses.push_back(*watched);
    }
    std::set<const Machine*> owners{nullptr};
    for (const RegisterAccess& access : accesses) {
      owners.insert(cluster_.find_owner(slots_[access.register_index]));
    }
    request.is_cross_shard = owners.size() > 2;
    std::ranges::move(build_commands(request), std::back_inserter(commands));
  }
  client.is_waiting = true;
  // Some clients disconnect in the middle of a transaction.
  const Duration timeout =
      random_.draw_boolean(0.03) ? world_.draw_duration({}, 5ms) : kClientTimeout;
  client.socket->send_with_timeout(
      commands, timeout, [this, &client, requests](const std::vector<Reply>& replies) {
        client.is_waiting = false;
        size_t end_index = 0;
        for (const Request& request : requests) {
          end_index += request.reply_count;
          finish_request(request, end_index <= replies.size()
                                      ? replies[end_index - 1]
                                      : Reply{client::ReplyType::kError, "CLOSED"});
        }
        if (client.on_reply) {  // It may replace the socket, whose handler is running.
          schedule_before_end(1us, std::exchange(client.on_reply, {}));
        }
      });
}

std::vector<Command> CrossShardWorkload::build_commands(Request& request) {
  std::vector<Command> commands = build_body(request);
  if (request.form == Form::kScript) {
    std::vector<std::string> keys;
    for (const RegisterAccess& access : history_.transactions[request.id].accesses) {
      for (const std::string_view kind : {"journal", "hold", "copy"}) {
        keys.push_back(make_key(access.register_index, kind));
      }
    }
    commands = {build_script(commands, keys)};
  } else if (request.form == Form::kTransaction) {
    commands.insert(commands.begin(), {"MULTI"});
    commands.push_back({"EXEC"});
  }
  request.reply_count = commands.size();
  return commands;
}

// The first command is an MGET of the journal and the hold of each register.
std::vector<Command> CrossShardWorkload::build_body(const Request& request) {
  const auto accesses =
      std::span(history_.transactions[request.id].accesses).first(request.register_count);
  std::vector<Command> commands{{"MGET"}};
  for (const RegisterAccess& access : accesses) {
    const std::string journal_key = make_key(access.register_index, "journal");
    const std::string hold_key = make_key(access.register_index, "hold");
    commands.front().insert(commands.front().end(), {journal_key, hold_key});
    if (!access.is_write) {
      continue;
    }
    const std::string record = format_text("{:0{}}", request.id, kJournalRecordBytes);
    const std::string lifetime_ms = std::to_string(access.hold_lifetime / 1ms);
    commands.push_back({"APPEND", journal_key, record});
    commands.push_back(access.creates_hold ? Command{"SET", hold_key, record, "PX", lifetime_ms}
                                           : Command{"PEXPIRE", hold_key, lifetime_ms});
    if (random_.draw_boolean(0.15)) {  // These commands depend on a value of another shard.
      const std::string copy_key = make_key(world_.draw_element(accesses).register_index, "copy");
      commands.push_back({"RENAME", journal_key, copy_key});
      commands.push_back({"RENAME", copy_key, journal_key});
    }
  }
  if (request.must_fail) {
    commands.push_back(
        {"ASSERT", make_key(world_.draw_element(accesses).register_index, "copy"), "EXISTS"});
  }
  return commands;
}

void CrossShardWorkload::finish_request(const Request& request, const Reply& reply) {
  RegisterTransaction& transaction = history_.transactions[request.id];
  transaction.end_time = world_.get_elapsed();
  log_info("cross-shard transaction {} of connection {}: {}", request.id, transaction.connection_id,
           reply.is_error() || reply.is_null() ? format_reply(reply) : "succeeded");
  if (reply.has_error_code("UNKNOWN") || reply.has_error_code("CLOSED")) {
    return;
  }
  const bool is_watching = transaction.accesses.size() > request.register_count;
  if (reply.is_error() || reply.is_null() || request.must_fail) {
    transaction.outcome = Outcome::kRefused;
    const bool is_expected =
        reply.is_null() ? is_watching : std::ranges::any_of(kRefusalCodes, [&](auto code) {
          return reply.has_error_code(code);
        });
    if (!is_expected || (!request.must_fail && reply.text.find("ASSERT") != std::string::npos)) {
      world_.report_violation(format_text("cross-shard: transaction {} has the unexpected reply {}",
                                          request.id, format_reply(reply)));
    }
    return;
  }
  transaction.outcome = Outcome::kSucceeded;
  cross_shard_count_ += request.is_cross_shard ? 1 : 0;
  const Reply& values = request.form == Form::kMultiKeyRead ? reply : reply.elements.at(0);
  for (size_t index = 0; index < request.register_count; ++index) {
    parse_state(values.elements.at(2 * index), values.elements.at(2 * index + 1),
                transaction.accesses[index]);
  }
  if (!is_watching) {
    return;
  }
  const RegisterAccess& watched = transaction.accesses.back();
  const auto same = std::ranges::find(transaction.accesses, watched.register_index,
                                      &RegisterAccess::register_index);
  if (same->version != watched.version || same->has_hold != watched.has_hold) {
    world_.report_violation(format_text(
        "cross-shard: transaction {} has succeeded although the watched register {} had changed",
        request.id, watched.register_index));
  }
  if (&*same != &watched) {
    transaction.accesses.pop_back();
  }
}

void CrossShardWorkload::parse_state(const Reply& journal, const Reply& hold,
                                     RegisterAccess& access) {
  access.version = journal.text.size() / kJournalRecordBytes;
  access.has_hold = !hold.is_null();
  if (journal.text.size() % kJournalRecordBytes != 0) {
    world_.report_violation(format_text("cross-shard: register {} has the journal {}",
                                        access.register_index, journal.text));
  }
}

Status CrossShardWorkload::check_quiescence(bool allows_broken_transactions) {
  for (ProxyFaults& faults : proxies_) {
    if (faults.get_proxy().has_unanswered_requests()) {
      return make_error("a proxy has unanswered cross-shard requests");
    }
  }
  // check_convergence compares the replicas' tables with these.
  for (const Shard& shard : cluster_.get_shards()) {
    const Machine& primary = *Cluster::find_primary(shard);
    const TransactionTable& table = primary.get_services().keyspace.get_transactions();
    if (table.has_prepares() || table.count_outcomes() > 0 ||
        table.get_reserved_bytes() + table.get_outbox_bytes() > 0) {
      return make_error(
          "{} has prepare_count={} outcome_count={} reserved_bytes={} outbox_bytes={}",
          primary.get_name(), table.get_prepares().size(), table.count_outcomes(),
          table.get_reserved_bytes(), table.get_outbox_bytes());
    }
    // An overflow of the election number begins an epoch too, in which an abort proves nothing.
    const auto is_unexplained = [&](const BrokenTransaction& transaction) {
      const ShardRecord* decider =
          primary.get_services().cluster_map.find_shard(transaction.decider_id);
      return transaction.reason != BreakReason::kUnknownDecision || decider == nullptr ||
             get_recovery_epoch(decider->term).value == 0;
    };
    if (!allows_broken_transactions &&
        std::ranges::any_of(list_broken_transactions(primary.get_services().keyspace),
                            is_unexplained)) {
      return make_error("{} reports a broken transaction without a forced recovery",
                        primary.get_name());
    }
  }
  return {};
}

// These reads would wait for a lock that has outlived its transaction.
void CrossShardWorkload::read_final_journals() {
  BlockingClient client = proxies_.front().get_proxy().connect();
  for (size_t index = 0; index < slots_.size(); ++index) {
    Reply reply;
    const auto read_journal = [&] {
      client.send_command({"GET", make_key(index, "journal")});
      reply = client.receive_reply();
      return !reply.has_error_code("CLUSTERDOWN");  // The proxy's retry timeout can be short.
    };
    if (!world_.run_until(read_journal, 5s, 100ms) || reply.is_error()) {
      return world_.report_violation(format_text(
          "cross-shard: the healed cluster cannot read register {}: {}", index, reply.text));
    }
    std::vector<size_t>& journal = history_.final_journals.emplace_back();
    for (size_t offset = 0; offset < reply.text.size(); offset += kJournalRecordBytes) {
      journal.push_back(std::stoul(reply.text.substr(offset, kJournalRecordBytes)));
    }
  }
}

void CrossShardWorkload::check_transactions(const ClockToleranceLog& clock_tolerances) {
  read_final_journals();
  if (history_.final_journals.size() == slots_.size()) {
    for (std::string& violation : check_cross_shard_history(history_, clock_tolerances)) {
      world_.report_violation(std::move(violation));
    }
  }
}

}  // namespace slotkv::simulation
