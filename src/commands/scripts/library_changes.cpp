#include "commands/scripts/library_changes.h"

#include <algorithm>
#include <set>

#include "commands/argument_parsing.h"
#include "commands/cluster/cluster_settings.h"
#include "commands/scripts/script_support.h"
#include "rdb/function_payload.h"
#include "util/mirror_names.h"

namespace slotkv {
namespace {

using Entries = std::vector<CatalogEntry>;
using ChangePlanner = Result<CatalogChange> (*)(ScriptContext& context);

// After this time, a request yields to the others before it compiles its next library.
constexpr Duration kCompilationTimeSlice = 2ms;

// A cluster client sends each change to every primary. So a node accepts once what the command to
// another node has already done.
bool is_repetition(const CatalogEntry& entry, const ScriptCatalog& catalog, bool is_proxied) {
  return !is_proxied && catalog.has_content(entry) &&
         !catalog.find_item(kLibraryKeyPrefix, entry.get_name())->is_acknowledged;
}

bool conflicts_with_library(const CatalogEntry& entry, const ScriptCatalog& catalog,
                            bool is_proxied) {
  const auto* item = catalog.find_item(kLibraryKeyPrefix, entry.get_name());
  return item != nullptr && !item->entry.source.empty() &&
         !is_repetition(entry, catalog, is_proxied);
}

// Checks the function names and the size of the libraries that the catalog would have.
Status check_resulting_libraries(const Entries& entries, const ScriptCatalog& catalog) {
  std::map<std::string_view, size_t> bytes_by_key;
  std::map<std::string_view, const CatalogEntry*> libraries;
  if (std::ranges::none_of(entries, &CatalogEntry::is_flush)) {
    for (const auto& [key, item] : catalog.get_items()) {
      if (key.starts_with(kLibraryKeyPrefix)) {
        bytes_by_key[key] = item.entry.get_charged_bytes();
      }
    }
    for (const ScriptCatalog::Item* item : catalog.list_libraries()) {
      libraries[item->entry.key] = &item->entry;
    }
  }
  for (const CatalogEntry& entry : entries) {
    bytes_by_key[entry.key] = entry.get_charged_bytes();
    libraries[entry.key] = &entry;
  }
  std::set<std::string> names;
  for (const auto& [key, entry] : libraries) {
    for (const FunctionSpec& function : entry->functions) {
      if (!names.insert(to_lower_case(function.name)).second) {
        return make_error("ERR Function {} already exists", function.name);
      }
    }
  }
  size_t total_bytes = 0;
  for (const auto& [key, byte_count] : bytes_by_key) {
    total_bytes += byte_count;
  }
  if (total_bytes > kMaxCatalogBytes) {
    return make_error(
        "ERR the libraries need {} bytes, which exceeds the limit of {} bytes. The names of "
        "deleted libraries count until FUNCTION FLUSH",
        total_bytes, kMaxCatalogBytes);
  }
  return {};
}

// `quote` surrounds the name in the error for an existing library, whose text is Valkey's.
CatalogChange::Validator make_addition_validator(bool replaces, std::string_view quote,
                                                 bool is_proxied) {
  return [=](const Entries& entries, const ScriptCatalog& catalog) -> Status {
    for (const CatalogEntry& entry : entries) {
      if (!replaces && conflicts_with_library(entry, catalog, is_proxied)) {
        return make_error("ERR Library {0}{1}{0} already exists", quote, entry.get_name());
      }
    }
    return check_resulting_libraries(entries, catalog);
  };
}

Status check_argument_count(Arguments arguments, size_t max_count) {
  if (arguments.size() > max_count) {
    return make_error(
        "ERR unknown subcommand or wrong number of arguments for '{}'. Try FUNCTION HELP.",
        sanitize_text(arguments[1]));
  }
  return {};
}

// FUNCTION LOAD [REPLACE] source
Result<CatalogChange> plan_load(ScriptContext& context) {
  OptionReader options(context.arguments, 2);
  const bool replaces = options.consume_keyword("replace", 1);
  const std::string_view source = options.consume_argument();
  if (options.has_more()) {
    return make_error("ERR Unknown option given: {}", sanitize_text(source));
  }
  return CatalogChange{
      .validate_entries = make_addition_validator(replaces, "'", context.session.is_proxied),
      .uncompiled_sources = {std::string(source)}};
}

// FUNCTION DELETE library
Result<CatalogChange> plan_delete(ScriptContext& context) {
  const auto validate_entries = [is_proxied = context.session.is_proxied](
                                    const Entries& entries, const ScriptCatalog& catalog) {
    const bool is_found = conflicts_with_library(entries.front(), catalog, is_proxied) ||
                          is_repetition(entries.front(), catalog, is_proxied);
    return is_found ? Status{} : Status(Error{"ERR Library not found"});
  };
  return CatalogChange{
      .entries = {{.key = std::string(kLibraryKeyPrefix).append(context.arguments[2])}},
      .validate_entries = validate_entries};
}

// FUNCTION FLUSH [ASYNC | SYNC]
Result<CatalogChange> plan_flush(ScriptContext& context) {
  SLOTKV_RETURN_IF_ERROR(check_argument_count(context.arguments, 3));
  if (!has_valid_flush_mode(context.arguments)) {
    return Error{"ERR FUNCTION FLUSH only supports SYNC|ASYNC option"};
  }
  return CatalogChange{.entries = {{.key = std::string(kLibraryKeyPrefix)}}};
}

// FUNCTION RESTORE payload [FLUSH | APPEND | REPLACE]
Result<CatalogChange> plan_restore(ScriptContext& context) {
  SLOTKV_RETURN_IF_ERROR(check_argument_count(context.arguments, 4));
  OptionReader options(context.arguments, 3);
  const bool flushes = options.consume_keyword("flush");
  const bool appends = !flushes && !options.consume_keyword("replace");
  if (appends) {
    options.consume_keyword("append");
  }
  if (options.has_more()) {
    return Error{
        "ERR Wrong restore policy given, value should be either FLUSH, APPEND or REPLACE."};
  }
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<std::string> sources,
                          decode_function_payload(context.arguments[2], kMaxCatalogBytes));
  return CatalogChange{
      .entries = flushes ? Entries{{.key = std::string(kLibraryKeyPrefix)}} : Entries{},
      .validate_entries = make_addition_validator(!appends, "", context.session.is_proxied),
      .uncompiled_sources = {sources.begin(), sources.end()}};
}

// Compiles for one time slice. Each library has its own script timeout, as in FUNCTION LOAD.
Status compile_libraries(CatalogChange& change, ScriptContext& context) {
  const Duration slice_end = context.start_time + kCompilationTimeSlice;
  while (!change.uncompiled_sources.empty() && context.start_time < slice_end) {
    SLOTKV_ASSIGN_OR_RETURN(CatalogEntry entry, context.node.scripts.compile_library(
                                                    change.uncompiled_sources.front(), context));
    if (std::ranges::count(change.entries, entry.key, &CatalogEntry::key) > 0) {
      return make_error("ERR Library {} already exists", entry.get_name());
    }
    change.entries.push_back(std::move(entry));
    change.uncompiled_sources.pop_front();
    context.start_time = context.node.control.read_batch_duration();
  }
  change.state = change.uncompiled_sources.empty() ? CatalogChange::State::kPending
                                                   : CatalogChange::State::kCompiling;
  return {};
}

// The setting comes from the validated catalog, so no change can follow an acknowledged fence.
void add_read_only_check(CatalogChange& change) {
  change.validate_entries = [validate_entries = std::move(change.validate_entries)](
                                const Entries& entries, const ScriptCatalog& catalog) -> Status {
    if (is_cluster_read_only(catalog)) {
      return Error{std::string(kReadOnlyClusterError)};
    }
    return validate_entries ? validate_entries(entries, catalog) : Status{};
  };
}

Status execute_change(ChangePlanner plan_change, ScriptContext& context, ReplyWriter& reply) {
  std::shared_ptr<CatalogChange>& session_change = context.session.catalog_change;
  if (!session_change || session_change->state == CatalogChange::State::kCompiling) {
    // A refusal or an error must leave no change in the session.
    const std::shared_ptr<CatalogChange> partial_change = std::exchange(session_change, nullptr);
    if (!context.host.admit_writes(/*grows_memory=*/false) || !context.host.await_libraries()) {
      return {};
    }
    SLOTKV_ASSIGN_OR_RETURN(
        CatalogChange change,
        partial_change ? Result<CatalogChange>(std::move(*partial_change)) : plan_change(context));
    SLOTKV_RETURN_IF_ERROR(compile_libraries(change, context));
    if (change.state == CatalogChange::State::kPending && !context.host.is_from_mirror()) {
      add_read_only_check(change);
    }
    start_catalog_change(std::move(change), context);
  }
  if (const std::shared_ptr<CatalogChange> change = await_catalog_change(context)) {
    // A refusal is a read of the catalog, which a deposed primary must not answer.
    if (change->state == CatalogChange::State::kRefused && !context.host.await_libraries()) {
      return {};
    }
    SLOTKV_RETURN_IF_ERROR(check_change_stored(*change));
    plan_change == plan_load ? reply.write_bulk_string(change->entries.front().get_name())
                             : reply.write_ok();
  }
  return {};
}

}  // namespace

Status execute_function_load(ScriptContext& context, ReplyWriter& reply) {
  return execute_change(plan_load, context, reply);
}

Status execute_function_delete(ScriptContext& context, ReplyWriter& reply) {
  return execute_change(plan_delete, context, reply);
}

Status execute_function_flush(ScriptContext& context, ReplyWriter& reply) {
  return execute_change(plan_flush, context, reply);
}

Status execute_function_restore(ScriptContext& context, ReplyWriter& reply) {
  return execute_change(plan_restore, context, reply);
}

}  // namespace slotkv
