#include "cli/import/key_fetcher.h"

#include <sstream>

namespace slotkv::cli {
namespace {

constexpr size_t kPipelinedKeyCount = 128;

}  // namespace

Status KeyFetcher::fetch_keys(std::span<const std::string> keys) {
  // The source may have closed an idle connection.
  SLOTKV_RETURN_IF_ERROR(node_.run_command({"PING"}));
  SLOTKV_ASSIGN_OR_RETURN(client::Connection* const connection, node_.get_connection());
  while (!keys.empty()) {
    SLOTKV_RETURN_IF_ERROR(context_.tasks.check_cancellation());
    const std::span batch = keys.first(std::min(keys.size(), kPipelinedKeyCount));
    keys = keys.subspan(batch.size());
    for (const std::string& key : batch) {
      connection->queue_command({"MULTI"});
      connection->queue_command({"DUMP", key});
      connection->queue_command({"PEXPIRETIME", key});
      connection->queue_command({"EXEC"});
    }
    for (const std::string& key : batch) {
      SLOTKV_RETURN_IF_ERROR(read_key(*connection, key));
    }
  }
  return {};
}

Status KeyFetcher::read_key(client::Connection& connection, const std::string& key) {
  client::Reply reply;
  for (const std::string_view name : {"MULTI", "DUMP", "PEXPIRETIME", "EXEC"}) {
    SLOTKV_ASSIGN_OR_RETURN(reply, connection.read_reply());
    if (reply.is_error()) {
      return make_error("the source refused {} for {}: {}", name, describe_key(key),
                        sanitize_text(reply.text));
    }
  }
  if (reply.elements.size() == 2 && reply.elements[0].is_null()) {
    return key.size() > kMaxKeyBytes
               ? Status{}
               : context_.spool.append_command(compute_slot(key), {"DEL", key});
  }
  if (reply.elements.size() != 2 || !has_valid_dump_footer(reply.elements[0].text)) {
    return make_error("the DUMP payload of {} has an unknown version or a wrong checksum",
                      describe_key(key));
  }
  const std::string& payload = reply.elements[0].text;
  const int64_t deadline_ms = reply.elements[1].integer;
  context_.counters.read_bytes += key.size() + payload.size();
  return read_dump_payload(
      payload,
      {.name = key, .deadline = deadline_ms == -1 ? kNoDeadline : make_unix_time(deadline_ms)},
      spooler_);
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
      if (context_.slots.contains(compute_slot(key.text))) {
        keys.push_back(std::move(key.text));
      } else {
        ++context_.counters.read_key_count;
      }
    }
    SLOTKV_RETURN_IF_ERROR(fetch_keys(keys));
  } while (cursor != "0");
  return {};
}

// Reports the data that a snapshot would include and SCAN does not reach.
Status KeyFetcher::check_unscanned_data() {
  SLOTKV_ASSIGN_OR_RETURN(const auto info, node_.run_checked_command({"INFO", "keyspace"}));
  std::istringstream lines(info.text);
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with("db") && !line.starts_with("db0:")) {
      SLOTKV_RETURN_IF_ERROR(context_.report_unsupported(
          "the source", "keys in database " + sanitize_text(line.substr(2, line.find(':') - 2))));
    }
  }
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply libraries, node_.run_command({"FUNCTION", "LIST"}));
  return libraries.elements.empty()
             ? Status{}
             : context_.report_unsupported("the source", "a function library");
}

}  // namespace slotkv::cli
