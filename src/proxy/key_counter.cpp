#include "proxy/key_counter.h"

namespace slotkv {
namespace {

constexpr Duration kRoundTimeout = 500ms;

// Returns the number after `name` in "db0:keys=1,expires=0,avg_ttl=0", or zero.
uint64_t parse_count(std::string_view reply, std::string_view name) {
  const size_t offset = reply.find(name);
  reply.remove_prefix(offset == std::string_view::npos ? reply.size() : offset + name.size());
  return parse_int64(reply.substr(0, reply.find(','))).value_or(0);
}

}  // namespace

// Such rounds take at most about one query per millisecond.
bool KeyCounter::has_recent_counts() const {
  return unanswered_count_ == 0 && started_round_count_ > 0 &&
         now_ < start_time_ + std::ssize(queries_) * 1ms;
}

bool KeyCounter::await_round(uint64_t round_number, const Session& session) {
  if (unanswered_count_ == 0 && started_round_count_ < round_number) {
    start_round(session.credential_index);
  }
  if (unanswered_count_ == 0 || started_round_count_ > round_number) {
    return true;
  }
  waiting_client_ids_.push_back(session.id);
  return false;
}

void KeyCounter::start_round(size_t credential_index) {
  ++started_round_count_;
  start_time_ = now_;
  for (const auto& [id, shard] : routes_.get_shards()) {
    if (shard->is_removed) {
      queries_.erase(id);
    } else if (shard->primary != nullptr && shard->primary->serves_shard(id)) {
      ShardQuery& query = queries_.try_emplace(id, *this).first->second;
      query.circuit = &shard->primary->open_circuit(query);
      shard->primary->send_data(*query.circuit,
                                {.user_index = static_cast<uint16_t>(credential_index)},
                                encode_command({"INFO", "keyspace"}));
      ++unanswered_count_;
    }
  }
}

void KeyCounter::run_timers() {
  if (unanswered_count_ == 0 || now_ < start_time_ + kRoundTimeout) [[likely]] {
    return;
  }
  for (auto& [id, query] : queries_) {
    if (query.circuit != nullptr) {
      query.circuit->link.close_circuit(*query.circuit);
      query.handle_circuit_closed(/*is_clean=*/false);
    }
  }
}

KeyCounter::Counts KeyCounter::sum_counts() const {
  Counts total;
  for (const auto& [id, query] : queries_) {
    total.key_count += query.counts.key_count;
    total.expiring_key_count += query.counts.expiring_key_count;
  }
  return total;
}

void KeyCounter::ShardQuery::handle_circuit_data(LinkCircuit& source, std::string_view bytes,
                                                 ReadPosition /*position*/) {
  reply += bytes.substr(0, scanner.scan_reply(bytes));
  if (!scanner.is_between_replies()) {
    return;
  }
  if (reply.starts_with('$')) {
    counts = {parse_count(reply, "keys="), parse_count(reply, "expires=")};
    source.link.release_circuit(source);
  } else {
    source.link.close_circuit(source);
  }
  handle_circuit_closed(/*is_clean=*/true);
}

void KeyCounter::ShardQuery::handle_circuit_closed(bool /*is_clean*/) {
  circuit = nullptr;
  scanner = {};
  reply.clear();
  if (--counter.unanswered_count_ > 0) {
    return;
  }
  for (const ClientId id : std::exchange(counter.waiting_client_ids_, {})) {
    if (ClientConnection* connection = counter.clients_.find_connection(id)) {
      counter.clients_.wake_connection(*connection);
    }
  }
}

}  // namespace slotkv
