#include "cli/import/import_context.h"

#include "cli/console.h"
#include "util/slot_filter.h"

namespace slotkv::cli {

Status ImportContext::report_unsupported(std::string_view subject, std::string_view description) {
  if (!options.skips_unsupported && !options.is_dry_run) {
    return make_error("{} has {}, which slotkv cannot store. --skip-unsupported omits such data",
                      subject, description);
  }
  ++counters.skipped_count;
  print_line("{}: {} has {}", options.is_dry_run ? "Unsupported" : "Skipped", subject, description);
  return {};
}

Status ImportContext::report_incomplete(std::string_view message) const {
  if (!options.allows_incomplete_files) {
    return make_error("{}. --allow-incomplete accepts the possible loss of writes", message);
  }
  print_warning("{}", message);
  return {};
}

Status ImportContext::report_unconfirmed_primary(std::string_view message,
                                                 const Endpoint& primary) const {
  if (!options.is_primary_confirmed && !options.allows_incomplete_files) {
    return make_error(
        "{}. Add --confirm-primary if no server but {} has accepted writes, and no unreachable "
        "replica will be promoted",
        message, format_endpoint(primary));
  }
  print_warning("{}", message);
  return {};
}

SlotSet ImportContext::find_spooled_slots(const SlotSet& selected_slots) const {
  return filter_slots(selected_slots,
                      [this](Slot slot) { return spool.estimate_staged_bytes(slot) > 0; });
}

std::vector<SlotSet> ImportContext::list_job_units(const SlotSet& selected_slots) const {
  std::vector<SlotSet> units;
  SlotSet ungrouped_slots = selected_slots;
  for (const SlotGroup& group : moving_groups) {
    if (group.slots.overlaps(selected_slots)) {
      units.push_back(group.slots);
      ungrouped_slots.erase_set(group.slots);
    }
  }
  for (const Slot slot : ungrouped_slots.list_slots()) {
    units.emplace_back().insert_slot(slot);
  }
  return units;
}

std::string format_key_samples(const MergeConflicts& keys) {
  std::string text;
  for (const std::string& name : keys.samples) {
    text += format_text("{}'{}'", text.empty() ? "" : ", ", sanitize_text(name));
  }
  return text;
}

void ConflictReport::add_job(const client::Reply& job_status) {
  const std::scoped_lock lock(mutex_);
  keys_.key_count += job_status.get_field("conflict_count").integer;
  for (const client::Reply& name : job_status.get_field("conflict_samples").elements) {
    keys_.add_sample(name.text);
  }
}

void ConflictReport::print_report() const {
  const std::scoped_lock lock(mutex_);
  if (keys_.key_count > 0) {
    print_line("Conflicts: {} keys already exist on the target and keep their values, such as {}",
               keys_.key_count, format_key_samples(keys_));
    print_warning("dropped {} imported values. --restart --replace overwrites the target's keys",
                  keys_.key_count);
  }
}

}  // namespace slotkv::cli
