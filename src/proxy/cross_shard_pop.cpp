#include "proxy/cross_shard_pop.h"

#include "commands/data/multi_pop.h"
#include "proxy/proxy_services.h"

namespace slotkv {
namespace {

using State = KeyProbe::State;

constexpr Duration kProbeRetryDelay = 2ms;
// A pop with a shorter timeout competes for reserved elements, since it could end before an unused
// reservation does.
constexpr Duration kMinYieldingTimeout = 1s;
// Probes or attempts that take longer count as a wait.
constexpr Duration kMaxImmediateDuration = 100ms;

bool is_null_reply(std::string_view reply) {
  return reply.starts_with('_') || reply.starts_with("*-") || reply.starts_with("$-");
}

}  // namespace

CrossShardPop::CrossShardPop(ProxyServices& proxy, RequestPipeline& pipeline,
                             const Request& request)
    : proxy_(proxy),
      pipeline_(pipeline),
      start_time_(proxy.now),
      command_(*request.command),
      arguments_(request.arguments.begin(), request.arguments.end()),
      first_key_argument_(command_.keys.count_index + 1) {
  const bool has_destination = command_.arity > 0;
  for (const SlotKey& key : has_destination ? request.keys.first(1) : request.keys) {
    slots_.push_back(key.get_slot());
  }
  proxy.cross_shard_pops.push_back(*this);
}

std::chrono::milliseconds CrossShardPop::get_timeout() const {
  return *parse_timeout(command_.keys.count_index != 0 ? arguments_[1] : arguments_.back());
}

bool CrossShardPop::has_waited() const {
  return has_repeated_probe_ || proxy_.now >= start_time_ + kMaxImmediateDuration;
}

std::string CrossShardPop::encode_attempt() const {
  std::string bytes = encode_command({"MULTI"});
  for (size_t index = 0; index < *attempted_key_index_; ++index) {
    bytes += encode_command({"ASSERT", get_key(index), "ABSENT"});
  }
  if (needs_assertion_ && *attempted_key_index_ == 0) {
    bytes += encode_command({"ASSERT", get_key(0), "ANY"});
  }
  const std::span all_arguments(arguments_);
  std::vector<std::string_view> pop;
  std::ranges::copy(all_arguments.first(first_key_argument_), std::back_inserter(pop));
  if (command_.keys.count_index != 0) {
    pop.back() = "1";
  }
  pop.push_back(get_key(*attempted_key_index_));
  std::ranges::copy(all_arguments.subspan(first_key_argument_ + slots_.size()),
                    std::back_inserter(pop));
  // A BLMPOP or BZMPOP that ends with its keys must get a syntax error, not an arity error.
  if (std::ssize(pop) < -command_.arity) {
    pop.emplace_back("");
  }
  return bytes + encode_command(pop) + encode_command({"EXEC"});
}

std::optional<std::string> CrossShardPop::finish_attempt(std::string_view reply) {
  if (is_null_reply(reply)) {  // The attempt has no WATCH, so the transaction guard has refused it.
    return std::exchange(needs_assertion_, true) ? std::optional<std::string>(reply) : std::nullopt;
  }
  const ShardLinks* shard = proxy_.routes.find_owner(slots_[*attempted_key_index_]);
  attempted_key_index_.reset();
  groups_.clear();
  if (reply.starts_with("-EXECABORT") && shard != nullptr && shard->primary != nullptr &&
      shard->primary->is_legacy_node()) {  // It has no blocking commands.
    return encode_error(kUnfinishedUpgradeError);
  }
  if (reply.starts_with('-')) {
    const std::string_view message = extract_command_error(reply);
    return message.starts_with("ASSERTFAILED") ? std::nullopt
                                               : std::optional(encode_error(message));
  }
  const std::string_view pop_reply = split_array_reply(reply).back();
  return is_null_reply(pop_reply) ? std::nullopt : std::optional<std::string>(pop_reply);
}

bool CrossShardPop::has_outdated_groups() const {
  return groups_.empty() || std::ranges::any_of(groups_, [this](const KeyGroup& group) {
           return std::ranges::any_of(group.key_indexes, [&](size_t index) {
             return proxy_.routes.find_owner(slots_[index]) != group.shard;
           });
         });
}

void CrossShardPop::group_keys() {
  groups_.clear();
  for (size_t index = 0; index < slots_.size(); ++index) {
    ShardLinks* shard = proxy_.routes.find_owner(slots_[index]);
    const auto group = std::ranges::find(groups_, shard, &KeyGroup::shard);
    (group != groups_.end() ? *group : groups_.emplace_back(KeyGroup{.shard = shard}))
        .key_indexes.push_back(index);
  }
}

void CrossShardPop::update_probe(KeyGroup& group) {
  const State state = group.probe ? group.probe->get_state() : State::kSent;
  has_repeated_probe_ |= state == State::kReady || state == State::kLost;
  if (state == State::kReady) {  // The notice names no key, so another probe must find it.
    group.reserving_probe = std::move(group.probe);
  } else if (state == State::kBlocked) {
    group.reserving_probe.reset();
  } else if (state == State::kLost) {
    group.probe.reset();
    group.retry_time = proxy_.now + kProbeRetryDelay;
  }
  const ShardLinks& shard = *group.shard;
  if (group.probe || proxy_.now < group.retry_time || shard.primary == nullptr ||
      !shard.primary->serves_shard(shard.id)) {
    return;
  }
  const bool honors_reservations =
      !group.reserving_probe && (get_timeout() == 0s || get_timeout() >= kMinYieldingTimeout);
  std::vector<std::string_view> request{"AWAITKEY", command_.group == "list" ? "LIST" : "ZSET",
                                        honors_reservations ? "UNRESERVED" : "ALL"};
  for (const size_t index : group.key_indexes) {
    request.push_back(get_key(index));
  }
  group.probe =
      std::make_unique<KeyProbe>(pipeline_, proxy_.routes, shard, encode_command(request));
}

CrossShardPop::ProbeResult CrossShardPop::advance_probes() {
  if (has_outdated_groups()) {
    group_keys();
  }
  ProbeResult result;
  size_t found_index = SIZE_MAX;
  size_t unknown_index = SIZE_MAX;  // Of the first key whose shard has not answered.
  for (KeyGroup& group : groups_) {
    update_probe(group);
    if (!group.probe && result.unavailable_shard == nullptr) {
      result.unavailable_shard = group.shard;
    }
    if (!group.probe || group.probe->get_state() == State::kSent) {
      unknown_index = std::min(unknown_index, group.key_indexes.front());
    } else if (group.probe->get_state() == State::kAnswered) {
      const std::string_view reply = group.probe->get_reply();
      if (reply.starts_with('-')) {
        return {.error = group.shard->primary->is_legacy_node()
                             ? encode_error(kUnfinishedUpgradeError)
                             : std::string(reply)};
      }
      found_index = std::min(found_index, group.key_indexes.at(get_reply_integer(reply)));
    }
  }
  if (found_index < unknown_index || unknown_index == SIZE_MAX) {
    unavailable_since_.reset();
  } else if (result.unavailable_shard != nullptr) {
    unavailable_since_ = unavailable_since_.value_or(proxy_.now);
    result.unavailable_duration = proxy_.now - *unavailable_since_;
  }
  if (found_index < unknown_index) {
    attempted_key_index_ = found_index;
    return {.has_found_key = true};
  }
  result.is_blocked = unknown_index == SIZE_MAX;
  return result;
}

}  // namespace slotkv
