#include "storage/key_reader.h"

#include "storage/collections/expiring_hash.h"

namespace slotkv {
namespace {

// After this many expired keys, sample_key draws once from a forecast, or else marks all of them.
constexpr size_t kExpiredDrawsPerRound = 64;
// A filter that rejects this many draws from a forecast needs the marks too.
constexpr size_t kMaxForecastDrawCount = 32;
// Rejection sampling falls back to a scan after kMinDrawCount draws and one for each kKeysPerDraw
// keys. With too many matches for an index, that has a probability below e^-16.
constexpr size_t kMinDrawCount = 64;
constexpr size_t kKeysPerDraw = PatternIndexCache::kMaxEntryCount / 16;

bool has_unmarked_keys(const SlotSummary& summary) { return summary.unmarked_key_count > 0; }

bool matches_filter(const Entry& entry, const KeyFilter& filter) {
  return (!filter.type || entry.get_type() == *filter.type) &&
         (!filter.pattern || filter.pattern->matches(entry.get_key()));
}

// No listing includes the copies of another shard's keys. See Keyspace::set_slot_borrowed.
bool is_borrowed_slot(const Keyspace& keyspace, Slot slot) {
  return keyspace.get_slot_status(slot).state != keyspace.get_slot_state(slot);
}

bool is_borrowed_entry(const Keyspace& keyspace, const Entry& entry) {
  return is_borrowed_slot(keyspace, compute_slot(entry.get_key()));
}

}  // namespace

bool KeyReader::check_field_liveness(UnixTime deadline) {
  if (deadline > now_ || staging_id_) {
    depend_on_live_deadline(deadline);
    return true;
  }
  dependency_.latest_expired = std::max(dependency_.latest_expired, deadline);
  return false;
}

HashView KeyReader::view_expiring_hash(const Entry& entry) {
  const UnixTime now = staging_id_ ? UnixTime::min() : now_;
  const AdjacentDeadlines deadlines = ExpiringHash(entry, now).find_adjacent_deadlines();
  dependency_.latest_expired = std::max(dependency_.latest_expired, deadlines.latest_expired);
  depend_on_live_deadline(deadlines.earliest_live);
  return HashView(entry, now);
}

std::optional<HashField> KeyReader::find_expiring_field(const Entry& entry, std::string_view name) {
  const std::optional<HashField> field = ExpiringHash(entry, now_).find_stored_field(name);
  return field && check_field_liveness(field->deadline) ? field : std::nullopt;
}

// Must precede every result that skips marked keys.
void KeyReader::depend_on_marks() {
  SLOTKV_CHECK(!staging_id_);
  get_tables().validate_marks(now_);
  dependency_.latest_expired =
      std::max(dependency_.latest_expired, get_tables().get_latest_marked_deadline());
}

uint64_t KeyReader::count_unmarked_keys(const SlotSummary& summary) {
  depend_on_marks();
  depend_on_live_deadline(make_unix_time(static_cast<int64_t>(summary.deadline_bound)));
  return summary.unmarked_key_count;
}

uint64_t KeyReader::depend_on_count(const LiveKeyCount& count) {
  dependency_.latest_expired = std::max(dependency_.latest_expired, count.first_time);
  depend_on_live_deadline(count.end_time);
  return count.key_count;
}

void KeyReader::mark_all_expired_keys() {
  get_tables().validate_marks(now_);
  get_tables().mark_expired_keys(now_, SIZE_MAX);
  depend_on_marks();
}

uint64_t KeyReader::count_keys() {
  if (const ExpiryForecast* forecast = get_tables().find_forecast(now_)) {
    return depend_on_count(forecast->count_live_keys(now_));
  }
  mark_all_expired_keys();
  return count_unmarked_keys(get_tables().get_summary_tree().get_total());
}

uint64_t KeyReader::count_keys_in_slot(Slot slot) {
  if (const ExpiryForecast* forecast = get_tables().find_forecast(now_)) {
    return depend_on_count(forecast->count_live_keys_in_slot(now_, slot));
  }
  get_tables().validate_marks(now_);
  get_tables().mark_expired_keys_in_slot(now_, slot);
  return count_unmarked_keys(get_tables().get_summary_tree().get_summary(slot));
}

// Returns the next position, and subtracts the number of examined keys from `count`.
uint64_t KeyReader::scan_table(const EntryTable& table, uint64_t position, size_t& count,
                               const KeyFilter& filter, std::vector<const Entry*>& entries) {
  const auto is_excluded = [&](const Entry* entry) {
    report_work(1, entry->get_key().size());
    if (!check_liveness(*entry) || !matches_filter(*entry, filter)) {
      return true;
    }
    depend_on_live_deadline(entry->get_deadline());
    return false;
  };
  while (position < kEndTablePosition && count > 0) {
    const auto old_size = std::ssize(entries);
    position = table.scan_entries(position, count, MarkedEntries::kSkip, entries);
    count -= std::min(count, entries.size() - old_size);
    entries.erase(std::remove_if(entries.begin() + old_size, entries.end(), is_excluded),
                  entries.end());
  }
  return position;
}

// A cursor is slot * 2^32 + position, which is below 2^46.
uint64_t KeyReader::scan_keys(uint64_t cursor, size_t count, const KeyFilter& filter,
                              std::vector<const Entry*>& entries) {
  if (const std::optional<Slot> slot = find_pattern_slot(filter.pattern.value_or("").get_text())) {
    listing_scope_ = {{*slot, *slot}};
    const uint64_t slot_cursor = slot->value * kEndTablePosition;
    const uint64_t position =
        scan_slot(*slot, subtract_saturating(cursor, slot_cursor), count, filter, entries);
    return position == 0 ? 0 : slot_cursor + position;
  }
  depend_on_marks();
  count = std::max<size_t>(count, 1);
  listing_scope_ = {
      {make_slot(std::min<uint64_t>(cursor / kEndTablePosition, kSlotCount - 1)), kAllSlots.last}};
  const SlotSummaryTree& summaries = get_tables().get_summary_tree();
  while (const auto slot =
             summaries.find_next_slot(cursor / kEndTablePosition, has_unmarked_keys)) {
    const uint64_t slot_cursor = slot->value * kEndTablePosition;
    if (is_borrowed_slot(keyspace_, *slot)) [[unlikely]] {
      cursor = slot_cursor + kEndTablePosition;
      continue;
    }
    cursor = std::max(cursor, slot_cursor);
    if (count == 0) {
      listing_scope_.slots.last = *slot;
      return cursor;
    }
    cursor = slot_cursor + scan_table(*get_tables().find_served_table(*slot), cursor - slot_cursor,
                                      count, filter, entries);
  }
  return 0;
}

uint64_t KeyReader::scan_slot(Slot slot, uint64_t cursor, size_t count, const KeyFilter& filter,
                              std::vector<const Entry*>& entries) {
  depend_on_marks();
  const EntryTable* table = get_tables().find_served_table(slot);
  if (table == nullptr || is_borrowed_slot(keyspace_, slot)) {
    return 0;
  }
  count = std::max<size_t>(count, 1);
  cursor = scan_table(*table, cursor, count, filter, entries);
  return cursor < kEndTablePosition ? cursor : 0;
}

// Returns null if no key is live. Adds the number of expired keys that it draws to `expired_count`.
const Entry* KeyReader::sample_live_entry(Random& random, size_t& expired_count) {
  while (get_tables().get_summary_tree().get_total().unmarked_key_count > 0) {
    if (const Entry* entry = get_tables().sample_unmarked_entry(random); check_liveness(*entry)) {
      return entry;
    }
    if (++expired_count % kExpiredDrawsPerRound != 0) {
      continue;
    }
    ExpiryForecast* forecast = get_tables().find_forecast(now_);
    if (forecast != nullptr && expired_count <= kMaxForecastDrawCount * kExpiredDrawsPerRound) {
      dependency_.latest_expired =
          std::max(dependency_.latest_expired, forecast->count_live_keys(now_).first_time);
      return forecast->sample_live_entry(now_, random);
    }
    mark_all_expired_keys();
  }
  return nullptr;
}

void KeyReader::visit_matching_keys(const KeyFilter& filter,
                                    const PatternIndexCache::Visitor& visitor) {
  depend_on_marks();
  ++lookups_.full_scan_count;
  const TableStore& tables = get_tables();
  const uint64_t key_count = tables.get_served_counters().key_count;
  // Building an index also reads the marked keys, which a plain scan skips.
  const bool has_few_marks =
      2 * tables.get_summary_tree().get_total().unmarked_key_count > key_count;
  if (filter.pattern &&
      (has_few_marks || tables.get_pattern_indexes().has_index(filter.pattern->get_text()))) {
    return tables.get_pattern_indexes().visit_matches(
        filter.pattern->get_text(), key_count,
        [&](const Entry& entry) {
          if (check_liveness(entry) && matches_filter(entry, {.type = filter.type})) {
            depend_on_live_deadline(entry.get_deadline());
            visitor(entry);
          }
        },
        work_limiter_);
  }
  constexpr size_t kScanCount = 4096;
  std::vector<const Entry*> entries;
  uint64_t cursor = 0;
  do {
    entries.clear();
    cursor = scan_keys(cursor, kScanCount, filter, entries);
    for (const Entry* entry : entries) {
      visitor(*entry);
    }
  } while (cursor != 0);
}

std::vector<const Entry*> KeyReader::list_keys(std::string_view pattern) {
  std::vector<const Entry*> entries;
  visit_matching_keys({.pattern = pattern}, [&](const Entry& entry) { entries.push_back(&entry); });
  return entries;
}

const Entry* KeyReader::sample_key(const KeyFilter& filter, Random& random) {
  const bool has_index =
      filter.pattern && get_tables().get_pattern_indexes().has_index(filter.pattern->get_text());
  const Entry* entry =
      has_index ? sample_key_from_index(filter, random) : sample_key_by_rejection(filter, random);
  if (entry == nullptr) {
    // A scan would visit every key that has just expired.
    const bool is_empty = get_tables().find_forecast(now_) != nullptr && count_keys() == 0;
    entry = is_empty ? nullptr : sample_key_by_scan(filter, random);
  } else {
    depend_on_live_deadline(entry->get_deadline());
  }
  listing_scope_ = {.sample = entry};
  return entry;
}

const Entry* KeyReader::sample_key_from_index(const KeyFilter& filter, Random& random) {
  for (size_t draw_count = 0; draw_count < kMinDrawCount; ++draw_count) {
    const Entry* entry = get_tables().get_pattern_indexes().sample_match(
        filter.pattern->get_text(), get_tables().get_served_counters().key_count, random);
    if (entry == nullptr ||
        (check_liveness(*entry) && matches_filter(*entry, {.type = filter.type}) &&
         !is_borrowed_entry(keyspace_, *entry))) {
      return entry;
    }
  }
  return nullptr;
}

const Entry* KeyReader::sample_key_by_rejection(const KeyFilter& filter, Random& random) {
  depend_on_marks();
  const SlotSummary& total = get_tables().get_summary_tree().get_total();
  size_t expired_count = 0;
  for (size_t draw_count = 0; draw_count < kMinDrawCount + total.unmarked_key_count / kKeysPerDraw;
       ++draw_count) {
    const Entry* entry = sample_live_entry(random, expired_count);
    if (entry == nullptr ||
        (matches_filter(*entry, filter) && !is_borrowed_entry(keyspace_, *entry))) {
      return entry;
    }
  }
  return nullptr;
}

const Entry* KeyReader::sample_key_by_scan(const KeyFilter& filter, Random& random) {
  const Entry* sample = nullptr;
  uint64_t match_count = 0;
  visit_matching_keys(filter, [&](const Entry& entry) {
    if (!is_borrowed_entry(keyspace_, entry) && random.draw_below(++match_count) == 0) {
      sample = &entry;
    }
  });
  return sample;
}

}  // namespace slotkv
