#include <gtest/gtest.h>

#include "fuzz/fuzz_target.h"
#include "util/random.h"

namespace slotkv::fuzz {
namespace {

void mutate_input(std::string& input, Random& random) {
  const size_t offset = random.draw_below(input.size());
  const size_t byte_count = 1 + random.draw_below(9);
  switch (random.draw_below(5)) {
    case 0:
      input.erase(offset, byte_count);
      break;
    case 1:
      input.insert(offset, byte_count, '\xff');  // Lengthens a varint.
      break;
    case 2:
      input.insert(offset, input.substr(random.draw_below(input.size()), byte_count));
      break;
    default:
      input.replace(offset, 1, 1, static_cast<char>(random()));
  }
}

class MutationTest : public testing::TestWithParam<FuzzTarget> {};

TEST_P(MutationTest, SurvivesMutatedCorpus) {
  constexpr uint64_t kSeed = 1;
  std::cout << "seed=" << kSeed << '\n';
  Random random(kSeed);
  const std::vector<std::string> corpus = GetParam().make_corpus();
  ASSERT_FALSE(corpus.empty());
  GetParam().run_input("");
  for (size_t count = 0; count < GetParam().test_input_count; ++count) {
    std::string input = corpus[random.draw_below(corpus.size())];
    do {
      mutate_input(input, random);
    } while (random.draw_boolean(0.4));
    GetParam().run_input(input);
  }
}

INSTANTIATE_TEST_SUITE_P(Targets, MutationTest, testing::ValuesIn(list_fuzz_targets()),
                         [](const auto& test) { return std::string(test.param.name); });

}  // namespace
}  // namespace slotkv::fuzz
