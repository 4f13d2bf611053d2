#include "proxy/cluster_operation.h"

#include <algorithm>

#include "commands/argument_parsing.h"
#include "commands/data/scan_cursor.h"
#include "commands/data/scan_options.h"
#include "proxy/fenced_operation.h"

namespace slotkv {
namespace {

using Round = ClusterOperation::Round;

// The reply to a command and CLUSTER MYSLOTS in one transaction.
struct CoveredReply {
  explicit CoveredReply(ByteBuffer reply) : bytes(std::move(reply)) {
    if (const std::vector<std::string_view> parts = split_array_reply(bytes.get_view());
        parts.size() == 2) {
      result = parts[0];
      if (Result<SlotSet> parsed = parse_slot_set(get_bulk_text(parts[1]))) {
        slots = *std::move(parsed);
      }
    }
  }

  ByteBuffer bytes;
  std::string_view result;
  SlotSet slots;
};

Round make_covered_round(std::string command, std::vector<Slot> slots, bool is_repetition) {
  return {{std::move(command), encode_command({"CLUSTER", "MYSLOTS"})},
          std::move(slots),
          is_repetition};
}

void write_elements(std::span<const std::string_view> elements, ReplyWriter& reply) {
  reply.write_array_header(elements.size());
  for (const std::string_view element : elements) {
    reply.write_encoded(element);
  }
}

// FLUSHALL and FLUSHDB. Each slot is named to one shard at a time, until that shard has owned it.
class FlushOperation final : public FencedOperation {
 public:
  FlushOperation(const Request& request, ProxyServices& proxy, const RequestPipeline& pipeline)
      : FencedOperation(proxy, pipeline),
        has_valid_options_(has_valid_flush_options(request.arguments, 1)),
        routes_(proxy.routes),
        command_id_(std::to_string(proxy.random.draw_below(INT64_MAX) + 1)) {}

  bool has_effects() const override { return true; }

  std::optional<Round> plan_round(std::vector<ShardReply> replies, ReplyWriter& reply) override {
    if (!has_valid_options_) {
      reply.write_error(kSyntaxError);
      return std::nullopt;
    }
    return FencedOperation::plan_round(std::move(replies), reply);
  }

 private:
  // A node of format version 4 takes no command ID, and refuses to queue the command.
  bool can_repeat_fenced_round(std::string_view error) const override {
    return !command_id_.empty() && error.starts_with("EXECABORT");
  }

  bool has_split_shard() const override { return has_split_shard_; }
  void write_result(ReplyWriter& reply) const override { reply.write_ok(); }

  std::optional<Round> plan_fenced_round(std::vector<ShardReply> replies) override {
    for (size_t index = 0; index < replies.size(); ++index) {
      if (replies[index].bytes.get_view().starts_with('-')) {
        command_id_.clear();
        continue;
      }
      SlotSet skipped_slots = named_slots_[index];
      SlotSet kept_slots = CoveredReply(std::move(replies[index].bytes)).slots;
      skipped_slots.erase_set(kept_slots);
      kept_slots.erase_set(named_slots_[index]);
      has_split_shard_ |= !kept_slots.is_empty();
      named_slots_[index].erase_set(skipped_slots);
      flushed_slots_.insert_set(named_slots_[index]);
    }
    SlotSet missing_slots = routes_.list_assigned_slots();
    missing_slots.erase_set(flushed_slots_);
    if (missing_slots.is_empty()) {
      return std::nullopt;
    }
    Round round{{encode_command({"CLUSTER", "MYSLOTS"})},
                routes_.select_slot_per_owner(missing_slots),
                /*is_repetition=*/!replies.empty()};
    named_slots_.clear();
    for (const Slot slot : round.slots) {
      const ShardLinks* owner = routes_.find_owner(slot);
      SlotSet& slots = named_slots_.emplace_back(routes_.list_owned_slots(owner));
      slots.erase_set(flushed_slots_);
      const std::string slot_text = format_slot_set(slots);
      round.own_commands.push_back(
          command_id_.empty() ? encode_command({"CLUSTER", "EMPTYSLOTS", slot_text})
                              : encode_command({"CLUSTER", "EMPTYSLOTS", slot_text, command_id_}));
    }
    return round;
  }

