#include "cli/backup/effect_spool.h"

#include <deque>
#include <map>
#include <random>

namespace slotkv::cli {
namespace {

constexpr uint64_t kPartitionBytes = 8 * kMiB;
constexpr uint64_t kMaxPartitionCount = 4096;
constexpr size_t kReplayBatchBytes = 64 * kKiB;

// Calls `visitor` with the sequence index and each record whose tag is below `end_tag`, in
// the order of the tags. They must be unique, and increase within each sequence.
Status merge_sequences(const RecordSpool& spool, const std::set<size_t>& sequences,
                       uint64_t end_tag,
                       const std::function<Status(size_t, const SpoolRecord&)>& visitor) {
  struct Input {
    size_t sequence;
    RecordReader reader;
    SpoolRecord record;

    Status read_next_record() {
      SLOTKV_ASSIGN_OR_RETURN(const bool has_record, reader.read_record(record));
      record.tag = has_record ? record.tag : UINT64_MAX;
      return {};
    }
  };
  std::deque<Input> inputs;
  std::multimap<uint64_t, Input*> inputs_by_tag{{end_tag, nullptr}};
  for (const size_t sequence : sequences) {
    Input& input = inputs.emplace_back(Input{sequence, RecordReader(spool)});
    input.reader.add_sequence(sequence);
    SLOTKV_RETURN_IF_ERROR(input.read_next_record());
    inputs_by_tag.emplace(input.record.tag, &input);
  }
  while (inputs_by_tag.begin()->first < end_tag) {
    Input& input = *inputs_by_tag.extract(inputs_by_tag.begin()).mapped();
    while (input.record.tag < inputs_by_tag.begin()->first) {
      SLOTKV_RETURN_IF_ERROR(visitor(input.sequence, input.record));
      SLOTKV_RETURN_IF_ERROR(input.read_next_record());
    }
    inputs_by_tag.emplace(input.record.tag, &input);
  }
  return {};
}

}  // namespace

size_t EffectSpool::compute_partition_count(uint64_t data_bytes) {
  return std::min(data_bytes / kPartitionBytes + 1, kMaxPartitionCount);
}

Status EffectSpool::open_file(const std::filesystem::path& directory, std::string_view flag_name) {
  return spool_.open_file(directory, flag_name);
}

Status EffectSpool::append_bytes(std::string_view bytes) {
  return splitter_.split_bytes(bytes, std::bind_front(&EffectSpool::append_effect, this));
}

Status EffectSpool::replace_suffix(uint64_t offset, std::string_view effects) {
  SLOTKV_CHECK(offset <= end_offset_);
  replaced_offsets_ = {offset, end_offset_};
  splitter_ = {};
  return append_bytes(effects);
}

size_t EffectSpool::select_key_sequence(std::string_view key) const {
  return kFirstKeySequence +
         std::hash<std::string_view>()(key) % (spool_.count_sequences() - kFirstKeySequence);
}

Status EffectSpool::append_effect(const Effect& effect, std::string_view bytes) {
  if (effect.kind == EffectKind::kRenameKey) {
    renamed_keys_.emplace(effect.key);
    renamed_keys_.emplace(effect.name);
  }
  contents_.has_field_deadlines |= effect.has_field_deadlines();
  contents_.has_streams |= effect.type == ValueType::kStream;
  size_t sequence = kStructuralSequence;
  if (effect.has_key()) {
    sequence = select_key_sequence(effect.key);
  } else if (effect.kind == EffectKind::kSetRecord || effect.kind == EffectKind::kDeleteRecord ||
             effect.kind == EffectKind::kChangeTransactions) {
    sequence = kRecordSequence;
  }
  return spool_.append_record(sequence,
                              {std::exchange(end_offset_, end_offset_ + bytes.size()), bytes});
}

Result<std::unique_ptr<Keyspace>> EffectSpool::build_control_state(uint64_t end_offset) const {
  return replay_sequences({kRecordSequence}, end_offset, [](std::string_view) { return true; });
}

Status EffectSpool::visit_partitions(uint64_t end_offset, const PartitionVisitor& visitor) const {
  const auto visit_partition = [&](const std::set<size_t>& sequences, bool is_renamed) -> Status {
    const auto filter = [&](std::string_view bytes) {
      return has_renamed_key(bytes) == is_renamed;
    };
    SLOTKV_ASSIGN_OR_RETURN(const auto keyspace, replay_sequences(sequences, end_offset, filter));
    return visitor(*keyspace);
  };
  for (size_t sequence = kFirstKeySequence; sequence < spool_.count_sequences(); ++sequence) {
    SLOTKV_RETURN_IF_ERROR(visit_partition({sequence}, /*is_renamed=*/false));
  }
  std::set<size_t> sequences;
  for (const std::string& key : renamed_keys_) {
    sequences.insert(select_key_sequence(key));
  }
  return visit_partition(sequences, /*is_renamed=*/true);
}

Result<std::unique_ptr<Keyspace>> EffectSpool::replay_sequences(const std::set<size_t>& sequences,
                                                                uint64_t end_offset,
                                                                const EffectFilter& filter) const {
  if (end_offset > end_offset_) {
    return make_error("the effect at offset {} of the backup stream is incomplete", end_offset_);
  }
  auto keyspace = std::make_unique<Keyspace>(std::random_device()());
  ByteBuffer batch;
  const auto add_effect = [&](size_t sequence, const SpoolRecord& record) -> Status {
    const bool is_replaced =
        record.tag >= replaced_offsets_.first && record.tag < replaced_offsets_.second;
    if (!is_replaced && (sequence == kStructuralSequence || filter(record.bytes))) {
      batch.append(record.bytes);
    }
    if (batch.size() >= kReplayBatchBytes) {
      SLOTKV_RETURN_IF_ERROR(keyspace->apply_effects(batch.get_view()));
      batch.clear();
    }
    return {};
  };
  std::set<size_t> all_sequences = sequences;
  all_sequences.insert(kStructuralSequence);
  SLOTKV_RETURN_IF_ERROR(merge_sequences(spool_, all_sequences, end_offset, add_effect));
  SLOTKV_RETURN_IF_ERROR(keyspace->apply_effects(batch.get_view()));
  return keyspace;
}

bool EffectSpool::has_renamed_key(std::string_view effect_bytes) const {
  ByteReader reader(effect_bytes);
  Effect effect;
  return !renamed_keys_.empty() && decode_effect(reader, effect) &&
         renamed_keys_.contains(effect.key);
}

}  // namespace slotkv::cli
