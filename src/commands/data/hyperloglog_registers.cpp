#include "commands/data/hyperloglog_registers.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numbers>

#include "util/byte_vector.h"

namespace slotkv::hyperloglog {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr size_t kRankBits = 64 - kIndexBits;

// Austin Appleby's MurmurHash64A.
uint64_t compute_murmur_hash(std::string_view bytes) {
  constexpr uint64_t kSeed = 0xadc83b19;
  constexpr uint64_t kMultiplier = 0xc6a4a7935bd1e995;
  const auto mix_bits = [](uint64_t value) { return value ^ value >> 47; };
  uint64_t hash = kSeed ^ bytes.size() * kMultiplier;
  for (; bytes.size() >= 8; bytes.remove_prefix(8)) {
    hash ^= mix_bits(load_unaligned<uint64_t>(bytes.begin()) * kMultiplier) * kMultiplier;
    hash *= kMultiplier;
  }
  if (!bytes.empty()) {
    for (size_t index = 0; index < bytes.size(); ++index) {
      hash ^= uint64_t{static_cast<uint8_t>(bytes[index])} << 8 * index;
    }
    hash *= kMultiplier;
  }
  return mix_bits(mix_bits(hash) * kMultiplier);
}

using RegisterBlock = std::array<ByteVector, 16>;

uint8_t find_min_rank(const RegisterBlock& block) {
  ByteVector minima = block[0];
#pragma GCC unroll 16
  for (const ByteVector ranks : block) {
    minima = ranks < minima ? ranks : minima;
  }
  return std::ranges::min(std::bit_cast<std::array<uint8_t, sizeof(minima)>>(minima));
}

size_t count_rank(const RegisterBlock& block, uint8_t rank) {
  ByteVector counts{};
#pragma GCC unroll 16
  for (const ByteVector ranks : block) {
    counts -= std::bit_cast<ByteVector>(ranks == rank);
  }
  constexpr uint64_t kByteSumFactor = 0x0101'0101'0101'0101;  // Sums into the highest byte.
  const auto words = std::bit_cast<WordVector>(counts);
  return (words[0] * kByteSumFactor >> 56) + (words[1] * kByteSumFactor >> 56);
}

// The correction for the `fraction` of registers that are zero, which must be less than 1.
double compute_sigma(double fraction) {
  double sum = fraction;
  double previous_sum = -1;
  double weight = 1;
  while (sum != previous_sum) {
    previous_sum = sum;
    fraction *= fraction;
    sum += fraction * weight;
    weight *= 2;
  }
  return sum;
}

// The correction for saturated registers, given the `fraction` that are not saturated.
double compute_tau(double fraction) {
  double sum = fraction == 0 ? 0 : 1 - fraction;
  double previous_sum = 0;
  double weight = 1;
  while (sum != previous_sum) {
    previous_sum = sum;
    fraction = std::sqrt(fraction);
    weight /= 2;
    sum -= (1 - fraction) * (1 - fraction) * weight;
  }
  return sum / 3;
}

}  // namespace

RegisterUpdate hash_element(std::string_view element) {
  const uint64_t hash = compute_murmur_hash(element);
  const int zero_count = std::countr_zero(hash >> kIndexBits | uint64_t{1} << kRankBits);
  return {hash % kRegisterCount, static_cast<uint8_t>(zero_count + 1)};
}

RankHistogram count_ranks(const Registers& registers) {
  RankHistogram histogram{};
  for (size_t index = 0; index < kRegisterCount; index += sizeof(RegisterBlock)) {
    const auto block = load_unaligned<RegisterBlock>(&registers[index]);
    // A block spans about ten ranks. A vectorized pass for each beats one increment per register.
    size_t remaining_count = sizeof(block);
    for (uint8_t rank = find_min_rank(block); remaining_count > 0; ++rank) {
      const size_t count = count_rank(block, rank);
      histogram[rank] += count;
      remaining_count -= count;
    }
  }
  return histogram;
}

// Otmar Ertl's improved estimator. Another order of operations could round differently from Valkey.
int64_t estimate_cardinality(const RankHistogram& histogram) {
  if (histogram[0] == kRegisterCount) {
    return 0;
  }
  constexpr double kCount = kRegisterCount;
  double sum = kCount * compute_tau(1 - histogram[kRankBits + 1] / kCount);
  size_t rank = kRankBits;
  while (sum == 0 && rank > 0 && histogram[rank] == 0) {
    --rank;
  }
  for (; rank > 0; --rank) {
    sum = (sum + histogram[rank]) / 2;
  }
  sum += kCount * compute_sigma(histogram[0] / kCount);
  return std::llround(std::numbers::log2e / 2 * kCount * kCount / sum);
}

}  // namespace slotkv::hyperloglog
