#include "rdb/hash_templates.h"

#include "rdb/compact_encodings.h"
#include "storage/table/entry.h"

namespace slotkv {
namespace {

constexpr size_t kMaxMemoryBytes = 256 * kMiB;

}  // namespace

void HashTemplateTable::read_definition() {
  const uint64_t id = input_.read_length();
  const auto [position, is_new] = templates_.try_emplace(id);
  read_names(position->second);
  if (!is_new || position->second.empty()) {
    input_.mark_corrupt(format_text("hash template {} is empty or defined twice", id));
  }
}

const HashTemplate& HashTemplateTable::read_inline_template() {
  constexpr uint64_t kListpackFormat = 0;
  constexpr uint64_t kPlainFormat = 1;
  inline_template_.clear();
  const uint64_t format = input_.read_length();
  if (format == kPlainFormat) {
    read_names(inline_template_);
  } else if (std::string listpack;
             format != kListpackFormat || !input_.read_string(kMaxValueBytes, listpack) ||
             !decode_listpack(listpack,
                              [&](std::string_view name) { add_name(inline_template_, name); })) {
    input_.mark_corrupt("malformed hash template");
  }
  return inline_template_;
}

const HashTemplate& HashTemplateTable::get_template(uint64_t id) {
  if (!templates_.contains(id)) {
    input_.mark_corrupt(format_text("hash template {} is not defined", id));
  }
  return templates_[id];
}

void HashTemplateTable::read_names(HashTemplate& names) {
  std::string name;
  input_.read_sequence([&] {
    if (!input_.read_string(kMaxValueBytes, name)) {
      input_.mark_failed(make_error("a name in a hash template exceeds {} bytes", kMaxValueBytes));
    }
    add_name(names, name);
  });
}

void HashTemplateTable::add_name(HashTemplate& names, std::string_view name) {
  memory_bytes_ += sizeof(std::string) + name.size();
  if (memory_bytes_ > kMaxMemoryBytes) {
    return input_.mark_failed(make_error("the hash templates exceed {} bytes", kMaxMemoryBytes));
  }
  names.emplace_back(name);
}

}  // namespace slotkv
