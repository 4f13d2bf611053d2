#include "scripting/script_limiter.h"

#include <gtest/gtest.h>

#include "util/random.h"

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
  const Session* find_session(ClientId /*id*/) override { return nullptr; }
  TrackingTable& get_tracking_table() override { std::abort(); }
  void kill_client(ClientId /*id*/) override {}
  bool unblock_client(ClientId /*id*/, UnblockReason /*reason*/) override { return false; }
  ProcessUsage read_process_usage() override { return {}; }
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

TEST(ScriptLimiterTest, AdmitsARehashThatMovesKeysToTheArrayPart) {
  EXPECT_EQ(
      run_with_remaining_time(
          "local seats = {count = 0} for i = 0, 19999 do seats[i * 7919 % 20000 + 1] = 1 end", 5ms),
      AbortReason::kNone);
}

uint64_t count_chained_pairs(const LuaTable& table) {
  uint64_t pair_count = 0;
  for (const LuaTableNode& node : std::span(table.nodes, size_t{1} << table.log2_node_count)) {
    for (const LuaTableNode* other = node.next; other != nullptr; other = other->next) {
      ++pair_count;
    }
  }
  return pair_count;
}

uint64_t measure_longest_chain(const LuaTable& table) {
  uint64_t max_length = 0;
  for (const LuaTableNode& node : std::span(table.nodes, size_t{1} << table.log2_node_count)) {
    uint64_t length = 0;
    for (const LuaTableNode* other = &node; other != nullptr; other = other->next) {
      max_length = std::max(max_length, ++length);
    }
  }
  return max_length;
}

// Compares each prediction with the chains that the library then builds.
TEST(ScriptLimiterTest, PredictsTheCollisionsOfRandomTables) {
  static lua_Alloc reallocate_block = nullptr;
  static const LuaTable* table = nullptr;
  static std::optional<uint64_t> predicted_count;
  ScriptLimiter limiter;
  lua_State* lua = limiter.create_state();
  reallocate_block = lua_getallocf(lua, nullptr);
  const auto predict_collisions = [](void* owner, void* block, size_t old_size, size_t new_size) {
    if (table != nullptr && new_size > 0 && new_size % sizeof(LuaTableNode) == 0) {
      predicted_count = count_key_collisions(*table, new_size / sizeof(LuaTableNode));
    }
    return reallocate_block(owner, block, old_size, new_size);
  };
  lua_setallocf(lua, predict_collisions, &limiter);
  Random random(1);
  size_t exact_count = 0;
  for (int round = 0; round < 300; ++round) {
    lua_settop(lua, 0);
    lua_newtable(lua);
    const auto& entries = *static_cast<const LuaTable*>(lua_topointer(lua, 1));
    const uint64_t key_range = 1 + random.draw_below(20'000);
    const double stride = std::array{1.0, 1.0, 1.0, -1.0, 0.25, 3.0, 4095.0, 1e9}[round % 8];
    const uint64_t integer_weight = 1 + random.draw_below(100);
    for (uint64_t step = 0; step < key_range; ++step) {
      const uint64_t index = round % 3 == 0 ? key_range - step : random.draw_below(key_range);
      if (const uint64_t kind = random.draw_below(2 + integer_weight); kind == 0) {
        lua_pushstring(lua, format_text("seat:{}", index).c_str());
      } else if (kind == 1) {
        lua_newtable(lua);
      } else {
        lua_pushnumber(lua, stride * static_cast<double>(index));
      }
      random.draw_boolean(round % 5 == 0 ? 0.4 : 0) ? lua_pushnil(lua) : lua_pushboolean(lua, 1);
      const int old_array_size = entries.array_size;
      table = &entries;
      lua_rawset(lua, 1);
      table = nullptr;
      if (const std::optional<uint64_t> count = std::exchange(predicted_count, std::nullopt)) {
        // The prediction omits the new key, and those that leave the array part.
        const uint64_t pair_count = count_chained_pairs(entries);
        ASSERT_LE(*count, pair_count) << "round=" << round << " step=" << step;
        if (entries.array_size >= old_array_size) {
          ASSERT_LT(pair_count - *count, measure_longest_chain(entries)) << "round=" << round;
        }
        exact_count += *count > 0 && *count == pair_count ? 1 : 0;
      }
    }
  }
  EXPECT_GT(exact_count, 1000);
  lua_close(lua);
}

}  // namespace
}  // namespace slotkv
