#include "replication/recovery_floor.h"

#include <algorithm>
#include <ranges>

#include "replication/quorum.h"
#include "util/features.h"

namespace slotkv {
namespace {

void append_address(std::string& list, const Member& member) {
  list += list.empty() ? "" : ", ";
  list += format_endpoint(member.address.get_client_endpoint());
}

const ProbeReply& find_newest_commit(std::span<const RecoveryReport> reports) {
  const auto get_commit = [](const RecoveryReport& report) { return report.reply.commit; };
  return std::ranges::max_element(reports, {}, get_commit)->reply;
}

// What the reports say about the possible voters.
struct VoterSummary {
  size_t voter_count = 0;
  size_t damaged_count = 0;
  size_t unbounded_count = 0;  // Damaged, and without a floor that bounds what it lost.
  size_t log_count = 0;        // Its disk is not empty, or it has a floor.
  size_t verified_count = 0;   // Its disk is known to be current.
  size_t recovering_count = 0;
  size_t unconfirmed_count = 0;  // Verified, but a forced recovery may have discarded it.
  std::string missing_addresses;
  std::string moved_addresses;
  std::string damaged_addresses;
  LogPosition highest_damaged_floor;
};

VoterSummary summarize_voters(const std::vector<Member>& members,
                              std::span<const RecoveryReport> reports) {
  VoterSummary summary;
  for (const Member& member : members) {
    if (!member.is_voter) {
      continue;
    }
    ++summary.voter_count;
    const auto report = std::ranges::find(reports, member.id, &RecoveryReport::node_id);
    if (report == reports.end()) {
      append_address(summary.missing_addresses, member);
      continue;
    }
    summary.log_count += report->reply.last.index != LogIndex{} || report->reply.floor ? 1 : 0;
    if (!report->reply.is_recovering && !report->reply.is_damaged) {
      ++summary.verified_count;
      summary.unconfirmed_count += report->reply.is_unconfirmed ? 1 : 0;
    } else {
      ++summary.recovering_count;
    }
    if (report->reply.has_moved) {
      append_address(summary.moved_addresses, member);
    }
    if (report->reply.is_damaged) {
      append_address(summary.damaged_addresses, member);
      ++summary.damaged_count;
      summary.unbounded_count += report->reply.floor ? 0 : 1;
      summary.highest_damaged_floor =
          std::max(summary.highest_damaged_floor, report->reply.floor.value_or(LogPosition{}));
    }
  }
  return summary;
}

// The newest committed membership, and every later one that may be or become committed.
std::vector<const Membership*> list_possible_memberships(std::span<const RecoveryReport> reports) {
  const ProbeReply& newest = find_newest_commit(reports);
  std::vector<const Membership*> memberships{&newest.committed_membership};
  for (const RecoveryReport& report : reports) {
    if (report.reply.latest_membership.position > newest.commit) {
      memberships.push_back(&report.reply.latest_membership);
    }
  }
  return memberships;
}

// One member of such a majority would hold any later membership.
bool has_confirmed_majority(std::span<const RecoveryReport> reports) {
  const auto is_confirmed = [&](NodeId id) {
    const auto report = std::ranges::find(reports, id, &RecoveryReport::node_id);
    return report != reports.end() && !report->reply.is_recovering && !report->reply.is_unconfirmed;
  };
  return std::ranges::all_of(list_possible_memberships(reports), [&](const Membership* membership) {
    return compute_majority_value(*membership, is_confirmed);
  });
}

// An empty node accepts any identity, so its report does not show that a membership is current.
Status check_membership_current(std::span<const RecoveryReport> reports, const VoterSummary& voters,
                                LogPosition floor_position) {
  for (const RecoveryReport& report : reports) {
    if (const LogPosition missed = report.reply.missed_membership_position;
        missed > floor_position) {
      return make_error(
          "waiting for a member that holds the membership change at term={} index={}; if none can "
          "return, run `slotkv shard recover`",
          missed.term.value, missed.index.value);
    }
  }
  if (voters.log_count < 2 && voters.verified_count == 0) {
    return make_error(
        "only one voter has a log, and it may be an old copy; if the shard has no other members, "
        "run `slotkv shard recover`");
  }
  if (voters.unbounded_count > 0 && (voters.recovering_count > 1 || voters.unconfirmed_count > 0) &&
      !has_confirmed_majority(reports)) {
    return make_error(
        "{} lost data while other voters restarted, so all of them may be former members; if the "
        "shard has no other members, run `slotkv shard recover` on a node that has its data",
        voters.damaged_addresses);
  }
  return {};
}

// A leader that waits for a second zone commits nothing. But a suspension that both required voters
// have stored in its leader's term is in every later log, so it binds every quorum as if committed.
bool is_pending_suspension_permanent(std::span<const RecoveryReport> reports) {
  const RecoveryReport& own = reports.front();
  const Membership& pending = own.reply.latest_membership;
  const ProbeReply& newest = find_newest_commit(reports);
  const auto holds_suspension = [&](const RecoveryReport& report) {
    return pending.has_required_voter(report.node_id) && !report.reply.is_damaged &&
           report.reply.latest_membership.position == pending.position && report.term == own.term &&
           report.reply.last.term == own.term;
  };
  const auto has_same_role = [&](const Member& member) {
    return member.is_voter == newest.committed_membership.has_voter(member.id);
  };
  return pending.position > newest.commit && !newest.committed_membership.suspension &&
         newest.committed_membership.count_voters() == pending.count_voters() &&
         std::ranges::all_of(pending.members, has_same_role) && holds_suspension(own) &&
         std::ranges::any_of(reports.subspan(1), holds_suspension);
}

// Whether every quorum includes another voter that has reported. That voter holds what the quorum
// has committed. It also stores the recovering node's new epoch, and sends it with each later vote
// and acknowledgement, so that the node's lost promises stop counting.
bool do_reporters_block_quorums(std::span<const RecoveryReport> reports,
                                std::span<const SurvivorDecisions> decisions) {
  const auto is_silent = [&](NodeId id) {
    const auto report = std::ranges::find(reports.subspan(1), id, &RecoveryReport::node_id);
    return report == reports.subspan(1).end() || report->reply.is_damaged ||
           !kSilentVotersFeature.is_enabled(report->reply.latest_membership.format_version);
  };
  const auto may_have_silent_quorum = [&](const Membership* membership) {
    const std::optional<Suspension>& suspension = membership->suspension;
    return suspension && find_decisions(decisions, *suspension).is_unanimous(*suspension)
               ? compute_membership_value(*membership, decisions, is_silent)
               : compute_majority_value(*membership, is_silent);
  };
  const size_t ignored_count = is_pending_suspension_permanent(reports) ? 1 : 0;
  return !reports.front().reply.has_moved &&
         std::ranges::none_of(list_possible_memberships(reports) | std::views::drop(ignored_count),
                              may_have_silent_quorum);
}

// A missing voter may know of a promise that the recovering node has lost, unless it has lost none,
// or no commit or election can depend on it.
bool can_ignore_missing_voters(std::span<const RecoveryReport> reports,
                               std::span<const SurvivorDecisions> decisions) {
  return std::ranges::any_of(reports, &ProbeReply::confirms_stop, &RecoveryReport::reply) ||
         do_reporters_block_quorums(reports, decisions);
}

}  // namespace

std::vector<Member> list_possible_members(std::span<const RecoveryReport> reports) {
  std::vector<Member> members;
  for (const Membership* membership : list_possible_memberships(reports)) {
    for (const Member& member : membership->members) {
      merge_member(members,
                   {member.id, member.address, membership->has_possible_leader(member.id)});
    }
  }
  return members;
}

std::vector<SurvivorProposal> list_possible_suspensions(std::span<const RecoveryReport> reports) {
  const auto is_verified = [&](NodeId id) {
    const auto report = std::ranges::find(reports, id, &RecoveryReport::node_id);
    return report != reports.end() && !report->reply.is_recovering;
  };
  std::vector<SurvivorProposal> proposals;
  for (const Membership* membership : list_possible_memberships(reports)) {
    if (membership->suspension && std::ranges::count(proposals, *membership->suspension,
                                                     &SurvivorProposal::suspension) == 0) {
      proposals.push_back(
          {*membership->suspension, membership->find_sole_required_voter(is_verified)});
    }
  }
  return proposals;
}

bool has_quorum_of_logs(std::span<const RecoveryReport> reports,
                        std::span<const SurvivorDecisions> decisions) {
  const auto has_log = [&](NodeId id) {
    const auto report = std::ranges::find(reports, id, &RecoveryReport::node_id);
    return report != reports.end() && report->reply.last.index != LogIndex{};
  };
  return std::ranges::all_of(list_possible_memberships(reports), [&](const Membership* membership) {
    return compute_membership_value(*membership, decisions, has_log);
  });
}

Result<RecoveryFloor> compute_recovery_floor(std::span<const RecoveryReport> reports,
                                             std::span<const SurvivorDecisions> decisions,
                                             bool is_forced) {
  const Membership possible{.members = list_possible_members(reports)};
  if (possible.find_member(reports.front().node_id) == nullptr) {
    return make_error(
        "waiting for a membership that includes this node; {}if its shard has continued "
        "without it, empty its data directory to reuse it",
        possible.members.empty()
            ? "it knows no member, so if it has moved, restart it at its former address; "
            : "");
  }
  RecoveryFloor floor;
  for (const RecoveryReport& report : reports) {
    floor.term = std::max(floor.term, report.term);
    const bool is_witness = is_forced || possible.has_voter(report.node_id);
    floor.position = std::max(floor.position, is_witness ? report.reply.last : report.reply.commit);
  }
  if (is_forced) {
    return floor;
  }
  const VoterSummary voters = summarize_voters(possible.members, reports);
  if (!voters.moved_addresses.empty() && voters.recovering_count > 1 &&
      std::ranges::none_of(reports, &ProbeReply::is_former_address_fenced,
                           &RecoveryReport::reply)) {
    return make_error(
        "members may still be serving at the former addresses of {}; stop any that run, and then "
        "set `rejoin-seed` on the moved nodes",
        voters.moved_addresses);
  }
  if (!voters.missing_addresses.empty() && !can_ignore_missing_voters(reports, decisions)) {
    return make_error(
        "waiting for an answer from {}; {}if it cannot return, run `slotkv shard recover`",
        voters.missing_addresses,
        voters.moved_addresses.empty() ? ""
                                       : "if several members have moved and none runs at its "
                                         "former address, set `rejoin-seed`; ");
  }
  // With one damaged voter, the others hold every committed entry, and its floor may name an
  // uncommitted entry that no longer exists. With more, each floor stands for a lost log.
  const bool is_floor_lost =
      voters.damaged_count >= 2 && voters.highest_damaged_floor > floor.position;
  if (is_floor_lost || voters.unbounded_count >= std::min<size_t>(2, voters.voter_count)) {
    return make_error(
        "acknowledged writes may be missing because {} lost data; restore a disk, or run `slotkv "
        "shard recover` to continue from the newest remaining log",
        voters.damaged_addresses);
  }
  SLOTKV_RETURN_IF_ERROR(check_membership_current(reports, voters, floor.position));
  return floor;
}

}  // namespace slotkv
