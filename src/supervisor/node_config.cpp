#include "supervisor/node_config.h"

#include <algorithm>

#include "util/config_file.h"
#include "util/text_file.h"
#include "wal/file_format.h"

namespace slotkv {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kGeneratedComment = "  # set by slotkv-agent";

// The unit slotkv@PORT uses the node's directory itself as data-dir.
fs::path find_data_directory(const LocalNode& node) {
  std::error_code error;
  const bool has_state_file = std::ranges::any_of(
      fs::directory_iterator(node.get_directory(), error), [](const fs::directory_entry& entry) {
        return entry.path().filename().native().starts_with(kStateFile.name_prefix);
      });
  return has_state_file ? node.get_directory() : node.get_data_path();
}

// The error names the file and the line.
Status check_config_file(const std::string& path) {
  NodeSettings settings;
  return apply_config_file(path, settings);
}

Result<std::string> read_own_lines(const fs::path& path) {
  if (is_absent(path)) {
    return std::string();
  }
  SLOTKV_ASSIGN_OR_RETURN(const std::string contents, read_text_file(path));
  SLOTKV_RETURN_IF_ERROR(check_config_file(path));
  std::string text;
  for (std::string_view remaining = contents; !remaining.empty();) {
    const std::string_view line = take_line(remaining);
    if (line.find(kGeneratedComment) == std::string_view::npos) {
      text.append(line).push_back('\n');
    }
  }
  return text;
}

}  // namespace

Result<ServerConfig> load_shared_config(const ServerArguments& arguments) {
  ServerConfig config = arguments.flags;
  if (!arguments.config_file.empty()) {
    SLOTKV_RETURN_IF_ERROR(check_config_file(arguments.config_file));
    SLOTKV_ASSIGN_OR_RETURN(ServerConfig file_config, read_server_config(arguments.config_file));
    config.merge(file_config);
  }
  return normalize_shared_config(std::move(config));
}

Result<NodeConfig> plan_node_config(const LocalNode& node, ServerConfig shared_config) {
  const std::string path = node.get_config_path();
  SLOTKV_ASSIGN_OR_RETURN(const std::string own_text, read_own_lines(path));
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<ConfigLine> own_lines,
                          parse_config_text(own_text, path));
  shared_config["port"] = std::to_string(node.port);
  shared_config["pid-file"] = node.get_pid_path();
  shared_config["data-dir"] = find_data_directory(node);

  NodeConfig config{.values = shared_config};
  for (const ConfigLine& line : own_lines) {
    config.values[line.name] = line.value;
    const auto shared = shared_config.extract(line.name);
    if (!shared || shared.mapped() == line.value) {
      continue;
    }
    if (line.name == "port" || line.name == "pid-file" || line.name == "agent-dir") {
      return make_error("{} has {}={}, but this agent requires {}", path, line.name,
                        sanitize_text(line.value), shared.mapped());
    }
    config.overridden_names.push_back(line.name);
  }
  SLOTKV_ASSIGN_OR_RETURN(config.text, format_server_config(shared_config, kGeneratedComment));
  config.text += own_text;
  return config;
}

}  // namespace slotkv
