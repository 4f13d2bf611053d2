#include "simulation/data_client.h"

#include <algorithm>

#include "client/slot_map.h"
#include "simulation/operation_generator.h"

namespace slotkv::simulation {
namespace {

constexpr size_t kMaxPendingRequests = 12;

bool is_expected_error(const Reply& reply, const FeatureSet& features) {
  constexpr std::array<std::string_view, 5> kCodes{"MOVED", "ASK", "CROSSSLOT", "CLUSTERDOWN",
                                                   "UNKNOWN"};
  return reply.has_error_code("ASSERTFAILED") ||
         (reply.has_error_code("NOREPLICAS") && features.contains(Feature::kForcedRecovery)) ||
         std::ranges::count(kCodes, client::get_error_code(reply.text)) > 0 ||
         (reply.text.starts_with("EXECABORT Transaction rolled back") &&
          reply.text.find("ASSERTFAILED") != std::string::npos);
}

}  // namespace

DataClient::DataClient(Cluster& cluster, Duration end_time, History& history,
                       const FeatureSet& features, size_t client_index, WritePattern write_pattern)
    : Actor(cluster, end_time),
      history_(history),
      features_(features),
      write_pattern_(write_pattern),
      next_connection_number_((client_index + 1) * 1'000'000),
      routes_(history.groups.size(), &cluster.get_machines().front()) {}

void DataClient::run_step() {
  schedule_step(random_.draw_boolean(0.6) ? 300us : 40ms);
  if (pending_count_ >= kMaxPendingRequests) {
    return;
  }
  if (random_.draw_boolean(0.02)) {
    start_listing();
  } else if (random_.draw_boolean(0.05) && !history_.imports.empty()) {
    start_import_probe();
  } else {
    start_operation(world_.draw_element(history_.groups));
  }
}

bool DataClient::may_write() const {
  return write_pattern_ == WritePattern::kContinuous ||
         (write_pattern_ == WritePattern::kIntermittent && world_.get_elapsed() % 900ms < 100ms);
}

void DataClient::start_operation(const KeyGroup& group) {
  Operation& operation = history_.operations.emplace_back();
  operation.id = history_.operations.size() - 1;
  operation.group_index = group.index;
  operation.is_write = may_write() && random_.draw_boolean(0.4);
  if (Machine* owner = cluster_.find_owner(group.slots[0]);
      owner != nullptr && write_pattern_ == WritePattern::kIntermittent) {
    routes_[group.index] = owner;
  }
  operation.commands = operation.is_write ? generate_write(world_, group, operation.id)
                                          : generate_read(world_, group);

  const bool is_readonly = random_.draw_boolean(operation.is_write ? 0.1 : 0.6);
  Machine* machine = routes_[group.index];
  if (random_.draw_boolean(0.05)) {
    machine = &world_.draw_element(cluster_.get_machines());
  } else if (is_readonly) {
    machine = world_.draw_element(cluster_.get_shard_of(*machine).machines);
  }
  static_cast<Invocation&>(operation) = send_request(
      *machine, is_readonly, operation.commands, [this, &operation, machine](const Reply* reply) {
        finish_operation(operation, reply);
        const bool is_unavailable = reply == nullptr || reply->has_error_code("CLUSTERDOWN");
        if (is_unavailable && routes_[operation.group_index] == machine) {
          routes_[operation.group_index] = &world_.draw_element(cluster_.get_machines());
        }
      });
  operation.is_linearizable |= operation.is_write;
}

void DataClient::finish_operation(Operation& operation, const Reply* reply) {
  if (reply == nullptr || reply->has_error_code("UNKNOWN")) {
    return;
  }
  operation.end_time = world_.get_elapsed();
  if (reply->is_error()) {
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
}

void DataClient::start_listing() {
  Machine& machine = world_.draw_element(cluster_.get_machines());
  const auto listing = std::make_shared<Listing>();
  static_cast<Invocation&>(*listing) =
      send_request(machine, /*is_readonly=*/true, {{"KEYS", "*"}, {"DBSIZE"}},
                   [this, listing](const Reply* reply) {
                     if (reply == nullptr || reply->is_error()) {
                       return;
                     }
                     listing->end_time = world_.get_elapsed();
                     for (const Reply& key : reply->elements.at(0).elements) {
                       listing->keys.push_back(key.text);
                     }
                     listing->key_count = reply->elements.at(1).integer;
                     history_.listings.push_back(std::move(*listing));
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
  static_cast<Invocation&>(*probe) = send_request(machine, random_.draw_boolean(0.7), {command},
                                                  [this, probe, &job](const Reply* reply) {
                                                    if (reply != nullptr && !reply->is_error()) {
                                                      probe->end_time = world_.get_elapsed();
                                                      probe->existing_count = reply->integer;
                                                      job.probes.push_back(*probe);
                                                    }
                                                  });
}

Invocation DataClient::send_request(Machine& machine, bool is_readonly,
                                    std::vector<Command> commands, ResultHandler handler) {
  if (random_.draw_boolean(0.2)) {
    commands = convert_to_scripts(random_, std::move(commands));
  }
  if (commands.size() > 1) {
    commands.insert(commands.begin(), Command{"MULTI"});
    commands.push_back({"EXEC"});
  }
  Connection& connection = connections_[{machine.get_index(), is_readonly}];
  if (connection.socket == nullptr || !connection.socket->is_open()) {
    connection = {Socket::connect_to(world_, machine), next_connection_number_++};
    commands.insert(commands.begin(), Command{is_readonly ? "READONLY" : "READWRITE"});
  }
  ++pending_count_;
  connection.socket->send_with_timeout(
      commands, kClientTimeout,
      [this, &machine, reply_count = commands.size(),
       handler = std::move(handler)](const std::vector<Reply>& replies) {
        --pending_count_;
        for (size_t index = 0; index < replies.size(); ++index) {
          const Reply& reply = replies[index];
          const bool names_itself = reply.text.ends_with(
              " " + format_endpoint(machine.get_address().get_client_endpoint()));
          if (reply.is_error() &&
              (index + 1 < reply_count || !is_expected_error(reply, features_) || names_itself)) {
            world_.report_violation(
                format_text("{} sent the unexpected error {}", machine.get_name(), reply.text));
          }
        }
        handler(replies.size() == reply_count ? &replies.back() : nullptr);
      });
  return {.start_time = world_.get_elapsed(),
          .shard_id = cluster_.get_shard_of(machine).id,
          .connection_number = connection.number,
          .is_linearizable = !is_readonly};
}

}  // namespace slotkv::simulation
