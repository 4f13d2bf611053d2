// The part of CatalogReplicator that coordinates the changes of this node's commands.

#include <algorithm>

#include "node/catalog_replicator.h"
#include "util/features.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

using State = CatalogChange::State;

constexpr Duration kRoundTimeout = 3s;
// After this time, a change with skips_silent_shards needs only one confirmation.
constexpr Duration kSilenceTimeout = 1s;
// The wait for a renewal is twice the proxy's last round trip, within these limits.
constexpr Duration kMinRenewalTimeout = 500ms;
constexpr Duration kMaxRenewalTimeout = 2500ms;
// By this much, the time of a ClientPresence can precede its client's connect: two kernel ticks.
// The reply to a change waits that long, so that the change overtakes no client that connects after
// it.
constexpr Duration kMaxConnectTimeError = 20ms;
constexpr Duration kRetryInterval = 100ms;
constexpr Duration kRetryIntervalPerByte = std::chrono::microseconds(1);
constexpr size_t kMaxSentBytesPerBatch = 4 * kMiB;
// Beyond this, a SCRIPT LOAD inside a transaction fills only the cache.
constexpr size_t kMaxUnawaitedRoundCount = 64;
// The key of the tombstone that reserves a sequence. No library can have this name.
constexpr std::string_view kReservationKey = "library/-";
// A node of release 0.4.0 uses the next sequence without a reservation.
constexpr uint64_t kReservationStep = 2;
// The shifted hash loses a tie with a full one. Its 40 bits still distinguish contents, as the
// repair requires, because that compares only versions.
constexpr int kHungUpHashShift = 24;

bool needs_sequencer(const CatalogChange& change) {
  return !change.entries.empty() && change.entries.front().is_sequenced();
}

// Equal changes of a cluster client, which sends one to each primary, share their version. `salt`
// distinguishes other equal changes. A SCRIPT FLUSH precedes each load with its sequence, because
// that load may have followed the flush's UNKNOWN.
void assign_version(CatalogChange& change, uint64_t sequence, uint64_t salt) {
  for (CatalogEntry& entry : change.entries) {
    entry.version = {};
  }
  const uint64_t content_hash = KeyHasher(change.is_proxied && needs_sequencer(change) ? salt : 0)
                                    .hash_bytes(encode_value(change.entries));
  for (CatalogEntry& entry : change.entries) {
    entry.version = {sequence, entry.key == kScriptKeyPrefix ? 0 : content_hash};
  }
}

}  // namespace

void CatalogReplicator::submit_round(std::shared_ptr<CatalogChange> change) {
  const MonotonicTime now = node_.now.monotonic;
  auto position = rounds_.end();
  if (const ClientPresence& presence = change->presence; awaited_renewal_ && change->is_proxied &&
                                                         presence.client_id != 0 &&
                                                         presence.time != MonotonicTime::min()) {
    if (now >= awaited_renewal_->deadline) {
      awaited_renewal_.reset();
    } else if (presence.client_id == awaited_renewal_->client_id) {
      awaited_renewal_.reset();
      position = rounds_.begin();
    }
  }
  const bool has_term =
      node_.serving_state == ServingState::kPrimary && !change->skips_silent_shards;
  rounds_.insert(position,
                 {std::move(change), has_term ? std::optional(node_.log.get_term()) : std::nullopt,
                  now + kRoundTimeout, now, catalog_.get_sequenced_digest()});
}

void CatalogReplicator::advance_rounds() {
  const MonotonicTime deadline = node_.now.monotonic + kRoundTimeout;
  for (auto& change : std::exchange(node_.scripts.get_submitted_changes(), {})) {
    if (change->state == State::kCompiling) {
      has_progress_ = true;  // Its request continues in the next batch.
    } else if (change.use_count() > 1 || rounds_.size() < kMaxUnawaitedRoundCount) {
      submit_round(std::move(change));
    }
  }
  sent_bytes_ = 0;
  // The sequenced changes of this node run one at a time, so that they do not conflict.
  bool is_queue_blocked = false;
  bool has_queue_advanced = false;
  for (Round& round : rounds_) {
    CatalogChange& change = *round.change;
    const bool is_in_queue = needs_sequencer(change);
    if (is_in_queue && has_queue_advanced) {
      round.deadline = deadline;
    }
    is_queue_blocked |= awaited_renewal_ && node_.now.monotonic < awaited_renewal_->deadline;
    if (is_abandoned(round)) {
      change.state = State::kUnknown;
    } else if (is_in_queue && is_queue_blocked) {
      change.state = node_.now.monotonic < round.deadline ? State::kPending : State::kUnknown;
    } else {
      change.state = round.phase == Phase::kQueued ? restart_round(round) : advance_round(round);
    }
    is_queue_blocked |= is_in_queue && change.state == State::kPending;
    has_queue_advanced |= is_in_queue && change.state == State::kStored;
  }
  has_progress_ |= rounds_.remove_if([this](const Round& round) {
    CatalogChange& change = *round.change;
    if (change.state == State::kStored && needs_sequencer(change)) {
      change.state = State::kPending;
      held_changes_.push_back({round.change, node_.now.monotonic + kMaxConnectTimeError});
      return true;
    }
    return change.state != State::kPending;
  }) > 0;
  for (; !held_changes_.empty() && held_changes_.front().release_time <= node_.now.monotonic;
       held_changes_.pop_front()) {
    held_changes_.front().change->state = State::kStored;
    has_progress_ = true;
  }
}

