#pragma once

#include <chrono>
#include <functional>
#include <span>
#include <string>

#include "storage/key_writer.h"

namespace slotkv::storage_bench {

inline constexpr UnixTime kStartTime = make_unix_time(1'800'000'000'000);
inline constexpr Milliseconds kHoldDuration = 10min;
inline constexpr size_t kHoldKeyBytes = 18;
inline constexpr std::string_view kHoldValue = "cart:0123456789abcdef012";

struct Options {
  size_t key_count = 1'000'000;
  size_t tag_count = 0;  // Zero spreads the keys over all slots, without hash tags.
  size_t operation_count = 2'000'000;
  size_t batch_size = 64;
};

// Accumulates the total and the longest duration of the calls that it measures.
class Stopwatch {
 public:
  template <typename Function>
  void measure_call(const Function& function) {
    const auto start_time = std::chrono::steady_clock::now();
    function();
    const Nanoseconds duration = std::chrono::steady_clock::now() - start_time;
    total_duration_ += duration;
    longest_duration_ = std::max(longest_duration_, duration);
  }
  bool has_measurements() const { return total_duration_.count() > 0; }
  void print_result(std::string_view name, size_t operation_count) const;

 private:
  using Nanoseconds = std::chrono::duration<double, std::nano>;

  Nanoseconds total_duration_{};
  Nanoseconds longest_duration_{};
};

// A primary and optionally a replica that own every slot, driven in batches as a node drives them.
class Dataset {
 public:
  using IndexGenerator = std::function<size_t(size_t operation_index)>;
  using Operation = std::function<void(KeyWriter&, const SlotKey&)>;

  Dataset(const Options& options, size_t key_bytes, bool has_replica, uint64_t hash_seed = 1);

  // Hashes, prefetches, executes and commits `operation_count` operations. Generating the key names
  // is not measured.
  void run_operations(size_t operation_count, const IndexGenerator& get_key_index,
                      const Operation& operation);
  // Runs `operation` once for each key.
  void load_keys(const Operation& operation);
  // Measures `function` and the commit of its batch.
  void run_batch(const std::function<void()>& function);
  // Prints the time per operation since the last call of either function.
  void print_results(std::string_view name, size_t operation_count);
  void discard_results() { primary_stopwatch_ = replica_stopwatch_ = {}; }

  Keyspace primary;
  std::optional<Keyspace> replica;
  UnixTime now = kStartTime;

 private:
  std::string format_key(size_t key_index) const;

  Options options_;
  size_t key_bytes_;
  Stopwatch primary_stopwatch_;
  Stopwatch replica_stopwatch_;
};

}  // namespace slotkv::storage_bench
