#pragma once

#include <set>

#include "cli/import/import_options.h"
#include "cli/import/replication_offsets.h"
#include "cli/import/slot_witnesses.h"
#include "cli/import/source_identity.h"

namespace slotkv::cli {

// The parts of a job ID of `slotkv import`:
// import-<digest>-<run ID><random ID>[+origin | @<replication ID>@<offset>]-<generation>
struct ParsedJobId {
  std::string digest;
  std::string run_id;
  int64_t generation = 0;
  bool stores_origin = false;
  ReplicationOffsets drained_offsets;
};

std::string compute_source_digest(std::string_view name, std::string_view options);
// Returns nothing for the job of another loader.
std::optional<ParsedJobId> parse_job_id(const std::string& id);
ReplicationOffsets parse_drained_offsets(const std::string& origin_value);
// Returns the selected slots of a run with --restart, or else none.
SlotSet parse_restart_slots(const std::string& origin_value);
// Removes the binary end of a stored value, which the two parsers do not accept, and returns it.
std::string extract_encoded_witnesses(std::string& origin_value);

// An alias stores RunIdentity::is_exclusive, since an uncertain origin keeps only its name.
inline constexpr std::string_view kExclusiveAliasPrefix = "+exclusive:";
// The word of an origin's value that stores RunIdentity::overlaps_unidentified_commit.
inline constexpr std::string_view kOverlapsUnidentifiedAnnotation = " +overlaps-unidentified";

enum class OriginMatch : uint8_t { kNone, kPossible, kCertain };

// Writes the job IDs and the origin of one run, and recognizes those of earlier runs with the same
// source and options.
class RunIdentity {
 public:
  // The runs of `source` with another `destination_id` or other `options` are possible matches.
  RunIdentity(const SourceIdentity& source, uint64_t destination_id, const ImportOptions& options);

  void add_hint(std::string_view hint);

  bool is_same_import(const ParsedJobId& job) const;
  OriginMatch match_origin(const std::string& origin_name) const;
  // Whether the origin has a name or hint of this run's source, with any options.
  bool may_share_source(const std::string& origin_name) const;

  std::string make_job_id() const;
  // The ID of an empty job that records where this run has drained a source shard.
  std::string make_offset_job_id(std::string_view replication_id, int64_t offset) const;
  // Its aliases are digests of the source's names and hints.
  std::string make_origin_name() const;
  // The run ID in it keeps a shard from merging the origins of two runs.
  std::string make_origin_value(const SlotSet& job_slots,
                                const ReplicationOffsets& drained_offsets) const;
  // The union of the `witness_bands` that overlap `slots`.
  SlotSet find_band_slots(const SlotSet& slots) const;
  const std::string& get_run_id() const { return run_id_; }

  bool replaces_keys = false;
  bool follows_source = false;
  // Set if the run makes its keys equal to the source's, instead of only adding absent ones. It
  // therefore shares no populated slot with a concurrent run.
  bool is_exclusive = false;

  // The target's state determines these before the first job.
  bool stores_origins = false;  // Needs format version 3 on every shard.
  // Set if a commit without an origin may have published keys in the run's slots.
  bool overlaps_unidentified_commit = false;
  int64_t origin_sequence = 1;  // Exceeds that of every origin that the run has read.
  int64_t generation = 0;       // Orders the runs that store no origin.

  std::optional<SlotWitnesses> witnesses;  // Of a source that can change between runs.
  std::vector<SlotSet> witness_bands{SlotSet{{kAllSlots}}};  // See plan_witness_bands.

 private:
  std::string format_job_id(std::string_view annotation) const;

  std::string run_id_;
  SlotSet restart_slots_;
  std::string job_digest_;
  std::string former_job_digest_;
  std::set<std::string> name_digests_;
  // These two do not depend on the options.
  std::set<std::string> source_digests_;
  std::set<std::string> hint_digests_;
  std::vector<std::string> file_hint_digests_;
};

}  // namespace slotkv::cli
