#include "benchmarks/storage/dataset.h"

#include <iostream>

namespace slotkv::storage_bench {

void Stopwatch::print_result(std::string_view name, size_t operation_count) const {
  std::cout << format_text("{:<42}{:>12.1f} ns/op   longest call {:>8.3f} ms\n", name,
                           total_duration_.count() / static_cast<double>(operation_count),
                           longest_duration_.count() / 1e6);
}

Dataset::Dataset(const Options& options, size_t key_bytes, bool has_replica, uint64_t hash_seed)
    : primary(hash_seed), options_(options), key_bytes_(key_bytes) {
  if (has_replica) {
    replica.emplace(hash_seed + 1);
  }
  run_batch([this] {
    for (size_t index = 0; index < kSlotCount; ++index) {
      primary.set_slot_status(make_slot(index), {.state = SlotState::kStable});
    }
  });
  discard_results();
}

std::string Dataset::format_key(size_t key_index) const {
  const std::string prefix =
      options_.tag_count == 0 ? "key:" : format_text("{{{}}}", key_index % options_.tag_count);
  return format_text("{}{:0{}}", prefix, key_index, key_bytes_ - prefix.size());
}

void Dataset::run_operations(size_t operation_count, const IndexGenerator& get_key_index,
                             const Operation& operation) {
  std::vector<std::string> names;
  std::vector<SlotKey> keys;
  KeyPrefetcher prefetcher = primary.make_prefetcher();
  for (size_t index = 0; index < operation_count; names.clear(), keys.clear()) {
    for (; index < operation_count && names.size() < options_.batch_size; ++index) {
      names.push_back(format_key(get_key_index(index)));
    }
    run_batch([&] {
      for (const std::string& name : names) {
        keys.push_back(primary.get_hasher().make_key(name));
      }
      for (const SlotKey& key : keys) {
        prefetcher.add_key(key, /*is_write=*/true);
      }
      prefetcher.finish_keys();
      for (const SlotKey& key : keys) {
        KeyWriter writer(primary, now);
        operation(writer, key);
      }
    });
  }
}

void Dataset::load_keys(const Operation& operation) {
  run_operations(options_.key_count, std::identity(), operation);
}

void Dataset::run_batch(const std::function<void()>& function) {
  primary_stopwatch_.measure_call(function);
  if (replica && !primary.get_open_effects().empty()) {
    replica_stopwatch_.measure_call([this] {
      SLOTKV_CHECK(replica->apply_effects(primary.get_open_effects()));
      replica->mark_expired_keys(now, 256);
    });
  }
  primary_stopwatch_.measure_call([this] {
    primary.seal_batch();
    primary.confirm_oldest_batch();
  });
}

void Dataset::print_results(std::string_view name, size_t operation_count) {
  primary_stopwatch_.print_result(name, operation_count);
  if (replica_stopwatch_.has_measurements()) {
    replica_stopwatch_.print_result(format_text("{}, replica", name), operation_count);
  }
  discard_results();
}

}  // namespace slotkv::storage_bench
