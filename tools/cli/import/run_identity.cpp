#include "cli/import/run_identity.h"

#include <xxhash.h>

#include <random>
#include <ranges>
#include <sstream>

#include "transfer/import_origins.h"
#include "util/text.h"

namespace slotkv::cli {
namespace {

constexpr size_t kHexadecimalIdLength = kCliAliasBytes;
// One that the source still has is enough to recognize it.
constexpr size_t kMaxStoredNameCount = 64;
// The file of a node has the hint of only its own shard.
constexpr size_t kMaxStoredHintCount = 340;
static_assert((2 * kMaxStoredNameCount + kMaxStoredHintCount + 1) * (kCliAliasBytes + 1) +
                  kExclusiveAliasPrefix.size() <=
              kMaxOriginNameBytes);

// Precedes the digest of a file hint in an alias.
constexpr std::string_view kSnapshotAliasPrefix = "+snapshot:";

// In an origin's value, each precedes the words of a field.
constexpr std::string_view kRestartAnnotation = " +restart ";
constexpr std::string_view kWitnessesAnnotation = " +witnesses ";

// Returns the words after `annotation`, or none.
std::istringstream find_annotated_words(const std::string& value, std::string_view annotation) {
  const size_t index = value.find(annotation);
  return std::istringstream(index == std::string::npos ? ""
                                                       : value.substr(index + annotation.size()));
}

std::string make_random_id() {
  std::random_device random;
  return format_text("{:08x}{:08x}", random(), random());
}

// Adds to `offsets` if `text` contains "@<replication ID>@<offset>".
void parse_drained_offset(const std::string& text, ReplicationOffsets& offsets) {
  std::istringstream fields(text);
  std::string prefix;
  std::string replication_id;
  int64_t offset = 0;
  if (std::getline(fields, prefix, '@') && std::getline(fields, replication_id, '@') &&
      fields >> offset) {
    offsets[replication_id] = offset;
  }
}

}  // namespace

std::string compute_source_digest(std::string_view name, std::string_view options) {
  const std::string text = format_text("{} {}", name, options);
  return format_text("{:016x}", XXH3_64bits(text.data(), text.size()));
}

std::optional<ParsedJobId> parse_job_id(const std::string& id) {
  constexpr size_t kRunIdOffset = kCliJobIdPrefix.size() + kHexadecimalIdLength + 1;
  if (!id.starts_with(kCliJobIdPrefix) || id.size() < kRunIdOffset) {
    return std::nullopt;
  }
  ParsedJobId job{.digest = id.substr(kCliJobIdPrefix.size(), kHexadecimalIdLength),
                  .run_id = id.substr(kRunIdOffset, kHexadecimalIdLength),
                  .generation = parse_int64(id.substr(id.rfind('-') + 1)).value_or(0),
                  .stores_origin = id.find(kCliOriginAnnotation) != std::string::npos};
  parse_drained_offset(id, job.drained_offsets);
  return job;
}

ReplicationOffsets parse_drained_offsets(const std::string& origin_value) {
  ReplicationOffsets offsets;
  std::istringstream words(origin_value);
  for (std::string word; words >> word;) {
    parse_drained_offset(word, offsets);
  }
  return offsets;
}

SlotSet parse_restart_slots(const std::string& origin_value) {
  std::string text;
  find_annotated_words(origin_value, kRestartAnnotation) >> text;
  const Result<SlotSet> slots = parse_slot_set(text);
  return slots ? *slots : SlotSet{};
}

std::string extract_encoded_witnesses(std::string& origin_value) {
  const size_t index = origin_value.find(kWitnessesAnnotation);
  if (index == std::string::npos) {
    return {};
  }
  std::string bytes = origin_value.substr(index + kWitnessesAnnotation.size());
  origin_value.resize(index);
  return bytes;
}

RunIdentity::RunIdentity(const SourceIdentity& source, uint64_t destination_id,
                         const ImportOptions& options)
    : replaces_keys(options.replaces_keys),
      follows_source(options.follows_source),
      is_exclusive(options.replaces_keys || (options.follows_source && !options.merges_imports)),
      run_id_(make_random_id()),
      restart_slots_(options.repeats_finished_slots ? options.slots : SlotSet{}) {
  // A followed source is identified by its replication IDs instead, so that its restart cannot
  // hide the slots that were published before.
  const SourceIdentity identity = follows_source ? SourceIdentity{.names = {""}} : source;
  const std::string option_text =
      format_text("{} {} {}", destination_id, options.follows_source, options.replaces_keys);
  job_digest_ = compute_source_digest(identity.job_name, option_text);
  if (!identity.former_job_name.empty()) {
    former_job_digest_ = compute_source_digest(identity.former_job_name, option_text);
  }
  for (const std::string& name : identity.names) {
    name_digests_.insert(compute_source_digest(name, option_text));
  }
  for (const std::string& name : source.names) {
    source_digests_.insert(compute_source_digest(name, /*options=*/""));
  }
  for (const std::string& hint : source.hints) {
    add_hint(hint);
  }
  for (const std::string& hint : source.file_hints) {
    std::string digest = compute_source_digest(hint, /*options=*/"");
    if (std::ranges::count(file_hint_digests_, digest) == 0) {
      file_hint_digests_.push_back(std::move(digest));
    }
  }
}

void RunIdentity::add_hint(std::string_view hint) {
  hint_digests_.insert(compute_source_digest(hint, /*options=*/""));
}

bool RunIdentity::is_same_import(const ParsedJobId& job) const {
  return job.digest == job_digest_ || job.digest == former_job_digest_ ||
         name_digests_.contains(job.digest);
}

OriginMatch RunIdentity::match_origin(const std::string& origin_name) const {
  std::istringstream words(origin_name);
  for (std::string word; words >> word;) {
    if (name_digests_.contains(word)) {
      return OriginMatch::kCertain;
    }
  }
  // --follow has a stricter rule for earlier runs: see find_slots_with_imported_keys.
  return !follows_source && may_share_source(origin_name) ? OriginMatch::kPossible
                                                          : OriginMatch::kNone;
}

bool RunIdentity::may_share_source(const std::string& origin_name) const {
  std::istringstream words(origin_name);
  for (std::string word; words >> word;) {
    if (word.starts_with(kSnapshotAliasPrefix)) {
      word = word.substr(kSnapshotAliasPrefix.size(), kHexadecimalIdLength);
    } else if (std::ranges::count(file_hint_digests_, word) > 0) {
      return true;
    }
    if (name_digests_.contains(word) || source_digests_.contains(word) ||
        hint_digests_.contains(word) || word == former_job_digest_) {
      return true;
    }
  }
  return false;
}

std::string RunIdentity::make_job_id() const {
  return format_job_id(stores_origins ? kCliOriginAnnotation : "");
}

std::string RunIdentity::make_offset_job_id(std::string_view replication_id, int64_t offset) const {
  return format_job_id(format_text("@{}@{}", replication_id, offset));
}

std::string RunIdentity::format_job_id(std::string_view annotation) const {
  return format_text("{}{}-{}{}{}-{}", kCliJobIdPrefix, job_digest_, run_id_, make_random_id(),
                     annotation, generation);
}

std::string RunIdentity::make_origin_name() const {
  std::string name;
  for (const std::set<std::string>* digests : {&name_digests_, &source_digests_, &hint_digests_}) {
    const size_t max_count = digests == &hint_digests_ ? kMaxStoredHintCount : kMaxStoredNameCount;
    for (const std::string& digest : *digests | std::views::take(max_count)) {
      name += digest + ' ';
    }
  }
  if (is_exclusive) {  // The digest keeps unrelated imports from sharing the alias.
    name += format_text("{}{} ", kExclusiveAliasPrefix, *name_digests_.begin());
  }
  // Unrelated servers save to equal paths, so these aliases also end with the source's digest.
  for (const std::string& digest : file_hint_digests_) {
    const std::string alias =
        format_text("{}{}{} ", kSnapshotAliasPrefix, digest, *name_digests_.begin());
    if (name.size() + alias.size() <= kMaxOriginNameBytes) {
      name += alias;
    }
  }
  name.pop_back();
  return name;
}

SlotSet RunIdentity::find_band_slots(const SlotSet& slots) const {
  SlotSet band_slots;
  for (const SlotSet& band : witness_bands) {
    if (band.overlaps(slots)) {
      band_slots.insert_set(band);
    }
  }
  return band_slots;
}

std::string RunIdentity::make_origin_value(const SlotSet& job_slots,
                                           const ReplicationOffsets& drained_offsets) const {
  std::string value = run_id_;
  if (!restart_slots_.is_empty()) {
    value += format_text("{}{}", kRestartAnnotation, format_slot_set(restart_slots_));
  }
  value += overlaps_unidentified_commit ? kOverlapsUnidentifiedAnnotation : "";
  for (const auto& [replication_id, offset] : drained_offsets) {
    value += format_text(" @{}@{}", replication_id, offset);
  }
  const std::string encoded_witnesses =
      witnesses ? witnesses->select_slots(find_band_slots(job_slots)).encode_bytes() : "";
  // The absence of witnesses can only make a later run refuse.
  if (!encoded_witnesses.empty() &&
      value.size() + kWitnessesAnnotation.size() + encoded_witnesses.size() <=
          kMaxOriginValueBytes) {
    value.append(kWitnessesAnnotation).append(encoded_witnesses);
  }
  return value;
}

}  // namespace slotkv::cli
