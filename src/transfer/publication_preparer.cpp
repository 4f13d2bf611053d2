#include "transfer/publication_preparer.h"

namespace slotkv {
namespace {

// The bucket memory per key at the lowest load of a growing table.
constexpr uint64_t kIndexBytesPerKey = 16;
// The primary gives its replicas this fraction of its own preparation time in addition.
constexpr int kReplicaMarginDivisor = 2;

}  // namespace

bool PublicationPreparer::should_prepare(const ImportJob& job) const {
  const Keyspace& keyspace = context_.keyspace;
  uint64_t moved_key_count = 0;
  uint64_t indexed_key_count = 0;
  for (const Slot slot : job.slots.list_slots()) {
    const uint64_t staged_count =
        keyspace.get_slot_counters(slot, get_staging_id(job.number)).key_count;
    const uint64_t served_count = staged_count > 0 ? keyspace.get_slot_counters(slot).key_count : 0;
    moved_key_count += std::min(served_count, staged_count);
    indexed_key_count += served_count > 0 ? served_count + staged_count : 0;
  }
  return moved_key_count > context_.config.max_unprepared_key_count &&
         context_.budget.check_serving_headroom(indexed_key_count * kIndexBytesPerKey);
}

void PublicationPreparer::advance_preparation() {
  const JobTable& jobs = context_.jobs;
  const MonotonicTime now = context_.environment.now;
  const ImportJob* job = preparation_ ? jobs.imports.find_by_number(preparation_->number) : nullptr;
  if (!preparation_ || !job || !job->is_committing) {
    preparation_.reset();
    job = jobs.imports.find_record([&](const ImportJob& other) {
      return other.is_committing && !jobs.find_incoming(other.slots) && should_prepare(other);
    });
    if (!job) {
      return;
    }
    preparation_ = Preparation{job->number, job->slots.list_slots(), now};
  }
  Preparation& preparation = *preparation_;
  std::vector<Slot>& slots = preparation.remaining_slots;
  if (slots.empty()) {
    return;
  }
  size_t step_count = context_.config.prepared_keys_per_iteration;
  while (!slots.empty() &&
         context_.keyspace.prepare_publication(get_staging_id(job->number), slots.back(),
                                               job->policy, step_count)) {
    slots.pop_back();
  }
  if (slots.empty()) {
    preparation.ready_time = now + (now - preparation.start_time) / kReplicaMarginDivisor;
  }
  context_.request_wakeup(now);
}

bool PublicationPreparer::is_ready(const ImportJob& job) {
  if (preparation_ && preparation_->number == job.number) {
    return context_.poll_deadline(preparation_->ready_time);
  }
  const ImportJob* prepared_job =
      preparation_ ? context_.jobs.imports.find_by_number(preparation_->number) : nullptr;
  if (!prepared_job) {
    context_.request_wakeup(context_.environment.now);
  }
  // Publishing into a slot would discard that slot's preparation.
  return !(prepared_job && prepared_job->slots.overlaps(job.slots)) && !should_prepare(job);
}

}  // namespace slotkv
