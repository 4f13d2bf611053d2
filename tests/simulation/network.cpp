#include "simulation/network.h"

#include "simulation/machine.h"
#include "util/serialization.h"

namespace slotkv::simulation {
namespace {

// Whether `message`, or a record in it, has a version that `recipient` does not read.
bool has_unreadable_version(std::string_view message, const Machine& recipient) {
  for (int version = recipient.get_format_version() + 1; version <= kLatestFormatVersion;
       ++version) {
    const std::string marker = std::string(kVersionPrefix) + static_cast<char>(version);
    for (size_t offset = message.find(marker); offset != std::string_view::npos;
         offset = message.find(marker, offset + 1)) {
      // A longer run of 0xFF is part of a value, such as a result of BITOP NOT.
      if (offset == 0 || message[offset - 1] != kVersionPrefix.front()) {
        return true;
      }
    }
  }
  return false;
}

}  // namespace

void Network::add_machine(Machine& machine) {
  std::erase_if(machines_, [&](const auto& entry) { return entry.second == &machine; });
  machines_[machine.get_address().get_peer_endpoint()] = &machine;
}

void Network::cut_link(const Machine& sender, const Machine& recipient) {
  cut_links_.emplace(sender.get_index(), recipient.get_index());
}

void Network::restore_link(const Machine& sender, const Machine& recipient) {
  cut_links_.extract({sender.get_index(), recipient.get_index()});
}

void Network::isolate_machine(const Machine& machine) {
  for (const auto& [endpoint, other] : machines_) {
    cut_link(machine, *other);
    cut_link(*other, machine);
  }
}

void Network::set_extra_delay(const Machine& machine, ExtraDelay delay) {
  extra_delays_[machine.get_index()] = delay;
}

Duration Network::compute_extra_delay(const Machine& sender, const Machine& recipient) {
  return extra_delays_[sender.get_index()].output + extra_delays_[recipient.get_index()].input;
}

void Network::send_message(Machine& sender, const Endpoint& recipient, PeerChannel channel,
                           std::string message) {
  if (message_filter_ && !message_filter_(recipient, channel, message)) {
    return;
  }
  world_.add_to_trace(message);
  if (!has_machine_at(recipient)) {
    return;
  }
  Random& random = world_.get_random();
  Machine& machine = *machines_.at(recipient);
  if (is_cut(sender, machine) || random.draw_boolean(conditions_.loss_probability)) {
    return;
  }
  if (random.draw_boolean(conditions_.duplicate_probability)) {
    schedule_delivery(sender, machine, channel, message);
  }
  schedule_delivery(sender, machine, channel, std::move(message));
}

void Network::reset_links(Machine& machine) {
  for (const auto& [endpoint, other] : machines_) {
    if (other != &machine) {
      send_reset(machine, *other, PeerChannel::kReplication);
      if (last_arrival_times_.contains(
              {{machine.get_index(), other->get_index()}, PeerChannel::kPubSub}) ||
          last_arrival_times_.contains(
              {{other->get_index(), machine.get_index()}, PeerChannel::kPubSub})) {
        send_reset(machine, *other, PeerChannel::kPubSub);
      }
    }
  }
}

void Network::break_links(Machine& first, Machine& second) {
  for (const PeerChannel channel : {PeerChannel::kReplication, PeerChannel::kPubSub}) {
    if (world_.get_random().draw_boolean(0.7)) {
      send_reset(first, second, channel);
      send_reset(second, first, channel);
    }
  }
}

bool Network::is_cut(const Machine& sender, const Machine& recipient) const {
  return cut_links_.contains({sender.get_index(), recipient.get_index()});
}

Duration Network::draw_delay(const Machine& sender, const Machine& recipient, PeerChannel channel) {
  const Duration delay = world_.draw_duration(conditions_.min_delay, conditions_.max_delay) +
                         compute_extra_delay(sender, recipient);
  if (world_.get_random().draw_boolean(conditions_.late_probability)) {
    const int64_t divisor = int64_t{1} << world_.get_random().draw_below(10);
    return delay + world_.draw_duration({}, conditions_.max_late_delay / divisor);
  }
  Duration& arrival_time =
      last_arrival_times_[{{sender.get_index(), recipient.get_index()}, channel}];
  arrival_time = std::max(arrival_time, world_.get_elapsed() + delay);
  return arrival_time - world_.get_elapsed();
}

void Network::schedule_delivery(Machine& sender, Machine& recipient, PeerChannel channel,
                                std::string message) {
  world_.schedule_event(
      draw_delay(sender, recipient, channel),
      [this, &sender, &recipient, endpoint = sender.get_address().get_peer_endpoint(), channel,
       message = std::move(message)]() mutable {
        if (recipient.is_listening()) {
          sender.set_link_state(recipient, /*is_established=*/true);
          if (has_unreadable_version(message, recipient)) {
            return;
          }
          recipient.post_peer_input(
              [endpoint, channel, message = std::move(message)](PeerReceiver& receiver) {
                is_busy_signal(channel, message)
                    ? receiver.handle_peer_busy(endpoint)
                    : receiver.handle_peer_message(endpoint, channel, message);
              });
        } else if (recipient.has_power()) {
          send_reset(recipient, sender, channel);
        }
      });
}

void Network::send_reset(Machine& sender, Machine& recipient, PeerChannel channel) {
  if (is_cut(sender, recipient)) {
    return;
  }
  world_.schedule_event(draw_delay(sender, recipient, channel), [&sender, &recipient, channel] {
    recipient.set_link_state(sender, /*is_established=*/false);
    recipient.post_peer_input([&sender, channel](PeerReceiver& receiver) {
      receiver.handle_peer_disconnect(sender.get_address().get_peer_endpoint(), channel);
    });
  });
}

}  // namespace slotkv::simulation
