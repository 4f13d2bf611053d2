#include "commands/data/family_support.h"
#include "commands/data/hyperloglog_encoding.h"
#include "commands/data/string_updates.h"

namespace slotkv {
namespace {

// For more elements, PFADD edits a copy of a dense sketch, so that nearby changes share an effect.
constexpr size_t kMaxPatchedElementCount = 128;

// Returns one of the command's keys, which has a valid header, or null.
Result<const Entry*> find_sketch(auto& context, size_t key_index = 0) {
  SLOTKV_ASSIGN_OR_RETURN(const Entry* entry, find_string(context, key_index));
  if (entry != nullptr) {
    SLOTKV_RETURN_IF_ERROR(hyperloglog::check_header(entry->get_string()));
  }
  return entry;
}

// Merges all of the command's keys into `registers`. Returns whether any of them is dense.
Result<bool> merge_keys(auto& context, hyperloglog::Registers& registers) {
  bool has_dense_key = false;
  for (size_t index = 0; index < context.keys.size(); ++index) {
    SLOTKV_ASSIGN_OR_RETURN(const Entry* entry, find_sketch(context, index));
    if (entry != nullptr) {
      get_reader(context).report_work(1, entry->get_string().size());
      SLOTKV_RETURN_IF_ERROR(hyperloglog::merge_registers(entry->get_string(), registers));
      has_dense_key |= hyperloglog::is_dense(entry->get_string());
    }
  }
  return has_dense_key;
}

void write_patch(WriteContext& context, const hyperloglog::Patch& patch) {
  context.writer.write_string_range(context.keys[0], patch.offset, patch.get_bytes());
}

// Both return whether they have changed or created the command's key.
bool add_by_patching(WriteContext& context, const LargeString& sketch, Arguments elements) {
  bool has_changed = false;
  for (const std::string_view element : elements) {
    if (const auto patch =
            hyperloglog::make_dense_patch(sketch.get_view(), hyperloglog::hash_element(element))) {
      write_patch(context, *patch);
      has_changed = true;
    }
  }
  if (has_changed && hyperloglog::find_stored_cardinality(sketch.get_view())) {
    write_patch(context, hyperloglog::make_invalidation_patch(sketch.get_view()));
  }
  return has_changed;
}

Result<bool> add_by_editing(WriteContext& context, const Entry* entry, Arguments elements) {
  hyperloglog::SketchEditor editor(get_string_or_empty(entry));
  context.writer.report_work(1, editor.get_sketch().size());
  bool has_changed = entry == nullptr;
  for (const std::string_view element : elements) {
    const std::string_view sketch = editor.get_sketch();
    context.writer.report_work(1, hyperloglog::is_dense(sketch) ? 0 : sketch.size());
    SLOTKV_ASSIGN_OR_RETURN(const bool was_lower,
                            editor.raise_register(hyperloglog::hash_element(element)));
    has_changed |= was_lower;
  }
  return has_changed && write_string_changes(context, entry, editor.get_sketch());
}

// PFADD key [element ...]
void execute_pfadd(WriteContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_sketch(context), reply);
  const Arguments elements = context.arguments.subspan(2);
  bool has_changed = false;
  if (entry != nullptr && entry->is_large() && hyperloglog::is_dense(entry->get_string()) &&
      elements.size() <= kMaxPatchedElementCount) {
    has_changed = add_by_patching(context, entry->get_large_string(), elements);
  } else {
    SLOTKV_ASSIGN_OR_REPLY(has_changed, add_by_editing(context, entry, elements), reply);
  }
  if (has_changed) {
    context.writer.record_event(KeyEvent::kPfadd, context.keys[0]);
  }
  reply.write_count(has_changed ? 1 : 0);
}

// A read cannot store the cardinality in the header, so each node caches it beside the string.
Result<int64_t> get_cardinality(const Entry& entry) {
  if (const auto cardinality = hyperloglog::find_stored_cardinality(entry.get_string())) {
    return *cardinality;
  }
  if (!entry.is_large()) {
    return hyperloglog::compute_cardinality(entry.get_string());
  }
  const LargeString& sketch = entry.get_large_string();
  if (const std::optional<int64_t> cardinality = sketch.find_cached_cardinality()) {
    return *cardinality;
  }
  SLOTKV_ASSIGN_OR_RETURN(const int64_t cardinality,
                          hyperloglog::compute_cardinality(sketch.get_view()));
  sketch.cache_cardinality(cardinality);
  return cardinality;
}

// PFCOUNT key [key ...]
void execute_pfcount(ReadContext& context, ReplyWriter& reply) {
  if (context.keys.size() > 1) {
    hyperloglog::Registers registers{};
    SLOTKV_REPLY_IF_ERROR(merge_keys(context, registers), reply);
    return reply.write_integer(
        hyperloglog::estimate_cardinality(hyperloglog::count_ranks(registers)));
  }
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_sketch(context), reply);
  if (entry == nullptr) {
    return reply.write_count(0);
  }
  SLOTKV_ASSIGN_OR_REPLY(const int64_t cardinality, get_cardinality(*entry), reply);
  reply.write_integer(cardinality);
}

// PFMERGE destination [key ...]
void execute_pfmerge(WriteContext& context, ReplyWriter& reply) {
  hyperloglog::Registers registers{};
  SLOTKV_ASSIGN_OR_REPLY(const bool has_dense_key, merge_keys(context, registers), reply);
  const Entry* entry = context.writer.find_key(context.keys[0]);
  hyperloglog::SketchEditor editor(get_string_or_empty(entry));
  if (has_dense_key) {
    editor.assign_dense_registers(registers);
  } else {
    for (size_t index = 0; index < registers.size(); ++index) {
      if (registers[index] > 0) {
        SLOTKV_REPLY_IF_ERROR(editor.raise_register({index, registers[index]}), reply);
      }
    }
  }
  if (!write_string_changes(context, entry, editor.get_sketch())) {
    // As in Valkey, a merge that changes nothing still counts as a write for WATCH.
    write_patch(context, hyperloglog::make_invalidation_patch(editor.get_sketch()));
  }
  context.writer.record_event(KeyEvent::kPfadd, context.keys[0]);
  reply.write_ok();
}

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"pfadd", -2, execute_pfadd, kOneKey, kFastGrowing, "Adds elements to a HyperLogLog."},
    {"pfcount", -2, execute_pfcount, kAllKeys, kSlow,
     "Estimates the number of distinct elements in the union."},
    {"pfmerge", -2, execute_pfmerge, kAllKeys, kSlowGrowing,
     "Merges HyperLogLogs into the first one."},
});

}  // namespace

std::span<const CommandSpec> get_hyperloglog_commands() { return kCommands; }

}  // namespace slotkv
