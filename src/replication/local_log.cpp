#include "replication/local_log.h"

#include <algorithm>
#include <ranges>

#include "util/log.h"

namespace slotkv {
namespace {

// Bounds the stall when a long backlog becomes unnecessary at once.
constexpr uint64_t kMaxTrimmedEntries = 4096;
// A recovering node can need those of one uncommitted membership of each member.
constexpr size_t kMaxDecidedSuspensions = kMaxShardMembers + 1;

// A running node whose state no longer follows its log must not serve or vote.
void abort_unless_applied(const Status& is_applied) {
  if (!is_applied) {
    log_error("cannot apply a committed entry: {}", is_applied.get_error().message);
  }
  SLOTKV_CHECK(is_applied);
}

}  // namespace

UnixTime LocalLog::get_last_time() const {
  return get_last() == commit_ ? commit_time_
                               : entries_.get_entry(get_last().index).get_header().shard_time;
}

const Member* LocalLog::find_member(NodeId id) const {
  const Member* member = get_latest_membership().find_member(id);
  return member != nullptr ? member : committed_membership_.find_member(id);
}

const Suspension* LocalLog::find_suspension() const {
  const std::optional<Suspension>& latest = get_latest_membership().suspension;
  const std::optional<Suspension>& suspension = latest ? latest : committed_membership_.suspension;
  return suspension ? &*suspension : nullptr;
}

// A node that forgets a decision only waits for more voters.
void LocalLog::merge_survivor_decisions(const Suspension& suspension,
                                        const SurvivorDecisions& decisions) {
  if (decisions.count_decisions(suspension) == 0) {
    return;
  }
  auto known = std::ranges::lower_bound(survivor_decisions_, suspension.id, {},
                                        &SurvivorDecisions::suspension_id);
  if (known == survivor_decisions_.end() || known->suspension_id != suspension.id) {
    known = survivor_decisions_.emplace(known);
  }
  known->merge_decisions(suspension, decisions);
  if (survivor_decisions_.size() > kMaxDecidedSuspensions) {
    survivor_decisions_.erase(survivor_decisions_.begin());
  }
}

std::vector<Member> LocalLog::list_members() const {
  std::vector<Member> members = committed_membership_.members;
  for (const Member& member : get_latest_membership().members) {
    merge_member(members, member);
  }
  return members;
}

void LocalLog::merge_address(const MemberAddress& moved) {
  addresses_.merge_address(moved);
  synchronize_addresses();
}

void LocalLog::synchronize_addresses() {
  addresses_.merge_membership(committed_membership_);
  if (pending_membership_) {
    addresses_.merge_membership(*pending_membership_);
    addresses_.update_membership(*pending_membership_);
  }
  addresses_.update_membership(committed_membership_);
  has_address_change_ = true;
}

void LocalLog::set_term(Term term, NodeId voted_for) {
  HardState& hard_state = writer_.modify_hard_state();
  hard_state.term = term;
  hard_state.voted_for = voted_for;
}

void LocalLog::begin_recovery_epoch(RecoveryEpoch epoch) {
  term_before_unstored_epoch_ = term_before_unstored_epoch_.value_or(get_term());
  set_term(Term{get_first_term(epoch)}, get_node_id());
}

LogEntry LocalLog::make_effects_entry(UnixTime shard_time, std::string_view effects) const {
  const LogPosition position{get_term(), get_last().index + 1};
  return {{position, commit_.index, shard_time, LogEntryType::kEffects}, effects};
}

void LocalLog::append_membership(UnixTime shard_time, Membership membership,
                                 bool is_self_committing) {
  const LogPosition position{get_term(), get_last().index + 1};
  const LogIndex commit_index = is_self_committing ? position.index : commit_.index;
  membership.position = position;
  LogEntry entry({position, commit_index, shard_time, LogEntryType::kMembership},
                 encode_membership(membership));
  if (is_self_committing) {
    append_self_committing_entry(std::move(entry));
  } else {
    append_entry(std::move(entry));
  }
}

void LocalLog::append_entry(LogEntry entry) {
  abort_unless_applied(try_append_entry(std::move(entry)));
}

Status LocalLog::load_entry(LogEntry entry) {
  SLOTKV_RETURN_IF_ERROR(try_append_entry(std::move(entry)));
  writer_.mark_log_durable();
  return {};
}

Status LocalLog::try_append_entry(LogEntry entry) {
  const LogIndex commit_index = entry.get_header().commit_index;
  SLOTKV_RETURN_IF_ERROR(try_commit_through(std::min(commit_index, get_last().index)));
  store_entry(std::move(entry));
  return try_commit_through(commit_index);
}

void LocalLog::store_entry(LogEntry entry) {
  SLOTKV_CHECK(has_state_);
  if (entry.get_header().type == LogEntryType::kMembership) {
    pending_membership_ = decode_membership(entry.get_payload());
    SLOTKV_CHECK(pending_membership_);
    synchronize_addresses();
  }
  entries_.append_entry(std::move(entry));
}

void LocalLog::append_self_committing_entry(LogEntry entry) {
  self_committing_position_ = entry.get_position();
  store_entry(std::move(entry));
}

void LocalLog::handle_write_completion(const DiskCompletion& completion, MonotonicTime now) {
  // The hard state of a founding or a forced recovery counts only together with its membership.
  const bool awaits_membership = self_committing_position_.index > writer_.get_durable_index();
  writer_.handle_completion(completion.status,
                            completion.is_hard_state_stored && !awaits_membership, now);
  if (writer_.is_hard_state_durable()) {
    term_before_unstored_epoch_.reset();
  }
  if (self_committing_position_.index <= writer_.get_durable_index()) {
    adopt_commit(self_committing_position_);
  }
}

void LocalLog::append_proposal(LogEntry entry) {
  proposals_.push_back(entry.get_position().index);
  entries_.append_entry(std::move(entry));
}

bool LocalLog::merge_entries(LogPosition previous, std::span<LogEntry> entries) {
  if (!has_state_ || !entries_.contains(previous)) {
    return false;
  }
  for (LogEntry& entry : entries) {
    const LogPosition position = entry.get_position();
    if (entries_.contains(position)) {
      continue;
    }
    if (position.index <= commit_.index) {
      return false;  // A forced recovery abandoned this history. A snapshot replaces it.
    }
    if (position.index <= get_last().index) {
      truncate_after(position.index - 1);
    }
    append_entry(std::move(entry));
  }
  return true;
}

void LocalLog::truncate_after(LogIndex index) {
  SLOTKV_CHECK(index >= commit_.index && proposals_.empty());
  entries_.truncate_after(index);
  writer_.handle_truncation(index);
  if (pending_membership_ && pending_membership_->position.index > index) {
    pending_membership_.reset();
  }
}

void LocalLog::trim_entries(LogIndex trim_index, size_t max_bytes) {
  const LogIndex base = entries_.get_base().index;
  if (const LogIndex last = get_last().index;
      entries_.get_memory_bytes() > max_bytes && base < last) [[unlikely]] {
    // An entry that is larger than all others together includes the log's middle byte.
    const size_t half_bytes = entries_.count_bytes(base, last) / 2;
    const auto indexes = std::views::iota(base.value, last.value);
    const LogIndex previous{*std::ranges::partition_point(indexes, [&](uint64_t index) {
      return entries_.count_bytes(base, LogIndex{index + 1}) <= half_bytes;
    })};
    max_bytes += entries_.count_bytes(previous, previous + 1);
  }
  const LogIndex limit = std::min(
      {commit_.index, writer_.get_durable_index(), entries_.get_base().index + kMaxTrimmedEntries});
  while (entries_.get_base().index < limit &&
         (entries_.get_base().index < trim_index || entries_.get_memory_bytes() > max_bytes)) {
    entries_.drop_first_entry();
  }
}

void LocalLog::commit_through(LogIndex index) { abort_unless_applied(try_commit_through(index)); }

Status LocalLog::try_commit_through(LogIndex index) {
  while (commit_.index < index) {
    state_machine_.prepare_for_entry();
    SLOTKV_RETURN_IF_ERROR(commit_entry(entries_.get_entry(commit_.index + 1)));
  }
  return {};
}

Status LocalLog::commit_entry(const LogEntry& entry) {
  commit_ = entry.get_position();
  commit_time_ = entry.get_header().shard_time;
  if (pending_membership_ && pending_membership_->position == commit_) {
    committed_membership_ = *std::exchange(pending_membership_, std::nullopt);
  }
  if (!proposals_.empty() && proposals_.front() == commit_.index) {
    proposals_.pop_front();
    state_machine_.confirm_proposal(entry);
    return {};
  }
  return state_machine_.apply_entry(entry);
}

void LocalLog::adopt_commit(LogPosition position) {
  if (position.index > commit_.index && has_state_ && entries_.contains(position)) {
    commit_through(position.index);
  }
}

void LocalLog::roll_back_proposals() {
  proposals_.clear();
  state_machine_.roll_back_proposals();
}

LogPosition LocalLog::get_state_position() const {
  return proposals_.empty() ? commit_ : entries_.get_position(proposals_.back());
}

UnixTime LocalLog::get_state_time() const {
  return proposals_.empty() ? commit_time_
                            : entries_.get_entry(proposals_.back()).get_header().shard_time;
}

CheckpointMetadata LocalLog::describe_state() const {
  const LogPosition position = get_state_position();
  const Membership& latest = get_latest_membership();
  return {position, get_state_time(),
          encode_membership(latest.position <= position ? latest : committed_membership_)};
}

void LocalLog::discard_state() {
  SLOTKV_CHECK(proposals_.empty());
  has_state_ = false;
  state_machine_.clear_state();
}

Status LocalLog::apply_snapshot_chunk(std::string_view chunk) {
  has_state_ = false;
  return state_machine_.apply_snapshot_chunk(chunk);
}

Status LocalLog::install_snapshot(const CheckpointMetadata& metadata) {
  std::optional<Membership> membership = decode_membership(metadata.membership);
  if (!membership) {
    return make_error("the checkpoint at index={} has a malformed membership",
                      metadata.position.index.value);
  }
  if (!entries_.contains(metadata.position)) {
    entries_.reset_to(metadata.position);
    writer_.mark_log_durable();
    pending_membership_.reset();
  } else if (pending_membership_ && pending_membership_->position <= metadata.position) {
    pending_membership_.reset();
  }
  committed_membership_ = *std::move(membership);
  synchronize_addresses();
  commit_ = metadata.position;
  commit_time_ = metadata.shard_time;
  has_state_ = true;
  state_machine_.finish_snapshot(commit_);
  return {};
}

void LocalLog::discard_loaded_data() {
  truncate_after(LogIndex{});
  if (!std::exchange(has_state_, true)) {
    state_machine_.clear_state();
  }
}

}  // namespace slotkv
