#include "cli/import/source_libraries.h"

#include <ranges>
#include <utility>

#include "cli/console.h"
#include "cli/import/import_context.h"
#include "cli/import/run_claims.h"
#include "cli/import/source_url.h"
#include "cli/import/target_cluster.h"
#include "cli/mirror/fence_marker.h"
#include "cli/retry.h"
#include "commands/scripts/script.h"
#include "rdb/function_payload.h"

namespace slotkv::cli {
namespace {

// `command` must be idempotent. Retries it until the reply is a success, or an error with the code
// ERR, which refuses its arguments.
Result<client::Reply> run_library_command(const ImportContext& context, TargetCluster& target,
                                          const client::Command& command) {
  client::Reply reply;
  SLOTKV_RETURN_IF_ERROR(retry_until_success(
      context.timeout,
      [&]() -> Status {
        SLOTKV_ASSIGN_OR_RETURN(const auto owners, target.group_by_owner(context.options.slots));
        SLOTKV_ASSIGN_OR_RETURN(client::Connection connection,
                                target.connect_to_primary(owners.begin()->first));
        SLOTKV_ASSIGN_OR_RETURN(reply, connection.run_command(command));
        return !reply.is_error() || reply.has_error_code("ERR")
                   ? Status{}
                   : make_error("FUNCTION {} failed: {}", command[1], reply.text);
      },
      [&] { return context.tasks.check_cancellation(); }));
  return reply;
}

Result<client::Reply> restore_libraries(const ImportContext& context, TargetCluster& target,
                                        const std::vector<std::string>& sources,
                                        const char* policy = "REPLACE") {
  return run_library_command(
      context, target,
      {"FUNCTION", "RESTORE", std::string(encode_function_payload(sources).get_view()), policy});
}

Result<std::map<std::string, std::string>> fetch_libraries(const ImportContext& context,
                                                           TargetCluster& target) {
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply reply,
                          run_library_command(context, target, {"FUNCTION", "LIST", "WITHCODE"}));
  if (reply.is_error()) {
    return make_error("cannot list the target's function libraries: {}", reply.text);
  }
  std::map<std::string, std::string> libraries;
  for (const client::Reply& library : reply.elements) {
    libraries[library.get_field("library_name").text] = library.get_field("library_code").text;
  }
  return libraries;
}

// Returns the target's reason to refuse a library, or an empty text. FUNCTION RESTORE compiles each
// library before it checks the name, and always refuses a payload that repeats one.
Result<std::string> find_load_error(const ImportContext& context, TargetCluster& target,
                                    const std::string& name, const std::string& source) {
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply reply,
                          restore_libraries(context, target, {source, source}));
  return reply.text == format_text("ERR Library {} already exists", name) ? "" : reply.text;
}

// Fails if the target would refuse `sources` together, as for a shared function name. It checks
// the functions in the order of their libraries' names, and always refuses the two last ones here.
Status check_function_names(const ImportContext& context, TargetCluster& target,
                            std::vector<std::string> sources) {
  for (const char* name : {"zzzzzzzz_import_probe_1", "zzzzzzzz_import_probe_2"}) {
    sources.push_back(format_text(
        "#!lua name={}\nredis.register_function('slotkv_import_probe', function() end)", name));
  }
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply reply, restore_libraries(context, target, sources));
  if (reply.text != "ERR Function slotkv_import_probe already exists") {
    return make_error("the target cannot load the function libraries together: {}",
                      sanitize_text(reply.text));
  }
  return {};
}

bool is_partial_run(const ImportOptions& options) {
  return !options.keys.patterns.empty() || options.slots.count_slots() < kSlotCount;
}

// Whether the run overwrites the target's different version of the library `name`.
Result<bool> should_replace_library(const ImportOptions& options, std::string_view name) {
  // Files are an earlier state, from which the operator wants only some keys back.
  if (is_partial_run(options) && !is_url(options.sources.front())) {
    print_warning("the function library '{}' is not replaced, because --match or --slots is given",
                  name);
    return false;
  }
  if (!options.replaces_keys && !options.merges_imports) {
    return make_error(
        "the target has another version of the function library '{}'. --replace overwrites "
        "it, and --merge keeps it",
        name);
  }
  if (!options.replaces_keys) {
    print_warning("the target keeps its version of the function library '{}'", name);
  }
  return options.replaces_keys;
}

std::vector<std::string> list_sources(const std::map<std::string, std::string>& libraries) {
  const auto sources = std::views::values(libraries);
  return {sources.begin(), sources.end()};
}

}  // namespace

Status SourceLibraries::add_library(std::string_view source, ImportContext& context) {
  const Result<std::string_view> name = parse_library_name(source);
  if (!name) {
    return context.report_unsupported(
        "the source", format_text("a function library ({})", name.get_error().message));
  }
  if (*name == kFenceMarkerName) {
    return {};
  }
  const std::scoped_lock lock(mutex_);
  if (sources_.emplace(*name, source).first->second != source) {
    return context.report_unsupported(
        "the source", format_text("a second version of the function library '{}'", *name));
  }
  return {};
}

bool SourceLibraries::has_libraries() {
  const std::scoped_lock lock(mutex_);
  return !sources_.empty();
}

bool SourceLibraries::has_library(std::string_view source) {
  const Result<std::string_view> name = parse_library_name(source);
  if (name && *name == kFenceMarkerName) {
    return true;
  }
  const std::scoped_lock lock(mutex_);
  const auto library = name ? sources_.find(std::string(*name)) : sources_.end();
  return library != sources_.end() && library->second == source;
}

