#include "rdb/value_restorer.h"

#include "rdb/rdb_reader.h"

namespace slotkv {
namespace {

// Compression, and the key that each effect repeats, let a small payload produce large effects.
constexpr size_t kMaxEffectBytes = 256 * kMiB;
constexpr size_t kElementOverheadBytes = 32;

class ValueRestorer final : public RdbHandler {
 public:
  ValueRestorer(KeyWriter& writer, const SlotKey& key) : writer_(writer), key_(key) {}

  // The reply for a failed decoding.
  const Error& get_error() const { return error_; }

  Status begin_value(const RdbKey& key, ValueType type) override {
    type_ = type;
    deadline_ = key.deadline;
    return {};
  }

  Status add_element(const RdbElement& element) override {
    effect_bytes_ += kElementOverheadBytes + key_.get_name().size() + element.text.size() +
                     element.field_value.size();
    if (effect_bytes_ > kMaxEffectBytes) {
      return error_ = make_error("ERR the restored value exceeds {} bytes", kMaxEffectBytes);
    }
    return insert_element(element) ? Status{} : error_;
  }

  Status end_value() override {
    if (effect_bytes_ == 0) {
      return error_;  // A collection is never empty.
    }
    if (type_ != ValueType::kString && deadline_ != kNoDeadline) {
      writer_.set_deadline(key_, deadline_);
    }
    return {};
  }

  Status handle_unsupported(const RdbKey* /*key*/, std::string_view description) override {
    return error_ = make_error("ERR DUMP payload holds {}, which is not supported", description);
  }

 private:
  // Returns false for a duplicate.
  bool insert_element(const RdbElement& element) {
    switch (type_) {
      case ValueType::kHash:
        return writer_.set_hash_field(key_, element.text, element.field_value);
      case ValueType::kSet:
        return writer_.add_set_member(key_, element.text);
      case ValueType::kSortedSet:  // The addition converts -0 to 0, as ZADD does.
        return writer_.set_sorted_set_score(key_, element.text, element.score + 0.0);
      case ValueType::kList:
        writer_.insert_list_item(key_, item_count_++, element.text);
        break;
      case ValueType::kString:
        writer_.set_string(key_, element.text, deadline_);
        break;
    }
    return true;
  }

  KeyWriter& writer_;
  const SlotKey& key_;
  ValueType type_ = ValueType::kString;
  UnixTime deadline_ = kNoDeadline;
  size_t item_count_ = 0;
  size_t effect_bytes_ = 0;
  Error error_{"ERR Bad data format"};
};

}  // namespace

Status restore_dump_payload(KeyWriter& writer, const SlotKey& key, std::string_view payload,
                            UnixTime deadline) {
  ValueRestorer restorer(writer, key);
  const RdbKey rdb_key{.name = key.get_name(), .deadline = deadline};
  return read_dump_payload(payload, rdb_key, restorer) ? Status{} : restorer.get_error();
}

}  // namespace slotkv