  bool has_valid_options_;
  const RoutingTable& routes_;
  std::string command_id_;            // With it, a continuous backup lists all rounds as one event.
  std::vector<SlotSet> named_slots_;  // In each request of the last round.
  SlotSet flushed_slots_;
  bool has_split_shard_ = false;
};

// DBSIZE and KEYS. A slot that moves meanwhile can be in two replies or in none. The
// shards involved are then asked again, until the replies cover each slot once.
class WholeKeyspaceOperation final : public FencedOperation {
 public:
  WholeKeyspaceOperation(const Request& request, ProxyServices& proxy,
                         const RequestPipeline& pipeline)
      : FencedOperation(proxy, pipeline),
        spec_(*request.command),
        command_(encode_command(request.arguments)),
        routes_(proxy.routes) {}

  bool has_large_replies() const override { return spec_.name == "keys"; }

 private:
  void discard_results() override { results_.clear(); }

  std::optional<Round> plan_fenced_round(std::vector<ShardReply> replies) override {
    for (ShardReply& shard_reply : replies) {
      results_.insert_or_assign(shard_reply.shard->id, CoveredReply(std::move(shard_reply.bytes)));
    }
    discard_overlapping_results();
    SlotSet missing_slots = routes_.list_assigned_slots();
    for (const auto& [id, result] : results_) {
      missing_slots.erase_set(result.slots);
    }
    if (!missing_slots.is_empty()) {
      return make_covered_round(command_, routes_.select_slot_per_owner(missing_slots),
                                /*is_repetition=*/!replies.empty());
    }
    return std::nullopt;
  }

  void discard_overlapping_results() {
    SlotSet seen_slots;
    SlotSet repeated_slots;
    for (const auto& [id, result] : results_) {
      SlotSet new_slots = result.slots;
      new_slots.erase_set(seen_slots);
      SlotSet old_slots = result.slots;
      old_slots.erase_set(new_slots);
      seen_slots.insert_set(new_slots);
      repeated_slots.insert_set(old_slots);
    }
    std::erase_if(results_,
                  [&](const auto& entry) { return entry.second.slots.overlaps(repeated_slots); });
  }

  void write_result(ReplyWriter& reply) const override {
    int64_t key_count = 0;
    std::vector<std::string_view> keys;
    for (const auto& [id, covered] : results_) {
      key_count += get_reply_integer(covered.result);
      std::ranges::copy(split_array_reply(covered.result), std::back_inserter(keys));
    }
    spec_.name == "dbsize" ? reply.write_integer(key_count) : write_elements(keys, reply);
  }

  const CommandSpec& spec_;
  std::string command_;
  const RoutingTable& routes_;
  std::map<ShardId, CoveredReply> results_;
};

// A node's cursor advances in the order of the slots, and skips those of other shards. So a step is
// cut off at the first such slot, where the next step continues.
class ScanOperation final : public ClusterOperation {
 public:
  explicit ScanOperation(const Request& request) : command_(encode_command(request.arguments)) {
    if (const Result<uint64_t> cursor = parse_scan_cursor(request.arguments[1])) {
      slot_ = get_cursor_slot(*cursor);
    }
    const Result<ScanOptions> options = parse_scan_options(request.arguments, 2, std::nullopt);
    has_large_count_ = options && options->count > kMaxSmallCount;
  }

  bool has_large_replies() const override { return has_large_count_; }

  std::optional<Round> plan_round(std::vector<ShardReply> replies, ReplyWriter& reply) override {
    if (!replies.empty()) {
      const CoveredReply covered(std::move(replies.front().bytes));
      const std::vector<std::string_view> parts = split_array_reply(covered.result);
      for (const SlotRange range : covered.slots.ranges) {
        if (range.first <= slot_ && slot_ <= range.last && parts.size() == 2) {
          write_step(get_bulk_text(parts[0]), split_array_reply(parts[1]), range.last, reply);
          return std::nullopt;
        }
      }
    }
    return make_covered_round(command_, {slot_}, /*is_repetition=*/!replies.empty());
  }

 private:
  static constexpr size_t kMaxSmallCount = 10'000;

  static Slot get_cursor_slot(uint64_t cursor) {
    return make_slot(cursor % kKeyCursorCodec.end_position / kEndTablePosition);
  }

