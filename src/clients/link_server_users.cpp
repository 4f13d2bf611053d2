// The users on whose behalf a proxy sends requests.

#include <algorithm>
#include <set>

#include "clients/link_server.h"
#include "util/serialization.h"

namespace slotkv {

bool LinkServer::add_user(Link& link, std::string_view encoded_user) {
  constexpr size_t kMaxUserNameBytes = 256;
  constexpr size_t kMaxCredentialBytes = 4 * kMiB;
  const std::optional<LinkUser> user = decode_value<LinkUser>(encoded_user);
  link.credential_bytes += encoded_user.size();
  if (!user || link.users.size() == kMaxLinkUserCount ||
      link.credential_bytes > kMaxCredentialBytes) {
    return false;
  }
  link.users.push_back(
      {sanitize_text(user->user_name, kMaxUserNameBytes), verify_user(*user), *user});
  send_user_access(link, link.users.size() - 1);
  return true;
}

PermissionSet LinkServer::verify_user(const LinkUser& user) const {
  const auto role = std::ranges::find(get_user_roles(), user.role_name, &UserRole::name);
  if (const UserCredential* credential =
          find_credential(settings_.credentials, user.user_name, user.password)) {
    PermissionSet permissions = credential->role->permissions;
    // A proxy checks the other permissions of its own users file itself.
    if (role != get_user_roles().end() &&
        !role->permissions.contains(Permission::kWriteUnguarded)) {
      permissions.erase(Permission::kWriteUnguarded);
    }
    return permissions;
  }
  return settings_.credentials.empty() && role != get_user_roles().end() ? role->permissions
                                                                         : PermissionSet{};
}

void LinkServer::verify_users() {
  for (const auto& [socket_id, link] : links_by_socket_) {
    std::set<size_t> changed_indexes;
    for (size_t index = 0; index < link->users.size(); ++index) {
      User& user = link->users[index];
      const PermissionSet permissions = verify_user(user.credential);
      if (std::exchange(user.permissions, permissions) != permissions) {
        send_user_access(*link, index);
        changed_indexes.insert(index);
      }
    }
    const auto reader = std::ranges::find_if(
        link->users, [](const User& user) { return user.permissions.contains(Permission::kRead); });
    for (Circuit& circuit : link->circuits) {
      if (circuit.connection == nullptr) {
        continue;
      }
      Session& session = circuit.connection->session;
      // A feed serves the subscribers of all users, so it lasts while any of them may read.
      if (session.is_feed && reader != link->users.end()) {
        circuit.user_index = static_cast<uint16_t>(reader - link->users.begin());
        session.user_name = reader->name;
        session.permissions = reader->permissions;
      } else if (session.is_feed || changed_indexes.contains(circuit.user_index)) {
        clients_.abort_connection(session.id);
      }
    }
  }
}

bool LinkServer::has_verified_user(ClientId id) const {
  const auto link = links_by_socket_.find(id);
  return link != links_by_socket_.end() &&
         std::ranges::any_of(link->second->users,
                             [](const User& user) { return user.permissions != PermissionSet{}; });
}

void LinkServer::send_user_access(Link& link, size_t user_index) {
  if (link.identity.is_valid()) {
    send_frame(link,
               {.kind = FrameKind::kUserAccess,
                .user_index = static_cast<uint16_t>(user_index),
                .value = link.users[user_index].permissions.contains(Permission::kRead) ? 1U : 0U});
  }
}

}  // namespace slotkv
