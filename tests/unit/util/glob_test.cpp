#include "util/glob.h"

#include <gtest/gtest.h>

#include <string>

namespace slotkv {
namespace {

TEST(GlobTest, MatchesLiteralsAndWildcards) {
  EXPECT_TRUE(matches_glob("", ""));
  EXPECT_TRUE(matches_glob("**", ""));
  EXPECT_TRUE(matches_glob("hold:*", "hold:"));
  EXPECT_TRUE(matches_glob("h?ld:*:7", "hold:1:2:7"));
  EXPECT_FALSE(matches_glob("", "a"));
  EXPECT_FALSE(matches_glob("?", ""));
  EXPECT_FALSE(matches_glob("hold", "Hold"));
  EXPECT_FALSE(matches_glob("*:7", "hold:77"));
}

TEST(GlobTest, MatchesCharacterClasses) {
  EXPECT_TRUE(matches_glob("[abc]", "b"));
  EXPECT_TRUE(matches_glob("[c-a]", "b"));
  EXPECT_TRUE(matches_glob("[^a-c]", "d"));
  EXPECT_TRUE(matches_glob("[\\]]", "]"));
  EXPECT_TRUE(matches_glob("[ab", "b"));
  EXPECT_FALSE(matches_glob("[^a-c]", "b"));
  EXPECT_FALSE(matches_glob("[]", "a"));
}

TEST(GlobTest, TreatsEscapedWildcardsAsLiterals) {
  EXPECT_TRUE(matches_glob("a\\*", "a*"));
  EXPECT_TRUE(matches_glob("a\\", "a\\"));
  EXPECT_FALSE(matches_glob("a\\*", "ab"));
}

TEST(GlobTest, BacktracksToEveryKindOfTokenAfterAStar) {
  EXPECT_TRUE(matches_glob("**ab*", "aaxaab"));
  EXPECT_TRUE(matches_glob("*?b", "aab"));
  EXPECT_TRUE(matches_glob("*[b]", "aab"));
  EXPECT_TRUE(matches_glob("*\\b", "aab"));
  EXPECT_FALSE(matches_glob("*b*", "aaa"));
}

TEST(GlobTest, TerminatesOnPatternWithManyStars) {
  std::string pattern;
  for (int index = 0; index < 200; ++index) {
    pattern += "a*";
  }
  EXPECT_FALSE(matches_glob(pattern + "b", std::string(10'000, 'a')));
}

}  // namespace
}  // namespace slotkv
