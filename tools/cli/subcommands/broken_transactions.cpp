// Lists the cross-shard transactions that a forced recovery or a lost shard may have left in part.
// Participants record them as they exchange outcomes with the deciders, so it waits for that first.

#include "cli/cluster/shard_query.h"
#include "cli/console.h"
#include "cli/retry.h"
#include "cli/subcommands/subcommands.h"
#include "util/features.h"

namespace slotkv::cli {
namespace {

// The reply to CLUSTER TRANSACTIONS of each shard.
using TransactionReports = std::map<ShardId, client::Reply>;

constexpr Duration kMaxExchangeTime = 10s;

ShardId parse_shard_id(const client::Reply& reply) {
  return {parse_identifier(reply.text).value_or(0)};
}

int64_t get_peer_field(const client::Reply& report, ShardId peer_id, std::string_view name) {
  for (const client::Reply& peer : report.get_field("peers").elements) {
    if (parse_shard_id(peer.get_field("shard_id")) == peer_id) {
      return peer.get_field(name).integer;
    }
  }
  return 0;
}

// Omits the shards that have no primary, or a format without cross-shard transactions.
Result<TransactionReports> fetch_reports(ClusterClient& cluster, ShardStates& shards,
                                         bool clears_lists) {
  TransactionReports reports;
  for (auto& [shard_id, shard] : shards) {
    if (!shard.report || !kCrossShardFeature.is_enabled(shard.primary.format_version)) {
      continue;
    }
    client::Command command{"CLUSTER", "TRANSACTIONS"};
    if (clears_lists) {
      command.emplace_back("CLEAR");
    }
    const Status status = retry_until_success(cluster.get_timeout(), [&]() -> Status {
      Result<client::Reply> reply = cluster.get_connections().run_command(
          shard.primary.address.get_client_endpoint(), command);
      if (!reply) {
        ShardState refreshed = shard;
        refresh_shard(cluster, refreshed);
        shard.primary = refreshed.primary;
        return reply.get_error();
      }
      reports[shard_id] = *std::move(reply);
      return {};
    });
    SLOTKV_RETURN_IF_ERROR(status);
  }
  return reports;
}

// Fails until each participant has resolved everything that `initial` shows of it and its deciders.
Status check_exchanges_finished(const TransactionReports& initial,
                                const TransactionReports& current) {
  for (const auto& [participant_id, participant] : current) {
    const auto make_wait_error = [&](ShardId decider_id) {
      return make_error("shard {} awaits the outcomes of shard {}", abbreviate_id(participant_id),
                        abbreviate_id(decider_id));
    };
    for (const client::Reply& peer : participant.get_field("peers").elements) {
      const int64_t prepare_ms = peer.get_field("oldest_prepare_ms").integer;
      if (prepare_ms != 0 &&
          prepare_ms <= initial.at(participant_id).get_field("shard_time_ms").integer) {
        return make_wait_error(parse_shard_id(peer.get_field("shard_id")));
      }
    }
    for (const auto& [decider_id, decider] : initial) {
      const int64_t applied_sequence = get_peer_field(participant, decider_id, "applied_sequence");
      if (applied_sequence < get_peer_field(decider, participant_id, "last_sequence") ||
          (applied_sequence != 0 &&
           applied_sequence < decider.get_field("first_sequence").integer)) {
        return make_wait_error(decider_id);
      }
    }
  }
  return {};
}

std::string describe_entry(ShardId participant_id, const client::Reply& entry) {
  const std::string& id = entry.get_field("id").text;
  std::string text = id.empty()
                         ? format_text("at most {} transactions", entry.get_field("count").integer)
                         : "transaction " + sanitize_text(id);
  text += format_text(": {} participant={}", sanitize_text(entry.get_field("reason").text),
                      abbreviate_id(participant_id));
  if (const ShardId decider_id = parse_shard_id(entry.get_field("decider_id"))) {
    text += " decider=" + abbreviate_id(decider_id);
  }
  for (const client::Reply& key : entry.get_field("keys").elements) {
    text += format_text(" key={:?}", key.text);
  }
  return text;
}

}  // namespace

Result<BrokenTransactionSummary> print_broken_transactions(ClusterClient& cluster,
                                                           ShardStates& shards, bool clears_lists) {
  BrokenTransactionSummary summary;
  for (const auto& [shard_id, shard] : shards) {
    if (!shard.report) {
      print_warning("the broken transactions of shard {} are unknown: {}", abbreviate_id(shard_id),
                    shard.report.get_error().message);
      summary.is_complete = false;
    }
  }
  SLOTKV_ASSIGN_OR_RETURN(const TransactionReports initial, fetch_reports(cluster, shards, false));
  const Status status =
      retry_until_success(std::min(cluster.get_timeout(), kMaxExchangeTime), [&]() -> Status {
        SLOTKV_ASSIGN_OR_RETURN(const auto current, fetch_reports(cluster, shards, false));
        return check_exchanges_finished(initial, current);
      });
  if (!status) {
    print_warning("{}. Run 'slotkv cluster broken-transactions' later", status.get_error().message);
    summary.is_complete = false;
  }
  SLOTKV_ASSIGN_OR_RETURN(const auto reports, fetch_reports(cluster, shards, clears_lists));
  for (const auto& [shard_id, report] : reports) {
    for (const client::Reply& entry : report.get_field("broken").elements) {
      if (summary.entry_count++ == 0) {
        print_line("These cross-shard transactions may be applied on only some shards:");
      }
      print_line("  {}", describe_entry(shard_id, entry));
    }
  }
  return summary;
}

Status run_broken_transactions(ClusterClient& cluster, bool clears_lists) {
  ShardStates shards;
  query_new_shards(cluster, shards);
  SLOTKV_ASSIGN_OR_RETURN(const BrokenTransactionSummary summary,
                          print_broken_transactions(cluster, shards, clears_lists));
  if (!summary.is_complete) {
    return Error{"the list is incomplete, for the reasons in the warnings above"};
  }
  if (summary.entry_count == 0) {
    print_line("No shard lists a broken transaction.");
  }
  return {};
}

}  // namespace slotkv::cli