Status SourceLibraries::plan_libraries(ImportContext& context, TargetCluster& target,
                                       const RunClaims& claims) {
  std::unique_lock lock(mutex_);
  planned_libraries_ = sources_;
  lock.unlock();
  SLOTKV_RETURN_IF_ERROR(update_plan(context, target));
  for (const auto& [name, source] : std::exchange(planned_libraries_, {})) {
    if (context.is_backup && is_partial_run(context.options)) {
      print_warning(
          "the function library '{}' is not restored, because --match or --slots is given", name);
      continue;
    }
    SLOTKV_ASSIGN_OR_RETURN(const std::string error,
                            find_load_error(context, target, name, source));
    if (error.empty()) {
      planned_libraries_.emplace(name, source);
    } else {
      SLOTKV_RETURN_IF_ERROR(context.report_unsupported(
          "the source", format_text("the function library '{}' ({})", name, sanitize_text(error))));
    }
  }
  SLOTKV_RETURN_IF_ERROR(update_plan(context, target));
  if (planned_libraries_.empty()) {
    return {};
  }
  if (Result<std::set<uint64_t>> run_ids = claims.fetch_other_run_ids(/*is_finished_only=*/true)) {
    earlier_run_ids_ = *std::move(run_ids);
  }
  return check_function_names(context, target, list_sources(planned_libraries_));
}

Status SourceLibraries::update_plan(const ImportContext& context, TargetCluster& target) {
  if (planned_libraries_.empty()) {
    return {};
  }
  SLOTKV_ASSIGN_OR_RETURN(const Libraries existing, fetch_libraries(context, target));
  replaced_libraries_.clear();
  for (const auto& [name, source] : existing) {
    const auto planned = planned_libraries_.find(name);
    if (planned == planned_libraries_.end()) {
      continue;
    }
    SLOTKV_ASSIGN_OR_RETURN(const bool replaces,
                            planned->second == source
                                ? Result<bool>(false)
                                : should_replace_library(context.options, name));
    if (replaces) {
      replaced_libraries_.emplace(name, source);
    } else {
      planned_libraries_.erase(planned);
    }
  }
  return {};
}

// APPEND refuses a library that a client has added since update_plan, which then runs again.
Status SourceLibraries::load_libraries(const ImportContext& context, TargetCluster& target,
                                       const std::function<Status()>& check_precondition) {
  SLOTKV_RETURN_IF_ERROR(update_plan(context, target));
  while (!planned_libraries_.empty()) {
    SLOTKV_RETURN_IF_ERROR(check_precondition());
    may_have_loaded_ = true;
    SLOTKV_ASSIGN_OR_RETURN(const client::Reply reply,
                            restore_libraries(context, target, list_sources(planned_libraries_),
                                              replaced_libraries_.empty() ? "APPEND" : "REPLACE"));
    if (!reply.is_error()) {
      break;
    }
    may_have_loaded_ = false;
    const auto refused_plan = std::pair{planned_libraries_.size(), replaced_libraries_.size()};
    SLOTKV_RETURN_IF_ERROR(update_plan(context, target));
    if (refused_plan == std::pair{planned_libraries_.size(), replaced_libraries_.size()}) {
      return make_error("cannot load the function libraries: {}", sanitize_text(reply.text));
    }
  }
  for (const std::string& name : std::views::keys(planned_libraries_)) {
    print_line("Loaded the function library '{}'", name);
  }
  return {};
}

Status SourceLibraries::publish_libraries(const ImportContext& context, TargetCluster& target,
                                          const RunClaims& claims, const SlotSet& slots) {
  std::call_once(publication_flag_, [&] {
    publication_status_ =
        load_libraries(context, target, [&] { return claims.verify_claims(slots); });
  });
  return publication_status_;
}

// A run that finds an equal library does not load it. It has claimed its slots by then, so the
// records show it, even if it has started between the first check and the deletion.
void SourceLibraries::revert_libraries(const ImportContext& context, TargetCluster& target,
                                       const RunClaims& claims) {
  if (!may_have_loaded_) {
    return;
  }
  const auto may_have_concurrent_run = [&] {
    const auto run_ids = claims.fetch_other_run_ids(/*is_finished_only=*/false);
    return !run_ids || !std::ranges::includes(earlier_run_ids_, *run_ids);
  };
  if (!may_have_concurrent_run()) {
    const bool is_reverted = restore_previous_libraries(context, target);
    if (!may_have_concurrent_run()) {
      if (!is_reverted) {
        print_warning("the target may keep function libraries of the source: see FUNCTION LIST");
      }
      return;
    }
    if (const Status status = load_libraries(context, target, [] { return Status{}; }); !status) {
      print_warning("the target may lack function libraries of another import: {}",
                    status.get_error().message);
      return;
    }
  }
  print_warning("the target keeps the source's function libraries, which another import may need");
}

// The run is cancelled, so each command gets one attempt.
bool SourceLibraries::restore_previous_libraries(const ImportContext& context,
                                                 TargetCluster& target) {
  const Result<Libraries> existing = fetch_libraries(context, target);
  // The deletions come first, because a new library can have a function of a replaced one.
  std::vector<std::string> previous_sources;
  bool is_reverted = static_cast<bool>(existing);
  for (const auto& [name, source] : existing ? *existing : Libraries()) {
    const auto planned = planned_libraries_.find(name);
    if (planned == planned_libraries_.end() || planned->second != source) {
      continue;
    }
    if (const auto replaced = replaced_libraries_.find(name);
        replaced != replaced_libraries_.end()) {
      previous_sources.push_back(replaced->second);
    } else {
      const auto reply = run_library_command(context, target, {"FUNCTION", "DELETE", name});
      is_reverted &= reply && !reply->is_error();
    }
  }
  if (!previous_sources.empty()) {
    const auto reply = restore_libraries(context, target, previous_sources);
    is_reverted &= reply && !reply->is_error();
  }
  return is_reverted;
}

}  // namespace slotkv::cli
