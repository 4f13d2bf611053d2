#include "simulation/scan_client.h"

namespace slotkv::simulation {
namespace {

constexpr size_t kElementCount = 64;

struct CollectionType {
  const char* scan_command;
  const char* add_command;
  const char* remove_command;
};

constexpr std::array<CollectionType, 3> kCollectionTypes{
    {{"HSCAN", "HSET", "HDEL"}, {"SSCAN", "SADD", "SREM"}, {"ZSCAN", "ZADD", "ZREM"}}};

std::string make_collection_key(Slot slot, const CollectionType& type) {
  return format_text("{}:{}", get_hash_tag(slot), type.scan_command);
}

// The names serve as keys and as members. Together they exceed the size of a packed collection.
std::set<std::string> list_elements(Slot slot, std::string_view kind = "permanent") {
  std::set<std::string> names;
  for (size_t index = 0; index < kElementCount; ++index) {
    names.insert(format_text("{}:scan:{}{}", get_hash_tag(slot), kind, index));
  }
  return names;
}

// Appends `names` to `command`, each with the score or value that the command requires.
Command append_elements(Command command, const std::set<std::string>& names) {
  for (const std::string& name : names) {
    if (command[0] == "ZADD") {
      command.emplace_back("1");
    }
    command.push_back(name);
    if (command[0] == "HSET" || command[0] == "MSET") {
      command.emplace_back("1");
    }
  }
  return command;
}

}  // namespace

void ScanClient::load_elements(Cluster& cluster, Slot moving_slot) {
  const auto write_elements = [&](Slot slot, Command command) {
    BlockingClient client = cluster.connect_to(*cluster.find_owner(slot));
    client.send_command(append_elements(std::move(command), list_elements(slot)));
    SLOTKV_CHECK(!client.receive_reply().is_error());
  };
  for (const Shard& shard : cluster.get_shards()) {
    write_elements(shard.pinned_slot, {"MSET"});
  }
  write_elements(moving_slot, {"MSET"});
  for (const CollectionType& type : kCollectionTypes) {
    write_elements(moving_slot, {type.add_command, make_collection_key(moving_slot, type)});
  }
  cluster.get_world().run_for(200ms);
  // A scan may run on a replica, which may lag.
  for (const Shard& shard : cluster.get_shards()) {
    const LogIndex index = Cluster::find_primary(shard)->get_services().log.get_commit_index();
    const auto has_applied = [&](const Machine* machine) {
      return machine->get_services().log.get_commit_index() >= index;
    };
    const auto founders = std::span(shard.machines).first(Cluster::kFounderCount);
    SLOTKV_CHECK(cluster.get_world().run_until(
        [&] { return std::ranges::all_of(founders, has_applied); }, 5s));
  }
}

void ScanClient::run_step() {
  if (!iteration_) {
    iteration_ = draw_iteration();
  }
  if (iteration_->machine == nullptr || random_.draw_boolean(0.03)) {
    iteration_->machine = world_.draw_element(iteration_->machines);
  }
  if (random_.draw_boolean(0.1)) {
    change_temporary_elements();
  }
  Command command = iteration_->prefix;
  command.insert(command.end(),
                 {iteration_->cursor, "COUNT", std::to_string(1 + random_.draw_below(30))});
  send_with_redirects(*iteration_->machine, command, [this](const Reply& reply) {
    handle_page(reply);
    schedule_step(40ms);
  });
}

ScanClient::Iteration ScanClient::draw_iteration() {
  Iteration iteration{.start_time = world_.get_elapsed()};
  if (random_.draw_boolean(0.4)) {
    const Shard& shard = world_.draw_element(cluster_.get_shards());
    iteration.prefix = {"SCAN"};
    for (Machine* machine : shard.machines) {
      // A spare may join another shard during the iteration.
      if (!has_spares_ || iteration.machines.size() < Cluster::kFounderCount ||
          (machine->is_listening() && !machine->has_role(ServingRole::kUnconfigured))) {
        iteration.machines.push_back(machine);
      }
    }
    iteration.missing_elements = list_elements(shard.pinned_slot);
    return iteration;
  }
  for (Machine& machine : cluster_.get_machines()) {
    iteration.machines.push_back(&machine);
  }
  iteration.missing_elements = list_elements(moving_slot_);
  if (random_.draw_boolean(0.8)) {
    const CollectionType& type = world_.draw_element(kCollectionTypes);
    iteration.prefix = {type.scan_command, make_collection_key(moving_slot_, type)};
    return iteration;
  }
  iteration.prefix = {"CLUSTERSCAN"};
  for (const Shard& shard : cluster_.get_shards()) {
    iteration.missing_elements.merge(list_elements(shard.pinned_slot));
  }
  return iteration;
}

void ScanClient::handle_page(const Reply& reply) {
  Iteration& iteration = *iteration_;
  if (reply.has_error_code("ERR")) {
    world_.report_violation(format_text("scan: {} refused the cursor {}: {}", iteration.prefix[0],
                                        iteration.cursor, reply.text));
    return iteration_.reset();
  }
  if (reply.is_error()) {
    iteration.machine = nullptr;
    return;
  }
  iteration.cursor = reply.elements.at(0).text;
  for (const Reply& element : reply.elements.at(1).elements) {
    iteration.missing_elements.erase(element.text);
  }
  if (iteration.cursor != "0") {
    return;
  }
  if (!iteration.missing_elements.empty()) {
    world_.report_violation(format_text(
        "scan: the {} from {} to {} us missed {} elements that existed throughout, such as {}",
        iteration.prefix[0], iteration.start_time.count(), world_.get_elapsed().count(),
        iteration.missing_elements.size(), *iteration.missing_elements.begin()));
  }
  ++iteration_count_;
  iteration_.reset();
}

void ScanClient::change_temporary_elements() {
  const bool is_insertion = random_.draw_boolean(0.5);
  Slot slot = moving_slot_;
  Command command{is_insertion ? "MSET" : "DEL"};
  if (random_.draw_boolean(0.5)) {
    const CollectionType& type = world_.draw_element(kCollectionTypes);
    command = {is_insertion ? type.add_command : type.remove_command,
               make_collection_key(slot, type)};
  } else {
    slot = world_.draw_element(cluster_.get_shards()).pinned_slot;
  }
  send_with_redirects(*iteration_->machine,
                      append_elements(command, list_elements(slot, "temporary")),
                      [](const Reply& /*reply*/) {});
}

}  // namespace slotkv::simulation
