#pragma once

// Splits a request whose keys are on several shards into one *part* for each shard, and merges the
// replies of the parts. It does no I/O. See docs/guide/transactions.md.

#include <boost/container/small_vector.hpp>
#include <span>
#include <vector>

#include "commands/request_list.h"
#include "util/byte_buffer.h"

namespace slotkv {

// The index of a shard in any dense numbering.
using ShardIndex = uint16_t;

struct KeyPlacement {
  ShardIndex shard_index = 0;    // Of its owner.
  bool runs_on_decider = false;  // Even if no command connects it to a key of another shard.
};

class TransactionPlan {
 public:
  // A key of a participant that commands on the decider use.
  struct ExportedKey {
    std::string name;
    bool may_write = false;
  };
  struct Part {
    ShardIndex shard_index = 0;
    ByteBuffer commands;  // See append_part_command.
    uint32_t command_count = 0;
    std::vector<ExportedKey> exported_keys;
    bool may_set_relative_deadline = false;
  };
  // The decider's part, which may have no command.
  static constexpr size_t kDeciderIndex = 0;

  // `placements` has an element for each key of `requests`. The plan refers to neither afterwards.
  TransactionPlan(const RequestList& requests, std::span<const KeyPlacement> placements,
                  ShardIndex decider);

  std::span<const Part> get_parts() const { return {parts_.data(), parts_.size()}; }
  bool has_exports() const { return has_exports_; }
  // Returns the index of the part of `shard_index`, and adds an empty one if there is none.
  size_t add_part(ShardIndex shard_index);
  // Returns the index in the request of the command with `part_command_index` in its part.
  size_t find_command_index(size_t part_index, size_t part_command_index) const;
  size_t count_commands() const { return commands_.size(); }
  const CommandSpec& get_command(size_t command_index) const {
    return *commands_[command_index].specification;
  }
  // Whether the part has all commands before `command_index`, and all of that command.
  bool has_all_commands_through(size_t part_index, size_t command_index) const;
  // Appends the reply of each command to `output`, without an array header. `part_replies` has the
  // concatenated replies to the commands of each part, and is consumed.
  void merge_replies(std::span<std::string_view> part_replies, ByteBuffer& output) const;

 private:
  // How a command divides by key. Only a kWhole command can connect keys of several shards.
  enum class SplitKind : uint8_t { kWhole, kValues, kCount, kPairs, kStreams };
  struct Command {
    const CommandSpec* specification = nullptr;
    SplitKind split_kind = SplitKind::kWhole;
    uint32_t piece_end = 0;  // In `piece_parts_`.
    uint32_t value_end = 0;  // In `value_parts_`.
  };

  static SplitKind select_split_kind(const Request& request);
  // Replaces the owner of each exported key by the decider.
  void export_connected_keys(const RequestList& requests, std::span<const KeyPlacement> placements,
                             std::span<ShardIndex> key_shards);
  void add_command(const Request& request, std::span<const ShardIndex> key_shards);
  void add_key_groups(const Request& request, std::span<const ShardIndex> key_shards,
                      SplitKind split_kind);
  void add_stream_reads(const Request& request,
                        std::span<const std::pair<uint16_t, uint32_t>> parts_and_keys);
  void add_piece(size_t part_index, Arguments arguments);
  std::span<const uint16_t> get_piece_parts() const {
    return {piece_parts_.data(), piece_parts_.size()};
  }

  boost::container::small_vector<Part, 4> parts_;
  boost::container::small_vector<Command, 16> commands_;
  // A *piece* is a command of a part. These are the parts of the pieces of each command.
  boost::container::small_vector<uint16_t, 16> piece_parts_;
  std::vector<uint16_t> value_parts_;      // For each key of a kValues or kStreams command.
  std::vector<std::string> stream_names_;  // The keys of all kStreams commands.
  bool has_exports_ = false;
};

}  // namespace slotkv
