#include "simulation/expiry_probe.h"

namespace slotkv::simulation {
namespace {

constexpr Milliseconds kLifetime = 300ms;

}  // namespace

void ExpiryProbe::run_step() {
  schedule_step(100ms);
  const Shard& shard = world_.draw_element(cluster_.get_shards());
  const std::string key = format_text("{}:expiry{}", get_hash_tag(shard.pinned_slot), ++key_count_);
  send_with_redirects(
      *world_.draw_element(shard.machines),
      {"SET", key, "1", "PX", std::to_string(kLifetime.count())},
      [this, &shard, key, deadline = world_.get_elapsed() + kLifetime](const Reply& reply) {
        if (!reply.is_error()) {
          const Duration delay = std::max(deadline - world_.get_elapsed(), {});
          schedule_before_end(delay + world_.draw_duration(1ms, 10ms),
                              [this, &shard, key] { read_on_primary(shard, key); });
        }
      });
}

// GETEX counts as a write, so no replica answers it.
void ExpiryProbe::read_on_primary(const Shard& shard, const std::string& key) {
  send_with_redirects(*world_.draw_element(shard.machines), {"GETEX", key},
                      [this, &shard, key](const Reply& reply) {
                        if (reply.is_null()) {
                          read_on_all_nodes(shard, key);
                        }
                      });
}

void ExpiryProbe::read_on_all_nodes(const Shard& shard, const std::string& key) {
  for (Machine* machine : shard.machines) {
    const auto check_reply = [=, this, send_time = world_.get_elapsed()](const Reply& reply) {
      if (!reply.is_error() && !reply.is_null()) {
        world_.report_violation(
            format_text("P3: at {} us {} returned {}, which the primary had reported as expired",
                        send_time.count(), machine->get_name(), key));
      }
    };
    send_with_redirects(*machine, {"GET", key}, check_reply, /*max_redirect_count=*/0);
  }
}

}  // namespace slotkv::simulation
