#include "launch/local_node.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>

#include "util/endpoint.h"
#include "util/file_descriptor.h"
#include "util/text_file.h"

namespace slotkv {

namespace fs = std::filesystem;

bool LocalNode::is_disabled() const { return ::access(get_disabled_path().c_str(), F_OK) == 0; }

Result<std::vector<LocalNode>> plan_local_nodes(const fs::path& cluster_directory,
                                                uint16_t base_port, size_t node_count) {
  constexpr size_t kMaxClientPort = UINT16_MAX - kDefaultPeerPortOffset;
  if (base_port + node_count - 1 > kMaxClientPort) {
    return make_error("{} nodes from --base-port {} exceed port {}: a peer port is its port + {}",
                      node_count, base_port, kMaxClientPort, kDefaultPeerPortOffset);
  }
  std::vector<LocalNode> nodes(node_count);
  for (size_t index = 0; index < node_count; ++index) {
    nodes[index] = {cluster_directory, static_cast<uint16_t>(base_port + index)};
  }
  return nodes;
}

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

bool is_data_directory_locked(const std::string& data_directory) {
  const FileDescriptor directory(
      ::open(data_directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return directory && ::flock(directory.get(), LOCK_SH | LOCK_NB) != 0 && errno == EWOULDBLOCK;
}

bool is_absent(const fs::path& path) {
  return ::access(path.c_str(), F_OK) != 0 && errno == ENOENT;
}

Result<fs::path> resolve_directory(const fs::path& path) {
  std::error_code error;
  fs::path resolved = fs::absolute(path, error);
  if (!error) {
    resolved = fs::weakly_canonical(resolved, error);
  }
  if (error) {
    return make_error("cannot resolve the directory '{}': {}", path.native(), error.message());
  }
  return resolved;
}

Status replace_text_file(const fs::path& path, const std::string& text) {
  if (const Result<std::string> present = read_text_file(path); present && *present == text) {
    return {};
  }
  std::error_code error;
  if (fs::create_directories(path.parent_path(), error); error) {
    return make_error("cannot create {}: {}", path.parent_path().native(), error.message());
  }
  return replace_text_file(path.native(), text, /*should_sync=*/true);
}

}  // namespace slotkv
