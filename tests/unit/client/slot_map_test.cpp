#include "client/slot_map.h"

#include <gtest/gtest.h>

namespace slotkv::client {
namespace {

Reply make_integer(int64_t value) { return {.type = ReplyType::kInteger, .integer = value}; }
Reply make_text(std::string text) { return {ReplyType::kBulkString, std::move(text)}; }
Reply make_array(std::vector<Reply> elements) {
  return {.type = ReplyType::kArray, .elements = std::move(elements)};
}

Reply make_range(int64_t first, int64_t last, int64_t primary_port) {
  return make_array({make_integer(first), make_integer(last),
                     make_array({make_text(""), make_integer(primary_port), make_text("p")}),
                     make_array({make_text("b"), make_integer(primary_port + 1), make_text("r")})});
}

TEST(SlotMapTest, GroupsRangesByPrimary) {
  const Result<SlotMap> map = SlotMap::parse_reply(
      make_array({make_range(0, 9, 7000), make_range(10, 19, 7003), make_range(30, 39, 7000)}),
      "a");
  ASSERT_TRUE(map);
  ASSERT_EQ(map->get_shards().size(), 2);
  const MappedShard& owner = *map->find_owner(Slot{35});
  EXPECT_EQ(format_slot_set(owner.slots), "0-9,30-39");
  EXPECT_EQ(owner.primary, (MappedNode{{"a", 7000}, "p"}));
  EXPECT_EQ(owner.replicas, (std::vector<MappedNode>{{{"b", 7001}, "r"}}));
  EXPECT_EQ(map->find_owner(Slot{20}), nullptr);
}

TEST(SlotMapTest, RejectsInvalidAndOverlappingRanges) {
  EXPECT_FALSE(SlotMap::parse_reply(make_array({make_range(0, 16384, 7000)}), "a"));
  EXPECT_FALSE(SlotMap::parse_reply(make_array({make_range(5, 4, 7000)}), "a"));
  const Reply overlapping = make_array({make_range(0, 9, 7000), make_range(9, 19, 7003)});
  EXPECT_EQ(SlotMap::parse_reply(overlapping, "a").get_error().message,
            "the CLUSTER SLOTS reply lists slot 9 twice");
}

TEST(RedirectTest, ParsesMovedAndAskOnly) {
  EXPECT_EQ(parse_redirect("MOVED 3999 a:7001"),
            (Redirect{Redirect::Kind::kMoved, Slot{3999}, {"a", 7001}}));
  EXPECT_EQ(parse_redirect("ASK 0 ::1:7001"),
            (Redirect{Redirect::Kind::kAsk, Slot{0}, {"::1", 7001}}));
  for (const std::string_view text : {"MOVED", "MOVED 1", "MOVED 16384 a:1", "ERR 1 a:1"}) {
    EXPECT_EQ(parse_redirect(text), std::nullopt) << text;
  }
}

}  // namespace
}  // namespace slotkv::client
