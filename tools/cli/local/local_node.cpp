#include "cli/local/local_node.h"

#include <algorithm>
#include <array>
#include <fstream>

#include "util/config_file.h"
#include "util/file_descriptor.h"
#include "util/text_file.h"

namespace slotkv::cli {

namespace fs = std::filesystem;

Result<std::vector<LocalNode>> list_local_nodes(const fs::path& cluster_directory) {
  std::error_code error;
  std::vector<LocalNode> nodes;
  for (const fs::directory_entry& entry : fs::directory_iterator(cluster_directory, error)) {
    const std::optional<int64_t> port = parse_int64(entry.path().filename().native());
    const LocalNode node{cluster_directory, static_cast<uint16_t>(port.value_or(0))};
    if (node.port == port && ::access(node.get_config_path().c_str(), F_OK) == 0) {
      nodes.push_back(node);
    }
  }
  if (error) {
    return make_error("cannot list {}: {}", cluster_directory.native(), error.message());
  }
  std::ranges::sort(nodes, {}, &LocalNode::port);
  return nodes;
}

Result<ServerConfig> parse_server_flags(const std::vector<std::string>& flags) {
  constexpr auto kPerNodeNames =
      std::to_array<std::string_view>({"config", "port", "peer-port", "data-dir", "pid-file"});
  ServerConfig config;
  for (size_t index = 0; index < flags.size(); ++index) {
    const std::string& flag = flags[index];
    const size_t separator = flag.find('=');
    if (!flag.starts_with("--") || (separator == std::string::npos && index + 1 == flags.size())) {
      return make_error("server flag '{}' is not of the form --name value", sanitize_text(flag));
    }
    const std::string name = to_lower_case(flag.substr(0, separator).substr(2));
    std::string value =
        separator == std::string::npos ? flags[++index] : flag.substr(separator + 1);
    if (std::ranges::count(kPerNodeNames, name) > 0) {
      return make_error("server flag --{} is derived from --dir and --base-port", name);
    }
    if ((name.ends_with("-file") || name.ends_with("-dir")) && !value.empty()) {
      std::error_code error;
      value = fs::absolute(value, error);
      if (error) {
        return make_error("cannot resolve the path of --{}: {}", name, error.message());
      }
    }
    config[name] = value;
  }
  return config;
}

Result<ServerConfig> read_node_config(const LocalNode& node) {
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<ConfigLine> lines,
                          read_config_file(node.get_config_path()));
  ServerConfig config;
  for (const ConfigLine& line : lines) {
    config[line.name] = line.value;
  }
  return config;
}

Status write_node_config(const LocalNode& node, ServerConfig config) {
  config["port"] = std::to_string(node.port);
  config.try_emplace("data-dir", node.get_data_path());
  config["pid-file"] = node.get_pid_path();
  if (const Result<ServerConfig> present = read_node_config(node); present && *present == config) {
    return {};  // Keeps an operator's comments.
  }
  std::string text;
  for (const auto& [name, value] : config) {
    const std::string_view quote = value.find_first_of(" \t") == std::string::npos ? "" : "\"";
    const std::string line = format_text("{} = {}{}{}", name, quote, value, quote);
    if (line.find_first_of("\r\n") != std::string::npos) {
      return make_error("the setting '{}' contains a line break", sanitize_text(line));
    }
    text += line + '\n';
  }

  std::error_code error;
  if (fs::create_directories(node.get_directory(), error); error) {
    return make_error("cannot create {}: {}", node.get_directory().native(), error.message());
  }
  return replace_text_file(node.get_config_path(), text);
}

}  // namespace slotkv::cli
