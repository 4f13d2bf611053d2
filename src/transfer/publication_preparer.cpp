#include "transfer/publication_preparer.h"

namespace slotkv {
namespace {

// The bucket memory per key at the lowest load of a growing table.
constexpr uint64_t kIndexBytesPerKey = 16;
// Bounds the key count of a migration, of which an offer states only the memory.
constexpr uint64_t kMinBytesPerKey = 32;
// The primary gives its replicas this fraction of its own preparation time in addition.
constexpr int kReplicaMarginDivisor = 2;
constexpr size_t kMaxExaminedSlotCount = 4 * kSlotCount;

}  // namespace

const IncomingMigration* PublicationPreparer::find_offered_pull(const ImportJob& job) const {
  return context_.jobs.incoming.find_record([&](const IncomingMigration& migration) {
    return migration.import_number == job.number && migration.state >= TargetState::kQueued;
  });
}

PublicationPreparer::PreparationId PublicationPreparer::make_id(const ImportJob& job) const {
  const IncomingMigration* pull = find_offered_pull(job);
  return pull ? PreparationId{job.number, pull->number, pull->attempt} : PreparationId{job.number};
}

bool PublicationPreparer::is_obsolete(const PreparationId& id) const {
  const ImportJob* job = context_.jobs.imports.find_by_number(id.import_number);
  return !job || !job->is_committing || make_id(*job) != id;
}

bool PublicationPreparer::should_prepare(const ImportJob& job) const {
  const Keyspace& keyspace = context_.keyspace;
  if (keyspace.get_staging_counters(get_staging_id(job.number)).key_count <=
          context_.config.max_unprepared_key_count ||
      std::ranges::count(prepared_pulls_, make_id(job)) > 0) {
    return false;
  }
  const IncomingMigration* pull = find_offered_pull(job);
  uint64_t moved_key_count = 0;
  uint64_t indexed_key_count = 0;
  const auto add_merge = [&](uint64_t base_count, uint64_t staged_count) {
    moved_key_count += std::min(base_count, staged_count);
    indexed_key_count += base_count > 0 && staged_count > 0 ? base_count + staged_count : 0;
  };
  uint64_t foreign_key_count = 0;
  for (const Slot slot : job.slots.list_slots()) {
    const uint64_t staged_count =
        keyspace.get_slot_counters(slot, get_staging_id(job.number)).key_count;
    add_merge(keyspace.get_slot_counters(slot).key_count, staged_count);
    foreign_key_count += pull && pull->slots.contains(slot) ? staged_count : 0;
  }
  add_merge(pull ? pull->offered_bytes / kMinBytesPerKey : 0, foreign_key_count);
  return moved_key_count > context_.config.max_unprepared_key_count &&
         context_.budget.check_serving_headroom(indexed_key_count * kIndexBytesPerKey);
}

std::set<JobNumber> PublicationPreparer::list_next_commits() const {
  std::set<JobNumber> numbers;
  size_t slot_count = 0;
  for (const ImportJob& job : context_.jobs.imports.get_records()) {
    if (slot_count < kMaxExaminedSlotCount && job.is_committing &&
        !context_.jobs.find_incoming(job.slots)) {
      numbers.insert(job.number);
      slot_count += job.slots.count_slots();
    }
  }
  if (preparation_) {
    numbers.insert(preparation_->id.import_number);
  }
  return numbers;
}

void PublicationPreparer::select_preparation() {
  const JobTable& jobs = context_.jobs;
  std::erase_if(prepared_pulls_, [this](const PreparationId& id) { return is_obsolete(id); });
  if (preparation_ && !is_obsolete(preparation_->id)) {
    if (preparation_->id.pull_number == JobNumber{} ||
        !context_.poll_deadline(preparation_->ready_time)) {
      return;
    }
    prepared_pulls_.push_back(preparation_->id);
  }
  preparation_.reset();
  const std::set<JobNumber> next_commits = list_next_commits();
  const ImportJob* job = jobs.imports.find_record([&](const ImportJob& other) {
    return other.is_committing &&
           (find_offered_pull(other) || next_commits.contains(other.number)) &&
           should_prepare(other);
  });
  if (job) {
    preparation_ = Preparation{make_id(*job), job->slots.list_slots(), context_.environment.now};
  }
}

void PublicationPreparer::advance_preparation() {
  select_preparation();
  if (!preparation_ || preparation_->remaining_slots.empty()) {
    return;
  }
  Preparation& preparation = *preparation_;
  const ImportJob& job = *context_.jobs.imports.find_by_number(preparation.id.import_number);
  const IncomingMigration* pull = find_offered_pull(job);
  const MonotonicTime now = context_.environment.now;
  context_.request_wakeup(now);
  size_t step_count = context_.config.prepared_keys_per_iteration;
  for (std::vector<Slot>& slots = preparation.remaining_slots; !slots.empty(); slots.pop_back()) {
    const StagingId base_id =
        pull && pull->slots.contains(slots.back()) ? get_staging_id(pull->number) : StagingId{};
    if (!context_.keyspace.prepare_publication(get_staging_id(job.number), slots.back(), base_id,
                                               job.policy, step_count)) {
      return;
    }
  }
  preparation.ready_time = now + (now - preparation.start_time) / kReplicaMarginDivisor;
}

bool PublicationPreparer::is_ready(const ImportJob& job) {
  if (preparation_ && preparation_->id.import_number == job.number) {
    return context_.poll_deadline(preparation_->ready_time);
  }
  const ImportJob* prepared_job =
      preparation_ ? context_.jobs.imports.find_by_number(preparation_->id.import_number) : nullptr;
  // Publishing into a slot would discard that slot's preparation.
  const bool can_publish =
      !(prepared_job && prepared_job->slots.overlaps(job.slots)) && !should_prepare(job);
  if (!can_publish && !prepared_job) {
    context_.request_wakeup(context_.environment.now);  // The next batch starts its preparation.
  }
  return can_publish;
}

bool PublicationPreparer::delays_migration(const IncomingMigration& migration) {
  if (!migration.import_number ||
      !should_prepare(*context_.jobs.imports.find_by_number(*migration.import_number))) {
    return false;
  }
  // No preparation starts before the source's offer.
  if (migration.state >= TargetState::kQueued && (!preparation_ || is_obsolete(preparation_->id))) {
    context_.request_wakeup(context_.environment.now);
  }
  return true;
}

}  // namespace slotkv
