#include "replication/disk_budget.h"

#include <algorithm>

#include "util/byte_size.h"

namespace slotkv {
namespace {

constexpr Duration kSampleInterval = 200ms;
constexpr Duration kTightSampleInterval = 20ms;
// Without progress for this long, writers wait only if the quorum needs the node, and then for this
// long at all.
constexpr Duration kAwaitedProgressTimeout = 1s;
constexpr Duration kProgressTimeout = 10s;
constexpr Duration kPotentialPeriod = 1s;

// An entry takes its size in the log, and again in a checkpoint.
constexpr uint64_t kChargeFactor = 2;
constexpr uint64_t kAmpleLogBytes = kGiB;
constexpr uint64_t kMaxMarginBytes = 32 * kMiB;
constexpr uint64_t kReusedFileBytes = 256 * kMiB;
// The shares of the data that a round of checkpoints, or one of them, must release.
constexpr uint64_t kAwaitedRoundDivisor = 4;
constexpr uint64_t kRoundDivisor = 16;
constexpr uint64_t kCheckpointDivisor = 2 * kRoundDivisor;

int64_t to_signed(uint64_t byte_count) {
  return static_cast<int64_t>(std::min<uint64_t>(byte_count, INT64_MAX / 4));
}

uint64_t to_unsigned(int64_t byte_count) { return std::max<int64_t>(byte_count, 0); }

}  // namespace

uint64_t DiskBudget::get_log_offset() const {
  return log_.get_entries().get_end_offset(log_.get_last().index);
}

bool DiskBudget::is_sample_due() const {
  return is_sample_outdated_ ||
         clock_.get_time() - sample_time_ >= (is_tight_ ? kTightSampleInterval : kSampleInterval) ||
         (space_ &&
          get_log_offset() >
              sample_log_offset_ +
                  (space_->write_bytes > 0 ? space_->write_bytes : space_->catch_up_bytes) / 2);
}

// The part of min-free-disk-space that no entry takes while a checkpoint can free space.
uint64_t DiskBudget::get_margin_bytes() const {
  return std::min(min_free_bytes_ / 2, kMaxMarginBytes);
}

uint64_t DiskBudget::get_available_bytes() const {
  return subtract_saturating(free_bytes_, total_.pending_bytes);
}

// A checkpoint also holds the writes to the keys that it has already copied.
uint64_t DiskBudget::count_remaining_file_bytes() const {
  if (output_.get_phase() != CheckpointOutput::Phase::kWriting) {
    return 0;
  }
  const uint64_t forwarded_bytes = subtract_saturating(get_log_offset(), file_log_offset_);
  return subtract_saturating(file_state_bytes_ + forwarded_bytes, output_.get_written_bytes());
}

// The state's size in memory is an upper bound. This is what the last checkpoint suggests.
uint64_t DiskBudget::estimate_checkpoint_bytes() const {
  const uint64_t state_bytes = log_.get_state_bytes();
  return std::min(state_bytes,
                  output_.get_active_bytes() +
                      subtract_saturating(state_bytes, output_.get_active_state_bytes()));
}

// Deletions, and the writes that it has forwarded, make a checkpoint larger than its successor.
uint64_t DiskBudget::count_releasable_bytes() const {
  const uint64_t state_bytes = log_.get_state_bytes();
  const uint64_t surplus_bytes =
      subtract_saturating(output_.get_active_bytes(), state_bytes + state_bytes / 8);
  return output_.count_log_bytes() + (log_.has_state() && !is_file_open() ? surplus_bytes : 0);
}

DiskDemand DiskBudget::measure_demand() const {
  // A node that awaits a snapshot has no state, but will get one.
  const uint64_t state_bytes = log_.has_state() ? log_.get_state_bytes()
                               : is_file_open() ? file_state_bytes_
                                                : output_.get_active_state_bytes();
  DiskDemand demand{
      .node_count = 1,
      .state_bytes = state_bytes,
      .log_bytes = count_releasable_bytes(),
      .max_checkpoint_bytes = state_bytes,
      .pending_bytes = count_remaining_file_bytes() +
                       log_.get_entries().count_bytes(log_.get_writer().get_durable_index(),
                                                      log_.get_last().index),
      .reserved_bytes = kChargeFactor * requested_bytes_,
      .copied_bytes = output_.get_total_written_bytes()};
  if (is_file_open()) {
    demand.replaced_bytes = output_.get_active_bytes();
  } else {
    demand.growth_bytes = subtract_saturating(state_bytes, output_.get_active_state_bytes());
    demand.max_checkpoint_bytes -= demand.growth_bytes;
  }
  return demand;
}

void DiskBudget::record_free_bytes(uint64_t free_bytes, uint64_t min_free_bytes) {
  free_bytes_ = free_bytes;
  min_free_bytes_ = min_free_bytes;
  sample_time_ = clock_.get_time();
  sample_log_offset_ = get_log_offset();
  sample_file_bytes_ = is_file_open() ? output_.get_written_bytes() : 0;
  is_sample_outdated_ = false;
  own_ = measure_demand();
  const DiskDemand old_total = std::exchange(total_, disk_.exchange_demand(own_));
  if (own_.reserved_bytes > 0 &&
      total_.compute_reserve() + total_.reserved_bytes + get_margin_bytes() > free_bytes_) {
    own_.reserved_bytes = 0;
    total_ = disk_.exchange_demand(own_);
  }
  update_progress(old_total);
  update_allowance();
}

// Otherwise other nodes would count a superseded checkpoint both as free and as still to be freed.
void DiskBudget::publish_closed_file() {
  const uint64_t reserved_bytes = own_.reserved_bytes;
  own_ = measure_demand();
  own_.reserved_bytes = reserved_bytes;
  disk_.exchange_demand(own_);
  is_sample_outdated_ = true;
}

void DiskBudget::update_progress(const DiskDemand& old_total) {
  const MonotonicTime now = clock_.get_time();
  if (!is_scarce_ || total_.copied_bytes != old_total.copied_bytes ||
      total_.log_bytes < old_total.log_bytes) {
    progress_time_ = now;
  }
  if (total_.log_bytes < old_total.log_bytes || total_.replaced_bytes < old_total.replaced_bytes) {
    removal_end_time_ = now + 2 * kPotentialPeriod;
  }
  const bool is_removing = now < removal_end_time_;
  const int64_t spare_bytes = to_signed(free_bytes_) - to_signed(total_.compute_reserve());
  // No checkpoint can begin until space is freed, so no writer must wait for one.
  if (spare_bytes < 0 && !is_removing && total_.replaced_bytes == 0 && !is_file_open() &&
      total_.copied_bytes == old_total.copied_bytes && !has_room_for_checkpoint()) {
    progress_time_ = std::min(progress_time_, now - kProgressTimeout);
  }

  // Released files cannot explain a greater loss than this. Another program has taken the space.
  const uint64_t max_loss_bytes =
      get_margin_bytes() +
      (is_removing
           ? std::max(potential_.log_bytes, previous_potential_.log_bytes) + total_.state_bytes
           : 0);
  const int64_t potential_bytes = spare_bytes + to_signed(total_.log_bytes);
  for (Potential* peak : {&potential_, &previous_potential_}) {
    if (peak->spare_bytes > potential_bytes + to_signed(max_loss_bytes)) {
      peak->spare_bytes = potential_bytes;
    }
  }
  if (now >= period_end_time_) {
    period_end_time_ = now + kPotentialPeriod;
    previous_potential_ = std::exchange(potential_, {});
  }
  potential_.log_bytes = std::max(potential_.log_bytes, total_.log_bytes);
  potential_.spare_bytes = std::max(potential_.spare_bytes, potential_bytes);
}

// The headroom is what writes that add data may take. Other entries may also take the part of
// min-free-disk-space above the margin.
void DiskBudget::update_allowance() {
  const uint64_t margin_bytes = get_margin_bytes();
  const int64_t min_headroom = to_signed(std::max<uint64_t>(margin_bytes / 512, kKiB));
  const uint64_t min_log_bytes = std::max<uint64_t>(margin_bytes / 32, 4 * kKiB);
  const int64_t potential_bytes = std::max(potential_.spare_bytes, previous_potential_.spare_bytes);
  const uint64_t peak_log_bytes = std::max(potential_.log_bytes, previous_potential_.log_bytes);
  const int64_t spare_bytes = to_signed(free_bytes_) - to_signed(total_.compute_reserve());
  const int64_t headroom = spare_bytes - to_signed(min_free_bytes_);
  const int64_t potential_headroom = potential_bytes - to_signed(min_free_bytes_);
  const int64_t unreserved_headroom = headroom - to_signed(total_.reserved_bytes);
  const int64_t catch_up_headroom = spare_bytes - to_signed(margin_bytes + total_.reserved_bytes);
  const bool is_request_granted = own_.reserved_bytes > 0 && unreserved_headroom >= 0;
  const uint64_t awaited_bytes = is_request_granted ? 0 : kChargeFactor * requested_bytes_;

  // A round starts once the logs have taken half of the space. Below the headroom, the last bytes
  // justify a round that releases little.
  const uint64_t worthwhile_bytes = std::max(total_.state_bytes / kRoundDivisor, min_log_bytes);
  const uint64_t min_round_bytes =
      catch_up_headroom < to_signed(2 * total_.log_bytes)
          ? std::min(worthwhile_bytes, std::max(margin_bytes / 4, min_log_bytes))
          : worthwhile_bytes;
  is_scarce_ =
      total_.log_bytes >= min_round_bytes && to_signed(total_.log_bytes + awaited_bytes) > headroom;
  is_tight_ = headroom < to_signed(total_.log_bytes + total_.state_bytes / 2 + kReusedFileBytes);
  min_due_log_bytes_ =
      std::min(own_.state_bytes / kCheckpointDivisor, min_round_bytes / (2 * total_.node_count));

  const Duration stall = clock_.get_time() - progress_time_;
  const bool can_regain_headroom = stall < kProgressTimeout && potential_headroom >= min_headroom &&
                                   peak_log_bytes >= worthwhile_bytes;
  const bool is_releasing =
      is_scarce_ || (peak_log_bytes >= min_round_bytes && to_signed(peak_log_bytes) > headroom);
  is_low_ = headroom < min_headroom && !can_regain_headroom;
  is_margin_reached_ = spare_bytes - to_signed(margin_bytes) < min_headroom;

  const auto compute_share = [&](int64_t byte_count) {
    return byte_count < min_headroom
               ? 0
               : to_unsigned(byte_count) / (kChargeFactor * total_.node_count);
  };
  const LogSpace space{
      .write_bytes =
          std::max(compute_share(unreserved_headroom), is_request_granted ? requested_bytes_ : 0),
      .catch_up_bytes =
          std::max(compute_share(catch_up_headroom), own_.reserved_bytes / kChargeFactor),
      .max_write_bytes =
          is_low_ ? 0
                  : to_unsigned(can_regain_headroom
                                    ? potential_headroom
                                    : unreserved_headroom + to_signed(own_.reserved_bytes)) /
                        kChargeFactor,
      .available_bytes = get_available_bytes(),
      .state_bytes = own_.state_bytes,
      .is_reclaiming = is_releasing && stall < kProgressTimeout &&
                       potential_bytes >= to_signed(margin_bytes) + min_headroom,
      .is_worth_awaiting =
          is_releasing && can_regain_headroom && stall < kAwaitedProgressTimeout &&
          potential_headroom >= to_signed(total_.state_bytes / kAwaitedRoundDivisor)};
  space_ = space.write_bytes < kAmpleLogBytes ? std::optional(space) : std::nullopt;

  const uint64_t export_bytes = std::min(total_.log_bytes, 2 * total_.node_count * own_.log_bytes);
  disk_.set_export_advice(
      {.is_space_scarce = is_scarce_,
       .prefers_export = !log_.has_state() || own_.log_bytes <= min_due_log_bytes_,
       .fits_at_stop = export_bytes <= std::max(to_unsigned(spare_bytes), min_log_bytes),
       .available_bytes = get_available_bytes()});
}

std::optional<LogSpace> DiskBudget::get_log_space() const {
  std::optional<LogSpace> space = space_;
  if (space) {
    const uint64_t used_bytes = subtract_saturating(get_log_offset(), sample_log_offset_);
    space->write_bytes = subtract_saturating(space->write_bytes, used_bytes);
    space->catch_up_bytes = subtract_saturating(space->catch_up_bytes, used_bytes);
  }
  return space;
}

// A leader of format version 4 ignores the LogSpace, so only a pause protects the margin.
bool DiskBudget::is_critical() const {
  return is_margin_reached_ && !(space_ && space_->is_reclaiming &&
                                 log_.get_committed_membership().format_version >= kFormatVersion5);
}

bool DiskBudget::is_checkpoint_due() const {
  return is_scarce_ && count_releasable_bytes() > min_due_log_bytes_;
}

bool DiskBudget::has_room_for_checkpoint() const {
  return estimate_checkpoint_bytes() <= get_available_bytes();
}

// The next checkpoint must fit too, once this file has replaced its predecessor and the log.
bool DiskBudget::has_room_for_chunk(uint64_t byte_count) const {
  const uint64_t file_bytes = output_.get_appended_bytes() + byte_count;
  if (file_bytes <= file_state_bytes_ + get_margin_bytes() / 4) {
    return true;
  }
  const uint64_t successor_bytes =
      subtract_saturating(total_.max_checkpoint_bytes, output_.get_active_bytes() + own_.log_bytes);
  return subtract_saturating(file_bytes, sample_file_bytes_) + successor_bytes +
             get_margin_bytes() / 2 + total_.pending_bytes <=
         to_unsigned(to_signed(free_bytes_)) + own_.pending_bytes;
}

// The claim is published before it is checked, so that two servers never take the same space.
bool DiskBudget::try_reserve_file(uint64_t state_bytes, uint64_t required_bytes) {
  DiskDemand claim = measure_demand();
  const uint64_t entry_bytes = claim.pending_bytes - count_remaining_file_bytes();
  claim.pending_bytes = entry_bytes + state_bytes;
  claim.reserved_bytes = own_.reserved_bytes;
  claim.growth_bytes = 0;
  claim.max_checkpoint_bytes = state_bytes;
  claim.replaced_bytes = output_.get_active_bytes();
  const uint64_t other_bytes = disk_.exchange_demand(claim).pending_bytes - claim.pending_bytes;
  const uint64_t discarded_bytes = is_file_open() ? output_.get_written_bytes() : 0;
  if (required_bytes > 0 &&
      required_bytes + other_bytes > to_unsigned(to_signed(free_bytes_)) + discarded_bytes) {
    total_ = disk_.exchange_demand(own_);
    return false;
  }
  file_state_bytes_ = state_bytes;
  sample_file_bytes_ = 0;
  is_sample_outdated_ = true;
  file_log_offset_ = get_log_offset();
  return true;
}

bool DiskBudget::try_reserve_checkpoint(bool is_forced) {
  return try_reserve_file(log_.get_state_bytes(), is_forced ? 0 : estimate_checkpoint_bytes());
}

// A larger state must not take the space that the checkpoints of the other nodes need.
bool DiskBudget::try_reserve_snapshot(uint64_t state_bytes) {
  if (state_bytes == 0) {
    state_bytes = output_.get_active_bytes();
  }
  const uint64_t growth_bytes = subtract_saturating(state_bytes, own_.state_bytes);
  const bool takes_reserve = total_.node_count > 1 && growth_bytes > get_margin_bytes() / 32 &&
                             growth_bytes + total_.compute_reserve() > free_bytes_;
  return !takes_reserve && try_reserve_file(state_bytes, state_bytes);
}

}  // namespace slotkv
