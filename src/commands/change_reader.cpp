#include "commands/change_reader.h"

namespace slotkv {
namespace {

std::set<size_t> list_flush_offsets(std::string_view payload) {
  std::set<size_t> offsets;
  if (payload.find(kFlushRecordName) != std::string_view::npos) {
    visit_effects(payload, [&](const Effect& effect) {
      if (const std::optional<FlushRecord> flush = decode_flush_record(effect)) {
        offsets.insert(flush->unit_offset);
      }
    });
  }
  return offsets;
}

}  // namespace

Status ChangeReader::check_history(const ChangeHistory& history) const {
  if (position_.index > history.get_last_index() || history.can_continue_after(position_)) {
    return {};
  }
  return make_error(
      "it was read too slowly for the write rate: the entries after index={} exceed "
      "repl-backlog-size",
      position_.index.value);
}

void ChangeReader::read_changes(const ChangeHistory& history, const Clocks& now,
                                size_t target_bytes, ByteBuffer& output) {
  while (!is_caught_up(history) && output.size() < target_bytes) {
    const auto& [entry, known_commit_time] = history.get_change(position_.index + 1);
    const UnixTime time = entry.get_header().shard_time;
    const MonotonicTime commit_time =
        known_commit_time.value_or(now.monotonic_time - (now.shard_time - time));
    if (entry.get_header().type == LogEntryType::kEffects &&
        !read_payload(entry.get_payload(), {time, MarkDetails{commit_time}}, target_bytes,
                      output)) {
      return;
    }
    position_ = entry.get_position();
    // Entries without changes displace others from the history, so the position must pass them.
    if (has_unmarked_effects_ || (with_details_ && is_caught_up(history))) {
      append_mark(time, {commit_time, position_}, output);
    }
  }
}

bool ChangeReader::read_payload(std::string_view payload, const StreamMark& inner_mark,
                                size_t target_bytes, ByteBuffer& output) {
  if (payload_offset_ == 0) {
    flush_offsets_ = list_flush_offsets(payload);
  }
  Effect effect;
  for (ByteReader reader(payload.substr(payload_offset_)); !reader.is_at_end();) {
    if (output.size() >= target_bytes) {
      return false;
    }
    if (has_unmarked_effects_ && flush_offsets_.contains(payload_offset_)) {
      append_mark(inner_mark.time, *inner_mark.details, output);
    }
    SLOTKV_CHECK(decode_effect(reader, effect));
    const size_t end_offset = payload.size() - reader.get_remaining().size();
    if (!effect.is_notification() && effect.kind != EffectKind::kReplies) {
      output.append(payload.substr(payload_offset_, end_offset - payload_offset_));
      has_unmarked_effects_ = true;
    }
    payload_offset_ = end_offset;
  }
  payload_offset_ = 0;
  return true;
}

void ChangeReader::append_mark(UnixTime time, const MarkDetails& details, ByteBuffer& output) {
  append_stream_mark({time, with_details_ ? std::optional(details) : std::nullopt}, output);
  has_unmarked_effects_ = false;
}

}  // namespace slotkv
