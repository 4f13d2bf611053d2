#include "simulation/machine.h"

#include "simulation/socket.h"
#include "util/features.h"
#include "util/log.h"

namespace slotkv::simulation {
namespace {

bool stores_log(const DiskRequest& request) {
  const auto* write = std::get_if<WriteLog>(&request);
  return write != nullptr ? !write->entries.empty()
                          : std::holds_alternative<ActivateCheckpoint>(request);
}

bool has_faults(MemoryFileSystem* directory) {
  const DiskFaults& faults = directory->get_faults();
  return faults.is_full || faults.error_probability > 0 ||
         faults.remaining_operation_count < UINT32_MAX;
}

}  // namespace

Machine::Machine(World& world, Network& network, size_t index, NodeSettings settings,
                 Host* shared_host)
    : world_(world),
      network_(network),
      index_(index),
      settings_(std::move(settings)),
      disk_(world.get_random()()),
      own_host_(shared_host != nullptr ? nullptr : std::make_unique<Host>(world, "", 0)),
      host_(shared_host != nullptr ? *shared_host : *own_host_),
      own_server_(world, host_, format_text("machine{}", index), disk_) {
  // The nodes of a server differ in their client ports, which attribute their log lines.
  const auto client_port =
      static_cast<uint16_t>(kFirstClientPort + (shared_host != nullptr ? index : 0));
  settings_.address = {own_server_.get_name(), client_port, 17000};
  host_.add_machine(*this);
  network_.add_machine(*this);
}

Machine::~Machine() = default;

void Machine::select_server(Server* server) {
  SLOTKV_CHECK(!is_running());
  server_ = server != nullptr ? server : &own_server_;
}

void Machine::start_process() {
  if (is_running()) {
    return;
  }
  world_.set_actor_name(get_name());
  server_->add_machine(*this);
  run_ = std::make_unique<NodeRun>();
  log_holders_.insert(server_);
  if (const Status status = load_node(); !status) {
    return handle_failed_start(status.get_error());
  }
  log_holders_ = {server_};
  if (const Status status = durability_checker_.check_load(); !status && checks_durability_) {
    world_.report_violation(
        format_text("{} has lost data in {}, without a fault of its disk or unnoticed: {}",
                    get_name(), server_->get_name(), status.get_error().message));
  }
  if (const ReplicatedLog& log = get_services().log; log.get_shard_id()) {
    has_stored_log_ |= log.get_last_position().index != LogIndex{};
  } else {
    has_stored_log_ = false;
    former_peer_port_.reset();
  }
  join_server();
}

Status Machine::load_node() {
  Random& random = world_.get_random();
  run_->disk_queue.emplace(
      run_->directory.emplace(disk_, get_data_path(), marker_store_, server_->get_log(), random()));
  run_->client_io.emplace(server_->get_multiplexer());
  for (LoadOutcome outcome = LoadOutcome::kQuarantined; outcome != LoadOutcome::kLoaded;) {
    run_->node.emplace(settings_, NodeIo{*run_->client_io, *this, *this, *this},
                       get_clock().read_clocks(), random());
    durability_checker_.attach_loader(run_->node->get_loader());
    SLOTKV_ASSIGN_OR_RETURN(outcome, run_->directory->load_contents(durability_checker_));
  }
  const DiskTrust trust = durability_checker_.get_loaded_trust();
  server_->get_coverage().unverified_load_count += trust == DiskTrust::kUnverified ? 1 : 0;
  server_->get_coverage().damaged_load_count += trust == DiskTrust::kDamaged ? 1 : 0;
  return {};
}

void Machine::handle_failed_start(const Error& error) {
  log_info("cannot start: {}", error.message);
  if (std::ranges::none_of(host_.list_directories(), has_faults)) {
    world_.report_violation(
        format_text("{} cannot start on a working disk: {}", get_name(), error.message));
  }
  end_run();
}

void Machine::join_server() {
  run_->hosted_node = &server_->get_loop().add_node(*run_->node);
  run_->client_io->start_links(*run_->hosted_node);
  server_->get_disk_scheduler().add_node(
      *run_->disk_queue, [this](const DiskCompletion& completion) {
        has_stored_log_ |= completion.status && run_->is_storing_log;
        server_->record_disk_completion();
        durability_checker_.record_completion(completion);
        run_->hosted_node->handle_disk_completion(completion);
      });
}

void Machine::leave_server() {
  run_->client_io.reset();
  server_->wake_event_loop();  // It sends the closures of the node's links to the proxies.
  server_->close_sockets(*run_->hosted_node);
  server_->get_loop().remove_node(*std::exchange(run_->hosted_node, nullptr));
  network_.reset_links(*this);
  server_->get_disk_scheduler().remove_node(*run_->disk_queue, [this](const Status& status) {
    if (!status) {
      log_info("{} cannot leave the log: {}", get_name(), status.get_error().message);
    } else if (server_ != &own_server_) {
      log_holders_.clear();
    }
    end_run();
  });
}

void Machine::end_run() {
  has_stored_log_ |= run_->is_storing_log;
  run_.reset();
  server_->remove_machine(*this);
}

void Machine::handle_crash(bool resets_links) {
  has_stored_log_ |= run_->is_storing_log;
  run_.reset();
  if (resets_links) {
    network_.reset_links(*this);
  }
}

void Machine::handle_power_loss() {
  marker_store_.lose_power();
  if (settings_.durability == Durability::kReplicated) {
    expect_data_loss();
  }
}

void Machine::kill_process() {
  if (is_running()) {
    report_shared_crashes([this] { server_->end_process(/*resets_links=*/true); });
  }
}

void Machine::stop_process() {
  post_input([](Node& node) { node.begin_shutdown(); });
}

void Machine::lose_power() {
  report_shared_crashes([this] { host_.lose_power(); });
}

void Machine::report_shared_crashes(const std::function<void()>& crash) {
  std::vector<Machine*> others = host_.get_machines();
  std::erase_if(others,
                [&](const Machine* other) { return other == this || !other->is_running(); });
  crash();
  for (const Machine* other : others) {
    if (!other->is_running() && other->shared_crash_handler_) {
      other->shared_crash_handler_();
    }
  }
}

void Machine::change_address() {
  former_peer_port_ = settings_.address.peer_port;
  highest_peer_port_ = std::max(highest_peer_port_, settings_.address.peer_port) + 100;
  restore_address(highest_peer_port_);
}

void Machine::restore_address(uint16_t peer_port) {
  SLOTKV_CHECK(!is_running());
  settings_.address.peer_port = peer_port;
  marker_store_.lose_power();
  network_.add_machine(*this);
}

void Machine::set_link_state(const Machine& peer, bool is_established) {
  if (!is_running()) {
    return;
  }
  const Endpoint endpoint = peer.get_address().get_peer_endpoint();
  if (is_established) {
    run_->link_versions[endpoint] = std::min(get_format_version(), peer.get_format_version());
  } else {
    run_->link_versions.erase(endpoint);
  }
}

void Machine::post_input(std::function<void(Node&)> input) {
  if (is_listening()) {
    run_->inputs.push_back(std::move(input));
    server_->wake_event_loop();
  }
}

void Machine::post_peer_input(std::function<void(PeerReceiver&)> input) {
  if (is_listening()) {
    run_->peer_inputs.push_back(std::move(input));
    server_->wake_event_loop();
  }
}

ClientId Machine::accept_socket(std::shared_ptr<Socket> socket) {
  if (!is_listening()) {
    return {};
  }
  const ClientId id = server_->add_socket(std::move(socket), *run_->hosted_node);
  post_input(
      [id](Node& node) { node.get_client_receiver().handle_client_connected(id, "client:0"); });
  return id;
}

// A connection from a proxy outlives the node that has accepted it, in that node's server.
void Machine::post_client_input(ClientId id, std::function<void(ClientReceiver&)> input) {
  for (Server& server : host_.get_shared_servers()) {
    if (server.has_socket(id)) {
      return server.post_client_input(id, std::move(input));
    }
  }
  if (own_server_.has_socket(id)) {
    own_server_.post_client_input(id, std::move(input));
  }
}

void Machine::deliver_inputs() {
  for (const auto& input : std::exchange(run_->inputs, {})) {
    if (is_listening()) {
      const LogScope scope(get_address().client_port);
      input(run_->hosted_node->modify_node());
    }
  }
}

void Machine::deliver_peer_inputs() {
  for (const auto& input : std::exchange(run_->peer_inputs, {})) {
    if (is_listening()) {
      input(*run_->hosted_node);
    }
  }
}

void Machine::finish_iteration() {
  if (!is_listening()) {
    return;
  }
  if (observer_) {
    observer_(*this);
  }
  if (run_->node->is_shutdown_complete()) {
    leave_server();
  }
}

void Machine::send_busy_signals() {
  for (const Member& member : get_services().log.get_committed_membership().members) {
    if (is_listening() && member.address != get_address()) {
      network_.send_message(*this, member.address.get_peer_endpoint(), PeerChannel::kReplication,
                            {});
    }
  }
}

void Machine::send_parts(const Endpoint& recipient, PeerChannel channel,
                         std::span<const std::string_view> parts) {
  std::string message;
  for (const std::string_view part : parts) {
    message += part;
  }
  server_->record_peer_message();
  network_.send_message(*this, recipient, channel, std::move(message));
}

std::optional<FormatVersion> Machine::find_peer_version(const Endpoint& peer) const {
  const auto link = run_->link_versions.find(peer);
  return link == run_->link_versions.end() ? std::nullopt : std::optional(link->second);
}

bool Machine::is_link_shared(const Endpoint& peer) const {
  return server_->count_machines() > 1 &&
         kSharedLinksFeature.is_enabled(find_peer_version(peer).value_or(kMinPeerFormatVersion));
}

void Machine::submit_request(DiskRequest request) {
  if (get_lane(request) == DiskLane::kLog) {
    run_->is_storing_log = stores_log(request);
  }
  durability_checker_.record_request(request);
  run_->disk_queue->submit_request(std::move(request));
}

// By default an iteration takes no simulated time, but some of its steps are reported as slow.
MonotonicTime Machine::read_time() {
  const bool is_slow = request_duration_ == Duration{} && world_.get_random().draw_boolean(0.05);
  return server_->add_work_time(is_slow ? world_.draw_duration(100us, 2ms) : request_duration_,
                                /*delays_loop=*/request_duration_ > Duration{});
}

}  // namespace slotkv::simulation
