#pragma once

#include <optional>

#include "rdb/compact_encodings.h"
#include "rdb/hash_templates.h"
#include "rdb/rdb_format.h"
#include "rdb/rdb_input.h"
#include "storage/table/entry.h"

namespace slotkv {

// Returns the type that `tag` encodes, if slotkv has that type.
std::optional<ValueType> find_rdb_value_type(RdbTag tag);

// Whether slotkv can store a value. If not, the decoder may have omitted elements.
enum class RdbValueSupport : uint8_t { kSupported, kOversizedElement, kExpiringMember };

// Decodes values one element at a time, so a collection of any size takes bounded memory.
class RdbValueDecoder {
 public:
  explicit RdbValueDecoder(RdbInput& input) : input_(input) {}

  // Consumes a value whose `tag` has a ValueType. Malformed data fails the input.
  [[nodiscard]] RdbValueSupport decode_value(RdbTag tag, const RdbElementVisitor& visitor);
  // Consumes a record that defines a template for later hashes.
  void read_hash_template() { templates_.read_definition(); }

 private:
  using CompactDecoder = bool (*)(std::string_view, const CompactItemVisitor&);

  void decode_plain_element(RdbTag tag);
  void decode_redis_expiring_hash();
  void decode_template_values(const HashTemplate& names);
  // A null `names` stands for the template that the listpack refers to.
  void decode_template_listpack(const HashTemplate* names);
  void decode_roaring_string();
  void decode_expiring_set(RdbTag tag);
  RdbElement read_field();
  UnixTime make_field_deadline(std::optional<int64_t> unix_ms, int64_t persistent_value);
  void decode_list_node();
  // Returns whether `container_` is to be decoded.
  bool read_container();
  void decode_container(CompactDecoder decode_items, bool has_deadline_items = false);
  double read_text_score();
  void visit_element(const RdbElement& element);

  RdbInput& input_;
  HashTemplateTable templates_{input_};
  std::string text_;
  std::string field_value_;
  std::string container_;

  // The state of one call of decode_value.
  const RdbElementVisitor* visitor_ = nullptr;
  ValueType type_ = ValueType::kString;
  bool is_within_limits_ = true;
  bool has_expiring_member_ = false;
};

}  // namespace slotkv
