#include "wal/state_store.h"

#include "util/serialization.h"

namespace slotkv {
namespace {

// With padding, a record that grows by a few bytes rarely changes the size of its file. That needs
// neither free space nor a write of the inode.
constexpr size_t kSectorBytes = 512;

// The fields of an encoded DirectoryState that precede HardState::lifecycle.
struct LeadingStateFields {
  uint64_t generation = 0;
  uint64_t run_id = 0;
  uint64_t verified_run_id = 0;
  bool is_damaged = false;
  ShardId shard_id;
  NodeId node_id;
  Term term;
  NodeId voted_for;
};

MemberLifecycle parse_version1_lifecycle(std::string_view text) {
  constexpr std::string_view kDiscardedPrefix = "discarded:";
  if (text.empty()) {
    return ActiveMember{};
  }
  if (text.starts_with(kDiscardedPrefix)) {
    return DiscardedMember{std::string(text.substr(kDiscardedPrefix.size()))};
  }
  return RecoveringMember{.is_damaged = text != "unverified"};
}

template <typename State>
std::optional<State> decode_state(std::string_view record) {
  return decode_value<State>(record);
}

// Version 1 has a string where later versions have the lifecycle.
template <>
std::optional<DirectoryState> decode_state(std::string_view record) {
  if (record.starts_with(kVersionPrefix)) {
    return decode_value<DirectoryState>(record);
  }
  ByteReader reader(record);
  LeadingStateFields leading_fields;
  read_value(reader, leading_fields, kFormatVersion1);
  ByteBuffer converted;
  append_value(converted, leading_fields, kFormatVersion1);
  append_value(converted, parse_version1_lifecycle(reader.read_sized_bytes()), kFormatVersion1);
  converted.append(reader.get_remaining());
  return reader.has_failed() ? std::nullopt : decode_value<DirectoryState>(converted.get_view());
}

}  // namespace

template <typename State>
Status StateStore<State>::load_state() {
  state_ = {};
  files_ = {};
  intact_copy_index_ = 1;
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system_.list_names());
  // The first copy is durable before any other file is created.
  bool is_state_required = std::ranges::any_of(State::kDependentKinds, [&](const FileKind& kind) {
    return !find_file_numbers(kind, names).empty();
  });
  Status corruption = require_file(State::kFileKind, 0, names);
  for (size_t copy_index = 0; copy_index < kCopyCount; ++copy_index) {
    if (!require_file(State::kFileKind, copy_index, names)) {
      continue;
    }
    is_state_required |= copy_index > 0;
    Result<State> copy = read_copy(copy_index);
    if (!copy && copy.get_error().code != ErrorCode::kCorruption) {
      return copy.get_error();
    }
    if (!copy) {
      corruption = copy.get_error();
    } else if (copy->generation > state_.generation) {
      state_ = *std::move(copy);
      intact_copy_index_ = copy_index;
    }
  }
  last_generation_ = state_.generation;
  if (state_.generation == 0 && is_state_required) {
    return corruption;
  }
  return {};
}

template <typename State>
Status StateStore<State>::write_state(State state) {
  ++last_generation_;
  return rewrite_state(std::move(state));
}

template <typename State>
Status StateStore<State>::rewrite_state(State state) {
  state.generation = last_generation_;
  ByteBuffer record;
  append_versioned_value(record, state, kLatestFormatVersion);
  ByteBuffer contents = encode_leading_record(State::kFileKind, record.get_view());
  contents.append(std::string(kSectorBytes - contents.size() % kSectorBytes, '\0'));
  for (size_t step = 0; step < kCopyCount; ++step) {
    const size_t copy_index = 1 - intact_copy_index_;
    SLOTKV_RETURN_IF_ERROR(write_copy(copy_index, contents.get_view()));
    intact_copy_index_ = copy_index;
  }
  state_ = std::move(state);
  return {};
}

template <typename State>
Result<State> StateStore<State>::read_copy(size_t copy_index) {
  const std::string name = format_file_name(State::kFileKind, copy_index);
  ByteBuffer contents;
  SLOTKV_RETURN_IF_ERROR(read_durable_file(file_system_, name, contents));
  ByteReader reader(contents.get_view());
  SLOTKV_ASSIGN_OR_RETURN(const std::string_view body,
                          read_leading_record(reader, State::kFileKind, name));
  std::optional<State> state = decode_state<State>(body);
  if (!state || state->generation == 0) {
    return make_corruption_error(name, kFileHeaderBytes, "invalid state record");
  }
  return *std::move(state);
}

template <typename State>
Status StateStore<State>::write_copy(size_t copy_index, std::string_view contents) {
  std::unique_ptr<File>& file = files_[copy_index];
  if (!file) {
    SLOTKV_ASSIGN_OR_RETURN(std::unique_ptr<File> opened,
                            file_system_.open_file(format_file_name(State::kFileKind, copy_index),
                                                   {.should_create = true}));
    SLOTKV_RETURN_IF_ERROR(file_system_.sync_directory());
    file = std::move(opened);
  }
  SLOTKV_RETURN_IF_ERROR(file->write_at(0, contents));
  return file->sync_data();
}

template class StateStore<DirectoryState>;
template class StateStore<CommonLogState>;

}  // namespace slotkv
