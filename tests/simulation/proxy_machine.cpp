#include "simulation/proxy_machine.h"

#include <numeric>

namespace slotkv::simulation {
namespace {

constexpr Duration kMinIterationTime = 5us;
constexpr Duration kMaxWakeupLatency = 100us;

}  // namespace

ProxyMachine::ProxyMachine(Cluster& cluster, ProxySettings settings)
    : cluster_(cluster), world_(cluster.get_world()), settings_(std::move(settings)) {
  if (settings_.seeds.empty()) {
    for (const Machine* machine : cluster.get_shards().front().machines) {
      settings_.seeds.push_back(machine->get_address().get_client_endpoint());
    }
  }
  start_process();
}

void ProxyMachine::start_process() {
  if (is_running()) {
    return;
  }
  process_ = std::make_unique<Process>();
  process_->proxy.emplace(settings_, ProxyIo{*this, *this, *this}, read_time(),
                          world_.get_random()());
  schedule_iteration({});
}

void ProxyMachine::kill_process() {
  const std::unique_ptr<Process> process = std::move(process_);
  if (!process) {
    return;
  }
  for (const auto& [id, socket] : process->sockets) {
    socket->close_from_server();
  }
  for (const auto& [id, socket] : process->links) {
    if (!held_links_.contains(id)) {
      socket->close_socket();
    }
  }
}

void ProxyMachine::reset_link(const Machine& machine) {
  for (const auto& [id, socket] : process_->links) {
    if (&socket->get_server() == &machine) {
      socket->close_socket();
    }
  }
}

void ProxyMachine::hold_link(const Machine& machine) {
  for (const auto& [id, socket] : process_->links) {
    if (&socket->get_server() == &machine) {
      socket->set_client_reading(false);
      held_links_[id].socket = socket;
    }
  }
}

void ProxyMachine::release_links(const Machine* excluded) {
  for (auto entry = held_links_.begin(); entry != held_links_.end();) {
    HeldLink& link = entry->second;
    if (&link.socket->get_server() == excluded) {
      ++entry;
      continue;
    }
    link.socket->set_client_reading(true);
    for (; !link.sends.empty(); link.sends.pop_front()) {
      link.socket->send_bytes(link.sends.front(), /*reply_count=*/0, {});
      world_.run_for(5ms);
    }
    entry = held_links_.erase(entry);
  }
}

void ProxyMachine::set_link_reading(const Machine& machine, bool is_enabled) {
  for (const auto& [id, socket] : process_->links) {
    if (&socket->get_server() == &machine) {
      socket->set_client_reading(is_enabled);
    }
  }
}

ClientId ProxyMachine::accept_socket(std::shared_ptr<Socket> socket) {
  if (!is_running()) {
    return {};
  }
  const ClientId id{++last_id_};
  process_->sockets[id] = std::move(socket);
  post_client_input(id,
                    [id](ClientReceiver& proxy) { proxy.handle_client_connected(id, "app:0"); });
  return id;
}

void ProxyMachine::post_client_input(ClientId id, std::function<void(ClientReceiver&)> input) {
  if (!is_running()) {
    return;
  }
  process_->inputs.emplace_back([this, id, input = std::move(input)] {
    if (process_->sockets.contains(id)) {
      input(*process_->proxy);
    }
  });
  schedule_iteration({});
}

void ProxyMachine::post_link_input(LinkId id, std::function<void(LinkReceiver&)> input) {
  if (!is_running()) {
    return;
  }
  process_->inputs.emplace_back([this, id, input = std::move(input)] {
    if (process_->links.contains(id)) {
      input(process_->proxy->get_link_receiver());
    }
  });
  schedule_iteration({});
}

size_t ProxyMachine::send_to_client(ClientId id, std::string_view bytes) {
  return process_->sockets.at(id)->accept_from_server(bytes);
}

size_t ProxyMachine::send_parts_to_client(ClientId id, std::span<const std::string_view> parts) {
  return send_to_client(id, std::accumulate(parts.begin(), parts.end(), std::string(),
                                            [](std::string bytes, std::string_view part) {
                                              return std::move(bytes.append(part));
                                            }));
}

void ProxyMachine::set_client_reading(ClientId id, bool is_enabled) {
  process_->sockets.at(id)->set_server_reading(is_enabled);
}

bool ProxyMachine::has_unanswered_requests() const {
  ClientTable& clients = get_services().clients;
  return std::ranges::any_of(clients.list_clients(), [&](const ClientSummary& client) {
    return !client.session->blocked && !clients.get_connection(client.session->id).input.empty();
  });
}

size_t ProxyMachine::count_unread_bytes(ClientId id) {
  return process_->sockets.at(id)->count_unread_bytes();
}

bool ProxyMachine::has_hung_up(ClientId id) {
  return process_->sockets.at(id)->has_unreported_hangup();
}

Duration ProxyMachine::measure_accept_delay(ClientId id) {
  return process_->sockets.at(id)->get_age();
}

void ProxyMachine::close_client(ClientId id) {
  process_->sockets.extract(id).mapped()->close_from_server();
}

LinkId ProxyMachine::open_link(const Endpoint& endpoint) {
  const LinkId id{++last_id_};
  Machine& machine = cluster_.get_machine_at(
      resolved_names_.try_emplace(endpoint.host, endpoint.host).first->second);
  const std::shared_ptr<Socket> socket = Socket::connect_to(world_, machine);
  socket->set_byte_handler([this, id](std::string_view bytes) {
    post_link_input(id, [id, copy = std::string(bytes)](LinkReceiver& proxy) {
      copy.empty() ? proxy.handle_link_error(id, "closed") : proxy.handle_link_input(id, copy);
    });
  });
  process_->links[id] = socket;
  return id;
}

size_t ProxyMachine::send_on_link(LinkId id, std::string_view bytes) {
  world_.add_to_trace(bytes);
  if (const auto held = held_links_.find(id); held != held_links_.end()) {
    held->second.sends.emplace_back(bytes);
  } else {
    process_->links.at(id)->send_bytes(bytes, /*reply_count=*/0, {});
  }
  return bytes.size();
}

void ProxyMachine::close_link(LinkId id) {
  const std::shared_ptr<Socket> socket = process_->links.extract(id).mapped();
  if (!held_links_.contains(id)) {
    socket->close_socket();
  }
}

void ProxyMachine::schedule_iteration(Duration delay) {
  delay += world_.draw_duration(kMinIterationTime, kMaxWakeupLatency);
  const Duration time = world_.get_elapsed() + delay;
  if (time >= process_->next_iteration_time) {
    return;
  }
  process_->next_iteration_time = time;
  world_.schedule_event(delay, [this, time] {
    if (is_running() && process_->next_iteration_time == time) {
      run_iteration();
    }
  });
}

void ProxyMachine::run_iteration() {
  world_.set_actor_name(name_);
  process_->next_iteration_time = Duration::max();
  if (world_.get_elapsed() < resume_time_) {
    return schedule_iteration(resume_time_ - world_.get_elapsed());
  }
  Proxy& proxy = *process_->proxy;
  proxy.set_time(read_time());
  for (const std::function<void()>& input : std::exchange(process_->inputs, {})) {
    input();
  }
  proxy.run_iteration();
  schedule_iteration(std::max(proxy.get_next_wakeup() - read_time(), Duration{}));
}

}  // namespace slotkv::simulation
