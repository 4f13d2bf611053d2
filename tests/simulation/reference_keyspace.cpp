#include "simulation/reference_keyspace.h"

#include "commands/command_context.h"

namespace slotkv::simulation {

const CommandSpec& get_command_spec(const Command& command) {
  const std::vector<std::string_view> arguments(command.begin(), command.end());
  const CommandSpec* spec = find_requested_command(arguments);
  SLOTKV_CHECK(spec != nullptr);
  return *spec;
}

ReferenceKeyspace::ReferenceKeyspace(std::span<const Slot> slots) {
  for (const Slot slot : slots) {
    keyspace_.set_slot_status(slot, {SlotState::kStable, SlotEpoch{1}, ShardId{1}});
  }
}

Reply ReferenceKeyspace::run_command(const Command& command, UnixTime now) {
  const std::vector<std::string_view> arguments(command.begin(), command.end());
  std::vector<SlotKey> keys;
  const CommandSpec* spec = resolve_command(arguments, keyspace_.get_hasher(), keys);
  SLOTKV_CHECK(spec != nullptr);
  ByteBuffer output;
  ReplyWriter reply(output, RespVersion::kResp2);
  KeyWriter writer(keyspace_, now);
  if (const auto* handler = std::get_if<ReadHandler>(&spec->handler)) {
    ReadContext context{{arguments, keys, now, random_}, writer};
    (*handler)(context, reply);
  } else {
    WriteContext context{{arguments, keys, now, random_}, writer};
    std::get<WriteHandler>(spec->handler)(context, reply);
    keyspace_.seal_batch();
    keyspace_.confirm_oldest_batch();
  }
  client::ReplyParser parser;
  SLOTKV_CHECK(parser.parse_reply(output.get_view()) == client::ReplyParseStatus::kComplete);
  return client::copy_reply(parser.get_reply());
}

UnixTime ReferenceKeyspace::find_next_deadline(std::string_view key, UnixTime now) const {
  const Entry* entry = KeyReader(keyspace_, now).find_key(keyspace_.get_hasher().make_key(key));
  return entry == nullptr ? kNoDeadline : entry->get_next_deadline(now);
}

}  // namespace slotkv::simulation
