#include "cli/mirror/fence_marker.h"

#include "cli/import/source_fence.h"
#include "cli/mirror/redis_fence_bypass.h"

namespace slotkv::cli {
namespace {

Result<client::Reply> run_marker_deletion(SourceNode& node) {
  const client::Command command{"FUNCTION", "DELETE", kFenceMarkerName};
  if (!is_node_fenced(node)) {
    return node.run_command(command);
  }
  SLOTKV_ASSIGN_OR_RETURN(const int64_t token, fetch_fence_token(node));
  // A pause would postpone the deletion, and the fence refuses the other writes without it.
  std::ignore = node.resume_writes();
  SLOTKV_ASSIGN_OR_RETURN(auto connection,
                          client::Connection::open(node.get_endpoint(), node.get_options()));
  return run_fenced_command(connection, node, token, command);
}

}  // namespace

std::string format_fence_marker(int64_t token, std::string_view replication_id) {
  return format_text(
      "#!lua name={0}\nredis.register_function('{0}', function() return '{1} {2}' end)",
      kFenceMarkerName, token, replication_id);
}

Result<std::string> fetch_fence_marker(SourceNode& node) {
  // This needs no permission for FUNCTION, nor a version that has it.
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply info, node.run_checked_command({"INFO", "memory"}));
  if (client::find_info_field(info.text, "number_of_libraries").value_or("0") == "0") {
    return std::string();
  }
  SLOTKV_ASSIGN_OR_RETURN(
      const client::Reply libraries,
      node.run_checked_command({"FUNCTION", "LIST", "LIBRARYNAME", kFenceMarkerName, "WITHCODE"}));
  return libraries.elements.empty() ? "" : libraries.elements[0].get_field("library_code").text;
}

Status delete_fence_marker(SourceNode& node) {
  SLOTKV_ASSIGN_OR_RETURN(const auto info, node.run_checked_command({"INFO", "replication"}));
  if (client::find_info_field(info.text, "role") != "master") {
    return {};
  }
  SLOTKV_ASSIGN_OR_RETURN(std::string marker, fetch_fence_marker(node));
  if (marker.empty()) {
    return {};
  }
  const Result<client::Reply> reply = run_marker_deletion(node);
  // A concurrent deletion makes this one fail.
  SLOTKV_ASSIGN_OR_RETURN(marker, fetch_fence_marker(node));
  return marker.empty() ? Status{}
                        : Error{reply ? sanitize_text(reply->text) : reply.get_error().message};
}

}  // namespace slotkv::cli
