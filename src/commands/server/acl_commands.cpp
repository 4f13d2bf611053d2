// The subcommands of ACL. Users come from files, so none of them changes a user.

#include <array>
#include <map>

#include "commands/command_families.h"
#include "commands/connection_context.h"
#include "commands/server/server_flags.h"

namespace slotkv {
namespace {

// The role is null for a default user that cannot authenticate.
std::map<std::string_view, const UserRole*> map_user_roles(const NodeSettings& settings) {
  std::map<std::string_view, const UserRole*> roles = {
      {kDefaultUserName, settings.credentials.empty() ? &get_admin_role() : nullptr}};
  for (const UserCredential& credential : settings.credentials) {
    roles[credential.user_name] = credential.role;
  }
  return roles;
}

// ACL WHOAMI
void execute_whoami(ConnectionContext& context, ReplyWriter& reply) {
  reply.write_bulk_string(context.session.user_name);
}

// ACL USERS
void execute_users(ConnectionContext& context, ReplyWriter& reply) {
  const auto roles = map_user_roles(context.settings);
  reply.write_array_header(roles.size());
  for (const auto& [name, role] : roles) {
    reply.write_bulk_string(name);
  }
}

// ACL LIST
void execute_list(ConnectionContext& context, ReplyWriter& reply) {
  const auto roles = map_user_roles(context.settings);
  reply.write_array_header(roles.size());
  for (const auto& [name, role] : roles) {
    reply.write_bulk_string(role != nullptr ? format_text("user {} on role={}", name, role->name)
                                            : format_text("user {} off", name));
  }
}

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"acl|list", 2, execute_list, {}, kAdminQuery, "Returns each user's role."},
    {"acl|users", 2, execute_users, {}, kAdminQuery, "Returns the names of the users."},
    {"acl|whoami", 2, execute_whoami, {}, {}, "Returns the user of the connection."},
});

}  // namespace

std::span<const CommandSpec> get_acl_commands() { return kCommands; }

}  // namespace slotkv
