#include "client/slot_map.h"

#include <map>

namespace slotkv::client {
namespace {

bool is_integer_between(const Reply& reply, int64_t minimum, int64_t maximum) {
  return reply.type == ReplyType::kInteger && reply.integer >= minimum && reply.integer <= maximum;
}

// Parses [host, port, id, ...].
std::optional<MappedNode> parse_node(const Reply& reply, std::string_view default_host) {
  const std::vector<Reply>& fields = reply.elements;
  if (fields.size() < 3 || !is_integer_between(fields[1], 1, UINT16_MAX)) {
    return std::nullopt;
  }
  const std::string_view host = fields[0].text.empty() ? default_host : fields[0].text;
  return MappedNode{{std::string(host), static_cast<uint16_t>(fields[1].integer)}, fields[2].text};
}

// Parses [first, last, primary, replica...].
std::optional<MappedShard> parse_range(const Reply& reply, std::string_view default_host) {
  const std::vector<Reply>& fields = reply.elements;
  if (fields.size() < 3 || !is_integer_between(fields[0], 0, kSlotCount - 1) ||
      !is_integer_between(fields[1], fields[0].integer, kSlotCount - 1)) {
    return std::nullopt;
  }
  MappedShard shard;
  shard.slots.insert_range({make_slot(fields[0].integer), make_slot(fields[1].integer)});
  for (size_t index = 2; index < fields.size(); ++index) {
    std::optional<MappedNode> node = parse_node(fields[index], default_host);
    if (!node) {
      return std::nullopt;
    }
    (index == 2 ? shard.primary : shard.replicas.emplace_back()) = *std::move(node);
  }
  return shard;
}

}  // namespace

std::vector<MappedNode> MappedShard::list_members() const {
  std::vector<MappedNode> members = {primary};
  members.insert(members.end(), replicas.begin(), replicas.end());
  return members;
}

Result<SlotMap> SlotMap::parse_reply(const Reply& reply, std::string_view default_host) {
  if (reply.type != ReplyType::kArray) {
    return Error{"the CLUSTER SLOTS reply is not an array"};
  }
  SlotMap map;
  std::map<Endpoint, size_t> indexes_by_primary;
  for (const Reply& element : reply.elements) {
    std::optional<MappedShard> shard = parse_range(element, default_host);
    if (!shard) {
      return Error{"the CLUSTER SLOTS reply has a malformed slot range"};
    }
    const SlotRange range = shard->slots.ranges.front();
    const auto [entry, is_new] =
        indexes_by_primary.try_emplace(shard->primary.endpoint, map.shards_.size());
    if (is_new) {
      map.shards_.push_back(*std::move(shard));
    } else {
      map.shards_[entry->second].slots.insert_range(range);
    }
    for (size_t slot = range.first.value; slot <= range.last.value; ++slot) {
      if (map.shard_indexes_[slot] != kNoShard) {
        return make_error("the CLUSTER SLOTS reply lists slot {} twice", slot);
      }
      map.shard_indexes_[slot] = entry->second;
    }
  }
  return map;
}

Result<SlotMap> fetch_slot_map(Connection& connection) {
  const Result<Reply> reply = connection.run_checked_command({"CLUSTER", "SLOTS"});
  SLOTKV_RETURN_IF_ERROR(reply);
  return SlotMap::parse_reply(*reply, connection.get_endpoint().host);
}

std::optional<Redirect> parse_redirect(std::string_view error_text) {
  const std::string_view code = get_error_code(error_text);
  const size_t slot_start = code.size() + 1;
  const size_t slot_end = error_text.find(' ', slot_start);
  if ((code != "MOVED" && code != "ASK") || slot_end == std::string_view::npos) {
    return std::nullopt;
  }
  const std::optional<Slot> slot = parse_slot(error_text.substr(slot_start, slot_end - slot_start));
  Result<Endpoint> endpoint = parse_endpoint(error_text.substr(slot_end + 1));
  if (!slot || !endpoint) {
    return std::nullopt;
  }
  const Redirect::Kind kind = code == "MOVED" ? Redirect::Kind::kMoved : Redirect::Kind::kAsk;
  return Redirect{kind, *slot, *std::move(endpoint)};
}

}  // namespace slotkv::client
