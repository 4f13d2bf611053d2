#include "simulation/queue_workload.h"

#include "client/slot_map.h"

namespace slotkv::simulation {
namespace {

bool has_unknown_outcome(const Reply& reply) {
  return reply.has_error_code("UNKNOWN") || reply.has_error_code("CLOSED");
}

}  // namespace

QueueWorkload::QueueWorkload(Cluster& cluster, Duration end_time, Slot moving_slot,
                             ProxyMachine* proxy)
    : Actor(cluster, end_time), slot_(moving_slot), proxy_(proxy) {
  const auto add_list = [&](bool uses_proxy) {
    const std::string& list =
        lists_.emplace_back(format_text("{}:queue:jobs{}", get_hash_tag(slot_), lists_.size()));
    workers_.insert(workers_.end(), 2, {list, /*has_timeout=*/false, uses_proxy});
    workers_.push_back({list, /*has_timeout=*/true, uses_proxy});
    workers_.push_back({list, /*has_timeout=*/true, /*uses_proxy=*/false});
  };
  add_list(/*uses_proxy=*/false);
  if (proxy_ != nullptr) {
    add_list(/*uses_proxy=*/true);
  }
  for (Worker& worker : workers_) {
    take_job(worker);
  }
}

void QueueWorkload::run_step() {
  schedule_step(100ms);
  push_jobs(world_.draw_element(lists_), world_.draw_element(cluster_.get_machines()));
}

void QueueWorkload::push_jobs(const std::string& list, Machine& machine) {
  Command command{"RPUSH", list};
  for (uint64_t count = 1 + random_.draw_below(3); count > 0; --count) {
    command.push_back(format_text("job{}", pushes_.size()));
    pushes_[command.back()] = Outcome::kUnknown;
  }
  send_with_redirects(machine, command, [this, command](const Reply& reply) {
    for (const std::string& job : std::span(command).subspan(2)) {
      pushes_[job] = has_unknown_outcome(reply) ? Outcome::kUnknown
                     : reply.is_error()         ? Outcome::kNotApplied
                                                : Outcome::kApplied;
    }
  });
}

void QueueWorkload::take_job(Worker& worker) {
  if (is_stopped_) {
    return;
  }
  if (!worker.socket || !worker.socket->is_open()) {
    SocketServer* server = worker.uses_proxy ? static_cast<SocketServer*>(proxy_)
                           : worker.machine != nullptr
                               ? std::exchange(worker.machine, nullptr)
                               : &world_.draw_element(cluster_.get_machines());
    worker.socket = Socket::connect_to(world_, *server);
  }
  Take& take = takes_.emplace_back();
  const std::string timeout =
      worker.has_timeout ? format_text("0.{:03}", 1 + random_.draw_below(300)) : "0";
  Command command{"BLPOP", worker.list, timeout};
  if (random_.draw_boolean(0.8)) {
    take.destination = format_text("{}:queue:taken{}", get_hash_tag(slot_), takes_.size());
    command = {"BLMOVE", worker.list, take.destination, "LEFT", "LEFT", timeout};
  }
  const auto handle_replies = [this, &worker, &take](const std::vector<Reply>& replies) {
    finish_take(worker, take, replies);
  };
  if (!worker.has_timeout) {
    return worker.socket->send_commands({command}, handle_replies);
  }
  // Some workers disconnect while they wait.
  worker.socket->send_with_timeout({command}, random_.draw_boolean(0.1) ? 20ms : kClientTimeout,
                                   handle_replies);
}

void QueueWorkload::finish_take(Worker& worker, Take& take, const std::vector<Reply>& replies) {
  const Reply reply = replies.empty() ? Reply{client::ReplyType::kError, "CLOSED"} : replies[0];
  if (!has_unknown_outcome(reply)) {
    take.outcome = reply.is_error() || reply.is_null() ? Outcome::kNotApplied : Outcome::kApplied;
  }
  if (take.outcome == Outcome::kApplied) {
    take.job = take.destination.empty() ? reply.elements.at(1).text : reply.text;
    ++delivery_count_;
  }
  if (reply.is_null() && !worker.has_timeout) {
    world_.report_violation("queue: a command without a timeout has returned null");
  }
  const std::optional<client::Redirect> redirect =
      reply.is_error() ? client::parse_redirect(reply.text) : std::nullopt;
  if (redirect && worker.uses_proxy) {
    world_.report_violation("queue: the proxy has passed on " + reply.text);
  } else if (redirect) {
    worker.machine = &cluster_.get_machine_at(redirect->endpoint.host);
  }
  const auto take_next_job = [this, &worker, is_error = reply.is_error()] {
    if (is_error && !worker.uses_proxy) {
      worker.socket->close_socket();
    }
    take_job(worker);
  };
  const Duration delay = world_.draw_duration({}, reply.is_error() && !redirect ? 200ms : 20ms);
  // The workers without a timeout continue alone, so no new request hides a missed wake-up.
  worker.has_timeout ? schedule_before_end(delay, take_next_job)
                     : world_.schedule_event(delay, take_next_job);
}

std::vector<std::string> QueueWorkload::read_list(const std::string& key) {
  world_.run_until([&] { return cluster_.find_owner(slot_) != nullptr; }, 5s);
  std::vector<std::string> jobs;
  const Machine* owner = cluster_.find_owner(slot_);
  if (owner == nullptr) {
    world_.report_violation("queue: the healed cluster has no owner of " + key);
    return jobs;
  }
  const Keyspace& keyspace = owner->get_services().keyspace;
  if (const Entry* entry = KeyReader(keyspace, {}).find_key(keyspace.get_hasher().make_key(key))) {
    const ListView list = entry->get_list();
    list.visit_items(0, list.count_items(), VisitOrder::kAscending, [&](std::string_view job) {
      jobs.emplace_back(job);
      return true;
    });
  }
  return jobs;
}

void QueueWorkload::check_jobs() {
  for (const std::string& list : lists_) {
    if (Machine* owner = cluster_.find_owner(slot_)) {
      push_jobs(list, *owner);  // Only the workers without a timeout can take these.
      world_.run_for(100ms);
    }
    if (!world_.run_until([&] { return read_list(list).empty(); }, 20s, 100ms)) {
      world_.report_violation(
          format_text("queue: workers stay blocked beside the jobs of {}", list));
    }
  }
  world_.run_for(100ms);
  is_stopped_ = true;
  for (Worker& worker : workers_) {
    worker.socket->close_socket();
  }
  world_.run_for(200ms);

  std::map<std::string, size_t> location_counts;
  size_t unknown_pop_count = 0;
  for (const std::string& list : lists_) {
    for (const std::string& job : read_list(list)) {
      ++location_counts[job];
    }
  }
  for (const Take& take : takes_) {
    std::vector<std::string> jobs;
    if (take.outcome == Outcome::kApplied) {
      jobs.push_back(take.job);
    }
    if (take.destination.empty()) {
      unknown_pop_count += take.outcome == Outcome::kUnknown ? 1 : 0;
    } else if (const std::vector<std::string> expected =
                   std::exchange(jobs, read_list(take.destination));
               take.outcome == Outcome::kUnknown ? jobs.size() > 1 : jobs != expected) {
      world_.report_violation(format_text("queue: {} has {} jobs, but its BLMOVE has returned '{}'",
                                          take.destination, jobs.size(), take.job));
    }
    for (const std::string& job : jobs) {
      ++location_counts[job];
    }
  }
  check_locations(location_counts, unknown_pop_count);
}

void QueueWorkload::check_locations(const std::map<std::string, size_t>& location_counts,
                                    size_t unknown_pop_count) {
  for (const auto& [job, count] : location_counts) {
    if (const auto push = pushes_.find(job);
        count > 1 || push == pushes_.end() || push->second == Outcome::kNotApplied) {
      world_.report_violation(format_text(
          "queue: {} was delivered {} times, which is more often than it was pushed", job, count));
    }
  }
  const size_t missing_count = std::ranges::count_if(pushes_, [&](const auto& push) {
    return push.second == Outcome::kApplied && !location_counts.contains(push.first);
  });
  if (missing_count > unknown_pop_count) {
    world_.report_violation(
        format_text("queue: {} jobs are lost, but only {} pops have an unknown outcome",
                    missing_count, unknown_pop_count));
  }
}

}  // namespace slotkv::simulation
