#pragma once

// Classifies the commands that a source writes to its replication stream and append-only file.
// Each `name` is arguments[0] in lower case.

#include <array>
#include <optional>

#include "commands/command_table.h"
#include "protocol/request_parser.h"

namespace slotkv::cli {

// A source's defaults, so that an oversized value is reported with its key.
inline constexpr RequestLimits kSourceRequestLimits{
    .max_argument_count = INT32_MAX, .max_argument_bytes = 512 * kMiB, .max_request_bytes = kGiB};

bool is_one_of(std::string_view name, std::initializer_list<std::string_view> names);

size_t count_request_bytes(Arguments arguments);

// Whether the command can change data.
bool is_replicated_write(std::string_view name);
// Whether a fenced source can replicate the write: for expiry, eviction, or the cache of PFCOUNT.
bool may_pass_fence(std::string_view name);
// Returns `arguments`, or the equivalent in `storage` of a command for the compressed bitmaps of
// Redis 8.12, which slotkv stores as strings.
Arguments translate_bitmap_command(Arguments arguments, std::vector<std::string_view>& storage);
// Whether a server limits the ENTRIESREAD of XGROUP to the stream's added entries, although it
// replicates the command as it was sent. True if both versions are unknown.
bool clamps_read_count(std::string_view redis_version, std::string_view valkey_version);
// Returns `arguments`, or the equivalent in `storage` of an XGROUP command of such a server.
Arguments translate_read_count(Arguments arguments, std::vector<std::string_view>& storage);
// Whether translate_read_count may have changed the command. A node of release 0.4.0 refuses it.
bool has_clamped_read_count(std::string_view name, Arguments arguments);
// Before version 7.0, a claim of a deleted entry keeps its pending entry. Later versions remove it,
// as slotkv does, and log the same XCLAIM. Returns the XACK that must precede an XCLAIM of an
// earlier version, whose FORCE option then creates the pending entry again.
std::optional<std::array<std::string_view, 4>> make_claim_reset(Arguments arguments);
// Valkey 9 omits the key of an HSETEX that it rewrites if the key is named like a condition.
// Returns the keys that the command may then have written, or none if it certainly has its key.
std::vector<std::string> list_omitted_key_candidates(std::string_view name, Arguments arguments);
bool changes_function_libraries(std::string_view name, Arguments arguments, bool has_libraries);

bool deletes_fields(std::string_view name);
bool sets_field_values(std::string_view name);
// For a command that sets field values: whether their earlier state affects the result.
bool depends_on_written_fields(std::string_view name, Arguments arguments);

// Whether a server logs HINCRBYFLOAT, which keeps the field's deadline, as an HSET, which removes
// it. `valkey_version` is empty for Redis. True if both versions are unknown.
bool logs_increment_as_hset(std::string_view redis_version, std::string_view valkey_version);
// Whether such a server logs HINCRBYFLOAT in this form. A client's HSET keeps its letter case.
bool may_be_logged_increment(Arguments arguments);

// Returns the argument after the last `keyword` at or after `first_index`.
std::optional<std::string_view> find_option_value(Arguments arguments, size_t first_index,
                                                  std::string_view keyword);
// Returns the database to which MOVE, or COPY with the DB option, writes.
std::optional<std::string_view> find_destination_database(std::string_view name,
                                                          Arguments arguments);

// Returns the sorted set from which the command takes a range by name. The result depends on the
// source's encoding unless all its scores are equal.
std::optional<std::string_view> find_name_range_key(std::string_view name, Arguments arguments);
// Fails if a command that slotkv resolves can give another result than it gave on the source.
Status check_reproducible(std::string_view name, Arguments arguments);

}  // namespace slotkv::cli
