#include "cli/import/source_libraries.h"

#include "cli/console.h"
#include "cli/import/import_context.h"
#include "cli/import/target_cluster.h"
#include "commands/scripts/script.h"

namespace slotkv::cli {

Status SourceLibraries::add_library(std::string_view source, ImportContext& context) {
  const Result<std::string_view> name = parse_library_name(source);
  if (!name) {
    return context.report_unsupported(
        "the source", format_text("a function library ({})", name.get_error().message));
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

Status SourceLibraries::load_libraries(ImportContext& context, TargetCluster& target) {
  const std::scoped_lock lock(mutex_);
  if (sources_.empty()) {
    return {};
  }
  SLOTKV_ASSIGN_OR_RETURN(const auto slots_by_owner, target.group_by_owner(context.options.slots));
  SLOTKV_ASSIGN_OR_RETURN(client::Connection connection,
                          target.connect_to_primary(slots_by_owner.begin()->first));
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply libraries,
                          connection.run_checked_command({"FUNCTION", "LIST", "WITHCODE"}));
  for (const client::Reply& library : libraries.elements) {
    const std::string& name = library.get_field("library_name").text;
    const auto entry = sources_.find(name);
    if (entry == sources_.end() || entry->second == library.get_field("library_code").text ||
        context.options.replaces_keys) {
      continue;
    }
    if (!context.options.merges_imports) {
      return make_error(
          "the target has another version of the function library '{}'. --replace overwrites it, "
          "and --merge keeps it",
          name);
    }
    print_warning("the target keeps its version of the function library '{}'", name);
    sources_.erase(entry);
  }
  for (const auto& [name, source] : sources_) {
    SLOTKV_ASSIGN_OR_RETURN(const client::Reply reply,
                            connection.run_command({"FUNCTION", "LOAD", "REPLACE", source}));
    if (reply.text == name) {
      print_line("Loaded the function library '{}'", name);
    } else if (reply.text.starts_with("ERR ")) {
      SLOTKV_RETURN_IF_ERROR(context.report_unsupported(
          "the source", format_text("the function library '{}' ({})", name, reply.text)));
    } else {
      return make_error("cannot load the function library '{}': {}", name, reply.text);
    }
  }
  return {};
}

}  // namespace slotkv::cli