// Once its connection or term has ended, the client may have sent later changes, which this one
// must not follow. A change that the sequencer has stored already precedes them.
bool CatalogReplicator::is_abandoned(const Round& round) const {
  if (round.change->skips_silent_shards || round.is_sequenced) {
    return false;
  }
  return round.change.use_count() == 1 ||
         (round.primary_term && (round.primary_term != node_.log.get_term() ||
                                 node_.serving_state != ServingState::kPrimary));
}

// A SCRIPT FLUSH of a connected client is exempt, because a stream of loads would starve it.
std::optional<State> CatalogReplicator::refuse_overtaken_change(Round& round) {
  CatalogChange& change = *round.change;
  const bool may_have_left =
      change.has_client_hung_up || (change.is_proxied && needs_sequencer(change));
  if (!may_have_left || change.skips_silent_shards) {
    return std::nullopt;
  }
  const auto is_overtaken = [&](const ClientPresence& presence) {
    return std::ranges::any_of(change.entries, [&](const CatalogEntry& entry) {
      return catalog_.is_overtaken(entry, presence);
    });
  };
  if (!is_overtaken(change.presence)) {
    // Equal content counts only with `can_renew`.
    round.replaces_later_entry =
        is_overtaken({change.presence.client_id, change.presence.time, /*can_renew=*/true});
    return std::nullopt;
  }
  if (!change.presence.can_renew) {
    return State::kUnknown;
  }
  if (needs_sequencer(change) && !awaited_renewal_) {
    const Duration round_trip = change.presence.time != MonotonicTime::min()
                                    ? round.submit_time - change.presence.time
                                    : Duration{};
    awaited_renewal_ = {
        change.presence.client_id,
        node_.now.monotonic + std::clamp(2 * round_trip, kMinRenewalTimeout, kMaxRenewalTimeout)};
  }
  change.validation_status =
      make_error("{}{}", kOvertakenChangeError, node_.now.monotonic.time_since_epoch().count());
  return State::kRefused;
}

void CatalogReplicator::begin_phase(Round& round, Phase phase) {
  round.phase = phase;
  round.id = next_round_id_++;
  round.calls.clear();
  if (phase == Phase::kStore) {
    round.deadline = node_.now.monotonic + kRoundTimeout;
  }
}

// Validates the change against this node's catalog, which becomes the precondition.
State CatalogReplicator::restart_round(Round& round) {
  CatalogChange& change = *round.change;
  if (change.validate_entries) {
    change.validation_status = change.validate_entries(change.entries, catalog_);
    if (!change.validation_status) {
      return State::kRefused;
    }
  }
  if (const std::optional<State> state = refuse_overtaken_change(round)) {
    return *state;
  }
  if (node_.now.monotonic >= round.deadline) {
    return State::kUnknown;
  }
  if (round.phase == Phase::kQueued ||
      round.precondition.sequenced_digest != catalog_.get_sequenced_digest()) {
    round.next_repair_time = node_.now.monotonic + kRetryInterval;
  }
  round.precondition = {.sequenced_digest = catalog_.get_sequenced_digest()};
  round.read_time = node_.now.monotonic;
  begin_phase(round, Phase::kRead);
  return advance_round(round);
}

