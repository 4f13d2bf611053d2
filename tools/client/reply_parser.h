#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>
#include <vector>

namespace slotkv::client {

// Sets and pushes are kArray, booleans are kInteger, and blob errors are kError. Doubles, big
// numbers and verbatim strings are kBulkString, as they are in RESP2.
enum class ReplyType : uint8_t {
  kNull,
  kSimpleString,
  kError,
  kInteger,
  kBulkString,
  kArray,
  kMap,
};

// One value of a reply. A reply is a sequence of tokens in pre-order.
struct ReplyToken {
  ReplyType type = ReplyType::kNull;
  uint32_t element_count = 0;  // A map has two elements for each pair.
  uint32_t subtree_size = 1;   // This token and its descendants.
  uint32_t text_size = 0;
  size_t text_offset = 0;
  int64_t integer = 0;
};

// A non-owning view of a parsed value. The accessors of other types return zero or empty.
class ReplyView {
 public:
  ReplyView(const char* input, const ReplyToken* token) : input_(input), token_(token) {}

  ReplyType get_type() const { return token_->type; }
  bool is_null() const { return get_type() == ReplyType::kNull; }
  bool is_error() const { return get_type() == ReplyType::kError; }
  bool is_ok() const { return get_type() == ReplyType::kSimpleString && get_text() == "OK"; }
  std::string_view get_text() const { return {input_ + token_->text_offset, token_->text_size}; }
  int64_t get_integer() const { return token_->integer; }
  size_t count_elements() const { return token_->element_count; }

  // Iterates over the elements of an array or map.
  class Iterator {
   public:
    Iterator(const char* input, const ReplyToken* token) : input_(input), token_(token) {}
    ReplyView operator*() const { return {input_, token_}; }
    Iterator& operator++() {
      token_ += token_->subtree_size;
      return *this;
    }
    friend bool operator==(Iterator, Iterator) = default;

   private:
    const char* input_;
    const ReplyToken* token_;
  };
  Iterator begin() const { return {input_, token_ + 1}; }
  Iterator end() const { return {input_, token_ + token_->subtree_size}; }

  // Takes time linear in `index`. Returns a null value if `index` is out of range.
  ReplyView get_element(size_t index) const;

 private:
  const char* input_;
  const ReplyToken* token_;
};

enum class ReplyParseStatus : uint8_t { kComplete, kIncomplete, kMalformed };

// Parses RESP2 and RESP3 replies in place. It reuses its token storage, so it allocates only for a
// reply with more values than any earlier one.
class ReplyParser {
 public:
  static constexpr size_t kMaxDepth = 64;

  // Parses the reply at the start of `input`. After kIncomplete, the next call resumes, and its
  // `input` must start with the same bytes, at any address. kMalformed is permanent until reset().
  ReplyParseStatus parse_reply(std::string_view input);

  // Valid after kComplete, until the next call of parse_reply or a change to its input.
  ReplyView get_reply() const { return {input_, tokens_.data()}; }
  size_t get_reply_size() const { return offset_; }

  // Discards a partly parsed reply.
  void reset();

 private:
  ReplyParseStatus parse_token(std::string_view input, ReplyToken& token);
  ReplyParseStatus parse_payload(std::string_view input, size_t payload_offset, size_t payload_size,
                                 ReplyToken& token);
  // Accounts for a finished value. Returns whether the whole reply is finished.
  bool close_aggregates();

  struct OpenAggregate {
    size_t token_index = 0;
    uint32_t remaining_count = 0;
  };

  std::vector<ReplyToken> tokens_;
  std::vector<OpenAggregate> open_aggregates_;
  const char* input_ = nullptr;
  size_t offset_ = 0;
};

// Returns the first word of an error reply's text, such as "MOVED".
inline std::string_view get_error_code(std::string_view error_text) {
  return error_text.substr(0, error_text.find(' '));
}

}  // namespace slotkv::client
