#pragma once

#include <array>
#include <bit>
#include <string_view>

#include "storage/table/entry.h"

namespace slotkv {

// A sorted-set score as an element value: an IEEE 754 double, little-endian.
class EncodedScore {
 public:
  explicit EncodedScore(double score) : bytes_(std::bit_cast<decltype(bytes_)>(score)) {}

  std::string_view get_view() const { return {bytes_.data(), bytes_.size()}; }

 private:
  std::array<char, sizeof(double)> bytes_;
};

inline double decode_score(std::string_view value) {
  return std::bit_cast<double>(load_fixed<uint64_t>(value.data()));
}

// The order of a sorted set.
inline bool is_ranked_before(CollectionElement left, CollectionElement right) {
  const double left_score = decode_score(left.value);
  const double right_score = decode_score(right.value);
  return left_score < right_score || (left_score == right_score && left.name < right.name);
}

// Returns whether a collection of `type` can hold an element with `value`.
bool is_valid_element_value(ValueType type, std::string_view value);

// In a packed expiring hash, each element's value ends with the field's deadline: 48 bits of Unix
// milliseconds, all of them set for a persistent field.
inline constexpr size_t kPackedDeadlineBytes = 6;
inline constexpr int64_t kNoPackedDeadline = (int64_t{1} << 48) - 1;

inline HashField decode_packed_field(CollectionElement element) {
  element.value.remove_suffix(kPackedDeadlineBytes);
  // The load starts two bytes early, at worst in the element's header.
  const auto unix_ms = static_cast<int64_t>(
      load_fixed<uint64_t>(element.value.data() + element.value.size() - 2) >> 16);
  return {element, unix_ms == kNoPackedDeadline ? kNoDeadline : make_unix_time(unix_ms)};
}

// Reads the encoding of small collections: for each element, a one-byte name size, a one-byte value
// size, the name and the value. Sorted sets and lists are in rank order, others in insertion order.
// The encoding and its limits are part of the effect format.
class PackedCollection {
 public:
  static constexpr size_t kMaxBytes = 1024;
  static constexpr size_t kElementHeaderBytes = 2;

  class Iterator {
   public:
    explicit Iterator(const char* data) : data_(data) {}

    CollectionElement operator*() const {
      const std::string_view name(data_ + kElementHeaderBytes, static_cast<uint8_t>(data_[0]));
      return {name, {name.data() + name.size(), static_cast<uint8_t>(data_[1])}};
    }
    Iterator& operator++() {
      const std::string_view value = (**this).value;
      data_ = value.data() + value.size();
      return *this;
    }
    Iterator skip_elements(size_t count) const;
    const char* get_data() const { return data_; }
    friend bool operator==(Iterator, Iterator) = default;

   private:
    const char* data_;
  };

  explicit PackedCollection(std::string_view bytes) : bytes_(bytes) {}

  // Checks untrusted bytes. Every other function requires a valid or empty encoding.
  bool is_valid(ValueType type) const;
  bool is_valid_expiring_hash() const;

  Iterator begin() const { return Iterator(bytes_.data()); }
  Iterator end() const { return Iterator(bytes_.data() + bytes_.size()); }
  size_t count_elements() const;
  Iterator find_element(std::string_view name) const;
  // Returns the first member of a sorted set that is not ranked before `element`.
  Iterator find_lower_bound(CollectionElement element) const;

 private:
  std::string_view bytes_;
};

// Builds a packed collection on the stack.
class PackedCollectionBuilder {
 public:
  void append_element(CollectionElement element);
  // For an expiring hash.
  void append_field(const HashField& field);
  void append_range(PackedCollection::Iterator first, PackedCollection::Iterator last);

  // Returns whether the elements exceed the limits of the encoding, which invalidates get_bytes.
  bool has_overflowed() const { return has_overflowed_; }
  std::string_view get_bytes() const { return {buffer_.data(), size_}; }

 private:
  void append_bytes(std::string_view bytes);

  std::array<char, PackedCollection::kMaxBytes> buffer_;
  size_t size_ = 0;
  bool has_overflowed_ = false;
};

}  // namespace slotkv
