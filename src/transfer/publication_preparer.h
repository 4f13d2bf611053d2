#pragma once

#include <optional>
#include <vector>

#include "transfer/transfer_context.h"

namespace slotkv {

// Merges the keys of a committing import with the served keys in the background, so that its
// publication only exchanges tables. Every member does so on its own, for one import at a time.
// The result of a publication does not depend on how far the preparation has come.
class PublicationPreparer {
 public:
  explicit PublicationPreparer(TransferContext& context) : context_(context) {}

  // Performs a bounded amount of work.
  void advance_preparation();
  // Returns whether the primary should publish the committing `job` now.
  bool is_ready(const ImportJob& job);

 private:
  struct Preparation {
    JobNumber number;
    std::vector<Slot> remaining_slots;
    MonotonicTime start_time;
    MonotonicTime ready_time = MonotonicTime::max();
  };

  bool should_prepare(const ImportJob& job) const;

  TransferContext& context_;
  std::optional<Preparation> preparation_;
};

}  // namespace slotkv