State CatalogReplicator::advance_round(Round& round) {
  const MonotonicTime now = node_.now.monotonic;
  const State waiting_state = now < round.deadline ? State::kPending : State::kUnknown;
  std::vector<const ShardRecord*> shards = list_shards();
  // Until a member serves, its map and its format version may be those of an empty disk.
  if ((shards.empty() || !is_supported()) && node_.log.get_shard_id() &&
      !is_serving_state(node_.serving_state)) {
    return waiting_state;
  }
  const uint64_t shard_set_digest = hash_shard_ids(shards);
  if (round.phase == Phase::kRead && !shards.empty()) {
    round.precondition.shard_set_digest = shard_set_digest;
    round.sequencer_id = shards.front()->id;
  } else if (round.phase == Phase::kCompareAndSet) {
    std::erase_if(shards,
                  [&](const ShardRecord* shard) { return shard->id != round.sequencer_id; });
  }
  if (shards.empty() || !is_supported() || !send_requests(round, shards)) {
    return round.phase == Phase::kRead ? State::kUnsupported : State::kUnknown;
  }
  const bool may_skip = round.change->skips_silent_shards;
  const bool is_late = now >= round.deadline - kRoundTimeout + kSilenceTimeout;
  bool has_confirmation = false;
  bool is_missing_shard = false;
  for (const ShardRecord* shard : shards) {
    ShardCall& call = round.calls[shard->id];
    std::optional<CatalogMessage::Confirmation>& confirmation = call.confirmation;
    // The sender may know a new shard that has pulled its catalog before this change.
    if (confirmation && confirmation->shard_set_digest != shard_set_digest &&
        round.phase != Phase::kCompareAndSet && !(may_skip && is_late)) {
      confirmation.reset();
    }
    if (!confirmation && is_late && (may_skip || call.primary_id)) {
      silent_shard_ids_.insert(shard->id);
      next_repair_time_ = std::min(next_repair_time_, now + kAnnouncementInterval);
    }
    has_confirmation |= confirmation.has_value();
    is_missing_shard |= !confirmation && !(may_skip && silent_shard_ids_.contains(shard->id));
  }
  return has_confirmation && !is_missing_shard ? finish_phase(round) : waiting_state;
}

// Returns false if a shard has a member of an earlier version.
bool CatalogReplicator::send_requests(Round& round, const std::vector<const ShardRecord*>& shards) {
  const MonotonicTime now = node_.now.monotonic;
  const ShardId own_id = node_.log.get_shard_id();
  std::vector<CatalogEntry> reservation;
  if (round.phase == Phase::kReserve) {
    reservation.push_back(
        {std::string(kReservationKey), {round.change->entries.front().version.sequence}});
  }
  const std::vector<CatalogEntry>& entries =
      round.phase == Phase::kRead || round.phase == Phase::kReserve ? reservation
                                                                    : round.change->entries;
  size_t byte_count = 0;
  for (const CatalogEntry& entry : entries) {
    byte_count += entry.get_charged_bytes();
  }
  // A primary asks itself last. That proves that it still led after all that the round has read.
  const bool proves_term = round.primary_term && round.phase == Phase::kRead;
  const bool awaits_other_shard = std::ranges::any_of(shards, [&](const ShardRecord* shard) {
    return shard->id != own_id && !round.calls[shard->id].confirmation;
  });
  for (const ShardRecord* shard : shards) {
    ShardCall& call = round.calls[shard->id];
    Route route = get_direct_route(*shard);
    if (!kScriptCatalogFeature.is_enabled(
            peers_.find_peer_version(route.endpoint).value_or(kLatestFormatVersion)) ||
        (call.confirmation && !call.confirmation->is_supported)) {
      return false;
    }
    if (proves_term && shard->id == own_id) {
      if (awaits_other_shard) {
        call = {};
        continue;
      }
      route = {node_.settings.address.get_peer_endpoint()};
    }
    if (!call.confirmation && sent_bytes_ < kMaxSentBytesPerBatch &&
        (call.primary_id != shard->primary_id || now >= call.retry_time)) {
      call.primary_id = shard->primary_id;
      call.retry_time =
          now + kRetryInterval + kRetryIntervalPerByte * static_cast<int64_t>(byte_count);
      sent_bytes_ += byte_count;
      CatalogMessage::StoreRequest request{round.id, entries};
      if (round.phase == Phase::kCompareAndSet) {
        request.precondition = round.precondition;
        round.precondition.is_retransmission = true;
      }
      send_body(route, std::move(request));
    }
  }
  return true;
}

State CatalogReplicator::finish_phase(Round& round) {
  if (round.phase == Phase::kRead) {
    return finish_read_phase(round);
  }
  if (round.phase == Phase::kReserve) {
    return finish_reserve_phase(round);
  }
  if (round.phase == Phase::kStore) {
    return acknowledge_change(round);
  }
  if (round.calls[round.sequencer_id].confirmation->has_failed_precondition) {
    return restart_round(round);
  }
  round.is_sequenced = true;
  begin_phase(round, Phase::kStore);
  return advance_round(round);
}

