#include "launch/server_config.h"

#include <algorithm>

#include "util/config_file.h"

namespace slotkv {

Result<ServerConfig> normalize_shared_config(ServerConfig config) {
  for (auto& [name, value] : config) {
    if (name == "config" || std::ranges::count(kPerNodeSettings, name) > 0) {
      return make_error("server flag --{} is derived from --dir and --base-port", name);
    }
    if ((name.ends_with("-file") || name.ends_with("-dir")) && !value.empty()) {
      std::error_code error;
      value = std::filesystem::absolute(value, error);
      if (error) {
        return make_error("cannot resolve the path of --{}: {}", name, error.message());
      }
    }
  }
  return config;
}

Result<ServerConfig> parse_server_flags(const std::vector<std::string>& flags) {
  ServerConfig config;
  for (size_t index = 0; index < flags.size(); ++index) {
    const std::string& flag = flags[index];
    const size_t separator = flag.find('=');
    if (!flag.starts_with("--") || (separator == std::string::npos && index + 1 == flags.size())) {
      return make_error("server flag '{}' is not of the form --name value", sanitize_text(flag));
    }
    config[to_lower_case(flag.substr(0, separator).substr(2))] =
        separator == std::string::npos ? flags[++index] : flag.substr(separator + 1);
  }
  return normalize_shared_config(std::move(config));
}

void offset_port_setting(ServerConfig& config, const std::string& name, size_t offset) {
  if (const auto setting = config.find(name); setting != config.end()) {
    if (const int64_t port = parse_int64(setting->second).value_or(0);
        port > 0 && port <= UINT16_MAX) {
      setting->second = std::to_string(port + offset);
    }
  }
}

Result<ServerConfig> read_server_config(const std::string& path) {
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<ConfigLine> lines, read_config_file(path));
  ServerConfig config;
  for (const ConfigLine& line : lines) {
    config[line.name] = line.value;
  }
  return config;
}

Result<std::string> format_server_config(const ServerConfig& config, std::string_view line_suffix) {
  std::string text;
  for (const auto& [name, value] : config) {
    const std::string_view quote = value.find_first_of(" \t\xa0") == std::string::npos ? "" : "\"";
    const std::string line = format_text("{} = {}{}{}", name, quote, value, quote);
    if (line.find_first_of("\r\n") != std::string::npos) {
      return make_error("the setting '{}' contains a line break", sanitize_text(line));
    }
    text += format_text("{}{}\n", line, line_suffix);
  }
  return text;
}

Status write_node_config(const LocalNode& node, ServerConfig config) {
  config["port"] = std::to_string(node.port);
  config.try_emplace("data-dir", node.get_data_path());
  config["pid-file"] = node.get_pid_path();
  if (const auto present = read_server_config(node.get_config_path());
      present && *present == config) {
    return {};  // Keeps an operator's comments.
  }
  SLOTKV_ASSIGN_OR_RETURN(const std::string text, format_server_config(config));
  return replace_text_file(node.get_config_path(), text);
}

}  // namespace slotkv
