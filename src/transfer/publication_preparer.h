#pragma once

#include <optional>
#include <set>
#include <vector>

#include "transfer/transfer_context.h"

namespace slotkv {

// Merges the keys of a committing import with the served keys in the background, so that its
// publication only exchanges tables. Every member does so on its own, for one import at a time.
// The result of a publication does not depend on how far the preparation has come.
//
// An import that pulls populated slots is prepared before their copy starts. Each copied key then
// joins the merge as it arrives, so the handoff has nothing to wait for.
class PublicationPreparer {
 public:
  explicit PublicationPreparer(TransferContext& context) : context_(context) {}

  // Performs a bounded amount of work.
  void advance_preparation();
  // Of the committing imports that wait for no migration, the oldest few and the one in
  // preparation. Examining an import takes time for each of its slots, so the others wait for their
  // turn.
  std::set<JobNumber> list_next_commits() const;
  // Returns whether the primary should publish the committing `job` now.
  bool is_ready(const ImportJob& job);
  // Returns whether the primary should keep the queued `migration` from starting. Never for long.
  bool delays_migration(const IncomingMigration& migration);

 private:
  // A new pull, or a new attempt of one, needs a new preparation.
  struct PreparationId {
    JobNumber import_number;
    JobNumber pull_number;  // Zero without a pull.
    uint64_t attempt = 0;

    friend bool operator==(const PreparationId&, const PreparationId&) = default;
  };
  struct Preparation {
    PreparationId id;
    std::vector<Slot> remaining_slots;
    MonotonicTime start_time;
    MonotonicTime ready_time = MonotonicTime::max();
  };

  // Returns the migration that pulls the slots of `job`, once its size is known.
  const IncomingMigration* find_offered_pull(const ImportJob& job) const;
  PreparationId make_id(const ImportJob& job) const;
  bool is_obsolete(const PreparationId& id) const;
  bool should_prepare(const ImportJob& job) const;
  void select_preparation();

  TransferContext& context_;
  std::optional<Preparation> preparation_;
  // A pull can wait for the budget of other imports, so it must not delay their preparation.
  std::vector<PreparationId> prepared_pulls_;
};

}  // namespace slotkv
