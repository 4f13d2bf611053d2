#include "simulation/data_client.h"

#include <algorithm>

#include "client/slot_map.h"
#include "simulation/operation_generator.h"
#include "simulation/table_operations.h"

namespace slotkv::simulation {
namespace {

constexpr size_t kMaxPendingRequests = 12;

bool is_expected_error(const Reply& reply, const FeatureSet& features, bool is_proxied) {
  constexpr std::array<std::string_view, 5> kCodes{"MOVED", "ASK", "CROSSSLOT", "CLUSTERDOWN",
                                                   "UNKNOWN"};
  return reply.has_error_code("ASSERTFAILED") ||
         ((features.contains(Feature::kLowMemory) || features.contains(Feature::kLowDisk)) &&
          reply.text.find("OOM ") != std::string::npos) ||
         (reply.has_error_code("TRYAGAIN") && features.contains(Feature::kProxy)) ||
         // A cross-shard workload locks keys, and so does a proxy's request for a split group.
         (reply.has_error_code("LOCKED") &&
          (features.contains(Feature::kProxy) || features.contains(Feature::kCrossShard))) ||
         (is_proxied && (reply.has_error_code("TXCONFLICT") || reply.has_error_code("TXSTALE"))) ||
         (reply.has_error_code("NOREPLICAS") && features.contains(Feature::kForcedRecovery)) ||
         std::ranges::count(kCodes, client::get_error_code(reply.text)) > 0 ||
         (reply.text.starts_with("EXECABORT Transaction rolled back") &&
          reply.text.find("ASSERTFAILED") != std::string::npos);
}

// Whether a transaction failed because the state did not suit a command drawn from the table.
bool is_command_error(const Reply& reply) {
  constexpr auto kCauses = std::to_array<std::string_view>(
      {"WRONGTYPE", "BUSYKEY", "no such key", "index out of range", "not an integer",
       "not a valid float", "must contain string values", "objects are the same",
       "should be of string type", "too long for LCS", "never evicted", "NOGROUP", "BUSYGROUP",
       "requires the key to exist", "specified in XADD", "specified in XSETID", "ERR member "});
  return reply.text.starts_with("EXECABORT Transaction rolled back") &&
         std::ranges::any_of(kCauses, [&](std::string_view cause) {
           return reply.text.find(cause) != std::string::npos;
         });
}

}  // namespace

DataClient::DataClient(Cluster& cluster, Duration end_time, History& history,
                       const FeatureSet& features, size_t client_index, WritePattern write_pattern,
                       SocketServer* proxy)
    : Actor(cluster, end_time),
      history_(history),
      features_(features),
      write_pattern_(write_pattern),
      proxy_(proxy),
      next_connection_number_((client_index + 1) * 1'000'000),
      routes_(history.groups.size(), &cluster.get_machines().front()) {
  if (history.groups.front().is_table_driven) {
    generator_.emplace(world_, history.groups.front(), features.get_initial_format_version());
  }
}

void DataClient::run_step() {
  schedule_step(random_.draw_boolean(0.6) ? 300us : 40ms);
  if (pending_count_ >= kMaxPendingRequests) {
    return;
  }
  if (random_.draw_boolean(0.02)) {
    proxy_ != nullptr ? start_cluster_listing() : start_listing();
  } else if (random_.draw_boolean(0.05) && !history_.imports.empty()) {
    start_import_probe();
  } else {
    const bool selects_table = generator_ && random_.draw_boolean(0.3);
    start_operation(selects_table ? history_.groups.front() : world_.draw_element(history_.groups));
  }
}

bool DataClient::may_write() const {
  return write_pattern_ == WritePattern::kContinuous ||
         (write_pattern_ == WritePattern::kIntermittent && world_.get_elapsed() % 900ms < 100ms);
}

void DataClient::start_operation(const KeyGroup& group) {
  const bool is_write = may_write() && random_.draw_boolean(0.4);
  if (Machine* owner = cluster_.find_owner(group.slots[0]);
      owner != nullptr && write_pattern_ == WritePattern::kIntermittent) {
    routes_[group.index] = owner;
  }
  const bool is_readonly = random_.draw_boolean(is_write ? 0.1 : 0.6);
  Machine* machine = routes_[group.index];
  if (random_.draw_boolean(0.05)) {
    machine = &world_.draw_element(cluster_.get_machines());
  } else if (is_readonly) {
    machine = world_.draw_element(cluster_.get_shard_of(*machine).machines);
  }
  if (is_write && group.is_table_driven && random_.draw_boolean(0.2)) {
    return start_watched_write(group, *machine, is_readonly);
  }
  send_operation(create_operation(group, is_write), get_connection(*machine, is_readonly));
}

// A watch needs its own connection, because any EXEC would end it.
void DataClient::start_watched_write(const KeyGroup& group, Machine& machine, bool is_readonly) {
  const Connection connection = open_connection(machine, is_readonly);
  const std::string key = generator_->draw_key();
  connection.socket->send_with_timeout(
      {{"WATCH", key}, {"STRLEN", group.make_journal_key()}}, kClientTimeout,
      [=, this, &group](const std::vector<Reply>& replies) {
        if (replies.size() < 2 || std::ranges::any_of(replies, &Reply::is_error)) {
          return world_.schedule_event({}, [connection] { connection.socket->close_socket(); });
        }
        const Duration delay = world_.draw_duration({}, random_.draw_boolean(0.8) ? 100ms : 2s);
        schedule_before_end(delay, [=, this, &group, version = extract_version(replies[1])] {
          Operation& operation = create_operation(group, /*is_write=*/true);
          operation.watch = {key, version};
          send_operation(operation, connection);
          connection.socket->end_output();
        });
      });
}

Operation& DataClient::create_operation(const KeyGroup& group, bool is_write) {
  Operation& operation = history_.operations.emplace_back();
  operation.id = history_.operations.size() - 1;
  operation.group_index = group.index;
  operation.is_write = is_write;
  if (group.is_table_driven) {
    operation.commands = is_write ? generate_table_write(random_, *generator_, group, operation.id,
                                                         features_.contains(Feature::kFlush))
                                  : generate_table_read(random_, *generator_, group);
    if (proxy_ != nullptr) {
      std::erase(operation.commands, Command{"CLUSTER", "MYSLOTS"});  // Only nodes have it.
      require_one_shard(group, operation.commands);
    }
  } else {
    operation.commands =
        is_write ? generate_write(world_, group, operation.id) : generate_read(world_, group);
  }
  return operation;
}

void DataClient::send_operation(Operation& operation, const Connection& connection) {
  const KeyGroup& group = history_.groups[operation.group_index];
  std::vector<Command> commands = group.is_table_driven
                                      ? wrap_table_commands(random_, group, operation.commands)
                                      : convert_to_scripts(random_, operation.commands);
  static_cast<Invocation&>(operation) = send_request(
      connection, std::move(commands),
      [this, &operation, machine = connection.machine](const Reply* reply) {
        finish_operation(operation, reply);
        const bool is_unavailable = reply == nullptr || reply->has_error_code("CLUSTERDOWN");
        if (is_unavailable && routes_[operation.group_index] == machine) {
          routes_[operation.group_index] = &world_.draw_element(cluster_.get_machines());
        }
      },
      /*allows_command_errors=*/group.is_table_driven);
  operation.is_linearizable |= operation.is_write;
}

void DataClient::finish_operation(Operation& operation, const Reply* reply) {
  if (reply == nullptr || reply->has_error_code("UNKNOWN")) {
    return;
  }
  operation.end_time = world_.get_elapsed();
  if (reply->is_error() || (operation.watch && reply->is_null())) {
    operation.outcome = Outcome::kRefused;
    if (const std::optional<client::Redirect> redirect = client::parse_redirect(reply->text)) {
      routes_[operation.group_index] = &cluster_.get_machine_at(redirect->endpoint.host);
    }
    return;
  }
  operation.outcome = Outcome::kSucceeded;
  operation.replies = operation.commands.size() == 1 ? std::vector{*reply} : reply->elements;
  SLOTKV_CHECK(operation.replies.size() == operation.commands.size());
  operation.version = extract_version(operation.replies.front());
  if (operation.version > 0) {
    existing_journal_keys_.insert(history_.groups[operation.group_index].make_journal_key());
  }
}

void DataClient::start_listing() {
  Machine& machine = world_.draw_element(cluster_.get_machines());
  const auto listing = std::make_shared<Listing>();
  static_cast<Invocation&>(*listing) =
      send_request(get_connection(machine, /*is_readonly=*/true),
                   convert_to_scripts(random_, {{"KEYS", "*"}, {"DBSIZE"}}),
                   [this, listing, &machine](const Reply* reply) {
                     if (reply == nullptr || reply->is_error()) {
                       return;
                     }
                     // A spare may have joined another shard since the request was sent.
                     listing->shard_id = cluster_.get_shard_of(machine).id;
                     listing->end_time = world_.get_elapsed();
                     for (const Reply& key : reply->elements.at(0).elements) {
                       listing->keys.push_back(key.text);
                     }
                     listing->key_count = reply->elements.at(1).integer;
                     history_.listings.push_back(std::move(*listing));
                   });
}

// A proxy covers each slot exactly once, also while slots move.
void DataClient::start_cluster_listing() {
  send_request(
      get_connection(*routes_.front(), /*is_readonly=*/false), {{"KEYS", "*"}},
      [this, expected_keys = existing_journal_keys_](const Reply* reply) {
        if (reply == nullptr || reply->is_error()) {
          return;
        }
        std::set<std::string> keys;
        for (const Reply& key : reply->elements) {
          keys.insert(key.text);
        }
        if (keys.size() != reply->elements.size() || !std::ranges::includes(keys, expected_keys)) {
          world_.report_violation("P3: KEYS through the proxy repeated or omitted a key");
        }
      });
}

void DataClient::start_import_probe() {
  const size_t recent_count = std::min<size_t>(history_.imports.size(), 3);
  Import& job = history_.imports[history_.imports.size() - 1 - random_.draw_below(recent_count)];
  Command command{"EXISTS"};
  for (const auto& [key, value] : job.expected_values) {
    command.push_back(key);
  }
  const auto probe = std::make_shared<ImportProbe>();
  Machine& machine = world_.draw_element(cluster_.get_machines());
  const Connection& connection = get_connection(machine, random_.draw_boolean(0.7));
  static_cast<Invocation&>(*probe) = send_request(
      connection, convert_to_scripts(random_, {command}), [this, probe, &job](const Reply* reply) {
        if (reply != nullptr && !reply->is_error()) {
          probe->end_time = world_.get_elapsed();
          probe->existing_count = reply->integer;
          job.probes.push_back(*probe);
        }
      });
}

DataClient::Connection DataClient::open_connection(Machine& machine, bool is_readonly) {
  Connection connection{Socket::connect_to(world_, proxy_ != nullptr ? *proxy_ : machine),
                        proxy_ != nullptr ? nullptr : &machine, is_readonly,
                        next_connection_number_++};
  if (is_readonly) {
    connection.socket->send_commands({{"READONLY"}}, [](const std::vector<Reply>& /*replies*/) {});
  }
  return connection;
}

const DataClient::Connection& DataClient::get_connection(Machine& machine, bool is_readonly) {
  Connection& connection = connections_[{proxy_ != nullptr ? 0 : machine.get_index(), is_readonly}];
  if (connection.socket == nullptr || !connection.socket->is_open()) {
    connection = open_connection(machine, is_readonly);
  }
  return connection;
}

Invocation DataClient::send_request(const Connection& connection, std::vector<Command> commands,
                                    ResultHandler handler, bool allows_command_errors) {
  if (commands.size() > 1) {
    commands.insert(commands.begin(), Command{"MULTI"});
    commands.push_back({"EXEC"});
  }
  const Machine* machine = connection.machine;
  const SocketServer& server = connection.socket->get_server();
  ++pending_count_;
  connection.socket->send_with_timeout(
      commands, kClientTimeout,
      [this, machine, &server, allows_command_errors, reply_count = commands.size(),
       handler = std::move(handler)](const std::vector<Reply>& replies) {
        --pending_count_;
        for (size_t index = 0; index < replies.size(); ++index) {
          const Reply& reply = replies[index];
          const bool names_itself =
              machine != nullptr &&
              reply.text.ends_with(" " +
                                   format_endpoint(machine->get_address().get_client_endpoint()));
          const bool is_proxy_redirect = machine == nullptr && client::parse_redirect(reply.text);
          if (reply.is_error() && !(allows_command_errors && is_command_error(reply)) &&
              (index + 1 < reply_count || !is_expected_error(reply, features_, proxy_ != nullptr) ||
               names_itself || is_proxy_redirect)) {
            world_.report_violation(
                format_text("{} sent the unexpected error {}", server.get_name(), reply.text));
          }
        }
        handler(replies.size() == reply_count ? &replies.back() : nullptr);
      });
  return {.start_time = world_.get_elapsed(),
          .shard_id = machine != nullptr ? cluster_.get_shard_of(*machine).id : ShardId{},
          .connection_number = connection.number,
          .is_linearizable = !connection.is_readonly};
}

}  // namespace slotkv::simulation
