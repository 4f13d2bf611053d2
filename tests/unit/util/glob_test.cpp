#include "util/glob.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <string>

#include "util/random.h"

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

TEST(GlobTest, GivesTheSameResultsAfterExcessiveBacktracking) {
  Random random(1);
  const auto draw_text = [&](std::string_view alphabet) {
    std::string text(random.draw_below(7), ' ');
    std::ranges::generate(text, [&] { return alphabet[random.draw_below(alphabet.size())]; });
    return text;
  };
  size_t match_count = 0;
  for (int round = 0; round < 500; ++round) {
    const std::string prefix(58 + random.draw_below(8), 'x');  // Near the end of a 64-bit word.
    const std::string text = "*" + prefix + "y" + draw_text("ab**?[]^-\\");
    const GlobPattern pattern(text);
    ASSERT_FALSE(pattern.matches(std::string(5000, 'x')));
    for (int index = 0; index < 100; ++index) {
      const std::string subject = prefix + "y" + draw_text("aab]\\\xff");
      ASSERT_EQ(pattern.matches(subject), matches_glob(text, subject)) << text << " " << subject;
      match_count += pattern.matches(subject) ? 1 : 0;
    }
  }
  EXPECT_GT(match_count, 1000);
}

}  // namespace
}  // namespace slotkv
