// The requests of a client with CLIENT TRACKING. See TrackingRelay.

#include "proxy/request_pipeline.h"
#include "proxy/tracking_relay.h"

namespace slotkv {

void RequestPipeline::send_adoption(const PendingRequest& request, NodeLink& link,
                                    const std::function<void(std::string_view)>& send_command) {
  const Session& session = connection_.session;
  const bool hides_write = request.route.may_write && session.tracking->options.skips_own_writes;
  if (request.may_block || !(request.tracks_reads || hides_write)) {
    return;
  }
  // A link's circuits must be first used in the order in which they were opened.
  if (!proxy_.tracking_relay->has_channel(session, link)) {
    send_command(encode_command({"PING"}));
  }
  const std::string command =
      proxy_.tracking_relay->encode_adoption(session, link, request.tracks_reads);
  if (!command.empty()) {
    send_command(command);
  }
}

// Pushes overtake a blocking command, and an exported key is not read on its own shard. So the keys
// of such requests are invalidated at once instead of being tracked.
void RequestPipeline::invalidate_untracked_read(const PendingRequest& request) {
  if (!request.tracks_reads || connection_.session.tracking == nullptr ||
      connection_.session.is_closing) {
    return;
  }
  RequestParser parser;
  RequestList requests;
  parse_commands(request, parser, requests);
  for (const SlotKey& key : requests.get_all_keys()) {
    connection_.session.tracking->invalidate_key(key.get_name());
  }
}

}  // namespace slotkv
