#include "simulation/actor.h"

#include <fmt/format.h>

#include "client/slot_map.h"
#include "util/log.h"

namespace slotkv::simulation {

void Actor::send_admin_command(Machine* machine, const Command& command,
                               const ReplyHandler& handler) {
  if (machine == nullptr) {
    return;
  }
  send_on_new_connection(*machine, command, [=](const Reply& reply) {
    log_info("operator: {} on {}: {}", fmt::join(command, " "), machine->get_name(),
             format_reply(reply));
    if (handler) {
      handler(reply);
    }
  });
}

void Actor::send_with_redirects(Machine& machine, const Command& command,
                                const ReplyHandler& handler, size_t max_redirect_count) {
  send_on_new_connection(machine, command, [=, this](const Reply& reply) {
    const std::optional<client::Redirect> redirect =
        reply.is_error() ? client::parse_redirect(reply.text) : std::nullopt;
    if (!redirect || max_redirect_count == 0) {
      return handler(reply);
    }
    send_with_redirects(cluster_.get_machine_at(redirect->endpoint.host), command, handler,
                        max_redirect_count - 1);
  });
}

void Actor::cut_link_for(const Machine& sender, const Machine& recipient, Duration duration) {
  cluster_.get_network().cut_link(sender, recipient);
  schedule_before_end(duration, [this, &sender, &recipient] {
    cluster_.get_network().restore_link(sender, recipient);
  });
}

void Actor::send_on_new_connection(Machine& machine, const Command& command, ReplyHandler handler) {
  Socket::connect_to(world_, machine)
      ->send_with_timeout(
          {{"READONLY"}, command, {"QUIT"}}, kClientTimeout,
          [handler = std::move(handler)](const std::vector<Reply>& replies) {
            handler(replies.size() > 1 ? replies[1] : Reply{client::ReplyType::kError, "CLOSED"});
          });
}

}  // namespace slotkv::simulation
