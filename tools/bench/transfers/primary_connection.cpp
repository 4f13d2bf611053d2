#include "bench/transfers/primary_connection.h"

#include <algorithm>
#include <array>

namespace slotkv::bench {
namespace {

bool is_transient_error(const client::Reply& reply) {
  constexpr auto kCodes = std::to_array<std::string_view>(
      {"MOVED", "ASK", "TRYAGAIN", "CLUSTERDOWN", "READONLY", "LOADING", "UNKNOWN"});
  return std::ranges::any_of(kCodes, [&](auto code) { return reply.has_error_code(code); });
}

// Such a redirect follows from a migration, and is no sign of a failover.
bool is_redirect_to_known_primary(const Error& error, const client::SlotMap& map) {
  const std::optional<client::Redirect> redirect = client::parse_redirect(error.message);
  return redirect && std::ranges::any_of(map.get_shards(), [&](const client::MappedShard& shard) {
           return shard.primary.endpoint == redirect->endpoint;
         });
}

}  // namespace

Result<client::MappedNode> PrimaryConnection::find_primary() const {
  const std::shared_ptr<const client::SlotMap> map = topology_.get_map();
  const client::MappedShard* shard = map->find_owner(anchor_);
  if (shard == nullptr) {
    return make_error("slot {} has no owner", anchor_.value);
  }
  return shard->primary;
}

Result<client::Connection*> PrimaryConnection::connect_to_primary() {
  const Result<client::MappedNode> primary = find_primary();
  SLOTKV_RETURN_IF_ERROR(primary);
  if (!connection_ || !connection_->is_open() || connection_->get_endpoint() != primary->endpoint) {
    Result<client::Connection> connection = client::Connection::open(primary->endpoint, options_);
    if (!connection) {
      topology_.request_refresh();
      return connection.get_error();
    }
    connection_ = *std::move(connection);
  }
  return &*connection_;
}

Result<client::Reply> PrimaryConnection::run_command(const client::Command& command) {
  const Result<client::Connection*> connection = connect_to_primary();
  SLOTKV_RETURN_IF_ERROR(connection);
  return reject_transient_error((*connection)->run_command(command));
}

Result<client::Reply> PrimaryConnection::reject_transient_error(Result<client::Reply> reply) {
  if (reply && is_transient_error(*reply)) {
    reply = Error{reply->text};
  }
  if (!reply && !is_redirect_to_known_primary(reply.get_error(), *topology_.get_map())) {
    topology_.request_refresh();
  }
  return reply;
}

}  // namespace slotkv::bench
