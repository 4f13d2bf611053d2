#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <variant>

#include "config/users.h"
#include "util/result.h"

namespace slotkv {

class ReplyWriter;
struct ReadContext;
struct WriteContext;
struct ServerContext;
struct ConnectionContext;
struct ScriptContext;

// A handler's type decides what it can reach: only a WriteHandler receives a KeyWriter, and only a
// primary runs one. Arity, key sizes, slot ownership and role are checked before a handler runs.
// A handler that writes an error writes nothing else, and its changes are rolled back.
using ReadHandler = void (*)(ReadContext& context, ReplyWriter& reply);
using WriteHandler = void (*)(WriteContext& context, ReplyWriter& reply);
using ServerHandler = void (*)(ServerContext& context, ReplyWriter& reply);
using ConnectionHandler = void (*)(ConnectionContext& context, ReplyWriter& reply);
// Reaches keys only through other commands. A returned error replaces what it has written.
using ScriptHandler = Status (*)(ScriptContext& context, ReplyWriter& reply);
// Commands that the executor implements itself.
enum class TransactionControl : uint8_t { kMulti, kExec, kDiscard, kWatch, kPart };
enum class Publication : uint8_t { kClusterWide, kSharded, kMessageOrder };

using CommandHandler = std::variant<ServerHandler, ReadHandler, WriteHandler, ScriptHandler,
                                    TransactionControl, ConnectionHandler, Publication>;

struct CommandFlags {
  bool is_fast : 1 = false;
  // Not fast by Valkey's definition, but its time is bounded by the size of its request and reply.
  bool is_size_bounded : 1 = false;
  // Thousands of clients may request its large reply at once, so other requests overtake it.
  bool is_bulk : 1 = false;
  bool is_admin : 1 = false;
  bool grows_memory : 1 = false;       // Refused at maxmemory.
  bool is_keyspace_wide : 1 = false;   // Reaches keys that its arguments do not name.
  bool reads_all_keys : 1 = false;     // The expiry of any key can change its result.
  bool has_slot_argument : 1 = false;  // It covers only the slot after its subcommand.
  bool allows_unauthenticated : 1 = false;
  // Refused inside MULTI, because a rollback could not undo it.
  bool forbids_transaction : 1 = false;
  bool bypasses_transaction : 1 = false;  // Runs at once inside MULTI, as QUIT and RESET do.
  // A ServerHandler that changes replicated state. It is admitted as a keyless write, and its reply
  // is held until the batch commits.
  bool requires_primary : 1 = false;
  bool changes_membership : 1 = false;  // The only write that a shard with one voter admits.
  // A ServerHandler that reports replicated state. On a primary its reply is held as a read's is.
  bool reads_replicated_state : 1 = false;
  // A frequent ServerHandler that leaves no work for the control phases of a batch.
  bool skips_control_phases : 1 = false;
  bool forbids_script : 1 = false;  // Other flags can imply it: see is_allowed_in_script.
  bool is_read_only_script : 1 = false;
  bool changes_catalog : 1 = false;  // Repeating it later can undo another change of ScriptCatalog.
  bool has_secret_arguments : 1 = false;    // The slow log redacts them.
  bool is_pubsub : 1 = false;               // Its keys are shard channels.
  bool allows_subscribed_mode : 1 = false;  // See Session::is_in_subscribed_mode.
  bool is_blocking : 1 = false;             // See CommandContext::block_on_keys.
  bool needs_block_option : 1 = false;      // It blocks only if one of its arguments is BLOCK.
};

// Which arguments are keys. The command name has index 0.
struct KeyPositions {
  int16_t first = 0;  // Zero if there are none.
  int16_t last = 0;   // A negative index counts from the end.
  int16_t step = 1;
  // If not zero, this argument counts the keys that follow it, and `last` is unused. A `first`
  // before it is one more key. If the count is invalid, the handler gets no keys and must fail.
  int16_t count_index = 0;
  bool has_store_option = false;  // The last STORE option of SORT names one more key.
  // Argument `first` is a cursor, which routes the command as a key only if it has a hash tag.
  bool is_cursor = false;
  // The keys are the first half of the arguments after the STREAMS option of XREAD, which is at or
  // after `first`. If the options are invalid, the handler gets no keys and must fail.
  bool follows_streams_option = false;

  bool is_movable() const { return count_index != 0 || has_store_option || follows_streams_option; }
};

// One row of the command table.
struct CommandSpec {
  std::string_view name;  // Lower case. A subcommand is written "cluster|slots".
  int16_t arity = 0;      // The argument count with the name, or its minimum if negative.
  CommandHandler handler;
  KeyPositions keys;
  CommandFlags flags;
  std::string_view summary;
  std::string_view group;  // For COMMAND DOCS. Set by the list of families, not by the row.
  Permission permission = Permission::kAdminister;  // Set by the table, not by the row.

  // "cluster" for "cluster|slots", and the whole name for a top-level command.
  std::string_view get_top_level_name() const { return name.substr(0, name.find('|')); }
  bool is_subcommand() const { return name.find('|') != std::string_view::npos; }
  bool accepts_argument_count(size_t count) const {
    return arity >= 0 ? count == static_cast<size_t>(arity) : count >= static_cast<size_t>(-arity);
  }
  bool is_write() const {
    return std::holds_alternative<WriteHandler>(handler) || flags.requires_primary;
  }
  bool is_publication() const { return std::holds_alternative<Publication>(handler); }
  bool is_script() const { return std::holds_alternative<ScriptHandler>(handler); }
  // Whether it writes, publishes, or runs a script that may do either.
  bool may_change_state() const {
    return is_write() || is_publication() || flags.changes_catalog ||
           (is_script() && !is_subcommand() && !flags.is_read_only_script);
  }
  bool is_allowed_in_script() const {
    return !is_script() && !std::holds_alternative<TransactionControl>(handler) &&
           !flags.forbids_script && !flags.forbids_transaction && !flags.bypasses_transaction &&
           !flags.is_admin && !flags.requires_primary;
  }
};

}  // namespace slotkv
