#include "agent/relay_client.h"

#include <algorithm>

namespace slotkv {

TickSchedule RelayClient::get_tick_schedule(MonotonicTime now) const {
  if (!is_ticked_ || !channel_.attachment) {
    return {};
  }
  const NodeMemory& memory = channel_.attachment->memory;
  const Duration interval = std::max(memory.tick_interval.load(std::memory_order_relaxed), {});
  const Duration delay = memory.next_tick_time.load(std::memory_order_relaxed) - now;
  // Hosts may tick at different multiples of the interval, but a proxy follows one schedule.
  const bool is_long_tick = interval > Duration{} && delay > interval;
  return {interval, is_long_tick ? delay % interval : std::clamp(delay, {}, interval),
          static_cast<uint16_t>(memory.relay_port.load(std::memory_order_relaxed))};
}

bool RelayClient::send_segment(ClientId connection_id, std::string_view segment) {
  if (static_cast<uint16_t>(connection_id.value) != get_attachment_tag()) {
    return false;
  }
  connection_id.value >>= kAttachmentBits;
  const std::string_view encoded_id(reinterpret_cast<const char*>(&connection_id.value),
                                    sizeof(connection_id.value));
  if (!channel_.attachment ||
      !channel_.attachment->proxy_output.write_message({{encoded_id, segment}})) {
    return false;
  }
  channel_.attachment->host.has_proxy_output = 1;
  return true;
}

}  // namespace slotkv
