#include "unit/commands/data_command_fixture.h"

#include "protocol/request_parser.h"

namespace slotkv {
namespace {

std::string consume_reply(std::string_view& encoded) {
  const char type = encoded.at(0);
  std::string line(encoded.substr(1, encoded.find("\r\n") - 1));
  encoded = encoded.substr(line.size() + 3);
  if (std::string_view("+-:,").find(type) != std::string_view::npos) {
    return line;
  }
  if (type == '_' || line == "-1") {
    return "nil";
  }
  const size_t count = std::stoul(line) * (type == '%' ? 2 : 1);
  if (type == '$') {
    const std::string_view bytes = encoded.substr(0, count);
    encoded = encoded.substr(count + 2);
    return format_text("'{}'", bytes);
  }
  std::string elements;
  for (size_t index = 0; index < count; ++index) {
    elements += (index == 0 ? "" : " ") + consume_reply(encoded);
  }
  return type == '*' ? "[" + elements + "]" : "{" + elements + "}";
}

}  // namespace

DataCommandTest::DataCommandTest() {
  for (size_t index = 0; index < kSlotCount; ++index) {
    keyspace.set_slot_status(make_slot(index), {SlotState::kStable, SlotEpoch{1}, ShardId{1}});
  }
}

void DataCommandTest::TearDown() {
  EXPECT_TRUE(keyspace.verify_invariants());
  Keyspace replica(/*hash_seed=*/2);
  ASSERT_TRUE(replica.apply_effects(keyspace.get_open_effects()));
  EXPECT_EQ(replica.compute_digest(), keyspace.compute_digest());
}

std::string DataCommandTest::run_arguments(Arguments arguments) {
  std::vector<SlotKey> keys;
  const CommandSpec* command = resolve_command(arguments, keyspace.get_hasher(), keys);
  if (command == nullptr) {
    return describe_invalid_request(arguments).message;
  }
  ByteBuffer output;
  ReplyWriter reply(output, version);
  KeyWriter writer(keyspace, now, staging_id);
  const size_t effect_bytes = keyspace.get_open_effects().size();
  if (const auto* handler = std::get_if<ReadHandler>(&command->handler)) {
    ReadContext context{{arguments, keys, now, random, format_version}, writer};
    (*handler)(context, reply);
  } else {
    WriteContext context{{arguments, keys, now, random, format_version}, writer};
    std::get<WriteHandler>(command->handler)(context, reply);
  }
  std::string_view encoded = output.get_view();
  std::string text = consume_reply(encoded);
  EXPECT_EQ(encoded, "") << command->name << " wrote more than one reply";
  EXPECT_TRUE(!reply.has_error() || keyspace.get_open_effects().size() == effect_bytes)
      << command->name << " failed after a mutation";
  return text;
}

std::string DataCommandTest::run_command(std::string_view line) {
  const std::string request = format_text("{}\n", line);
  RequestParser parser;
  std::vector<std::string_view> arguments;
  SLOTKV_CHECK(parser.parse_request(request, {}, arguments).status == ParseStatus::kComplete);
  return run_arguments(arguments);
}

}  // namespace slotkv
