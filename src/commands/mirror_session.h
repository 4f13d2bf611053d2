#pragma once

#include "commands/session.h"
#include "config/node_settings.h"
#include "util/mirror_names.h"
#include "util/text.h"

namespace slotkv {

// Whether `session` writes as a mirror. On a read-only cluster, a mirror that does not own the
// fence is an ordinary client. So is a connection of an earlier `term`, whose delayed commands
// would overwrite what the mirror has since written through another primary.
inline bool is_mirror_session(const Session& session, const NodeSettings& settings, Term term) {
  std::string_view name = session.name;
  if (!name.starts_with(kMirrorClientPrefix) ||
      !session.permissions.contains(Permission::kAdminister)) [[likely]] {
    return false;
  }
  if (!settings.is_read_only) {
    return true;
  }
  if (!name.starts_with(kMirrorOwnerClientPrefix)) {
    return settings.mirror_owner.empty();
  }
  name.remove_prefix(kMirrorOwnerClientPrefix.size());
  const size_t separator = name.rfind('-');
  return separator != std::string_view::npos && !settings.mirror_owner.empty() &&
         name.substr(0, separator) == settings.mirror_owner &&
         parse_int64(name.substr(separator + 1)) == static_cast<int64_t>(term.value);
}

}  // namespace slotkv
