#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <tuple>

#include "simulation/world.h"
#include "util/peer_sender.h"

namespace slotkv::simulation {

class Machine;

// Each probability is per message.
struct NetworkConditions {
  Duration min_delay = 50us;
  Duration max_delay = 500us;
  double loss_probability = 0;
  double duplicate_probability = 0;
  // A late message is overtaken by those behind it, by up to `max_late_delay`.
  double late_probability = 0;
  Duration max_late_delay = 2s;
};

// Added to every message from and to one machine.
struct ExtraDelay {
  Duration output{};
  Duration input{};
};

// Carries messages between machines. Clients are not subject to its faults, so they still reach a
// node that its peers cannot.
class Network {
 public:
  explicit Network(World& world) : world_(world) {}

  void add_machine(Machine& machine);
  NetworkConditions& get_conditions() { return conditions_; }

  // Drops what `sender` sends to `recipient`, until as many restore_link calls have followed.
  void cut_link(const Machine& sender, const Machine& recipient);
  void restore_link(const Machine& sender, const Machine& recipient);
  void isolate_machine(const Machine& machine);
  bool is_cut(const Machine& sender, const Machine& recipient) const;
  void restore_all_links() { cut_links_.clear(); }
  void set_extra_delay(const Machine& machine, ExtraDelay delay);
  Duration compute_extra_delay(const Machine& sender, const Machine& recipient);

  // The filter sees every message that is sent. It may change it, and returns false to drop it.
  using MessageFilter = std::function<bool(const Endpoint& recipient, PeerChannel, std::string&)>;
  void set_message_filter(MessageFilter filter) { message_filter_ = std::move(filter); }
  bool has_machine_at(const Endpoint& endpoint) const { return machines_.contains(endpoint); }

  void send_message(Machine& sender, const Endpoint& recipient, PeerChannel channel,
                    std::string message);
  // Resets the links of a machine whose process has died.
  void reset_links(Machine& machine);
  // Resets some of the links between two running machines.
  void break_links(Machine& first, Machine& second);

 private:
  using Link = std::pair<size_t, size_t>;

  Duration draw_delay(const Machine& sender, const Machine& recipient, PeerChannel channel);
  void schedule_delivery(Machine& sender, Machine& recipient, PeerChannel channel,
                         std::string message);
  void send_reset(Machine& sender, Machine& recipient, PeerChannel channel);

  World& world_;
  NetworkConditions conditions_;
  MessageFilter message_filter_;
  std::map<Endpoint, Machine*> machines_;  // By their present peer endpoints.
  std::multiset<Link> cut_links_;
  std::map<size_t, ExtraDelay> extra_delays_;  // By machine index.
  std::map<std::pair<Link, PeerChannel>, Duration> last_arrival_times_;
};

}  // namespace slotkv::simulation
