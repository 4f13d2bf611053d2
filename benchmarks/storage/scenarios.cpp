#include "benchmarks/storage/scenarios.h"

#include <unistd.h>

#include <cmath>
#include <fstream>
#include <iostream>

#include "storage/effects/slot_copier.h"

namespace slotkv::storage_bench {
namespace {

constexpr size_t kCartKeyBytes = 14;
constexpr std::string_view kCartValue = "row-12-seat-0034";
constexpr size_t kSliceKeyCount = 256;

double read_resident_bytes() {
  double virtual_page_count = 0;
  double resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> virtual_page_count >> resident_page_count;
  return resident_page_count * getpagesize();
}

Dataset::Operation make_hold_writer(Dataset& dataset) {
  return [&dataset](KeyWriter& writer, const SlotKey& key) {
    writer.set_string(key, kHoldValue, dataset.now + kHoldDuration);
  };
}

void write_cart(KeyWriter& writer, const SlotKey& key) {
  writer.set_hash_fields(
      key, std::to_array<std::string_view>({"seat0", kCartValue, "seat1", kCartValue, "seat2",
                                            kCartValue, "seat3", kCartValue}));
  writer.set_deadline(key, kStartTime + kHoldDuration);
}

// Calls `run_slice`, one batch each time, until it returns false.
void run_slices(Dataset& dataset, const std::function<bool()>& run_slice) {
  for (bool has_more = true; has_more;) {
    dataset.run_batch([&] { has_more = run_slice(); });
  }
}

void measure_freeing(Dataset& dataset, std::string_view name, size_t operation_count) {
  dataset.run_batch([&] { KeyWriter(dataset.primary, dataset.now).delete_all_keys(); });
  run_slices(dataset, [&] { return dataset.primary.run_maintenance(kSliceKeyCount); });
  dataset.print_results(name, operation_count);
}

void measure_keyspace_reads(Dataset& dataset, std::string_view suffix, size_t call_count) {
  const auto measure_calls = [&](std::string_view name, const auto& function) {
    Stopwatch stopwatch;
    for (size_t index = 0; index < call_count; ++index) {
      stopwatch.measure_call(function);
    }
    stopwatch.print_result(format_text("{}{}", name, suffix), call_count);
  };
  KeyReader reader(dataset.primary, dataset.now);
  Random random(1);
  std::vector<const Entry*> entries;
  uint64_t cursor = 0;
  measure_calls("scan 10 keys", [&] {
    entries.clear();
    cursor = reader.scan_keys(cursor, 10, {}, entries);
  });
  measure_calls("count keys", [&] { SLOTKV_CHECK(reader.count_keys() > 0); });
  measure_calls("sample key", [&] { SLOTKV_CHECK(reader.sample_key({}, random) != nullptr); });
}

void measure_steady_expiry(const Options& options) {
  Dataset dataset(options, kHoldKeyBytes, /*has_replica=*/true);
  // Key `index` is written at this time, so that `key_count` holds are live.
  const auto get_write_time = [&](size_t index) {
    return kStartTime + Milliseconds(kHoldDuration.count() * index / options.key_count);
  };
  size_t index = 0;
  const auto write_next_hold = [&](KeyWriter& writer, const SlotKey& key) {
    writer.set_string(key, kHoldValue, get_write_time(index++) + kHoldDuration);
  };
  dataset.load_keys(write_next_hold);
  dataset.discard_results();
  while (index < options.key_count + options.operation_count) {
    dataset.now = get_write_time(index);
    run_slices(dataset,
               [&] { return dataset.primary.reclaim_expired_keys(dataset.now, kSliceKeyCount); });
    dataset.run_operations(
        options.batch_size, [&](size_t offset) { return index + offset; }, write_next_hold);
  }
  SLOTKV_CHECK(dataset.replica->get_served_counters().key_count <=
               options.key_count + options.batch_size);
  dataset.print_results("insert one hold and reclaim one", options.operation_count);
}

void measure_mass_expiry(const Options& options) {
  Dataset dataset(options, kHoldKeyBytes, /*has_replica=*/false);
  const auto expire_most_keys = [&] {
    size_t index = 0;
    dataset.load_keys([&](KeyWriter& writer, const SlotKey& key) {
      writer.set_string(key, kHoldValue,
                        index++ % 1000 == 0 ? kNoDeadline : dataset.now + kHoldDuration);
    });
    dataset.now += kHoldDuration;
    dataset.discard_results();
  };
  expire_most_keys();
  run_slices(dataset,
             [&] { return dataset.primary.reclaim_expired_keys(dataset.now, kSliceKeyCount); });
  dataset.print_results("reclaim, 99.9% expired", options.key_count);
  dataset.run_batch([&] {
    for (size_t index = 0; index < options.operation_count; ++index) {
      SLOTKV_CHECK(!dataset.primary.reclaim_expired_keys(dataset.now, kSliceKeyCount));
    }
  });
  dataset.print_results("reclaim, nothing due (all in one call)", options.operation_count);
  expire_most_keys();
  measure_keyspace_reads(dataset, ", 99.9% expired", options.operation_count / 10);
}

void migrate_keys(Dataset& source, Dataset& target, StagingId staging_id, size_t key_count) {
  const SlotSet slots{{{Slot{0}, make_slot(kSlotCount - 1)}}};
  ByteBuffer chunk;
  for (SlotCopier copier(source.primary, slots, kMiB); !copier.is_caught_up(); chunk.clear()) {
    source.run_batch([&] { copier.read_chunk(64 * kKiB, chunk); });
    target.run_batch(
        [&] { SLOTKV_CHECK(target.primary.stage_effects(staging_id, slots, chunk.get_view())); });
  }
  source.print_results("copier", key_count);
  target.print_results("stage", key_count);
  target.run_batch([&] {
    for (const Slot slot : slots.list_slots()) {
      target.primary.publish_staged_slot(staging_id, slot, MergePolicy::kKeepLiveKeys, target.now);
    }
  });
}

}  // namespace

void measure_memory(const Options& options) {
  Dataset holds(options, kHoldKeyBytes, /*has_replica=*/false);
  Dataset carts(options, kCartKeyBytes, /*has_replica=*/false);
  const auto measure_growth = [&](std::string_view name, Dataset& dataset,
                                  const Dataset::Operation& write) {
    const double old_bytes = read_resident_bytes();
    dataset.load_keys(write);
    const auto key_count = static_cast<double>(options.key_count);
    const auto accounted_bytes =
        static_cast<double>(dataset.primary.get_memory_usage().served_bytes);
    std::cout << format_text("{:<42}{:>12.1f} bytes resident, {:.1f} accounted\n", name,
                             (read_resident_bytes() - old_bytes) / key_count,
                             accounted_bytes / key_count);
  };
  measure_growth("hold", holds, make_hold_writer(holds));
  measure_growth("cart", carts, write_cart);
}

void measure_strings(const Options& options) {
  Dataset dataset(options, kHoldKeyBytes, /*has_replica=*/true);
  Random random(1);
  const auto draw_uniform = [&](size_t) { return random.draw_below(options.key_count); };
  // Approximates a Zipf distribution with exponent 1, and scatters the ranks over the keys.
  const auto draw_zipf = [&](size_t) {
    const auto rank = static_cast<size_t>(std::pow(options.key_count, random.draw_fraction()));
    return Random(rank).draw_below(options.key_count);
  };
  const auto measure_operation = [&](std::string_view name,
                                     const Dataset::IndexGenerator& draw_index,
                                     const Dataset::Operation& operation) {
    dataset.run_operations(options.operation_count, draw_index, operation);
    dataset.print_results(name, options.operation_count);
  };
  const auto read_hold = [](KeyWriter& reader, const SlotKey& key) {
    SLOTKV_CHECK(reader.find_key(key)->get_string() == kHoldValue);
  };
  dataset.load_keys(make_hold_writer(dataset));
  dataset.print_results("insert", options.key_count);
  measure_operation("get, uniform", draw_uniform, read_hold);
  measure_operation("get, Zipf", draw_zipf, read_hold);
  measure_operation(
      "get, absent", [&](size_t index) { return options.key_count + index; },
      [](KeyWriter& reader, const SlotKey& key) { SLOTKV_CHECK(reader.find_key(key) == nullptr); });
  dataset.now += 1s;
  measure_operation("overwrite, uniform", draw_uniform, make_hold_writer(dataset));
  dataset.now += 1s;
  measure_operation("overwrite, Zipf", draw_zipf, make_hold_writer(dataset));
  measure_keyspace_reads(dataset, "", options.operation_count / 10);
  measure_freeing(dataset, "flush and free", options.key_count);
}

void measure_carts(const Options& options) {
  Dataset dataset(options, kCartKeyBytes, /*has_replica=*/true);
  Random random(1);
  const auto draw_uniform = [&](size_t) { return random.draw_below(options.key_count); };
  dataset.load_keys(write_cart);
  dataset.print_results("create cart and set deadline", options.key_count);
  dataset.run_operations(
      options.operation_count, draw_uniform, [](KeyWriter& reader, const SlotKey& key) {
        SLOTKV_CHECK(reader.view_hash(*reader.find_key(key)).find_field("seat3") == kCartValue);
      });
  dataset.print_results("get cart field", options.operation_count);
  dataset.run_operations(options.operation_count, draw_uniform,
                         [](KeyWriter& writer, const SlotKey& key) {
                           SLOTKV_CHECK(!writer.set_hash_field(key, "seat2", kCartValue));
                         });
  dataset.print_results("set cart field", options.operation_count);
}

void measure_expiry(const Options& options) {
  measure_steady_expiry(options);
  measure_mass_expiry(options);
}

void measure_transfer(const Options& options) {
  constexpr StagingId kStagingId{1};
  Dataset source(options, kHoldKeyBytes, /*has_replica=*/false);
  Dataset target(options, kHoldKeyBytes, /*has_replica=*/true, /*hash_seed=*/3);
  const std::string value(100 - kHoldKeyBytes, 'v');
  size_t first_index = 0;
  for (const std::string_view name : {"publish to empty slots", "merge with as many live keys"}) {
    source.run_batch([&] { KeyWriter(source.primary, source.now).delete_all_keys(); });
    source.run_operations(
        options.key_count, [&](size_t index) { return first_index + index; },
        [&](KeyWriter& writer, const SlotKey& key) { writer.set_string(key, value, kNoDeadline); });
    source.discard_results();
    migrate_keys(source, target, kStagingId, options.key_count);
    target.print_results(name, options.key_count);
    first_index += options.key_count;
    SLOTKV_CHECK(target.replica->get_served_counters().key_count == first_index);
  }
}

void measure_collections(const Options& options) {
  Dataset dataset(options, kHoldKeyBytes, /*has_replica=*/true);
  const SlotKey key = dataset.primary.get_hasher().make_key("collection");
  const SlotKey copy = dataset.primary.get_hasher().make_key("copy");
  const auto measure_insertion = [&](std::string_view type_name, const Dataset::Operation& insert) {
    dataset.load_keys(insert);
    dataset.print_results(format_text("insert into {}", type_name), options.key_count);
    dataset.run_batch([&] { KeyWriter(dataset.primary, dataset.now).copy_key(key, copy); });
    dataset.print_results(format_text("copy {}", type_name), options.key_count);
    measure_freeing(dataset, format_text("free {}", type_name), 2 * options.key_count);
    dataset.replica->run_maintenance(SIZE_MAX);
  };
  Random random(1);
  measure_insertion("hash", [&](KeyWriter& writer, const SlotKey& element) {
    SLOTKV_CHECK(writer.set_hash_field(key, element.get_name(), kHoldValue));
  });
  measure_insertion("sorted set", [&](KeyWriter& writer, const SlotKey& element) {
    SLOTKV_CHECK(writer.set_sorted_set_score(key, element.get_name(), random.draw_fraction()));
  });
  size_t item_count = 0;
  measure_insertion("list", [&](KeyWriter& writer, const SlotKey& element) {
    writer.insert_list_item(key, item_count++, element.get_name());
  });
}

}  // namespace slotkv::storage_bench