  static void write_step(std::string_view cursor_text, std::vector<std::string_view> keys,
                         Slot last_slot, ReplyWriter& reply) {
    uint64_t cursor = parse_int64(cursor_text).value_or(0);
    if (cursor == 0 || get_cursor_slot(cursor) > last_slot) {
      cursor = (last_slot.value + 1) * kEndTablePosition % kKeyCursorCodec.end_position;
      std::erase_if(
          keys, [&](std::string_view key) { return compute_slot(get_bulk_text(key)) > last_slot; });
    }
    reply.write_array_header(2);
    reply.write_bulk_unsigned(cursor);
    write_elements(keys, reply);
  }

  std::string command_;
  Slot slot_;
  bool has_large_count_ = false;
};

// Draws a shard with a probability proportional to its recent size. If the sizes are outdated or
// that shard has no such key, it asks all shards for both, until their replies cover every slot.
class RandomKeyOperation final : public ClusterOperation {
 public:
  RandomKeyOperation(const Request& request, ProxyServices& proxy)
      : command_(encode_command(request.arguments)), proxy_(proxy) {}

  std::optional<Round> plan_round(std::vector<ShardReply> replies, ReplyWriter& reply) override {
    if (has_asked_all_) {
      return select_key(replies, reply) ? std::nullopt
                                        : std::optional(ask_all_shards(/*is_repetition=*/true));
    }
    if (!replies.empty() && is_key(replies.front().bytes.get_view())) {
      reply.write_encoded(replies.front().bytes.get_view());
      return std::nullopt;
    }
    if (replies.empty() && proxy_.now < proxy_.shard_sizes_expiry && !proxy_.shard_sizes.empty()) {
      return Round{{command_}, {proxy_.shard_sizes[draw_index(proxy_.shard_sizes)].slot}};
    }
    return ask_all_shards(/*is_repetition=*/false);
  }

 private:
  Round ask_all_shards(bool is_repetition) {
    has_asked_all_ = true;
    return {{command_, encode_command({"DBSIZE"}), encode_command({"CLUSTER", "MYSLOTS"})},
            proxy_.routes.select_slot_per_owner({{kAllSlots}}),
            is_repetition};
  }

  static bool is_key(std::string_view reply) {
    return reply.starts_with('$') && !reply.starts_with("$-");
  }

  size_t draw_index(std::span<const ShardSize> sizes) {
    uint64_t total_count = 0;
    size_t selected_index = 0;
    for (size_t index = 0; index < sizes.size(); ++index) {
      total_count += sizes[index].key_count;
      if (proxy_.random.draw_below(total_count) < sizes[index].key_count) {
        selected_index = index;
      }
    }
    return selected_index;
  }

  // Returns false if no reply has a key, and some slot is in none of them.
  bool select_key(std::span<const ShardReply> replies, ReplyWriter& reply) {
    std::vector<ShardSize> candidates;
    std::vector<std::string_view> keys;
    proxy_.shard_sizes.clear();
    // The refresh takes at most about a request per millisecond.
    proxy_.shard_sizes_expiry = proxy_.now + std::max<Duration>(100ms, std::ssize(replies) * 1ms);
    for (const ShardReply& shard_reply : replies) {
      const std::vector<std::string_view> parts = split_array_reply(shard_reply.bytes.get_view());
      if (parts.size() != 3) {
        continue;
      }
      if (const Result<SlotSet> slots = parse_slot_set(get_bulk_text(parts[2]))) {
        covered_slots_.insert_set(*slots);
      }
      if (get_reply_integer(parts[1]) == 0) {
        continue;
      }
      proxy_.shard_sizes.push_back(
          {shard_reply.slot, static_cast<uint64_t>(get_reply_integer(parts[1]))});
      if (is_key(parts[0])) {
        candidates.push_back(proxy_.shard_sizes.back());
        keys.push_back(parts[0]);
      }
    }
    SlotSet missing_slots = proxy_.routes.list_assigned_slots();
    missing_slots.erase_set(covered_slots_);
    if (keys.empty() && !missing_slots.is_empty()) {
      return false;
    }
    keys.empty() ? reply.write_null() : reply.write_encoded(keys[draw_index(candidates)]);
    return true;
  }

  std::string command_;
  ProxyServices& proxy_;
  bool has_asked_all_ = false;
  SlotSet covered_slots_;
};

// WAIT and WAITAOF. The reply is the smallest one, whose counts have one digit.
class BroadcastOperation final : public ClusterOperation {
 public:
  BroadcastOperation(const Request& request, const RequestPipeline& pipeline)
      : command_(encode_command(request.arguments)), pipeline_(pipeline) {}

