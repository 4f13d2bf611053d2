#include "client/password_file.h"

#include <fstream>
#include <sstream>

#include "util/file_descriptor.h"

namespace slotkv::client {

Result<std::string> read_password_file(const std::string& path) {
  if (path.empty()) {
    return std::string();
  }
  const std::ifstream file(path, std::ios::binary);
  if (!file) {
    return make_system_error(format_text("cannot open password file '{}'", path));
  }
  std::ostringstream contents;
  contents << file.rdbuf();
  std::string password = std::move(contents).str();
  password.erase(password.find_last_not_of("\r\n") + 1);
  if (password.empty()) {
    return make_error("password file '{}' is empty", path);
  }
  return password;
}

}  // namespace slotkv::client
