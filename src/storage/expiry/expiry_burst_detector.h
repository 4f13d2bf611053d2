#pragma once

#include <optional>

#include "storage/table/table_store.h"

namespace slotkv {

// Predicts from a sample of the served keys that over 100,000 of them will expire or lose a field
// within a few milliseconds. Keys with relative lifetimes cannot be written fast enough for that.
class ExpiryBurstDetector {
 public:
  ExpiryBurstDetector(const TableStore& tables, uint64_t random_seed)
      : tables_(tables), random_(random_seed) {}

  // Reports each burst once, early enough to build an ExpiryForecast. Most calls take no sample.
  std::optional<ExpiryBurst> detect_burst(UnixTime now);

 private:
  // Returns whether a new sample shows a burst in (`start_time`, `last_time`].
  bool sample_deadlines(UnixTime start_time, UnixTime last_time);

  const TableStore& tables_;
  Random random_;
  UnixTime next_sample_time_ = UnixTime::min();
  UnixTime reported_time_ = UnixTime::min();  // The last report covers deadlines through this time.
};

}  // namespace slotkv
