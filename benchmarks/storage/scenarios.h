#pragma once

#include "benchmarks/storage/dataset.h"

namespace slotkv::storage_bench {

// Each checks its results and prints one line for each measurement.

// The growth of the resident set for each hold and each cart.
void measure_memory(const Options& options);
// Inserts, reads, overwrites and keyspace-wide reads.
void measure_strings(const Options& options);
void measure_carts(const Options& options);
// Holds that expire as fast as new ones are written, and holds that all expire at once.
void measure_expiry(const Options& options);
// The storage work of a migration of 100-byte keys, and of a merging import.
void measure_transfer(const Options& options);
// One collection of each type with `key_count` elements.
void measure_collections(const Options& options);

}  // namespace slotkv::storage_bench
