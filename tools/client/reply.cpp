#include "client/reply.h"

#include <algorithm>

namespace slotkv::client {

const Reply& Reply::get_field(std::string_view name) const {
  static const Reply null_reply;
  for (size_t index = 0; index + 1 < elements.size(); index += 2) {
    if (elements[index].text == name) {
      return elements[index + 1];
    }
  }
  return null_reply;
}

Reply copy_reply(ReplyView view) {
  Reply reply{view.get_type(), std::string(view.get_text()), view.get_integer()};
  reply.elements.reserve(view.count_elements());
  for (const ReplyView element : view) {
    reply.elements.push_back(copy_reply(element));
  }
  return reply;
}

std::optional<std::string_view> find_info_field(std::string_view info, std::string_view name) {
  while (!info.empty()) {
    const std::string_view line = info.substr(0, info.find_first_of("\r\n"));
    if (line.size() > name.size() && line.starts_with(name) && line[name.size()] == ':') {
      return line.substr(name.size() + 1);
    }
    info.remove_prefix(std::min(line.size() + 1, info.size()));
  }
  return std::nullopt;
}

}  // namespace slotkv::client
