#include "config/users.h"

#include <algorithm>
#include <array>

#include "util/text.h"

namespace slotkv {
namespace {

using enum Permission;

constexpr auto kRoles = std::to_array<UserRole>({
    {"admin", {kConnect, kRead, kWrite, kInspect, kAdminister, kWatch, kWriteUnguarded}},
    {"application", {kConnect, kRead, kWrite, kWatch, kWriteUnguarded}},
    {"application+require-transaction-guard", {kConnect, kRead, kWrite, kWatch}},
    {"application+require-transaction-guard+deny-watch", {kConnect, kRead, kWrite}},
    {"read-only", {kConnect, kRead, kWatch, kWriteUnguarded}},
    {"monitor", {kConnect, kInspect}},
});

// Runs in a time that depends only on the size of `candidate`. `secret` must not be empty.
bool equals_in_constant_time(std::string_view candidate, std::string_view secret) {
  // Volatile, so that the compiler cannot end the loop at the first difference.
  volatile size_t difference = candidate.size() ^ secret.size();
  for (size_t index = 0; index < candidate.size(); ++index) {
    const char secret_byte = secret[index * static_cast<size_t>(index < secret.size())];
    difference = difference | static_cast<uint8_t>(candidate[index] ^ secret_byte);
  }
  return difference == 0;
}

}  // namespace

std::span<const UserRole> get_user_roles() { return kRoles; }

const UserRole& get_admin_role() { return kRoles.front(); }

const UserCredential* find_credential(std::span<const UserCredential> credentials,
                                      std::string_view user_name, std::string_view password) {
  for (const UserCredential& credential : credentials) {
    if (equals_in_constant_time(password, credential.password) &&
        equals_ignoring_case(user_name, credential.user_name)) {
      return &credential;
    }
  }
  return nullptr;
}

bool has_user(std::span<const UserCredential> credentials, std::string_view user_name) {
  const std::string name = to_lower_case(user_name);
  return name == kDefaultUserName ||
         std::ranges::count(credentials, name, &UserCredential::user_name) > 0;
}

std::set<std::string> list_revoked_users(std::span<const UserCredential> previous,
                                         std::span<const UserCredential> next) {
  std::set<std::string> names;
  for (const UserCredential& credential : previous) {
    const auto successor =
        std::ranges::find(next, credential.user_name, &UserCredential::user_name);
    if (successor == next.end() || successor->role != credential.role) {
      names.insert(credential.user_name);
    }
  }
  return names;
}

}  // namespace slotkv
