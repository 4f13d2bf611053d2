#include "cli/mirror/census_check.h"

#include <ranges>

#include "cli/mirror/target_summaries.h"

namespace slotkv::cli {
namespace {

UnixTime convert_census_second(uint32_t second) {
  return second == kPersistentSecond ? kNoDeadline : make_unix_time(int64_t{second} * 1000);
}

// Returns the latest second in which the summaries differ, or zero.
uint32_t find_latest_difference(const KeySummary& first, const KeySummary& second) {
  const auto [left, right] =
      std::mismatch(first.rbegin(), first.rend(), second.rbegin(), second.rend());
  return std::max(left != first.rend() ? left->second : 0,
                  right != second.rend() ? right->second : 0);
}

}  // namespace

Result<CensusCheck> CensusCheck::load_census(const std::filesystem::path& directory,
                                             const MirrorState& state) {
  if (!state.census) {
    return make_error("{} has no census", directory.string());
  }
  CensusCheck check(state, *state.census);
  SLOTKV_ASSIGN_OR_RETURN(std::vector<CensusBucket> buckets, state.census->has_base
                                                                 ? read_census_base(directory)
                                                                 : std::vector<CensusBucket>());
  std::ranges::copy(state.census->buckets, std::back_inserter(buckets));
  for (const CensusBucket& bucket : buckets) {
    check.totals_[bucket.id] = bucket.total;
  }
  boost::unordered::erase_if(check.totals_,
                             [](const auto& bucket) { return bucket.second.item_count == 0; });
  return check;
}

bool CensusCheck::has_deadline_after(UnixTime time) const {
  return std::ranges::any_of(std::views::keys(totals_), [&](uint64_t id) {
    const UnixTime deadline = convert_census_second(get_bucket_second(id));
    return deadline > time && deadline != kNoDeadline;
  });
}

CensusTotals CensusCheck::select_totals(const SlotSet& slots) const {
  CensusTotals totals;
  for (const auto& [id, total] : totals_) {
    if (id == make_bucket_id(slots, get_bucket_second(id))) {
      totals.emplace(id, total);
    }
  }
  return totals;
}

Result<UnixTime> CensusCheck::find_latest_missing_deadline(client::Connection& connection,
                                                           const SlotSet& slots,
                                                           std::vector<std::string> keys,
                                                           bool supports_field_deadlines) const {
  CensusTotals missing = select_totals(slots);
  SLOTKV_RETURN_IF_ERROR(fetch_deadline_summaries(
      connection, std::move(keys), supports_field_deadlines && census_.has_field_deadlines,
      [&](const std::string&, const KeySummary& summary) {
        add_summary(missing, slots, summary, -1);
      }));
  uint32_t second = 0;
  for (const auto& [id, total] : missing) {
    if (static_cast<int64_t>(total.item_count) > 0 && get_bucket_second(id) != kPersistentSecond) {
      second = std::max(second, get_bucket_second(id));
    }
  }
  return convert_census_second(second);
}

Result<UnixTime> CensusCheck::find_latest_changed_deadline(client::Connection& connection,
                                                           const SlotSet& slots,
                                                           std::vector<std::string> keys,
                                                           bool supports_field_deadlines) const {
  CensusTotals differences = select_totals(slots);
  // These keys are compared one by one, and so are omitted from the totals.
  boost::unordered_flat_map<std::string_view, KeySummary> changed_summaries;
  auto changes = census_.changes | std::views::filter([&](const KeyChange& change) {
                   return slots.contains(compute_slot(change.key));
                 });
  for (const KeyChange& change : changes) {
    add_summary(differences, slots, change.new_summary, -1);
    changed_summaries.try_emplace(change.key);
  }
  for (const RefusedKey& refused_key : state_.refused_keys) {  // It can have any earlier value.
    changed_summaries.try_emplace(refused_key.key);
  }
  SLOTKV_ASSIGN_OR_RETURN(std::vector<std::string> oversized_keys,
                          fetch_value_summaries(connection, std::move(keys),
                                                [&](const std::string& key, KeySummary summary) {
                                                  if (const auto item = changed_summaries.find(key);
                                                      item != changed_summaries.end()) {
                                                    item->second = std::move(summary);
                                                  } else {
                                                    add_summary(differences, slots, summary, -1);
                                                  }
                                                }));
  boost::unordered_flat_set<uint32_t> seconds_without_digest;
  SLOTKV_RETURN_IF_ERROR(
      fetch_deadline_summaries(connection, std::move(oversized_keys),
                               supports_field_deadlines && census_.has_field_deadlines,
                               [&](const std::string& key, const KeySummary& summary) {
                                 if (changed_summaries.erase(key) == 0) {
                                   add_summary(differences, slots, summary, -1);
                                   for (const CensusItem& item : summary) {
                                     seconds_without_digest.insert(item.second);
                                   }
                                 }
                               }));
  uint32_t second = 0;
  for (const auto& [id, total] : differences) {
    if (total.item_count != 0 || !seconds_without_digest.contains(get_bucket_second(id))) {
      second = std::max(second, get_bucket_second(id));
    }
  }
  for (const KeyChange& change : changes) {
    if (change.is_old_value_known && changed_summaries.contains(change.key)) {
      const KeySummary& summary = changed_summaries.at(change.key);
      second = std::max(second, std::min(find_latest_difference(summary, change.old_summary),
                                         find_latest_difference(summary, change.new_summary)));
    }
  }
  return convert_census_second(second);
}

}  // namespace slotkv::cli
