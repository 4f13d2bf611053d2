#include "server/users_file.h"

#include <algorithm>

#include "util/config_file.h"
#include "util/text_file.h"

namespace slotkv {
namespace {

constexpr size_t kMaxCredentialCount = 256;  // AUTH compares its password with each.
constexpr size_t kMaxUserNameBytes = 64;
constexpr std::string_view kSpaces = " \t";

Result<const UserRole*> parse_role(std::string_view name) {
  std::string role_names;
  for (const UserRole& role : get_user_roles()) {
    if (equals_ignoring_case(name, role.name)) {
      return &role;
    }
    role_names += format_text(" {}", role.name);
  }
  return make_error("the role, which precedes the password, must be one of:{}", role_names);
}

Result<UserCredential> parse_credential(const ConfigLine& line) {
  if (line.name.empty() || line.name.size() > kMaxUserNameBytes ||
      line.name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789.-_@:") !=
          std::string::npos) {
    return make_error("a user name must have 1 to {} letters, digits or characters of '.-_@:'",
                      kMaxUserNameBytes);
  }
  const size_t role_size = line.value.find_first_of(kSpaces);
  const size_t password_offset = line.value.find_first_not_of(kSpaces, role_size);
  if (password_offset == std::string::npos) {
    return make_error("expected 'name = role password'");
  }
  SLOTKV_ASSIGN_OR_RETURN(const UserRole* role, parse_role(line.value.substr(0, role_size)));
  std::string password = line.value.substr(password_offset);
  if (password.front() == password.back() && (password.back() == '"' || password.back() == '\'')) {
    return make_error("quotes must enclose both the role and the password, or be left out");
  }
  return UserCredential{line.name, role, std::move(password)};
}

Status add_credential(const ConfigLine& line, std::vector<UserCredential>& credentials) {
  SLOTKV_ASSIGN_OR_RETURN(UserCredential added, parse_credential(line));
  for (const UserCredential& other : credentials) {
    if (other.role != added.role && other.user_name == added.user_name) {
      return make_error("an earlier line or password-file gives this user the role {}",
                        other.role->name);
    }
    // User names are not secret, so either user could act as the other.
    if (other.role != added.role && other.password == added.password) {
      return make_error("a user with the role {} has the same password", other.role->name);
    }
  }
  if (credentials.size() == kMaxCredentialCount) {
    return make_error("the number of passwords exceeds the limit of {}", kMaxCredentialCount);
  }
  credentials.push_back(std::move(added));
  return {};
}

}  // namespace

Result<std::vector<UserCredential>> read_user_credentials(const std::string& password_file,
                                                          const std::string& users_file) {
  std::vector<UserCredential> credentials;
  SLOTKV_ASSIGN_OR_RETURN(std::string password, read_secret_file(password_file));
  // A user who types the password omits whitespace that the file has by accident.
  if (const std::string_view trimmed = trim_secret(password);
      !trimmed.empty() && trimmed != password) {
    credentials.push_back({std::string(kDefaultUserName), &get_admin_role(), std::string(trimmed)});
  }
  if (!password.empty()) {
    credentials.push_back({std::string(kDefaultUserName), &get_admin_role(), std::move(password)});
  }
  if (users_file.empty()) {
    return credentials;
  }
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<ConfigLine> lines, read_config_file(users_file));
  for (const ConfigLine& line : lines) {
    if (const Status status = add_credential(line, credentials); !status) {
      return make_error("{}:{}: {}", users_file, line.line_number, status.get_error().message);
    }
  }
  return credentials;
}

Result<std::vector<UserCredential>> load_user_credentials(const std::string& password_file,
                                                          const std::string& users_file) {
  SLOTKV_ASSIGN_OR_RETURN(std::vector<UserCredential> credentials,
                          read_user_credentials(password_file, users_file));
  if (!users_file.empty() &&
      std::ranges::count(credentials, &get_admin_role(), &UserCredential::role) == 0) {
    return make_error("{} has no user with the role admin: add one, or set password-file",
                      users_file);
  }
  return credentials;
}

}  // namespace slotkv