  std::optional<Round> plan_round(std::vector<ShardReply> replies, ReplyWriter& reply) override {
    if (replies.empty()) {
      std::vector<Slot> slots = pipeline_.list_written_shards();
      slots.resize(std::max<size_t>(slots.size(), 1));
      return Round{{command_}, std::move(slots)};
    }
    const auto get_bytes = [](const ShardReply& element) { return element.bytes.get_view(); };
    reply.write_encoded(get_bytes(*std::ranges::min_element(replies, {}, get_bytes)));
    return std::nullopt;
  }

 private:
  std::string command_;
  const RequestPipeline& pipeline_;
};

// PUBSUB SHARDCHANNELS and SHARDNUMSUB. Each primary counts the subscribers of all proxies, but
// only the owner of a shard channel is sure to count those on its members.
class ShardChannelOperation final : public ClusterOperation {
 public:
  ShardChannelOperation(const Request& request, const RoutingTable& routes)
      : lists_channels_(request.command->name == "pubsub|shardchannels"),
        command_(encode_command(request.arguments)),
        routes_(routes) {
    for (const std::string_view name : request.arguments.subspan(2)) {
      slots_.insert_slot(compute_slot(name));
    }
  }

  bool has_large_replies() const override { return lists_channels_; }

  std::optional<Round> plan_round(std::vector<ShardReply> replies, ReplyWriter& reply) override {
    if (replies.empty()) {
      std::vector<Slot> slots =
          routes_.select_slot_per_owner(lists_channels_ ? SlotSet{{kAllSlots}} : slots_);
      slots.resize(std::max<size_t>(slots.size(), 1));
      return Round{{command_}, std::move(slots)};
    }
    std::vector<std::string_view> elements;
    for (const ShardReply& shard_reply : replies) {
      const std::vector<std::string_view> parts = split_array_reply(shard_reply.bytes.get_view());
      if (lists_channels_ || elements.empty()) {
        elements.insert(elements.end(), parts.begin(), parts.end());
        continue;
      }
      for (size_t index = 1; index < std::min(parts.size(), elements.size()); index += 2) {
        elements[index] = std::ranges::max(elements[index], parts[index], {}, get_reply_integer);
      }
    }
    if (lists_channels_) {
      std::ranges::sort(elements);
      elements.erase(std::ranges::unique(elements).begin(), elements.end());
    }
    write_elements(elements, reply);
    return std::nullopt;
  }

 private:
  bool lists_channels_;
  std::string command_;
  const RoutingTable& routes_;
  SlotSet slots_;
};

}  // namespace

bool has_valid_flush_options(Arguments arguments, size_t option_index) {
  return arguments.size() == option_index ||
         (arguments.size() == option_index + 1 &&
          (equals_ignoring_case(arguments[option_index], "async") ||
           equals_ignoring_case(arguments[option_index], "sync")));
}

bool is_cluster_operation(const CommandSpec& command) {
  constexpr auto kNames = std::to_array<std::string_view>(
      {"dbsize", "flushall", "flushdb", "keys", "pubsub|shardchannels", "pubsub|shardnumsub",
       "randomkey", "scan", "wait", "waitaof"});
  return std::ranges::count(kNames, command.name) > 0;
}

std::unique_ptr<ClusterOperation> create_cluster_operation(const Request& request,
                                                           ProxyServices& proxy,
                                                           const RequestPipeline& pipeline) {
  const std::string_view name = request.command->name;
  if (name == "scan") {
    return std::make_unique<ScanOperation>(request);
  }
  if (request.command->is_write()) {
    return std::make_unique<FlushOperation>(request, proxy, pipeline);
  }
  if (request.command->flags.is_pubsub) {
    return std::make_unique<ShardChannelOperation>(request, proxy.routes);
  }
  if (name == "randomkey") {
    return std::make_unique<RandomKeyOperation>(request, proxy);
  }
  if (name.starts_with("wait")) {
    return std::make_unique<BroadcastOperation>(request, pipeline);
  }
  return std::make_unique<WholeKeyspaceOperation>(request, proxy, pipeline);
}

}  // namespace slotkv