State CatalogReplicator::finish_read_phase(Round& round) {
  CatalogChange& change = *round.change;
  uint64_t max_sequence = catalog_.find_max_sequence();
  bool uses_sequencer = needs_sequencer(change);  // Not before every shard is upgraded.
  bool has_equal_digests = true;
  bool has_expected_digests = true;
  for (const auto& [shard_id, call] : round.calls) {
    if (const auto& confirmation = call.confirmation) {
      max_sequence = std::max(max_sequence, confirmation->max_sequence);
      uses_sequencer &= confirmation->sequenced_digest.has_value();
      has_equal_digests &= confirmation->digest == catalog_.get_digest();
      has_expected_digests &= confirmation->sequenced_digest == round.precondition.sequenced_digest;
    }
  }
  for (Round& other : rounds_) {
    if (!other.initial_max_sequence && other.submit_time <= round.read_time &&
        !change.skips_silent_shards) {
      other.initial_max_sequence = max_sequence;
    }
  }
  if (uses_sequencer && !has_expected_digests) {
    repair_divergent_shards(round);
    return restart_round(round);
  }
  if (const std::optional<State> state = refuse_overtaken_change(round)) {
    return *state;
  }
  if (!uses_sequencer && needs_sequencer(change)) {
    round.is_overtaken =
        !has_equal_digests || catalog_.get_sequenced_digest() != round.initial_sequenced_digest;
    assign_version(change, max_sequence + kReservationStep, /*salt=*/round.id);
    begin_phase(round, Phase::kReserve);
    return advance_round(round);
  }
  // An unchanged setting needs a new version too, which overrides each node's CONFIG SET. So does
  // an unchanged library, which overtakes the earlier changes that got UNKNOWN. A version that no
  // shard had at its submission has done that too, so a cluster client's concurrent copies share
  // one.
  const bool may_share_version = !change.is_proxied && round.primary_term;
  if (std::ranges::all_of(change.entries, [&](const CatalogEntry& entry) {
        return entry.get_prefix() != kSettingKeyPrefix && catalog_.has_content(entry) &&
               (uses_sequencer ? may_share_version &&
                                     catalog_.get_items().at(entry.key).entry.version.sequence >
                                         round.initial_max_sequence.value_or(UINT64_MAX)
                               : has_equal_digests);
      })) {
    return acknowledge_change(round);
  }
  assign_version(change, max_sequence + 1, /*salt=*/round.id);
  begin_phase(round, uses_sequencer ? Phase::kCompareAndSet : Phase::kStore);
  return advance_round(round);
}

// The next change of a client that has hung up may have read the same sequence, also on a node of
// release 0.4.0. So this one takes the lowest version above that.
State CatalogReplicator::finish_reserve_phase(Round& round) {
  if (round.change->has_client_hung_up) {
    if (round.is_overtaken) {
      return State::kUnknown;
    }
    for (CatalogEntry& entry : round.change->entries) {
      entry.version = {entry.version.sequence - kReservationStep + 1,
                       (entry.version.content_hash >> kHungUpHashShift) + 1};
    }
  }
  begin_phase(round, Phase::kStore);
  return advance_round(round);
}

// An entry that has replaced a later one must still overtake its client's next change.
State CatalogReplicator::acknowledge_change(const Round& round) {
  const uint64_t client_id = round.replaces_later_entry ? 0 : round.change->presence.client_id;
  for (const CatalogEntry& entry : round.change->entries) {
    node_.scripts.get_catalog().mark_acknowledged(entry, client_id);
  }
  return State::kStored;
}

// Completes a change whose coordinator has stopped, without waiting for the announcements.
void CatalogReplicator::repair_divergent_shards(Round& round) {
  if (node_.now.monotonic < round.next_repair_time) {
    return;
  }
  round.next_repair_time = node_.now.monotonic + kRetryInterval;
  for (const ShardRecord* shard : list_shards()) {
    if (const auto& confirmation = round.calls[shard->id].confirmation;
        confirmation && confirmation->sequenced_digest != catalog_.get_sequenced_digest()) {
      send_pull_request(get_direct_route(*shard));
      send_body(get_direct_route(*shard), CatalogMessage::Announcement{catalog_.get_digest()});
    }
  }
}

// The confirmation of a shard that has returned makes later changes wait for it again.
void CatalogReplicator::probe_silent_shards() {
  std::erase_if(silent_shard_ids_,
                [this](ShardId id) { return node_.cluster_map.find_shard(id) == nullptr; });
  for (const ShardId id : silent_shard_ids_) {
    send_body(get_direct_route(*node_.cluster_map.find_shard(id)),
              CatalogMessage::StoreRequest{next_round_id_++, {}});
  }
}

void CatalogReplicator::record_confirmation(const CatalogMessage::Confirmation& confirmation) {
  silent_shard_ids_.erase(confirmation.shard_id);
  if (const auto round = std::ranges::find(rounds_, confirmation.round_id, &Round::id);
      round != rounds_.end()) {
    round->calls[confirmation.shard_id].confirmation = confirmation;
  }
}

}  // namespace slotkv
