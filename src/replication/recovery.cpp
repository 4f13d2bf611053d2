#include "replication/recovery.h"

#include <algorithm>

#include "replication/quorum.h"
#include "util/log.h"
#include "util/recovery_epoch.h"

namespace slotkv {
namespace {

constexpr size_t kMaxContacts = 4 * kMaxShardMembers;
// A report expires after this many election timeouts, so a dead node's log stops being the floor.
constexpr int kReportLifetimeTimeouts = 4;
constexpr Duration kMaxFetchTimeout = 5s;

bool has_report(std::span<const RecoveryReport> reports, NodeId id) {
  return std::ranges::find(reports, id, &RecoveryReport::node_id) != reports.end();
}

// The discarded members must have an earlier epoch, even after recoveries that the survivor missed.
constexpr uint64_t kDiscardEpochStep = (uint64_t{1} << kEpochSequenceBits) + 16;

}  // namespace

ProbeReply make_probe_reply(const LocalLog& log, const MembershipEvidence& evidence,
                            const LogRecovery* recovery, bool is_leader) {
  const Suspension* suspension = log.find_suspension();
  return {.last = log.get_last(),
          .commit = log.get_commit(),
          .committed_membership = log.get_committed_membership(),
          .latest_membership = log.get_latest_membership(),
          .is_leader = is_leader,
          .is_damaged = recovery != nullptr && recovery->is_damaged(),
          .floor = recovery != nullptr ? recovery->get_floor() : std::nullopt,
          .is_recovering = recovery != nullptr,
          .missed_membership_position = log.get_hard_state().missed_membership_position,
          .has_moved = recovery != nullptr && recovery->get_state().has_moved,
          .is_unconfirmed = !evidence.is_confirmed,
          .is_former_address_fenced = evidence.is_former_address_fenced,
          .survivor_decisions = suspension != nullptr
                                    ? find_decisions(log.get_survivor_decisions(), *suspension)
                                    : SurvivorDecisions{}};
}

LogRecovery::LogRecovery(const ReplicationConfig& config, const ObserverClock& clock, LocalLog& log,
                         ShardMessenger& messenger, ShardClock& shard_clock,
                         const MembershipEvidence& evidence, RecoveringMember state,
                         std::function<void()> claim_epoch)
    : config_(config),
      clock_(clock),
      log_(log),
      messenger_(messenger),
      shard_clock_(shard_clock),
      evidence_(evidence),
      state_(state),
      claim_epoch_(std::move(claim_epoch)),
      status_("probing the other voters"),
      probe_time_(clock_.get_time()),
      fetch_time_(clock_.get_time()) {}

void LogRecovery::record_start() {
  is_completion_recorded_ = false;
  log_.get_writer().modify_hard_state().lifecycle = state_;
}

bool LogRecovery::is_complete() const {
  return is_completion_recorded_ && log_.get_writer().is_hard_state_durable();
}

bool LogRecovery::has_reached_floor() const {
  const DurableLogWriter& writer = log_.get_writer();
  return floor_ && log_.has_state() && writer.is_hard_state_durable() &&
         log_.get_entries().get_position(writer.get_durable_index()) >= *floor_;
}

void LogRecovery::record_completion(bool has_leader) {
  log_info("recovery is complete: term={} last_index={}", log_.get_term().value,
           log_.get_last().index.value);
  log_.get_writer().modify_hard_state().lifecycle = ActiveMember{};
  is_completion_recorded_ = true;
  if (is_forced_locally_ && force_request_ && force_request_->is_fenced && !has_leader) {
    remove_silent_members();
  }
}

// Without a quorum no membership change could ever commit, so this one takes effect by itself.
void LogRecovery::remove_silent_members() {
  const std::vector<RecoveryReport> reports = collect_reports();
  const auto has_reported = [&](NodeId id) { return has_report(reports, id); };
  std::vector<Member> members = list_possible_members(reports);
  std::erase_if(members, [&](const Member& member) { return !has_reported(member.id); });
  if (members.empty() || has_quorum(log_, has_reported)) {
    return;
  }
  for (Member& member : members) {
    member.is_voter = true;
  }
  log_warning("forced recovery found no quorum and removed the silent members: voter_count={}",
              members.size());
  log_.begin_recovery_epoch(get_recovery_epoch(log_.get_term().value) + kDiscardEpochStep);
  shard_clock_.advance_to(log_.get_last_time());
  log_.append_membership(shard_clock_.get_time(),
                         {.members = std::move(members),
                          .format_version = log_.get_latest_membership().format_version},
                         /*is_self_committing=*/true);
}

void LogRecovery::request_forced_completion(ForcedRecovery request) {
  for (const Member& member : request.published_members) {
    if (member.id != log_.get_node_id()) {
      add_contact({member.id, member.address.get_peer_endpoint()});
    }
  }
  for (Contact& contact : contacts_) {
    contact.forced_incarnation = {};
  }
  force_request_ = std::move(request);
  update_floor();
}

void LogRecovery::force_completion(std::span<const RecoveryReport> reports) {
  is_forced_locally_ = true;
  log_warning("recovery was forced: acknowledged writes may be lost");
  floor_.reset();
  const Term highest_term =
      std::max(force_request_->published_term,
               std::ranges::max_element(reports, {}, &RecoveryReport::term)->term);
  record_start();
  log_.begin_recovery_epoch(get_recovery_epoch(highest_term.value) + 1);
  handle_forced_probe(log_.get_node_id(), log_.get_term());
}

// Forced probes make other members store the new recovery epoch. So they and the wait for their
// recipients start once the epoch is durable here.
void LogRecovery::start_forced_probes() {
  sends_forced_probes_ = true;
  if (clock_.get_time() >= *force_time_) {
    floor_.reset();
  }
  force_time_ = clock_.get_time() + 2 * config_.get_response_timeout();
  for (Contact& contact : contacts_) {
    contact.needs_probe = true;
  }
}

void LogRecovery::handle_forced_probe(NodeId sender_id, Term term) {
  if (!is_forced_locally_) {
    forcing_id_ = sender_id;
  }
  if (term > log_.get_term()) {
    record_start();
    log_.set_term(term, log_.get_node_id());
  }
  if (!force_time_) {
    force_time_ = clock_.get_time() + 2 * config_.get_response_timeout();
  }
}

LogRecovery::Contact& LogRecovery::find_or_add_contact(const ShardPeer& peer) {
  const auto known =
      std::ranges::find(contacts_, peer.id, [](const Contact& contact) { return contact.peer.id; });
  if (known != contacts_.end()) {
    return *known;
  }
  if (contacts_.size() == kMaxContacts) {
    contacts_.erase(contacts_.begin());
  }
  return contacts_.emplace_back(Contact{.peer = peer});
}

void LogRecovery::add_contact(const ShardPeer& peer) { find_or_add_contact(peer); }

void LogRecovery::handle_probe_reply(const ShardPeer& sender, Term term, const ProbeReply& reply) {
  Contact& contact = find_or_add_contact(sender);
  contact.peer = sender;
  contact.report = RecoveryReport{sender.id, term, reply};
  contact.report_time = clock_.get_time();
  has_new_report_ = true;
  // A member that answers is running, whatever the operator has asserted.
  if (force_request_ && contact.is_member &&
      std::ranges::count(force_request_->running_ids, sender.id) == 0) {
    force_request_->running_ids.push_back(sender.id);
  }
}

std::vector<RecoveryReport> LogRecovery::collect_reports() const {
  std::vector<RecoveryReport> reports{
      {log_.get_node_id(), log_.get_term(),
       make_probe_reply(log_, evidence_, this, /*is_leader=*/false)}};
  for (const Contact& contact : contacts_) {
    if (contact.report) {
      reports.push_back(*contact.report);
    }
  }
  return reports;
}

// A reporter proposes itself for the suspensions in its own log, and reports the decisions of one.
std::vector<SurvivorProposal> LogRecovery::list_survivor_proposals() const {
  std::vector<SurvivorProposal> proposals;
  if (!floor_) {
    proposals = list_possible_suspensions(collect_reports());
  }
  return proposals.size() > 1 ? proposals : std::vector<SurvivorProposal>{};
}

void LogRecovery::set_status(std::string status) {
  if (status != status_) {
    status_ = std::move(status);
    log_info("recovering: {}", status_);
  }
}

Status LogRecovery::check_force_request(std::span<const RecoveryReport> reports,
                                        const Membership& possible) const {
  const Membership published{.members = force_request_->published_members};
  for (const NodeId id : force_request_->running_ids) {
    if (!has_report(reports, id)) {
      const Member* member = (possible.find_member(id) ? possible : published).find_member(id);
      return make_error(
          "waiting for an answer from {}, which is running; restore the link to it, or stop it and "
          "repeat `slotkv shard recover`",
          member != nullptr ? format_endpoint(member->address.get_client_endpoint())
                            : format_identifier(id));
    }
  }
  if (!force_request_->is_fenced && !has_quorum_of_logs(reports, log_.get_survivor_decisions())) {
    return make_error(
        "the members that answer with their data are no quorum, so the others may still be "
        "serving; stop them, and repeat `slotkv shard recover` with --fenced");
  }
  return {};
}

// The claim follows a first set of sufficient reports, so a node that cannot recover displaces
// nobody. A confirmed stop shows that no other process has the epoch, and a forced recovery cannot
// wait for every voter.
bool LogRecovery::acquire_epoch(std::span<const RecoveryReport> reports) {
  if (messenger_.holds_epoch()) {
    return true;
  }
  if (std::ranges::any_of(reports, &ProbeReply::confirms_stop, &RecoveryReport::reply)) {
    messenger_.set_held_epoch(log_.get_address_epoch());
    return true;
  }
  claim_epoch_();
  for (Contact& contact : contacts_) {
    contact.needs_probe = true;
    if (!is_forced()) {
      contact.report.reset();
    }
  }
  return is_forced();
}

// Only the node that the operator has named knows which members must answer. So the others proceed
// only once it has a floor, and adopt that.
Result<RecoveryFloor> LogRecovery::compute_floor(std::span<const RecoveryReport> reports) const {
  const bool is_due = force_time_ && clock_.get_time() >= *force_time_;
  if (!is_due || is_forced_locally_) {
    return compute_recovery_floor(reports, log_.get_survivor_decisions(), is_due);
  }
  const auto forcing = std::ranges::find(reports, forcing_id_, &RecoveryReport::node_id);
  const bool is_decided =
      forcing != reports.end() &&
      get_recovery_epoch(forcing->term.value) >= get_recovery_epoch(log_.get_term().value) &&
      (forcing->reply.floor || !forcing->reply.is_recovering);
  SLOTKV_ASSIGN_OR_RETURN(
      RecoveryFloor floor,
      compute_recovery_floor(reports, log_.get_survivor_decisions(), is_decided));
  if (is_decided) {
    floor.position = std::max(floor.position, forcing->reply.floor.value_or(LogPosition{}));
  }
  return floor;
}

// Any complete set of reports gives a valid floor, so a later one replaces an unreachable one.
void LogRecovery::update_floor() {
  const std::vector<RecoveryReport> reports = collect_reports();
  const Membership possible{.members = list_possible_members(reports)};
  is_removed_ = !possible.members.empty() && possible.find_member(log_.get_node_id()) == nullptr;
  for (const Member& member : possible.members) {
    if (member.id != log_.get_node_id() && (member.is_voter || force_time_ || force_request_)) {
      add_contact({member.id, member.address.get_peer_endpoint()});
    }
  }
  for (Contact& contact : contacts_) {
    contact.is_member = possible.find_member(contact.peer.id) != nullptr;
  }
  if (force_request_) {
    if (const Status status = check_force_request(reports, possible); !status) {
      if (is_forced_locally_) {
        floor_.reset();  // A completion would discard a member that may be running.
      }
      return set_status(status.get_error().message);
    }
    if (!is_forced_locally_ && !is_removed_) {
      force_completion(reports);
      return update_floor();
    }
  }
  const Result<RecoveryFloor> floor = compute_floor(reports);
  if (!floor) {
    if (is_removed_) {
      floor_.reset();  // It came from an outdated membership.
    }
    set_status(floor.get_error().message);
    return;
  }
  if (!acquire_epoch(reports)) {
    return set_status("fencing earlier processes of this member");
  }
  state_.has_moved = false;
  if (!floor_ || floor->term > log_.get_term()) {
    record_start();
    // The node may already have voted in this term. A vote for itself prevents a second one.
    log_.set_term(floor->term, log_.get_node_id());
  }
  floor_ = floor->position;
  set_status(format_text("copying the log through term={} index={}", floor_->term.value,
                         floor_->index.value));
}

void LogRecovery::run_timers(bool has_leader) {
  const bool is_probe_due = clock_.get_time() >= probe_time_;
  if (is_probe_due) {
    // A removed node keeps probing until an operator stops it, so it does so less often.
    probe_time_ = clock_.get_time() +
                  (is_removed_ ? 2 * config_.get_response_timeout() : config_.heartbeat_interval);
  }
  if (is_completion_recorded_) {
    return;
  }
  const auto has_reported_leader = [](const Contact& contact) {
    return contact.report && contact.report->reply.is_leader;
  };
  if (force_request_ && !is_forced_locally_ &&
      std::ranges::any_of(contacts_, has_reported_leader)) {
    log_info("the shard has a primary and needs no forced recovery");
    force_request_.reset();
  }
  if (is_forced_locally_ && !sends_forced_probes_ && log_.get_writer().is_hard_state_durable()) {
    start_forced_probes();
  }
  // A leader's log reaches the floor. Probing on would only move the floor along with that log.
  if (!floor_ || !has_leader) {
    run_probes(is_probe_due);
  }
  // The reports that decide which members are silent must satisfy the request too.
  if (is_forced_locally_ && !has_leader && has_reached_floor()) {
    update_floor();
  }
  if (has_reached_floor()) {
    record_completion(has_leader);
  }
}

void LogRecovery::reset_moved_contacts() {
  for (Contact& contact : contacts_) {
    const MemberAddress* moved = log_.get_addresses().find_member(contact.peer.id);
    if (moved != nullptr && moved->epoch != contact.address_epoch) {
      // A forced recovery would take a member without a report for silent.
      const Endpoint endpoint = moved->address.get_peer_endpoint();
      if (!is_forced() || contact.peer.endpoint != endpoint) {
        contact = {{moved->id, endpoint}};
      }
      contact.address_epoch = moved->epoch;
    }
  }
}

void LogRecovery::run_probes(bool is_probe_due) {
  reset_moved_contacts();
  const Duration report_lifetime = kReportLifetimeTimeouts * config_.get_response_timeout();
  for (Contact& contact : contacts_) {
    contact.needs_probe = contact.needs_probe || is_probe_due;
    if (contact.report && (floor_ || force_time_ || force_request_) &&
        clock_.get_time() - contact.report_time >= report_lifetime) {
      contact.report.reset();
    }
  }
  if (std::exchange(has_new_report_, false) || is_probe_due) {
    update_floor();
  }
}

// Entries are only replaced by those of a newer log, which has every committed one among them.
bool LogRecovery::handle_fetch_reply(const FetchReply& reply, std::span<LogEntry> entries) {
  if (!floor_ || reply.last < *floor_ || reply.last <= log_.get_last() || entries.empty()) {
    return false;
  }
  const LogPosition end = entries.back().get_position();
  if (!log_.merge_entries(reply.previous, entries)) {
    return false;
  }
  if (std::exchange(fetched_, end) != end) {
    fetch_time_ = clock_.get_time();
    fetch_timeout_ /= 4;
  }
  return true;
}

void LogRecovery::send_fetch_request() {
  const Contact* source = nullptr;
  for (const Contact& contact : contacts_) {
    if (!contact.report) {
      continue;
    }
    if (contact.report->reply.is_leader && contact.report->term == log_.get_term()) {
      return;  // Its next heartbeat starts ordinary replication.
    }
    if (source == nullptr && contact.report->reply.last >= *floor_) {
      source = &contact;
    }
  }
  if (source != nullptr) {
    const LogPosition fetched =
        log_.get_entries().contains(fetched_) ? fetched_ : log_.get_commit();
    messenger_.send_message(
        source->peer, FetchRequest{log_.get_last(), fetched, log_.get_commit(), log_.has_state()});
    fetch_timeout_ =
        std::max(std::min(2 * fetch_timeout_, kMaxFetchTimeout), config_.heartbeat_interval);
    // Without a state the request only starts a snapshot, whose sender has its own backoff.
    fetch_time_ =
        clock_.get_time() + (log_.has_state() ? fetch_timeout_ : config_.heartbeat_interval);
  }
}

void LogRecovery::flush_output(bool has_leader) {
  for (Contact& contact : contacts_) {
    if (std::exchange(contact.needs_probe, false)) {
      if (is_forced_locally_ && !contact.forced_incarnation && contact.report) {
        contact.forced_incarnation = contact.peer.incarnation;
      }
      const bool is_forced = sends_forced_probes_ && contact.forced_incarnation &&
                             contact.is_member &&
                             contact.forced_incarnation == contact.peer.incarnation;
      // An empty node stores the identity under which a forced probe addresses it.
      messenger_.send_message(contact.peer, ProbeRequest{is_forced, clean_stop_});
    }
  }
  if (floor_ && !has_leader && clock_.get_time() >= fetch_time_ &&
      (log_.get_last() < *floor_ || !log_.has_state())) {
    send_fetch_request();
  }
}

}  // namespace slotkv
