#pragma once

#include <cstdint>
#include <set>
#include <span>
#include <string>
#include <string_view>

namespace slotkv {

// Each command requires exactly one permission, which the command table derives from its row.
enum class Permission : uint8_t {
  kAuthenticate = 1 << 0,
  kConnect = 1 << 1,  // The connection's own state, INFO and cluster discovery.
  kRead = 1 << 2,
  kWrite = 1 << 3,
  kInspect = 1 << 4,  // Settings, clients, the slow log and transfer jobs.
  kAdminister = 1 << 5,
  kWatch = 1 << 6,
  // No command requires it. Without it, a transaction that may write needs a WATCH or an ASSERT.
  kWriteUnguarded = 1 << 7,
};

class PermissionSet {
 public:
  constexpr PermissionSet(std::initializer_list<Permission> permissions) {
    for (const Permission permission : permissions) {
      bits_ |= static_cast<uint8_t>(permission);
    }
  }

  constexpr bool contains(Permission permission) const {
    return (bits_ & static_cast<uint8_t>(permission)) != 0;
  }
  constexpr void erase(Permission permission) { bits_ &= ~static_cast<uint8_t>(permission); }
  friend bool operator==(PermissionSet, PermissionSet) = default;

 private:
  uint8_t bits_ = static_cast<uint8_t>(Permission::kAuthenticate);  // Every set has it.
};

struct UserRole {
  std::string_view name;  // With its options, each after a plus sign.
  PermissionSet permissions;
};

std::span<const UserRole> get_user_roles();
const UserRole& get_admin_role();

inline constexpr std::string_view kDefaultUserName = "default";

// One way to authenticate. A user with several passwords has several, all with the same role.
struct UserCredential {
  std::string user_name;  // In lower case.
  const UserRole* role = nullptr;
  std::string password;  // Not empty.

  friend bool operator==(const UserCredential&, const UserCredential&) = default;
};

// Returns null for a wrong name or password, in a time that does not depend on which bytes of
// `password` are right. `user_name` may have any letter case.
const UserCredential* find_credential(std::span<const UserCredential> credentials,
                                      std::string_view user_name, std::string_view password);

// The default user always exists, even if it has no credential and so cannot authenticate.
bool has_user(std::span<const UserCredential> credentials, std::string_view user_name);

// Returns the users of `previous` that `next` lacks or gives another role.
std::set<std::string> list_revoked_users(std::span<const UserCredential> previous,
                                         std::span<const UserCredential> next);

}  // namespace slotkv
