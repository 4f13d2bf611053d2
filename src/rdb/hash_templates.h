#pragma once

// From Redis 8.10, hashes with equal field names can share them as a template, and store only their
// values.

#include <map>
#include <vector>

#include "rdb/rdb_input.h"

namespace slotkv {

using HashTemplate = std::vector<std::string>;  // The field names.

// The templates of one snapshot or DUMP payload. Malformed data fails the input.
class HashTemplateTable {
 public:
  explicit HashTemplateTable(RdbInput& input) : input_(input) {}

  // Reads a record of a snapshot, which defines a template for later values.
  void read_definition();
  // Reads the template that a DUMP payload has before its values. It is valid until the next call.
  const HashTemplate& read_inline_template();
  // Returns an empty template, and fails the input, if `id` has no definition.
  const HashTemplate& get_template(uint64_t id);

 private:
  void read_names(HashTemplate& names);
  void add_name(HashTemplate& names, std::string_view name);

  RdbInput& input_;
  std::map<uint64_t, HashTemplate> templates_;
  HashTemplate inline_template_;
  size_t memory_bytes_ = 0;
};

}  // namespace slotkv
