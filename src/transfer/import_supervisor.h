#pragma once

#include "transfer/import_sessions.h"
#include "transfer/migration_target.h"
#include "transfer/publication_preparer.h"

namespace slotkv {

// Drives each import to its publication or rollback. Only a primary uses it.
class ImportSupervisor {
 public:
  ImportSupervisor(TransferContext& context, ImportSessions& sessions, MigrationTarget& target,
                   PublicationPreparer& preparer)
      : context_(context), sessions_(sessions), target_(target), preparer_(preparer) {}

  // Advances commits and rolls back the imports whose lease has expired.
  void run_timers();
  // Rolls back the youngest of the jobs that wait for each other's share of the budget.
  void resolve_budget_deadlock();

  // False once the migration that pulls the slots of `job` is prepared.
  bool can_roll_back(const ImportJob& job) const;
  // Requires can_roll_back. Erases `job` and its session.
  void roll_back_job(const ImportJob& job, const std::string& reason,
                     ImportReasonCode reason_code = ImportReasonCode::kOther);

 private:
  void check_leases(const ImportJob& job);
  void advance_commit(const ImportJob& job);
  // Rolls the committing `job` back if `migration`, which includes one of its slots, cannot end.
  void check_awaited_migration(const ImportJob& job, const IncomingMigration& migration);
  bool is_blocked_by_budget(const ImportJob& job);
  const IncomingMigration* find_pull(const ImportJob& job) const;

  TransferContext& context_;
  ImportSessions& sessions_;
  MigrationTarget& target_;
  PublicationPreparer& preparer_;
};

}  // namespace slotkv
