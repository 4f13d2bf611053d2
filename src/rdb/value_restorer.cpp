#include "rdb/value_restorer.h"

#include "rdb/entry_elements.h"
#include "rdb/rdb_reader.h"
#include "util/features.h"

namespace slotkv {
namespace {

// Compression, and the key that each effect repeats, let a small payload produce large effects.
constexpr size_t kMaxEffectBytes = 256 * kMiB;
constexpr size_t kElementOverheadBytes = 32;

size_t compute_effect_bytes(std::string_view key, const RdbElement& element) {
  return kElementOverheadBytes + key.size() + element.text.size() + element.field_value.size();
}

class ValueRestorer final : public RdbHandler {
 public:
  ValueRestorer(KeyWriter& writer, const SlotKey& key, FormatVersion format_version)
      : writer_(writer), key_(key), format_version_(format_version) {}

  // The reply for a failed decoding.
  const Error& get_error() const { return error_; }

  Status begin_value(const RdbKey& key, ValueType type) override {
    type_ = type;
    deadline_ = key.deadline;
    if (const Status status = kStreamsFeature.check_enabled(format_version_);
        type == ValueType::kStream && !status) {
      return error_ = status.get_error();
    }
    return {};
  }

  Status add_element(const RdbElement& element) override {
    effect_bytes_ += compute_effect_bytes(key_.get_name(), element);
    if (effect_bytes_ > kMaxEffectBytes) {
      return error_ = make_error("ERR the restored value exceeds {} bytes", kMaxEffectBytes);
    }
    return insert_rdb_element(writer_, key_, type_, element, element_count_++, deadline_) ? Status{}
                                                                                          : error_;
  }

  Status end_value() override {
    if (effect_bytes_ == 0) {
      return error_;  // A collection is never empty.
    }
    if (type_ != ValueType::kString && deadline_ != kNoDeadline &&
        writer_.find_key(key_) != nullptr) {
      writer_.set_deadline(key_, deadline_);
    }
    return {};
  }

  Status handle_unsupported(const RdbKey* /*key*/, std::string_view description) override {
    return error_ = make_error("ERR DUMP payload holds {}, which is not supported", description);
  }

 private:
  KeyWriter& writer_;
  const SlotKey& key_;
  FormatVersion format_version_;
  ValueType type_ = ValueType::kString;
  UnixTime deadline_ = kNoDeadline;
  size_t element_count_ = 0;
  size_t effect_bytes_ = 0;
  Error error_{"ERR Bad data format"};
};

}  // namespace

Status restore_dump_payload(KeyWriter& writer, const SlotKey& key, std::string_view payload,
                            UnixTime deadline, FormatVersion format_version) {
  ValueRestorer restorer(writer, key, format_version);
  const RdbKey rdb_key{.name = key.get_name(), .deadline = deadline};
  const auto report_work = [&writer](size_t byte_count) { writer.report_work(1, byte_count); };
  return read_dump_payload(payload, rdb_key, restorer, report_work) ? Status{}
                                                                    : restorer.get_error();
}

bool exceeds_restore_limit(const Entry& entry) {
  size_t effect_bytes = 0;
  visit_rdb_elements(entry, [&](const RdbElement& element) {
    effect_bytes += compute_effect_bytes(entry.get_key(), element);
  });
  return effect_bytes > kMaxEffectBytes;
}

}  // namespace slotkv
