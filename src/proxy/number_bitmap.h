#pragma once

#include <bit>
#include <cstdint>
#include <vector>

namespace slotkv {

// A set of numbers within a sliding window, with one bit for each.
class NumberBitmap {
 public:
  // Except for remove_numbers_before, each function requires a `number` within or after the window.
  void insert_number(uint64_t number) {
    if (get_word_index(number) >= words_.size()) [[unlikely]] {
      words_.resize(get_word_index(number) + 1);
    }
    words_[get_word_index(number)] |= get_mask(number);
  }
  // These two require that `number` has once been inserted.
  void erase_number(uint64_t number) { words_[get_word_index(number)] &= ~get_mask(number); }
  bool contains(uint64_t number) const {
    return (words_[get_word_index(number)] & get_mask(number)) != 0;
  }
  // Returns the first element from `number` on, or else `end_number`, which follows the last
  // number that has been inserted.
  uint64_t find_number(uint64_t number, uint64_t end_number) const {
    for (; number < end_number; number += kWordBits - number % kWordBits) {
      if (const uint64_t bits = words_[get_word_index(number)] >> number % kWordBits) {
        return number + std::countr_zero(bits);
      }
    }
    return end_number;
  }
  // Starts the window at `number`, which is at most that `end_number`.
  void remove_numbers_before(uint64_t number) {
    words_.erase(words_.begin(), words_.begin() + static_cast<ptrdiff_t>(get_word_index(number)));
    first_word_number_ = number / kWordBits;
  }

 private:
  static constexpr uint64_t kWordBits = 64;

  static uint64_t get_mask(uint64_t number) { return uint64_t{1} << number % kWordBits; }
  size_t get_word_index(uint64_t number) const { return number / kWordBits - first_word_number_; }

  std::vector<uint64_t> words_;
  uint64_t first_word_number_ = 0;
};

}  // namespace slotkv
