#include "cli/import/script_permissions.h"

#include <set>
#include <sstream>

namespace slotkv::cli {
namespace {

constexpr std::string_view kSavedUserPrefix = "slotkv-fence:";

Result<std::set<std::string>> fetch_user_names(SourceNode& node) {
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply users, node.run_checked_command({"ACL", "USERS"}));
  std::set<std::string> names;
  for (const client::Reply& user : users.elements) {
    names.insert(user.text);
  }
  return names;
}

// The rules start with +@all or -@all, so they replace those of `destination`. A new user is
// disabled.
Status copy_command_rules(SourceNode& node, const std::string& origin,
                          const std::string& destination) {
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply user,
                          node.run_checked_command({"ACL", "GETUSER", origin}));
  client::Command command{"ACL", "SETUSER", destination};
  std::istringstream rules(user.get_field("commands").text);
  for (std::string rule; rules >> rule;) {
    command.push_back(rule);
  }
  SLOTKV_RETURN_IF_ERROR(node.run_checked_command(command));
  return {};
}

}  // namespace

Status revoke_script_permissions(SourceNode& node) {
  SLOTKV_ASSIGN_OR_RETURN(const std::set<std::string> names, fetch_user_names(node));
  for (const std::string& name : names) {
    if (name.starts_with(kSavedUserPrefix)) {
      continue;
    }
    if (const std::string saved_name = std::string(kSavedUserPrefix) + name;
        !names.contains(saved_name)) {
      SLOTKV_RETURN_IF_ERROR(copy_command_rules(node, name, saved_name));
    }
    SLOTKV_RETURN_IF_ERROR(node.run_checked_command({"ACL", "SETUSER", name, "-eval", "-evalsha"}));
  }
  return {};
}

Status restore_script_permissions(SourceNode& node) {
  SLOTKV_ASSIGN_OR_RETURN(const std::set<std::string> names, fetch_user_names(node));
  for (const std::string& saved_name : names) {
    if (!saved_name.starts_with(kSavedUserPrefix)) {
      continue;
    }
    if (const std::string name = saved_name.substr(kSavedUserPrefix.size()); names.contains(name)) {
      SLOTKV_RETURN_IF_ERROR(copy_command_rules(node, saved_name, name));
    }
    SLOTKV_RETURN_IF_ERROR(node.run_checked_command({"ACL", "DELUSER", saved_name}));
  }
  return {};
}

}  // namespace slotkv::cli
