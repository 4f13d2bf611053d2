#include "commands/data/stream_support.h"

namespace slotkv {
namespace {

// Like strtoull, which Valkey uses, this accepts leading spaces, a plus sign and leading zeros.
std::optional<uint64_t> parse_id_part(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(' '), text.size()));
  text.remove_prefix(text.starts_with('+') ? 1 : 0);
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  return error == std::errc() && end == text.end() ? std::optional(value) : std::nullopt;
}

Result<StreamId> parse_range_bound(std::string_view text, bool is_start) {
  const uint64_t default_sequence = is_start ? 0 : UINT64_MAX;
  if (text == "-" || text == "+") {
    return text == "-" ? StreamId{} : kMaxStreamId;
  }
  if (!text.starts_with('(')) {
    return parse_stream_id(text, default_sequence);
  }
  SLOTKV_ASSIGN_OR_RETURN(const StreamId id, parse_stream_id(text.substr(1), default_sequence));
  if (id == (is_start ? kMaxStreamId : StreamId{})) {
    return make_error("ERR invalid {} ID for the interval", is_start ? "start" : "end");
  }
  return is_start ? id.get_next() : id.get_previous();
}

}  // namespace

Result<StreamId> parse_stream_id(std::string_view text, uint64_t default_sequence) {
  const size_t separator = text.find('-');
  const std::optional<uint64_t> milliseconds = parse_id_part(text.substr(0, separator));
  const std::optional<uint64_t> sequence = separator == std::string_view::npos
                                               ? default_sequence
                                               : parse_id_part(text.substr(separator + 1));
  if (!milliseconds || !sequence) {
    return make_error(kInvalidStreamIdError);
  }
  return StreamId{*milliseconds, *sequence};
}

Status parse_stream_ids(Arguments arguments, StreamIdList& ids) {
  for (const std::string_view text : arguments) {
    SLOTKV_ASSIGN_OR_RETURN(ids.emplace_back(), parse_stream_id(text));
  }
  return {};
}

Result<StreamId> parse_range_start(std::string_view text) {
  return parse_range_bound(text, /*is_start=*/true);
}

Result<StreamId> parse_range_end(std::string_view text) {
  return parse_range_bound(text, /*is_start=*/false);
}

Result<size_t> parse_entry_count(std::string_view text) {
  SLOTKV_ASSIGN_OR_RETURN(const int64_t count, parse_integer(text));
  return static_cast<size_t>(std::max<int64_t>(count, 0));
}

Status check_stream_name(std::string_view name) {
  if (name.size() > kMaxStreamNameBytes) {
    return make_error("ERR the name of a group or consumer exceeds the maximum size of {} bytes",
                      kMaxStreamNameBytes);
  }
  return {};
}

Result<StreamGroup> find_stream_group(const Entry* entry, const SlotKey& key, std::string_view name,
                                      std::string_view context_text) {
  if (const auto group = entry != nullptr ? StreamView(*entry).find_group(name) : std::nullopt) {
    return *group;
  }
  return make_error("NOGROUP No such key '{}' or consumer group '{}'{}",
                    sanitize_text(key.get_name()), sanitize_text(name), context_text);
}

Error make_missing_group_error(Arguments arguments) {
  return make_error("NOGROUP No such consumer group '{}' for key name '{}'",
                    sanitize_text(arguments[3]), sanitize_text(arguments[2]));
}

Error make_subcommand_syntax_error(Arguments arguments) {
  return make_error("ERR unknown subcommand or wrong number of arguments for '{}'. Try {} HELP.",
                    arguments[1], to_upper_case(arguments[0]));
}

StreamConsumer find_or_create_consumer(KeyWriter& writer, const SlotKey& key, StreamEditor& stream,
                                       const StreamGroup& group, std::string_view name,
                                       int64_t now_ms) {
  if (std::optional<StreamConsumer> consumer = stream.find_consumer(group, name)) [[likely]] {
    consumer->seen_time_ms = now_ms;
    return *consumer;
  }
  const StreamConsumer consumer = stream.create_consumer(group, name, {.seen_time_ms = now_ms});
  writer.record_event(KeyEvent::kXgroupCreateconsumer, key);
  return consumer;
}

void write_stream_entry(const StreamEntry& entry, ReplyWriter& reply) {
  reply.write_array_header(2);
  write_stream_id(entry.id, reply);
  reply.write_array_header(2 * entry.count_fields());
  entry.visit_fields([&reply](std::string_view name, std::string_view value) {
    reply.write_bulk_string(name);
    reply.write_bulk_string(value);
  });
}

void write_stream_entries(const StreamView& stream, IndexRange range, VisitOrder order,
                          ReplyWriter& reply) {
  reply.write_array_header(range.count);
  stream.visit_entries(range.first, range.count, order, [&reply](const StreamEntry& entry) {
    write_stream_entry(entry, reply);
    return !reply.has_overflowed();
  });
}

}  // namespace slotkv
