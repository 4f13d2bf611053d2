#include "proxy/cross_shard/transaction_plan.h"

#include <boost/pending/disjoint_sets.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "protocol/reply_writer.h"
#include "proxy/resp_text.h"
#include "transaction/part_protocol.h"

namespace slotkv {
namespace {

constexpr size_t kTypicalPartBytes = 256;

bool has_several_shards(std::span<const ShardIndex> key_shards) {
  return std::ranges::adjacent_find(key_shards, std::not_equal_to()) != key_shards.end();
}

bool may_set_relative_deadline(const Request& request) {
  const CommandSpec& command = *request.command;
  if (!command.is_write()) {
    return command.is_script() && command.may_change_state();
  }
  const std::string_view name = command.name;
  if (name == "setex" || name == "psetex" || name.ends_with("expire") ||
      name.starts_with("restore")) {
    return true;
  }
  return (name == "set" || name.ends_with("etex")) &&
         std::ranges::any_of(request.arguments.subspan(2), [](std::string_view argument) {
           return equals_ignoring_case(argument, "ex") || equals_ignoring_case(argument, "px");
         });
}

size_t get_first_key_index(const RequestList& requests, const Request& request) {
  return request.keys.data() - requests.get_all_keys().data();
}

std::string_view take_reply(std::string_view& replies) {
  const std::string_view reply = replies.substr(0, ReplyScanner().scan_reply(replies));
  replies.remove_prefix(reply.size());
  return reply;
}

std::string_view remove_aggregate_header(std::string_view reply) {
  return reply.substr(reply.find('\n') + 1);
}

bool has_repeated_key(const Request& request) {
  std::vector<std::string_view> names;
  std::ranges::transform(request.keys, std::back_inserter(names), &SlotKey::get_name);
  std::ranges::sort(names);
  return std::ranges::adjacent_find(names) != names.end();
}

// The reply of a piece is null, or lists those of its streams that have entries, in their order: as
// an array of pairs or as a map. `names` and `name_parts` describe all streams of the command.
void merge_stream_replies(std::span<const uint16_t> piece_parts, std::span<const std::string> names,
                          std::span<const uint16_t> name_parts,
                          std::span<std::string_view> part_replies, ByteBuffer& output) {
  std::vector<std::string_view> part_elements(part_replies.size());
  std::string_view null_reply;
  char aggregate_type = '*';
  for (const uint16_t part_index : piece_parts) {
    const std::string_view reply = take_reply(part_replies[part_index]);
    part_elements[part_index] = remove_aggregate_header(reply);
    if (part_elements[part_index].empty()) {
      null_reply = reply;
    } else {
      aggregate_type = reply.front();
    }
  }
  std::vector<std::string_view> streams;
  for (size_t index = 0; index < names.size(); ++index) {
    std::string_view& elements = part_elements[name_parts[index]];
    if (elements.empty()) {
      continue;
    }
    std::string_view rest = aggregate_type == '*' ? remove_aggregate_header(elements) : elements;
    if (get_bulk_text(take_reply(rest)) == names[index]) {
      take_reply(rest);
      streams.push_back(elements.substr(0, elements.size() - rest.size()));
      elements = rest;
    }
  }
  if (streams.empty()) {
    return output.append(null_reply);
  }
  output.append(format_text("{}{}\r\n", aggregate_type, streams.size()));
  for (const std::string_view stream : streams) {
    output.append(stream);
  }
}

}  // namespace

TransactionPlan::TransactionPlan(const RequestList& requests,
                                 std::span<const KeyPlacement> placements, ShardIndex decider) {
  add_part(decider);
  boost::container::small_vector<ShardIndex, 32> key_shards;
  for (const KeyPlacement& placement : placements) {
    key_shards.push_back(placement.shard_index);
    has_exports_ |= placement.runs_on_decider && placement.shard_index != decider;
  }
  const auto get_shards = [&](const Request& request) {
    return std::span(key_shards.data() + get_first_key_index(requests, request),
                     request.keys.size());
  };
  for (size_t index = 0; index < requests.size() && !has_exports_; ++index) {
    const Request request = requests.get_request(index);
    has_exports_ =
        has_several_shards(get_shards(request)) && select_split_kind(request) == SplitKind::kWhole;
  }
  if (has_exports_) {
    export_connected_keys(requests, placements, {key_shards.data(), key_shards.size()});
  }
  for (size_t index = 0; index < requests.size(); ++index) {
    const Request request = requests.get_request(index);
    add_command(request, get_shards(request));
  }
}

TransactionPlan::SplitKind TransactionPlan::select_split_kind(const Request& request) {
  const std::string_view name = request.command->name;
  if (name == "mget") {
    return SplitKind::kValues;
  }
  if (name == "del" || name == "unlink" || name == "exists" || name == "touch") {
    return SplitKind::kCount;
  }
  if (name == "mset" && request.arguments.size() % 2 == 1) {
    return SplitKind::kPairs;
  }
  // A reply does not show to which occurrence of a repeated stream its entries belong.
  return request.command->keys.follows_streams_option && !has_repeated_key(request)
             ? SplitKind::kStreams
             : SplitKind::kWhole;
}

size_t TransactionPlan::add_part(ShardIndex shard_index) {
  const size_t index = std::ranges::find(parts_, shard_index, &Part::shard_index) - parts_.begin();
  if (index == parts_.size()) {
    parts_.push_back({.shard_index = shard_index});
    parts_.back().commands.prepare_append(kTypicalPartBytes);
  }
  return index;
}

// The kWhole commands join their keys into components. A component runs on the decider if it spans
// shards, or if the placement of one of its keys says so.
void TransactionPlan::export_connected_keys(const RequestList& requests,
                                            std::span<const KeyPlacement> placements,
                                            std::span<ShardIndex> key_shards) {
  const std::span<const SlotKey> keys = requests.get_all_keys();
  boost::disjoint_sets_with_storage<> components(keys.size());
  boost::unordered_flat_map<SlotKey, size_t, SlotKeyHash, SlotKeyEqual> first_indexes;
  std::vector<bool> may_write(keys.size());  // By the first index of a key.
  size_t key_count = 0;
  for (size_t command_index = 0; command_index < requests.size(); ++command_index) {
    const Request request = requests.get_request(command_index);
    const bool connects_keys = select_split_kind(request) == SplitKind::kWhole;
    for (const SlotKey& key : request.keys) {
      const size_t first_index = first_indexes.try_emplace(key, key_count).first->second;
      may_write[first_index] = may_write[first_index] || request.command->may_change_state();
      components.union_set(key_count, first_index);
      if (connects_keys) {
        components.union_set(key_count, get_first_key_index(requests, request));
      }
      ++key_count;
    }
  }
  std::vector<bool> runs_on_decider(key_count);  // By the representative of a component.
  for (size_t index = 0; index < key_count; ++index) {
    if (const size_t representative = components.find_set(index);
        placements[index].runs_on_decider || key_shards[index] != key_shards[representative]) {
      runs_on_decider[representative] = true;
    }
  }
  const ShardIndex decider = parts_[kDeciderIndex].shard_index;
  for (size_t index = 0; index < key_count; ++index) {
    if (key_shards[index] == decider || !runs_on_decider[components.find_set(index)]) {
      continue;
    }
    const ShardIndex owner = std::exchange(key_shards[index], decider);
    if (first_indexes.at(keys[index]) == index) {
      parts_[add_part(owner)].exported_keys.push_back(
          {std::string(keys[index].get_name()), may_write[index]});
    }
  }
}

void TransactionPlan::add_command(const Request& request, std::span<const ShardIndex> key_shards) {
  const SplitKind split_kind =
      has_several_shards(key_shards) ? select_split_kind(request) : SplitKind::kWhole;
  if (split_kind == SplitKind::kWhole) {
    const size_t part_index = key_shards.empty() ? kDeciderIndex : add_part(key_shards.front());
    add_piece(part_index, request.arguments);
    parts_[part_index].may_set_relative_deadline |= may_set_relative_deadline(request);
  } else {
    add_key_groups(request, key_shards, split_kind);
  }
  commands_.push_back({request.command, split_kind, static_cast<uint32_t>(piece_parts_.size()),
                       static_cast<uint32_t>(value_parts_.size())});
}

// Adds one piece for each shard, with the keys of that shard in their order.
void TransactionPlan::add_key_groups(const Request& request, std::span<const ShardIndex> key_shards,
                                     SplitKind split_kind) {
  std::vector<std::pair<uint16_t, uint32_t>> parts_and_keys;
  parts_and_keys.reserve(key_shards.size());
  for (const ShardIndex shard_index : key_shards) {
    parts_and_keys.emplace_back(add_part(shard_index), parts_and_keys.size());
    if (split_kind == SplitKind::kValues || split_kind == SplitKind::kStreams) {
      value_parts_.push_back(parts_and_keys.back().first);
    }
  }
  std::ranges::sort(parts_and_keys);
  if (split_kind == SplitKind::kStreams) {
    return add_stream_reads(request, parts_and_keys);
  }
  const size_t step = request.command->keys.step;
  boost::container::small_vector<std::string_view, 16> arguments{request.arguments.front()};
  for (size_t index = 0; index < parts_and_keys.size(); ++index) {
    const auto [part_index, key_index] = parts_and_keys[index];
    std::ranges::copy(request.arguments.subspan(1 + key_index * step, step),
                      std::back_inserter(arguments));
    if (index + 1 == parts_and_keys.size() || parts_and_keys[index + 1].first != part_index) {
      add_piece(part_index, {arguments.data(), arguments.size()});
      arguments.resize(1);
    }
  }
}

// XREAD and XREADGROUP end with their keys and as many IDs.
void TransactionPlan::add_stream_reads(
    const Request& request, std::span<const std::pair<uint16_t, uint32_t>> parts_and_keys) {
  const size_t key_count = parts_and_keys.size();
  const Arguments options = request.arguments.first(request.arguments.size() - 2 * key_count);
  const Arguments keys = request.arguments.subspan(options.size(), key_count);
  stream_names_.insert(stream_names_.end(), keys.begin(), keys.end());
  std::vector<std::string_view> arguments(options.begin(), options.end());
  std::vector<std::string_view> ids;
  for (size_t index = 0; index < key_count; ++index) {
    const auto [part_index, key_index] = parts_and_keys[index];
    arguments.push_back(keys[key_index]);
    ids.push_back(request.arguments.last(key_count)[key_index]);
    if (index + 1 == key_count || parts_and_keys[index + 1].first != part_index) {
      arguments.insert(arguments.end(), ids.begin(), ids.end());
      add_piece(part_index, arguments);
      arguments.resize(options.size());
      ids.clear();
    }
  }
}

void TransactionPlan::add_piece(size_t part_index, Arguments arguments) {
  Part& part = parts_[part_index];
  append_part_command(part.commands, arguments);
  ++part.command_count;
  piece_parts_.push_back(part_index);
}

size_t TransactionPlan::find_command_index(size_t part_index, size_t part_command_index) const {
  size_t piece_index = 0;
  while (piece_index < piece_parts_.size() &&
         (piece_parts_[piece_index] != part_index || part_command_index-- > 0)) {
    ++piece_index;
  }
  return std::ranges::upper_bound(commands_, piece_index, {}, &Command::piece_end) -
         commands_.begin();
}

bool TransactionPlan::has_all_commands_through(size_t part_index, size_t command_index) const {
  return std::ranges::all_of(get_piece_parts().first(commands_[command_index].piece_end),
                             [&](size_t index) { return index == part_index; });
}

void TransactionPlan::merge_replies(std::span<std::string_view> part_replies,
                                    ByteBuffer& output) const {
  ReplyWriter writer(output, RespVersion::kResp2);
  Command previous;
  std::span<const std::string> stream_names = stream_names_;
  for (const Command& command : commands_) {
    const std::span pieces = get_piece_parts().first(command.piece_end).subspan(previous.piece_end);
    if (command.split_kind == SplitKind::kValues) {
      for (const uint16_t part_index : pieces) {
        part_replies[part_index] = remove_aggregate_header(part_replies[part_index]);
      }
      writer.write_array_header(command.value_end - previous.value_end);
      for (size_t index = previous.value_end; index < command.value_end; ++index) {
        output.append(take_reply(part_replies[value_parts_[index]]));
      }
    } else if (command.split_kind == SplitKind::kStreams) {
      const size_t stream_count = command.value_end - previous.value_end;
      merge_stream_replies(pieces, stream_names.first(stream_count),
                           std::span(value_parts_).subspan(previous.value_end, stream_count),
                           part_replies, output);
      stream_names = stream_names.subspan(stream_count);
    } else if (command.split_kind == SplitKind::kCount) {
      int64_t count = 0;
      for (const uint16_t part_index : pieces) {
        count += get_reply_integer(take_reply(part_replies[part_index]));
      }
      writer.write_integer(count);
    } else {  // The pieces of kPairs have equal replies.
      std::string_view reply;
      for (const uint16_t part_index : pieces) {
        reply = take_reply(part_replies[part_index]);
      }
      output.append(reply);
    }
    previous = command;
  }
}

}  // namespace slotkv
