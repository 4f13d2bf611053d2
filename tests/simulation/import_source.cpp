#include "simulation/import_source.h"

namespace slotkv::simulation {

void ImportSource::run_step() {
  if (job_ != nullptr && random_.draw_boolean(0.02)) {
    job_ = nullptr;
  }
  if (socket_ != nullptr && (job_ == nullptr || random_.draw_boolean(0.1))) {
    socket_->close_socket();
  }
  if (job_ == nullptr) {
    create_job();
    return schedule_step(500ms);
  }
  if (job_->run_id != 0 && !job_->claim_end_time) {
    send_claim();
  } else if (has_begun_ && random_.draw_boolean(0.03)) {
    send_request({{"IMPORT", "ABORT", job_->id}}, [](const std::vector<Reply>&) {});
  } else if (applied_count_ < job_->commands.size()) {
    send_applies();
  } else {
    send_commit();
  }
}

void ImportSource::create_job() {
  // The reference keyspace of a table-driven group would not count the imported keys.
  const auto groups =
      std::span(history_.groups).subspan(history_.groups[0].is_table_driven ? 1 : 0);
  const KeyGroup& group = world_.draw_element(groups);
  target_ = &world_.draw_element(cluster_.get_shards());
  has_begun_ = false;
  applied_count_ = 0;
  job_ = &history_.imports.emplace_back();
  job_->id = format_text("job{}", history_.imports.size());
  begin_command_ = {"IMPORT", "BEGIN", job_->id, "SLOTSRANGE"};
  job_->group_index = group.index;
  job_->run_id = random_.draw_boolean(0.5) ? history_.imports.size() : 0;
  slots_ = {};
  records_digest_.reset();
  for (const Slot slot : group.slots) {
    slots_.insert_slot(slot);
    begin_command_.insert(begin_command_.end(), 2, std::to_string(slot.value));
  }
  // APPEND shows any command that is skipped, repeated or reordered.
  for (uint64_t count = 1 + random_.draw_below(20); count > 0; --count) {
    const uint64_t number = random_.draw_below(6);
    const std::string key = format_text(
        "{}:{}:{}", get_hash_tag(group.slots[number % group.slots.size()]), job_->id, number);
    job_->commands.push_back({"APPEND", key, format_text("{},", count)});
    job_->expected_values[key] += job_->commands.back().back();
  }
}

// Asks one shard after another until it finds the owner of all slots.
void ImportSource::send_claim() {
  const std::string slots = format_slot_set(slots_);
  if (!records_digest_) {
    const auto handle_records = [this, slots](const std::vector<Reply>& replies) {
      if (!replies.empty() && replies.front().get_field("owned_slots").text == slots) {
        records_digest_ = replies.front().get_field("digest").integer;
      }
    };
    return send_request({{"IMPORT", "RECORDS", slots}}, handle_records,
                        &world_.draw_element(cluster_.get_shards()));
  }
  job_->claim_start_time = job_->claim_start_time.value_or(world_.get_elapsed());
  const std::string digest = std::to_string(*std::exchange(records_digest_, std::nullopt));
  send_request(
      {{"IMPORT", "SETRECORDS", slots, digest, std::to_string(job_->run_id), "claimed", slots, ""}},
      [this](const std::vector<Reply>& replies) {
        if (!replies.empty() && !replies.front().is_error()) {
          job_->claim_end_time = world_.get_elapsed();
        }
      },
      connected_shard_);
}

void ImportSource::send_applies() {
  if (!has_begun_) {
    return send_request({begin_command_}, [this](const std::vector<Reply>& replies) {
      has_begun_ = !replies.empty() && !replies.front().is_error();
    });
  }
  const size_t first_index =
      applied_count_ - std::min<size_t>(applied_count_, random_.draw_below(2));
  const size_t end_index =
      std::min(job_->commands.size(), applied_count_ + 1 + random_.draw_below(6));
  std::vector<Command> commands;
  for (size_t index = first_index; index < end_index; ++index) {
    commands.push_back({"IMPORT", "APPLY", job_->id, "source", std::to_string(index + 1)});
    commands.back().insert(commands.back().end(), job_->commands[index].begin(),
                           job_->commands[index].end());
  }
  send_request(commands, [this, first_index](const std::vector<Reply>& replies) {
    for (size_t index = 0; index < replies.size() && !replies[index].is_error(); ++index) {
      applied_count_ = std::max(applied_count_, first_index + index + 1);
    }
  });
}

void ImportSource::send_commit() {
  job_->commit_start_time = job_->commit_start_time.value_or(world_.get_elapsed());
  const Outcome earlier_outcome = std::exchange(job_->outcome, Outcome::kUnknown);
  Command command{"IMPORT", "COMMIT", job_->id, std::to_string(job_->commands.size())};
  if (job_->run_id != 0) {
    command.insert(command.end(),
                   {"RUN", std::to_string(job_->run_id), format_slot_set(slots_), ""});
  }
  send_request({command}, [this, earlier_outcome](const std::vector<Reply>& replies) {
    if (replies.empty() || replies.front().has_error_code("UNKNOWN")) {
      return;
    }
    if (replies.front().is_error()) {
      job_->outcome = earlier_outcome;
      return;
    }
    job_->outcome = Outcome::kSucceeded;
    job_->commit_end_time = world_.get_elapsed();
    job_ = nullptr;
  });
}

void ImportSource::send_request(const std::vector<Command>& commands, Socket::ReplyHandler handler,
                                const Shard* shard) {
  shard = shard != nullptr ? shard : target_;
  if (std::exchange(connected_shard_, shard) != shard && socket_ != nullptr) {
    socket_->close_socket();
  }
  if (socket_ == nullptr || !socket_->is_open()) {
    Machine* primary = Cluster::find_primary(*shard);
    const bool finds_primary = primary != nullptr && random_.draw_boolean(0.8);
    socket_ = Socket::connect_to(world_,
                                 finds_primary ? *primary : *world_.draw_element(shard->machines));
  }
  socket_->send_with_timeout(
      commands, kClientTimeout,
      [this, handler = std::move(handler)](const std::vector<Reply>& replies) {
        handler(replies);
        if (const auto error = std::ranges::find_if(replies, &Reply::is_error);
            error != replies.end()) {
          handle_error(*error);
        }
        schedule_step(60ms);
      });
}

void ImportSource::handle_error(const Reply& error) {
  if (error.has_error_code("ERR")) {
    job_ = nullptr;
  }
  world_.schedule_event({}, [socket = std::exchange(socket_, nullptr)] { socket->close_socket(); });
}

}  // namespace slotkv::simulation
