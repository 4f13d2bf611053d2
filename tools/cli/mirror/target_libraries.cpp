#include "cli/mirror/target_libraries.h"

#include "cli/console.h"
#include "cli/mirror/fence_marker.h"
#include "commands/scripts/script.h"

namespace slotkv::cli {
namespace {

using SourcesByName = std::map<std::string, std::string>;

// A time limit is no refusal, because a pause of the node can cause it.
bool is_library_refused(const client::Reply& reply) {
  return reply.has_error_code("NOPERM") || reply.has_error_code("OOM") ||
         (reply.has_error_code("ERR") && reply.text.find("time limit") == std::string::npos);
}

class LibraryCopier {
 public:
  LibraryCopier(MirrorTarget& target, MirrorState& state, FileSystem& directory, bool passes_fence)
      : target_(target), state_(state), directory_(directory), passes_fence_(passes_fence) {}

  Status copy_to_node(const Endpoint& node, SourcesByName missing_sources) {
    SLOTKV_ASSIGN_OR_RETURN(const client::Reply libraries,
                            target_.run_library_command(node, {"FUNCTION", "LIST", "WITHCODE"},
                                                        /*passes_fence=*/false));
    SLOTKV_RETURN_IF_ERROR(record_refusal("FUNCTION LIST", libraries));
    // All deletions come first, because a function may have moved to another library.
    for (const client::Reply& library : libraries.elements) {
      const std::string& name = library.get_field("library_name").text;
      if (name == kFenceMarkerName) {
        continue;
      }
      const auto source = missing_sources.find(name);
      const bool is_in_source = source != missing_sources.end();
      if (is_in_source && source->second == library.get_field("library_code").text) {
        missing_sources.erase(source);
      } else if (state_.replaces_libraries || is_loaded_by_mirror(name)) {
        print_line("{} the target's function library '{}'", is_in_source ? "Replacing" : "Deleting",
                   sanitize_text(name));
        SLOTKV_RETURN_IF_ERROR(change_library(node, name, {"FUNCTION", "DELETE", name}));
      } else if (is_in_source) {
        refusals_.insert(format_text(
            "library '{}': the target has another version, which --replace overwrites", name));
        missing_sources.erase(source);
      } else {
        print_line("The target keeps its function library '{}', which the source lacks",
                   sanitize_text(name));
      }
    }
    if (libraries.is_error() || missing_sources.empty()) {
      return {};
    }
    for (const std::string& name : std::views::keys(missing_sources)) {
      if (!is_loaded_by_mirror(name)) {
        state_.loaded_library_names.push_back(name);
      }
    }
    SLOTKV_RETURN_IF_ERROR(write_mirror_state(directory_, state_));
    // Each library has its own request, and so its own time limit.
    for (const auto& [name, source] : missing_sources) {
      SLOTKV_RETURN_IF_ERROR(change_library(node, name, {"FUNCTION", "LOAD", "REPLACE", source}));
    }
    return {};
  }

  std::vector<std::string> list_refusals() const { return {refusals_.begin(), refusals_.end()}; }

 private:
  bool is_loaded_by_mirror(const std::string& name) const {
    return std::ranges::count(state_.loaded_library_names, name) > 0;
  }

  Status change_library(const Endpoint& node, const std::string& name,
                        const client::Command& command) {
    SLOTKV_ASSIGN_OR_RETURN(const client::Reply reply,
                            target_.run_library_command(node, command, passes_fence_));
    return record_refusal(format_text("library '{}'", sanitize_text(name)), reply);
  }

  // Fails for an error that a retry may resolve.
  Status record_refusal(std::string_view subject, const client::Reply& reply) {
    if (reply.is_error()) {
      std::string description = format_text("{}: {}", subject, sanitize_text(reply.text));
      if (!is_library_refused(reply)) {
        return Error{std::move(description)};
      }
      refusals_.insert(std::move(description));
    }
    return {};
  }

  MirrorTarget& target_;
  MirrorState& state_;
  FileSystem& directory_;
  const bool passes_fence_;
  std::set<std::string> refusals_;
};

}  // namespace

Result<std::vector<std::string>> copy_libraries(MirrorTarget& target, MirrorState& state,
                                                FileSystem& directory, bool passes_fence) {
  SourcesByName sources;
  for (const std::string& source : state.libraries) {
    SLOTKV_ASSIGN_OR_RETURN(const std::string_view name, parse_library_name(source));
    sources.emplace(name, source);
  }
  sources.erase(kFenceMarkerName);  // An import of release 0.4.0 copies it.
  LibraryCopier copier(target, state, directory, passes_fence);
  for (const Endpoint& node : target.list_library_nodes()) {
    SLOTKV_RETURN_IF_ERROR(copier.copy_to_node(node, sources));
  }
  return copier.list_refusals();
}

}  // namespace slotkv::cli
