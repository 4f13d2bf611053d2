#include "placement/failure_domains.h"

#include <gmock/gmock.h>

namespace slotkv {
namespace {

NodeRecord make_located_node(std::string host, std::string zone, std::string host_id = "") {
  return {.address = {std::move(host), 7000}, .profile = {std::move(zone), std::move(host_id)}};
}

std::string describe_conflict(const NodeRecord& candidate, const std::vector<NodeRecord>& members,
                              DomainCounts domains) {
  const Status status = check_safe_to_join(candidate, members, domains);
  return status ? "" : status.get_error().message;
}

TEST(FailureDomainsTest, RequiresAnotherHostAndZoneAmongThree) {
  const std::vector members{make_located_node("h1", "a"), make_located_node("h2", "b")};
  const DomainCounts domains{.host_count = 6, .zone_count = 3};
  EXPECT_EQ(describe_conflict(make_located_node("h3", "c"), members, domains), "");
  EXPECT_EQ(describe_conflict(make_located_node("h3", "b"), members, domains),
            "h3:7000 shares zone b with h2:7000");
  EXPECT_EQ(describe_conflict(make_located_node("h3", "c", "h1"), members, domains),
            "h3:7000 shares host h1 with h1:7000");
  EXPECT_EQ(describe_conflict(make_located_node("h3", ""), members, domains),
            "h3:7000 has no availability-zone, in a cluster of 3 zones");
}

TEST(FailureDomainsTest, KeepsACopyInEachOfTwoZones) {
  const std::vector members{make_located_node("h1", "a"), make_located_node("h2", "a")};
  const DomainCounts domains{.host_count = 4, .zone_count = 2};
  EXPECT_EQ(describe_conflict(make_located_node("h3", "b"), members, domains), "");
  EXPECT_NE(describe_conflict(make_located_node("h3", "a"), members, domains), "");
}

TEST(FailureDomainsTest, AcceptsEveryNodeOfASingleHost) {
  const std::vector members(2, make_located_node("h1", ""));
  EXPECT_EQ(describe_conflict(members[0], members, count_domains(members)), "");
}

}  // namespace
}  // namespace slotkv
