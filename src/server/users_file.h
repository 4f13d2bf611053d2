#pragma once

#include <string>
#include <vector>

#include "config/users.h"
#include "util/result.h"

namespace slotkv {

// Reads `password_file`, which makes the default user an admin, and the `name = role password`
// lines of `users_file`. Either path may be empty. No error quotes the contents of either file.
Result<std::vector<UserCredential>> read_user_credentials(const std::string& password_file,
                                                          const std::string& users_file);
// The same for a node, which needs an admin among its users.
Result<std::vector<UserCredential>> load_user_credentials(const std::string& password_file,
                                                          const std::string& users_file);

}  // namespace slotkv
