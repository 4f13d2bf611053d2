#include "cli/import/source_fence.h"

#include "cli/console.h"

namespace slotkv::cli {
namespace {

// A node refuses writes while it has fewer replicas than the first setting, unless the second is
// zero. The fence adds kFenceOffset to both, so the node itself stores the values to restore.
constexpr std::array kFenceSettings{"min-replicas-to-write", "min-replicas-max-lag"};
constexpr int64_t kFenceOffset = 1'000'000'000;
constexpr std::chrono::milliseconds kIndefinitePause = std::chrono::years(10);

Result<int64_t> fetch_setting(SourceNode& node, const char* name) {
  SLOTKV_ASSIGN_OR_RETURN(const auto reply, node.run_checked_command({"CONFIG", "GET", name}));
  if (const std::optional<int64_t> value = parse_int64(reply.get_field(name).text)) {
    return *value;
  }
  return make_error("CONFIG GET does not return {}", name);
}

Status set_fence_offset(SourceNode& node, int64_t offset) {
  for (const char* name : kFenceSettings) {
    SLOTKV_ASSIGN_OR_RETURN(const int64_t value, fetch_setting(node, name));
    SLOTKV_RETURN_IF_ERROR(node.run_checked_command(
        {"CONFIG", "SET", name, std::to_string(value % kFenceOffset + offset)}));
  }
  return {};
}

Result<std::string> hold_pause(SourceNode& node, std::string_view reason) {
  SLOTKV_RETURN_IF_ERROR(node.pause_writes(kIndefinitePause));
  return format_text(
      "cannot fence {} by its configuration ({}). Holding the pause of its writes instead, until "
      "it restarts or `slotkv unfence` runs",
      format_endpoint(node.get_endpoint()), reason);
}

bool is_node_fenced(SourceNode& node) {
  return std::ranges::any_of(kFenceSettings, [&](const char* name) {
    const Result<int64_t> value = fetch_setting(node, name);
    return value && *value >= kFenceOffset;
  });
}

}  // namespace

Result<std::string> fence_node(SourceNode& node) {
  if (const Status status = set_fence_offset(node, kFenceOffset); !status) {
    return hold_pause(node, status.get_error().message);
  }
  std::string warning;
  if (const auto reply = node.run_checked_command({"CONFIG", "REWRITE"}); !reply) {
    warning = format_text("a restart of {} ends its fence, which CONFIG REWRITE did not save: {}",
                          format_endpoint(node.get_endpoint()), reply.get_error().message);
  }
  SLOTKV_ASSIGN_OR_RETURN(const SourceVersion version, node.fetch_version());
  return version < SourceVersion{7, 0}
             ? hold_pause(node, "scripts ignore min-replicas-to-write before version 7.0")
             : warning;
}

Status unfence_node(SourceNode& node) {
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply info, node.run_checked_command({"INFO"}));
  // INFO has this field only while both settings are nonzero. A node that forbids CONFIG, and was
  // therefore only paused, needs no access to them.
  const Result<int64_t> readable_value =
      client::find_info_field(info.text, "min_slaves_good_slaves")
          ? fetch_setting(node, kFenceSettings.front())
          : Result<int64_t>(0);
  if (!readable_value) {
    print_warning("{} may still be fenced by {}: {}", format_endpoint(node.get_endpoint()),
                  kFenceSettings.front(), readable_value.get_error().message);
  } else if (is_node_fenced(node)) {
    SLOTKV_RETURN_IF_ERROR(set_fence_offset(node, 0));
    const auto reply = node.run_checked_command({"CONFIG", "REWRITE"});
    if (!reply && !client::find_info_field(info.text, "config_file").value_or("").empty()) {
      print_warning("the configuration file of {} may still have the fence: {}",
                    format_endpoint(node.get_endpoint()), reply.get_error().message);
    }
  }
  return node.resume_writes();
}

}  // namespace slotkv::cli
