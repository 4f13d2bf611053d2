#include "scripting/script_limiter.h"

#include <gtest/gtest.h>

extern "C" {
#include <lua-cjson.h>
}

namespace slotkv {
namespace {

class SlowBatchControl final : public NodeControl {
 public:
  Duration read_batch_duration() override { return 1s; }

  std::vector<ClientSummary> list_clients() const override { return {}; }
  ClientTotals get_client_totals() const override { return {}; }
  SubscriptionTable& get_subscriptions() override { std::abort(); }
  void kill_client(ClientId /*id*/) override {}
  std::vector<HealthProblem> list_health_problems() const override { return {}; }
  ProcessUsage read_process_usage() override { return {}; }
  Status bootstrap_shard(const ClusterMap& /*map*/, const SlotSet& /*reserved_slots*/) override {
    return {};
  }
  Status force_recovery(std::vector<NodeId> /*running_ids*/, bool /*is_fenced*/) override {
    return {};
  }
  std::string describe_unavailability() const override { return {}; }
  void retire_shard() override {}
  Status become_spare(std::string_view /*encoded_map*/) override { return {}; }
  void set_shard_fence(ShardId /*shard_id*/, bool /*is_fenced*/) override {}
  Result<std::string> register_substitutes(ShardId /*shard_id*/,
                                           std::string_view /*encoded_map*/) override {
    return std::string();
  }
};

TEST(ScriptLimiterTest, InterruptsAParserThatOnlyFindsExistingStrings) {
  const std::string member = format_text("\"{}\":1", std::string(200, 'x'));
  std::string text = "{" + member;
  for (int count = 0; count < 1000; ++count) {
    text += "," + member;
  }
  text += "}";
  ScriptLimiter limiter;
  lua_State* lua = limiter.create_state();
  luaopen_cjson(lua);
  lua_getfield(lua, -1, "decode");
  lua_pushlstring(lua, text.data(), text.size());
  SlowBatchControl control;
  limiter.begin_script(control, /*deadline=*/100ms, /*max_added_bytes=*/kMiB);
  limiter.set_parser_input({const_cast<char*>(lua_tostring(lua, -1)), text.size()});

  EXPECT_EQ(lua_pcall(lua, 1, 1, 0), LUA_ERRRUN);

  EXPECT_EQ(limiter.end_script(), AbortReason::kTimeout);
  lua_close(lua);
}

// The clock stands still, so only a prediction can end the script.
AbortReason run_with_remaining_time(const std::string& code, Duration remaining_time) {
  ScriptLimiter limiter;
  lua_State* lua = limiter.create_state();
  luaL_openlibs(lua);
  SlowBatchControl control;
  limiter.begin_script(control, control.read_batch_duration() + remaining_time, 32 * kMiB);
  const bool has_failed = luaL_dostring(lua, code.c_str());
  const AbortReason reason = limiter.end_script();
  EXPECT_EQ(has_failed, reason != AbortReason::kNone);
  lua_close(lua);
  return reason;
}

TEST(ScriptLimiterTest, RefusesARehashThatWouldEndAfterTheDeadline) {
  // These keys fill 16,384 nodes, and collide among twice as many.
  const std::string fill_code =
      "local entries = {} for index = 1, 16384 do entries[2^52 + index * 32767] = 1 end ";
  EXPECT_EQ(run_with_remaining_time(fill_code, 100ms), AbortReason::kNone);
  for (const std::string insertion :
       {"for index = 1, 9 do entries[index + 0.5] = 1 end",
        "for index = 1, 9 do entries['k' .. index] = 1 end", "table.insert(entries, 1e6, 1)"}) {
    EXPECT_EQ(run_with_remaining_time(fill_code + insertion, 100ms), AbortReason::kTimeout)
        << insertion;
  }
  std::string constants_code = "local number";
  for (int64_t index = 1; index <= 17000; ++index) {
    constants_code += format_text(" number = {}", (int64_t{1} << 52) + index * 32767);
  }
  EXPECT_EQ(run_with_remaining_time(constants_code, 100ms), AbortReason::kTimeout);
}

TEST(ScriptLimiterTest, AdmitsTheRehashesOfOrdinaryKeys) {
  for (const std::string key :
       {"-index", "1.8e12 + index * 1000", "index / 8", "'k' .. index", "{}"}) {
    EXPECT_EQ(run_with_remaining_time(
                  "local entries = {} for index = 1, 70000 do entries[" + key + "] = 1 end", 5ms),
              AbortReason::kNone)
        << key;
  }
}

TEST(ScriptLimiterTest, CountsTheCollisionsOfTheLibrarysChains) {
  ScriptLimiter limiter;
  lua_State* lua = limiter.create_state();
  ASSERT_FALSE(luaL_dostring(lua, R"(
      local entries = {}
      for index = 1, 1000 do
        entries[index * 1e9 + 0.1], entries['k' .. index], entries[{}] = 1, 1, 1
      end
      return entries)"));
  const auto& table = *static_cast<const LuaTable*>(lua_topointer(lua, -1));
  ASSERT_EQ(table.log2_node_count, 12);
  uint64_t successor_count = 0;
  for (const LuaTableNode& node : std::span(table.nodes, 4096)) {
    for (const LuaTableNode* successor = node.next; successor; successor = successor->next) {
      ++successor_count;
    }
  }
  EXPECT_GT(successor_count, 0);
  EXPECT_EQ(count_key_collisions(table, 4096), successor_count);
  lua_close(lua);
}

}  // namespace
}  // namespace slotkv
