#include "transfer/chunk_stager.h"

#include "util/serialization.h"

namespace slotkv {
namespace {

constexpr size_t kEffectsPerStep = 32;

// The value is the number of staged bytes of the job's next chunk, unless that is zero.
std::string make_offset_record_name(const IncomingMigration& job) {
  return format_text("transfer/chunk-offset/{}", job.number.value);
}

size_t measure_step_bytes(std::string_view effects) {
  ByteReader reader(effects);
  Effect effect;
  for (size_t count = 0; count < kEffectsPerStep && !reader.is_at_end(); ++count) {
    if (!decode_effect(reader, effect)) {
      return effects.size();  // Keyspace::stage_effects reports the error.
    }
  }
  return effects.size() - reader.get_remaining().size();
}

uint64_t measure_undo_bytes(const Keyspace& keyspace) {
  return keyspace.get_memory_usage().dropped_staged_bytes + keyspace.get_undo_record_bytes();
}

}  // namespace

bool ChunkStager::is_at_undo_limit() const {
  uint64_t undo_bytes = 0;
  for (const auto& [log_index, byte_count] : undo_bytes_by_index_) {
    undo_bytes += log_index > context_.environment.commit_index ? byte_count : 0;
  }
  const uint64_t free_bytes = subtract_saturating(
      context_.budget.get_staging_limit(), context_.keyspace.get_memory_usage().staged_bytes);
  return undo_bytes > free_bytes / 2;
}

Result<StepProgress> ChunkStager::stage_effects(const IncomingMigration& job,
                                                std::string_view effects) {
  Keyspace& keyspace = context_.keyspace;
  const TransferEnvironment& environment = context_.environment;
  undo_bytes_by_index_.erase(undo_bytes_by_index_.begin(),
                             undo_bytes_by_index_.upper_bound(environment.commit_index));
  const std::string record_name = make_offset_record_name(job);
  uint64_t offset = read_counter_record(keyspace, record_name);
  while (offset < effects.size()) {
    const size_t step_bytes = measure_step_bytes(effects.substr(offset));
    const uint64_t old_undo_bytes = measure_undo_bytes(keyspace);
    SLOTKV_RETURN_IF_ERROR(keyspace.stage_effects(get_staging_id(job.number), job.slots,
                                                  effects.substr(offset, step_bytes),
                                                  context_.budget.get_staging_limit()));
    undo_bytes_by_index_[environment.next_log_index] +=
        subtract_saturating(measure_undo_bytes(keyspace), old_undo_bytes);
    offset += step_bytes;
    if (offset < effects.size() && is_at_undo_limit()) {
      keyspace.set_record(record_name, encode_value(offset));
      return StepProgress::kPending;
    }
  }
  keyspace.delete_record(record_name);
  return StepProgress::kDone;
}

ChunkStager::StagingSavepoint ChunkStager::get_savepoint() const {
  const auto batch = undo_bytes_by_index_.find(context_.environment.next_log_index);
  return {context_.keyspace.get_savepoint(),
          batch != undo_bytes_by_index_.end() ? batch->second : 0};
}

void ChunkStager::roll_back_to(const StagingSavepoint& savepoint) {
  context_.keyspace.roll_back_to(savepoint.keyspace_savepoint);
  undo_bytes_by_index_[context_.environment.next_log_index] = savepoint.undo_bytes;
}

void ChunkStager::drop_staging(const IncomingMigration& job) {
  context_.keyspace.drop_staging(get_staging_id(job.number));
  context_.keyspace.delete_record(make_offset_record_name(job));
}

}  // namespace slotkv
