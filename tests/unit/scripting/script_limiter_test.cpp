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

}  // namespace
}  // namespace slotkv
