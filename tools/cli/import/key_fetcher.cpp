#include "cli/import/key_fetcher.h"

#include <sstream>

#include "cli/import/source_commands.h"
#include "cli/time_reply.h"
#include "util/slot_tags.h"

namespace slotkv::cli {
namespace {

constexpr size_t kPipelinedKeyCount = 128;
constexpr SourceVersion kMinFunctionVersion{7, 0};

// `replies` are those of PEXPIRETIME, or of TIME, PTTL and TIME. Returns nothing if the source's
// clock has advanced between those, which leaves the base of PTTL unknown.
std::optional<UnixTime> compute_deadline(std::span<const client::Reply> replies) {
  const int64_t time_ms = replies[replies.size() / 2].integer;
  if (time_ms == -1) {
    return kNoDeadline;
  }
  if (replies.size() == 1) {
    return make_unix_time(time_ms);
  }
  const Result<Duration> start_time = parse_time_reply(replies.front());
  const Result<Duration> end_time = parse_time_reply(replies.back());
  if (!start_time || !end_time || *start_time / 1ms != *end_time / 1ms) {
    return std::nullopt;
  }
  return make_unix_time(*start_time / 1ms + time_ms);
}

void queue_transaction(client::Connection& connection, std::span<const char* const> names,
                       const std::string& key) {
  for (const char* name : names) {
    const bool has_key = !is_one_of(name, {"MULTI", "TIME", "EXEC"});
    connection.queue_command(has_key ? client::Command{name, key} : client::Command{name});
  }
}

}  // namespace

Status KeyFetcher::check_permissions() {
  SLOTKV_ASSIGN_OR_RETURN(version_, node_.fetch_version());
  SLOTKV_ASSIGN_OR_RETURN(auto connection,
                          client::Connection::open(node_.get_endpoint(), node_.get_options()));
  const std::string key =
      format_text("{{{}}}slotkv-import", get_slot_hash_tag(source_slots_.list_slots().front()));
  queue_transaction(connection, get_transaction(), key);
  for (const char* name : get_transaction()) {
    SLOTKV_ASSIGN_OR_RETURN(const client::Reply reply, connection.read_reply());
    // The user may be limited to the selected keys, which do not include `key`.
    if (reply.has_error_code("NOPERM") && reply.text.find("to access") == std::string::npos) {
      return make_error("the cut-over needs {}, which the source refused: {}", name,
                        sanitize_text(reply.text));
    }
  }
  return {};
}

Status KeyFetcher::fetch_keys(std::span<const std::string> keys) {
  // This also reopens an idle connection that the source has closed.
  SLOTKV_ASSIGN_OR_RETURN(version_, node_.fetch_version());
  SLOTKV_ASSIGN_OR_RETURN(client::Connection* const connection, node_.get_connection());
  std::vector<std::string> batch;
  while (!keys.empty() || !batch.empty()) {
    SLOTKV_RETURN_IF_ERROR(context_.tasks.check_cancellation());
    for (; !keys.empty() && batch.size() < kPipelinedKeyCount; keys = keys.subspan(1)) {
      batch.push_back(keys.front());
    }
    const std::span<const char* const> names = get_transaction();
    for (const std::string& key : batch) {
      queue_transaction(*connection, names, key);
    }
    for (std::string& key : std::exchange(batch, {})) {
      SLOTKV_ASSIGN_OR_RETURN(const auto replies, read_transaction(*connection, names, key));
      if (const auto deadline =
              replies.empty() ? std::nullopt : compute_deadline(std::span(replies).subspan(1))) {
        SLOTKV_RETURN_IF_ERROR(
            spool_key({key, context_.options.keys.get_database_index(), *deadline}, replies[0]));
      } else {
        batch.push_back(std::move(key));
      }
    }
  }
  return {};
}

// Above its maxmemory, a source before version 7.2 queues no command after MULTI. The reads then
// precede an empty transaction, which WATCH aborts if the key has changed between them.
std::span<const char* const> KeyFetcher::get_transaction() const {
  static constexpr std::array kAbsolute{"MULTI", "DUMP", "PEXPIRETIME", "EXEC"};
  static constexpr std::array kRelative{"MULTI", "DUMP", "TIME", "PTTL", "TIME", "EXEC"};
  static constexpr std::array kWatchedAbsolute{"WATCH", "DUMP", "PEXPIRETIME", "MULTI", "EXEC"};
  static constexpr std::array kWatchedRelative{"WATCH", "DUMP",  "TIME", "PTTL",
                                               "TIME",  "MULTI", "EXEC"};
  using Names = std::span<const char* const>;
  if (version_ < SourceVersion{7, 0}) {
    return uses_watch_ ? Names(kWatchedRelative) : Names(kRelative);
  }
  return uses_watch_ ? Names(kWatchedAbsolute) : Names(kAbsolute);
}

Result<std::vector<client::Reply>> KeyFetcher::read_transaction(client::Connection& connection,
                                                                std::span<const char* const> names,
                                                                const std::string& key) {
  const bool is_watched = std::string_view(names.front()) == "WATCH";
  bool is_out_of_memory = false;
  std::vector<client::Reply> replies;
  for (const char* name : names) {
    SLOTKV_ASSIGN_OR_RETURN(client::Reply reply, connection.read_reply());
    is_out_of_memory |= !is_watched && reply.has_error_code("OOM");
    if (reply.is_error() && !is_out_of_memory) {
      return make_error("the source refused {} for {}: {}", name, describe_key(key),
                        sanitize_text(reply.text));
    }
    replies.push_back(std::move(reply));
  }
  uses_watch_ |= is_out_of_memory;
  if (is_out_of_memory || (is_watched && replies.back().is_null())) {
    return std::vector<client::Reply>{};
  }
  if (is_watched) {
    replies.resize(names.size() - 2);
    replies.erase(replies.begin());
    return replies;
  }
  if (replies.back().elements.size() != names.size() - 2) {
    return make_error("the reply to EXEC for {} is malformed", describe_key(key));
  }
  return std::move(replies.back().elements);
}

Status KeyFetcher::spool_key(const RdbKey& key, const client::Reply& payload) {
  if (payload.is_null()) {
    return key.name.size() > kMaxKeyBytes || !context_.slots.contains(compute_slot(key.name))
               ? Status{}
               : context_.spool.append_command(compute_slot(key.name), {"DEL", key.name});
  }
  if (!has_valid_dump_footer(payload.text)) {
    return make_error("the DUMP payload of {} has an unknown version or a wrong checksum",
                      describe_key(key.name));
  }
  context_.counters.read_bytes += key.name.size() + payload.text.size();
  return read_dump_payload(payload.text, key, spooler_);
}

Status KeyFetcher::scan_keyspace() {
  SLOTKV_RETURN_IF_ERROR(check_unscanned_data());
  std::string cursor = "0";
  do {
    SLOTKV_RETURN_IF_ERROR(context_.tasks.check_cancellation());
    SLOTKV_ASSIGN_OR_RETURN(client::Reply page,
                            node_.run_checked_command({"SCAN", cursor, "COUNT", "1000"}));
    if (page.elements.size() != 2) {
      return Error{"the reply to SCAN is malformed"};
    }
    cursor = page.elements[0].text;
    std::vector<std::string> keys;
    for (client::Reply& key : page.elements[1].elements) {
      const Slot slot = compute_slot(key.text);
      if (!context_.options.keys.matches_name(key.text)) {
        ++context_.counters.read_key_count;
        ++context_.counters.excluded_key_count;
      } else if (context_.slots.contains(slot)) {
        keys.push_back(std::move(key.text));
      } else {
        ++context_.counters.read_key_count;
      }
    }
    SLOTKV_RETURN_IF_ERROR(fetch_keys(keys));
  } while (cursor != "0");
  return {};
}

// Handles the data that a snapshot would include and SCAN does not reach.
Status KeyFetcher::check_unscanned_data() {
  SLOTKV_ASSIGN_OR_RETURN(const auto info, node_.run_checked_command({"INFO", "keyspace"}));
  std::istringstream lines(info.text);
  for (std::string line; std::getline(lines, line);) {
    if (!context_.options.keys.database_index && line.starts_with("db") &&
        !line.starts_with("db0:")) {
      SLOTKV_RETURN_IF_ERROR(context_.report_unsupported(
          "the source", "keys in database " + sanitize_text(line.substr(2, line.find(':') - 2))));
    }
  }
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply libraries,
                          node_.run_command({"FUNCTION", "LIST", "WITHCODE"}));
  SLOTKV_ASSIGN_OR_RETURN(const SourceVersion version, node_.fetch_version());
  if (libraries.is_error() && version >= kMinFunctionVersion) {
    return context_.report_unsupported(
        "the source", format_text("unreadable function libraries (FUNCTION LIST answers: {})",
                                  sanitize_text(libraries.text)));
  }
  for (const client::Reply& library : libraries.elements) {
    SLOTKV_RETURN_IF_ERROR(
        context_.libraries.add_library(library.get_field("library_code").text, context_));
  }
  return {};
}

}  // namespace slotkv::cli
