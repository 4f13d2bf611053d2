#include "commands/command_families.h"

namespace slotkv {

std::vector<CommandSpec> collect_family_commands() {
  // clang-format off
  const std::initializer_list<std::span<const CommandSpec>> families = {
      // data/

      // server/

      // cluster/

      // transfer/
      get_import_commands(),
      get_migration_commands(),

      // Transactions.
  };
  // clang-format on
  std::vector<CommandSpec> rows;
  for (const std::span<const CommandSpec> family : families) {
    rows.insert(rows.end(), family.begin(), family.end());
  }
  return rows;
}

}  // namespace slotkv
