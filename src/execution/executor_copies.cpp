// The keys that a participant exports, and that the decider changes as copies. Their owner admits
// those writes like its own, and its vote carries the result. See transaction/vote.h.

#include "execution/executor.h"
#include "execution/memory_admission.h"
#include "execution/transaction_part.h"
#include "pubsub/feed_producer.h"
#include "storage/transaction_table.h"

namespace slotkv {
namespace {

std::string_view get_refusal_message(const Admission& admission) {
  return admission.refusal ? std::string_view(admission.refusal->message) : std::string_view();
}

void append_miss_event(std::string_view name, ByteBuffer& output) {
  encode_effect({.kind = EffectKind::kKeyEvent,
                 .key = name,
                 .index = static_cast<uint64_t>(KeyEvent::kKeymiss)},
                output);
}

}  // namespace

Admission Executor::export_keys(const Unit& unit, Attempt& attempt, ByteBuffer& effects,
                                Vote& vote) {
  const PartHeader& header = unit.part->header;
  std::vector<size_t> end_offsets;
  for (const auto& [name, is_requested_writable] : header.exports) {
    const SlotKey key = keyspace_.get_hasher().make_key(name);
    const bool may_share = header.kind == PartKind::kPrepare;
    const bool is_writable = is_requested_writable && may_share &&
                             attempt.session.permissions.contains(Permission::kWrite);
    // No other holder may change a watched key before the decision.
    const LockMode mode =
        !is_writable ? (may_share && header.shares_read_exports && !header.observes_watches
                            ? LockMode::kSharedWrite
                            : LockMode::kRead)
        : header.observes_watches && attempt.session.transaction.get_watches().contains(key)
            ? LockMode::kWrite
            : LockMode::kSharedWrite;
    if (Admission admission = admit_key_lock(key, mode, unit, attempt); !admission.is_granted()) {
      return admission;
    }
    if (!keyspace_.export_key(key, kMaxExportBytes, effects)) {
      return {.refusal = make_error("{} the keys that one shard sends to another exceed {} bytes",
                                    kExportLimitCode, kMaxExportBytes)};
    }
    // Only a transaction with locks can defer the keymiss event. See defer_misses.
    if (KeyWatch::count_live_parts(*writer_, key) == 0 && header.kind == PartKind::kRead &&
        vote.rules && (vote.rules->event_classes & kMissEvents) != 0) [[unlikely]] {
      return {.refusal = make_conflict_error(key.get_slot())};
    }
    if (attempt.session.tracking) [[unlikely]] {
      track_read({unit.request.command, {}, {&key, 1}}, unit, *attempt.session.tracking);
    }
    auto& statistics = node_.statistics.slots[key.get_slot().value];
    ++(is_writable ? statistics.write_count : statistics.read_count);
    vote.exports.push_back({name, is_writable});
    if (is_writable) {
      const PublishedMessage message{.channel = name, .is_sharded = true};
      vote.exports.back().receiver_count =
          node_.control.get_subscriptions().count_receivers(message) +
          node_.feeds.get_subscriptions().count_receivers(message);
    }
    end_offsets.push_back(effects.size());
  }
  for (size_t index = 0, offset = 0; index < end_offsets.size(); offset = end_offsets[index++]) {
    vote.exports[index].effects = effects.get_view().substr(offset, end_offsets[index] - offset);
  }
  return std::ranges::any_of(vote.exports, &ExportedValue::is_writable)
             ? admit_exported_writes(unit, attempt, vote)
             : Admission{};
}

// A refusal is left to the decider, because a script may not write the keys that it declares.
Admission Executor::admit_exported_writes(const Unit& unit, const Attempt& attempt, Vote& vote) {
  TransactionPart& part = *unit.part;
  AdmissionRequirements requirements = unit.requirements;
  requirements.changes_keys = requirements.grows_memory = true;
  part.growth_admission = admit_request(admission_state_, requirements, attempt.progress);
  if (part.growth_admission.refusal) [[unlikely]] {
    requirements.grows_memory = false;
    part.write_admission = admit_request(admission_state_, requirements, attempt.progress);
  }
  for (const Admission* admission : {&part.growth_admission, &part.write_admission}) {
    if (!admission->refusal && !admission->is_granted()) [[unlikely]] {
      return *admission;
    }
  }
  const bool is_backlogged = keyspace_.is_copier_backlogged();
  // The outcome is logged without a further check. On a low disk, it must be small.
  const uint64_t credit_bytes =
      admission_state_.needs_low_disk ? UINT64_MAX : admission_state_.write_credit_bytes;
  if (part.header.allowance_bytes > credit_bytes) [[unlikely]] {
    if (Admission admission = admit_added_bytes(node_.log, part.header.allowance_bytes);
        !admission.is_granted()) {
      return admission;
    }
  }
  if (vote.rules) {
    vote.rules->write_refusal = get_refusal_message(part.write_admission);
    vote.rules->growth_refusal = get_refusal_message(part.growth_admission);
    vote.rules->needs_low_disk = admission_state_.needs_low_disk;
    const uint64_t deletion_bytes = 2 * part_keys_.get_memory_bytes();  // With their events.
    vote.rules->max_outcome_bytes =
        admission_state_.needs_low_disk ? kMinHeavyWriteBytes + deletion_bytes
        : is_backlogged                 ? kMinHeavyWriteBytes
                                        : std::min<uint64_t>(kMaxPartBytes,
                                                             std::max(credit_bytes, part.header.allowance_bytes));
  }
  return {};
}

uint64_t Executor::grant_growth(const PartHeader& header, uint64_t growth_bytes, Vote& vote) const {
  const MemoryBudget& memory = admission_state_.memory;
  const uint64_t free_bytes =
      subtract_saturating(get_unreserved_growth_bytes(admission_state_), growth_bytes);
  if (!vote.rules) {
    vote.max_growth_bytes =
        admission_state_.needs_low_disk || memory.is_data_full() ? 0 : free_bytes;
    return 0;
  }
  if (std::ranges::any_of(vote.exports, &ExportedValue::is_writable)) {
    vote.max_growth_bytes = std::min(free_bytes, header.allowance_bytes);
    vote.rules->has_free_memory = free_bytes > header.allowance_bytes;
  }
  return vote.max_growth_bytes;
}

// A kRead may be repeated, and no outcome follows it. After two conflicts, its proxy takes locks.
Admission Executor::defer_misses(const Unit& unit, Vote& vote) {
  if (!vote.rules || unlogged_notifications_.empty()) {
    return {};
  }
  if (unit.part->header.kind == PartKind::kRead) {
    return {.refusal =
                make_conflict_error(get_first_slot(unit.requirements.keys).value_or(Slot{}))};
  }
  visit_effects(unlogged_notifications_.get_view(),
                [&](const Effect& event) { vote.rules->missed_keys.push_back(event.key); });
  return {};
}

void Executor::admit_changed_copies(const CommandSpec& command, size_t effect_offset,
                                    Unit& unit) const {
  if (unit.part->borrowed_keys == nullptr) {
    return;
  }
  if (const std::string_view refusal = unit.part->borrowed_keys->find_write_refusal(
          keyspace_.get_open_effects().substr(effect_offset), command.flags.grows_memory);
      !refusal.empty()) [[unlikely]] {
    unit.outcome = {.refusal = Error{std::string(refusal)}};
  }
}

Admission Executor::return_copies(const TransactionPart& part, BorrowedKeys& borrowed_keys,
                                  std::span<Outcome> outcomes) {
  const std::vector<uint64_t> growth_bytes =
      borrowed_keys.measure_growth(writer_->get_removal_growth_bytes());
  if (!borrowed_keys.return_keys(kMaxPartBytes, outcomes)) {
    return {.refusal = make_part_limit_error()};
  }
  std::string allowances;
  for (size_t index = 0; index < growth_bytes.size(); ++index) {
    const Vote& vote = part.votes[index];
    const bool lacks_memory = growth_bytes[index] > vote.max_growth_bytes;
    if (lacks_memory && !(vote.rules && vote.rules->has_free_memory)) {
      return {.refusal = Error{"OOM the keys of another shard would exceed its 'maxmemory' or "
                               "'min-free-disk-space'."}};
    }
    const uint64_t outcome_bytes = outcomes[index].effects.size();
    const bool is_too_large = vote.rules && outcome_bytes > vote.rules->max_outcome_bytes;
    if (is_too_large && vote.rules->needs_low_disk) {
      return refuse_for_disk_space();
    }
    if (lacks_memory || is_too_large) {
      allowances += format_text(" {} {}", static_cast<int64_t>(vote.participant_id.value),
                                std::max(growth_bytes[index], outcome_bytes));
    }
  }
  return allowances.empty()
             ? Admission{}
             : Admission{.refusal = make_error("{}{}", kAllowanceRefusal, allowances)};
}

void Executor::distribute_misses(const TransactionPart& part, const BorrowedKeys& borrowed_keys,
                                 std::span<ByteBuffer> events) {
  for (size_t index = 0; index < events.size(); ++index) {
    if (const std::optional<OwnerRules>& rules = part.votes[index].rules) {
      for (const std::string_view name : rules->missed_keys) {
        append_miss_event(name, events[index]);
      }
    }
  }
  if (unlogged_notifications_.empty() || borrowed_keys.is_empty()) [[likely]] {
    return;
  }
  ByteBuffer own_events;
  visit_effects(unlogged_notifications_.get_view(), [&](const Effect& event) {
    const Vote* owner = borrowed_keys.find_owner(event.key);
    if (owner == nullptr || !owner->rules) {
      if ((node_.settings.keyspace_event_flags & kMissEvents) != 0) {
        append_miss_event(event.key, own_events);
      }
    } else if ((owner->rules->event_classes & kMissEvents) != 0 && !events.empty()) {
      append_miss_event(event.key, events[owner - part.votes.data()]);
    }
  });
  unlogged_notifications_ = std::move(own_events);
}

}  // namespace slotkv
