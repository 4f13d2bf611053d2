#pragma once

// What a proxy sends to one shard of a cross-shard transaction: `TXN <PartHeader> <commands>...`,
// as an ordinary request on the client's circuit to the shard's primary. Other connections cannot
// use the command. It leaves the circuit's watches in place.
//
// The reply to kPrepare, kDecide and kRead is one of:
//   an array      the reply of each command, and then one bulk string: the opaque *vote*
//   a null array  a watched key has changed, or the user may not write without a guard
//   an error      one with a code below, or any that EXEC can get, including a marked refusal
// Unless it is an array or UNKNOWN, the part has changed and locked nothing, and never will.

#include <span>
#include <string_view>
#include <vector>

#include "util/byte_buffer.h"
#include "util/byte_size.h"
#include "util/clock.h"
#include "util/identifiers.h"
#include "util/transaction_id.h"

namespace slotkv {

enum class PartKind : uint8_t {
  // Runs the commands, locks their keys, the watched and the exported ones, and logs the effects
  // without applying them. Its reply is not logged, so it must never be sent again with its ID.
  kPrepare,
  // Runs the commands on this shard's keys and on those that `votes` export. An array means that
  // the whole transaction has committed. Its reply is logged like that of any write.
  kDecide,
  // Drops a prepare or a kRead, if it exists, and replies OK. Valid only if the kDecide of `id` has
  // not been
  // sent or is known not to have committed. Without it, the locks last until `timeout`.
  kRelease,
  // Like kPrepare and kDecide for commands that do not write. It locks and logs nothing.
  kRead,
  // Replies OK if the keys of the kRead with `id` have been unchanged and free of write locks since
  // then, a null array if a watched key has changed, and otherwise kConflictCode.
  kValidate,
  // Refuses new prepares for `timeout`, or until a kRemoveFence or kRelease of `id`, and waits for
  // the present ones. The reply has four integers: a sum that each applied outcome raises, or -1
  // while a prepare exists; the number of kAddFlushFence so far; the milliseconds for which the
  // proxy should add no further fence; and whether the fence of `id` existed. A node of 0.4.0
  // answers kMalformedPartError.
  kAddFence,
  kAddFlushFence,  // It also refuses a kRead. A kAddFence and multi-key requests wait for it.
  kRemoveFence,    // It has the same reply, and does not wait.
};

// "TXFAILED <index> <error>": the part's command at the zero-based `index` has failed.
inline constexpr std::string_view kFailedCommandCode = "TXFAILED";
// "TXCONFLICT <slot>": another transaction holds or has changed a key of that slot. Retry.
inline constexpr std::string_view kConflictCode = "TXCONFLICT";
// A participant's conflict with the prepares that the decider has long failed to resolve.
inline constexpr std::string_view kStalledDeciderRefusal = "TXCONFLICT the decider is unavailable";
// A vote is no longer valid: its timeout or a key's deadline has passed, or a shard is unknown or
// has been recovered. Retry with a longer `timeout`.
inline constexpr std::string_view kStaleVoteCode = "TXSTALE";
inline constexpr std::string_view kExpiredVoteRefusal = "TXSTALE a key has expired since the vote";
// Replaces the sum in the reply to a kAddFence that the primary has declined.
inline constexpr int64_t kDeclinedFenceSum = -2;
inline constexpr std::string_view kFenceRefusal = "TXSTALE a listing or flush has fenced the shard";
// Two causes of kStaleVoteCode that the next attempt must address. The first is followed by pairs
// of a participant's ID and the PartHeader::allowance_bytes that it needs, and the second by the
// milliseconds between the parts that have relative deadlines.
inline constexpr std::string_view kAllowanceRefusal = "TXSTALE the copies need the allowances";
inline constexpr std::string_view kTimeSpreadRefusal = "TXSTALE the parts have the time spread";
// A node of 0.4.0 also answers it to a part with PartHeader::uses_owner_rules.
inline constexpr std::string_view kMalformedPartError = "ERR the arguments of TXN are malformed";
// The exported values exceed kMaxExportBytes. Retry with this shard as the decider.
inline constexpr std::string_view kExportLimitCode = "TXEXPORT";
// The start of the error for kMaxPartBytes. After a kPrepare, retry with this shard as the decider.
inline constexpr std::string_view kPartLimitRefusal =
    "CROSSSLOT A cross-shard transaction exceeds the limit";
inline constexpr std::string_view kOvertakenError =
    "TRYAGAIN The request was not applied, and a later one of this connection may have been";

inline constexpr size_t kMaxExportBytes = kMiB;  // Of one part.
inline constexpr std::chrono::milliseconds kDefaultPrepareTimeout{250};
inline constexpr std::chrono::milliseconds kMaxPrepareTimeout{8000};

// A key whose value travels in the vote. No command of its own part may use it. Transactions with
// the same decider share the lock of a writable export, so it also serves a second hot key.
struct ExportedKey {
  std::string_view name;
  bool is_writable = false;
};

struct PartHeader {
  PartKind kind = PartKind::kPrepare;
  TransactionId id;
  ShardId decider_id;  // For kPrepare.
  // The time of the first attempt, in microseconds. A part waits only for the locks of later ones.
  uint64_t start_time_us = 0;
  // After this long, the participant asks the decider to abort.
  std::chrono::milliseconds timeout = kDefaultPrepareTimeout;
  bool holds_no_locks = false;    // No other part is prepared or sent, so it may wait for any lock.
  bool is_guarded = true;         // False for a MULTI without any WATCH or ASSERT.
  bool needs_validation = false;  // For kRead: a kValidate follows within `timeout`.
  bool observes_watches = false;  // Otherwise it ignores the watches of its circuit.
  // Whether the decider owns the request's first key, whose shard a keyspace-wide command covers.
  bool decider_has_first_key = true;
  std::vector<ExportedKey> exports;
  std::vector<std::string_view> votes;  // Of all other parts.
  static constexpr size_t kVersion4FieldCount = 12;
  // Whether the header has the following fields, and the vote has OwnerRules.
  bool uses_owner_rules = false;
  // For kPrepare: the memory that its writable exports may gain, and the size of its outcome if the
  // participant must limit that. With kMinHeavyWriteBytes, it waits while a copier is behind.
  uint64_t allowance_bytes = 0;
  // Zero if the part sets no relative deadline. Otherwise, how far apart the times of such parts
  // may be.
  std::chrono::milliseconds max_time_spread{};
  // A later request of the client has run on this shard, so any undeclared key gets
  // kOvertakenError.
  bool forbids_undeclared_keys = false;
  // For kPrepare: an export that is not writable takes the shared lock of a writable one.
  bool shares_read_exports = false;

  bool is_valid() const {
    return kind <= PartKind::kRemoveFence && timeout.count() > 0 && timeout <= kMaxPrepareTimeout;
  }
};

// Appends one command to the `commands` of a part.
void append_part_command(ByteBuffer& commands, std::span<const std::string_view> arguments);
// Appends the whole RESP request. It divides `commands` into arguments of `max_argument_bytes`.
void append_part_request(ByteBuffer& output, const PartHeader& header, std::string_view commands,
                         size_t max_argument_bytes = SIZE_MAX);

}  // namespace slotkv
