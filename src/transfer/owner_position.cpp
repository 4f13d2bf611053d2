#include "transfer/owner_position.h"

#include "util/serialization.h"

namespace slotkv {
namespace {

constexpr std::string_view kOwnerPositionRecord = "transfer/owner-position";

OwnerPosition get_batch_position(const TransferContext& context) {
  return {context.environment.primary_term, context.environment.next_log_index};
}

}  // namespace

OwnerPosition read_owner_position(const Keyspace& keyspace) {
  const auto record = keyspace.get_records().find(kOwnerPositionRecord);
  return record == keyspace.get_records().end()
             ? OwnerPosition{}
             : decode_value<OwnerPosition>(record->second).value_or(OwnerPosition{});
}

void record_owner_position(TransferContext& context) {
  context.keyspace.set_record(kOwnerPositionRecord, encode_value(get_batch_position(context)));
}

void record_owner_term(TransferContext& context) {
  const TransferEnvironment& environment = context.environment;
  // Until its plan, a recovered shard keeps the position of its survivor.
  if (environment.primary_term == context.recorded_term || environment.primary_term == 0 ||
      environment.needs_recovery_plan || context.keyspace.get_open_effects().empty()) [[likely]] {
    return;
  }
  context.recorded_term = environment.primary_term;
  if (const uint64_t term = read_owner_position(context.keyspace).term;
      term != 0 && term != environment.primary_term) {
    record_owner_position(context);
  }
}

CopyVersion read_copy_version(const Keyspace& keyspace, const SlotSet& slots) {
  CopyVersion version{.position = read_owner_position(keyspace)};
  for (const Slot slot : slots.list_slots()) {
    const SlotStatus& status = keyspace.get_slot_status(slot);
    append_assignment(version.assignments, slot, {status.epoch, status.owner});
  }
  return version;
}

CopyVersion make_seal_version(const TransferContext& context, const SlotSet& slots) {
  return {read_copy_version(context.keyspace, slots).assignments, get_batch_position(context)};
}

}  // namespace slotkv
