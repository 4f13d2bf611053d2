#include "proxy/cluster_operation.h"

#include <algorithm>

#include "commands/data/scan_cursor.h"
#include "commands/data/scan_options.h"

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

// DBSIZE, KEYS and FLUSHALL. A slot that moves meanwhile can be in two replies or in none. The
// shards involved are then asked again, until the replies cover each slot once.
class WholeKeyspaceOperation final : public ClusterOperation {
 public:
  WholeKeyspaceOperation(const Request& request, const RoutingTable& routes)
      : spec_(*request.command), command_(encode_command(request.arguments)), routes_(routes) {}

  std::optional<Round> plan_round(std::vector<ShardReply> replies, ReplyWriter& reply) override {
    for (ShardReply& shard_reply : replies) {
      results_.insert_or_assign(shard_reply.shard->id, CoveredReply(std::move(shard_reply.bytes)));
    }
    if (!spec_.is_write()) {
      discard_overlapping_results();
      covered_slots_ = {};
    }
    for (const auto& [id, result] : results_) {
      covered_slots_.insert_set(result.slots);
    }
    SlotSet missing_slots = routes_.list_assigned_slots();
    missing_slots.erase_set(covered_slots_);
    if (!missing_slots.is_empty()) {
      return make_covered_round(command_, routes_.select_slot_per_owner(missing_slots),
                                /*is_repetition=*/!replies.empty());
    }
    write_result(reply);
    return std::nullopt;
  }

 private:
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

  void write_result(ReplyWriter& reply) const {
    int64_t key_count = 0;
    std::vector<std::string_view> keys;
    for (const auto& [id, covered] : results_) {
      key_count += get_reply_integer(covered.result);
      std::ranges::copy(split_array_reply(covered.result), std::back_inserter(keys));
    }
    spec_.is_write()         ? reply.write_ok()
    : spec_.name == "dbsize" ? reply.write_integer(key_count)
                             : write_elements(keys, reply);
  }

  const CommandSpec& spec_;
  std::string command_;
  const RoutingTable& routes_;
  std::map<ShardId, CoveredReply> results_;
  SlotSet covered_slots_;
};

// A node's cursor advances in the order of the slots, and skips those of other shards. So a step is
// cut off at the first such slot, where the next step continues.
class ScanOperation final : public ClusterOperation {
 public:
  explicit ScanOperation(const Request& request) : command_(encode_command(request.arguments)) {
    if (const Result<uint64_t> cursor = parse_scan_cursor(request.arguments[1])) {
      slot_ = get_cursor_slot(*cursor);
    }
  }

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
};

// Draws a shard with a probability proportional to its recent size. If the sizes are outdated or
// that shard has no such key, it asks all shards for both.
class RandomKeyOperation final : public ClusterOperation {
 public:
  RandomKeyOperation(const Request& request, ProxyServices& proxy)
      : command_(encode_command(request.arguments)), proxy_(proxy) {}

  std::optional<Round> plan_round(std::vector<ShardReply> replies, ReplyWriter& reply) override {
    if (has_asked_all_) {
      select_key(replies, reply);
      return std::nullopt;
    }
    if (!replies.empty() && is_key(replies.front().bytes.get_view())) {
      reply.write_encoded(replies.front().bytes.get_view());
      return std::nullopt;
    }
    if (replies.empty() && proxy_.now < proxy_.shard_sizes_expiry && !proxy_.shard_sizes.empty()) {
      return Round{{command_}, {proxy_.shard_sizes[draw_index(proxy_.shard_sizes)].slot}};
    }
    has_asked_all_ = true;
    return Round{{command_, encode_command({"DBSIZE"})},
                 proxy_.routes.select_slot_per_owner({{kAllSlots}})};
  }

 private:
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

  void select_key(std::span<const ShardReply> replies, ReplyWriter& reply) {
    std::vector<ShardSize> candidates;
    std::vector<std::string_view> keys;
    proxy_.shard_sizes.clear();
    // The refresh takes at most about a request per millisecond.
    proxy_.shard_sizes_expiry = proxy_.now + std::max<Duration>(100ms, std::ssize(replies) * 1ms);
    for (const ShardReply& shard_reply : replies) {
      const std::vector<std::string_view> parts = split_array_reply(shard_reply.bytes.get_view());
      if (parts.size() != 2 || get_reply_integer(parts[1]) == 0) {
        continue;
      }
      proxy_.shard_sizes.push_back(
          {shard_reply.slot, static_cast<uint64_t>(get_reply_integer(parts[1]))});
      if (is_key(parts[0])) {
        candidates.push_back(proxy_.shard_sizes.back());
        keys.push_back(parts[0]);
      }
    }
    keys.empty() ? reply.write_null() : reply.write_encoded(keys[draw_index(candidates)]);
  }

  std::string command_;
  ProxyServices& proxy_;
  bool has_asked_all_ = false;
};

// SCRIPT FLUSH, WAIT and WAITAOF. The reply is the smallest one, whose counts have one digit.
class BroadcastOperation final : public ClusterOperation {
 public:
  BroadcastOperation(const Request& request, std::function<std::vector<Slot>()> list_slots)
      : command_(encode_command(request.arguments)), list_slots_(std::move(list_slots)) {}

  std::optional<Round> plan_round(std::vector<ShardReply> replies, ReplyWriter& reply) override {
    if (replies.empty()) {
      std::vector<Slot> slots = list_slots_();
      slots.resize(std::max<size_t>(slots.size(), 1));
      return Round{{command_}, std::move(slots)};
    }
    const auto get_bytes = [](const ShardReply& element) { return element.bytes.get_view(); };
    reply.write_encoded(get_bytes(*std::ranges::min_element(replies, {}, get_bytes)));
    return std::nullopt;
  }

 private:
  std::string command_;
  std::function<std::vector<Slot>()> list_slots_;
};

}  // namespace

bool is_cluster_operation(const CommandSpec& command) {
  constexpr auto kNames =
      std::to_array<std::string_view>({"dbsize", "flushall", "flushdb", "keys", "randomkey", "scan",
                                       "script|flush", "wait", "waitaof"});
  return std::ranges::count(kNames, command.name) > 0;
}

std::unique_ptr<ClusterOperation> create_cluster_operation(const Request& request,
                                                           ProxyServices& proxy,
                                                           const RequestPipeline& pipeline) {
  const std::string_view name = request.command->name;
  if (name == "scan") {
    return std::make_unique<ScanOperation>(request);
  }
  if (name == "randomkey") {
    return std::make_unique<RandomKeyOperation>(request, proxy);
  }
  if (name.starts_with("wait")) {
    return std::make_unique<BroadcastOperation>(
        request, [&pipeline] { return pipeline.list_written_shards(); });
  }
  if (name == "script|flush") {
    proxy.scripts.flush_scripts();
    return std::make_unique<BroadcastOperation>(
        request, [&proxy] { return proxy.routes.select_slot_per_owner({{kAllSlots}}); });
  }
  return std::make_unique<WholeKeyspaceOperation>(request, proxy.routes);
}

}  // namespace slotkv
