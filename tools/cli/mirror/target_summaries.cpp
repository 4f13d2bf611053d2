#include "cli/mirror/target_summaries.h"

#include <set>
#include <sstream>

#include "util/text.h"

namespace slotkv::cli {
namespace {

constexpr size_t kMaxBatchKeyCount = 1024;
constexpr int64_t kMaxBatchBytes = 256 * 1024;
constexpr int64_t kAbsentTime = -2;

struct TargetKey {
  const std::string* name = nullptr;
  UnixTime deadline;
  client::Reply probe_reply;
};

struct HashScan {
  const TargetKey* key = nullptr;
  std::string cursor = "0";
  std::set<uint32_t> seconds;
};

using ProbeFactory = std::function<client::Command(const std::string& key)>;

UnixTime parse_deadline(int64_t time_ms) {
  return time_ms < 0 ? kNoDeadline : make_unix_time(time_ms);
}

Status check_reply(const client::Connection& connection, std::string_view command_name,
                   const client::Reply& reply) {
  return reply.is_error()
             ? make_error("{} refuses {}: {}", format_endpoint(connection.get_endpoint()),
                          command_name, sanitize_text(reply.text))
             : Status{};
}

Result<std::vector<client::Reply>> run_checked_pipeline(client::Connection& connection,
                                                        std::span<const client::Command> commands) {
  SLOTKV_ASSIGN_OR_RETURN(auto replies, connection.run_pipeline(commands));
  for (size_t index = 0; index < replies.size(); ++index) {
    SLOTKV_RETURN_IF_ERROR(check_reply(connection, commands[index].front(), replies[index]));
  }
  return replies;
}

// Passes the existing keys to `visitor`, with the unchecked replies to `make_probe`, which may be
// null.
Status visit_key_batches(client::Connection& connection, std::vector<std::string> keys,
                         const ProbeFactory& make_probe,
                         const std::function<Status(std::span<const TargetKey>)>& visitor) {
  std::ranges::sort(keys);  // SCAN can repeat a key.
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  for (size_t start = 0; start < keys.size(); start += kMaxBatchKeyCount) {
    const auto names =
        std::span(keys).subspan(start, std::min(kMaxBatchKeyCount, keys.size() - start));
    std::vector<client::Command> commands;
    for (const std::string& name : names) {
      commands.push_back({"PEXPIRETIME", name});
      if (make_probe) {
        commands.push_back(make_probe(name));
      }
    }
    SLOTKV_ASSIGN_OR_RETURN(auto replies, connection.run_pipeline(commands));
    std::vector<TargetKey> batch;
    for (auto reply = replies.begin(); const std::string& name : names) {
      SLOTKV_RETURN_IF_ERROR(check_reply(connection, "PEXPIRETIME", *reply));
      const int64_t time_ms = reply++->integer;
      client::Reply probe_reply = make_probe ? std::move(*reply++) : client::Reply();
      if (time_ms != kAbsentTime) {
        batch.push_back({&name, parse_deadline(time_ms), std::move(probe_reply)});
      }
    }
    SLOTKV_RETURN_IF_ERROR(visitor(batch));
  }
  return {};
}

// Reads one page of each hash.
Status advance_hash_scans(client::Connection& connection, std::span<HashScan> scans,
                          size_t page_field_count) {
  std::vector<client::Command> commands;
  for (const HashScan& scan : scans) {
    commands.push_back({"HSCAN", *scan.key->name, scan.cursor, "COUNT",
                        std::to_string(page_field_count), "NOVALUES"});
  }
  SLOTKV_ASSIGN_OR_RETURN(auto pages, run_checked_pipeline(connection, commands));
  commands.clear();
  std::vector<HashScan*> queried_scans;
  for (auto page = pages.begin(); HashScan & scan : scans) {
    std::vector<client::Reply>& parts = page++->elements;
    if (parts.size() != 2) {
      return Error{"the reply to HSCAN is malformed"};
    }
    scan.cursor = parts[0].text;
    if (std::vector<client::Reply>& fields = parts[1].elements; !fields.empty()) {
      commands.push_back(
          {"HPEXPIRETIME", *scan.key->name, "FIELDS", std::to_string(fields.size())});
      for (client::Reply& field : fields) {
        commands.back().push_back(std::move(field.text));
      }
      queried_scans.push_back(&scan);
    }
  }
  SLOTKV_ASSIGN_OR_RETURN(const auto replies, run_checked_pipeline(connection, commands));
  for (auto reply = replies.begin(); HashScan* const scan : queried_scans) {
    for (const client::Reply& time : reply++->elements) {
      if (time.integer != kAbsentTime) {
        scan->seconds.insert(std::min(compute_census_second(parse_deadline(time.integer)),
                                      compute_census_second(scan->key->deadline)));
      }
    }
  }
  return {};
}

Status scan_field_deadlines(client::Connection& connection, std::vector<HashScan> scans,
                            const SummaryVisitor& visitor) {
  constexpr size_t kMaxBatchHashCount = 64;  // HSCAN returns a compact hash whole.
  constexpr size_t kMaxBatchFieldCount = 1024;
  while (!scans.empty()) {
    const size_t start = scans.size() - std::min(scans.size(), kMaxBatchHashCount);
    SLOTKV_RETURN_IF_ERROR(advance_hash_scans(connection, std::span(scans).subspan(start),
                                              kMaxBatchFieldCount / (scans.size() - start)));
    for (size_t index = scans.size(); index-- > start;) {
      if (scans[index].cursor != "0") {
        continue;
      }
      KeySummary summary;
      for (const uint32_t second : scans[index].seconds) {
        summary.push_back({.second = second});
      }
      visitor(*scans[index].key->name, std::move(summary));
      std::swap(scans[index], scans.back());
      scans.pop_back();
    }
  }
  return {};
}

// The probe of each key is MEMORY USAGE. A key of unknown size counts as large.
Status dump_keys(client::Connection& connection, std::span<const TargetKey> keys,
                 const SummaryVisitor& visitor) {
  while (!keys.empty()) {
    std::vector<client::Command> commands;
    for (int64_t byte_count = 0; const TargetKey& key : keys) {
      byte_count += key.probe_reply.is_error() ? kMaxBatchBytes : key.probe_reply.integer;
      if (byte_count > kMaxBatchBytes && !commands.empty()) {
        break;
      }
      commands.push_back({"DUMP", *key.name});
    }
    SLOTKV_ASSIGN_OR_RETURN(const auto payloads, run_checked_pipeline(connection, commands));
    for (auto key = keys.begin(); const client::Reply& payload : payloads) {
      if (!payload.is_null()) {
        SLOTKV_ASSIGN_OR_RETURN(KeySummary summary,
                                summarize_dump(*key->name, key->deadline, payload.text));
        visitor(*key->name, std::move(summary));
      }
      ++key;
    }
    keys = keys.subspan(commands.size());
  }
  return {};
}

// Returns the largest MEMORY USAGE of a key that DUMP may read. The margins are for the server's
// copies of the payload, and for other clients.
Result<int64_t> fetch_max_dump_bytes(client::Connection& connection) {
  constexpr const char* kOutputLimitSetting = "client-output-buffer-limit";
  const std::array<client::Command, 2> commands{
      {{"INFO", "memory"}, {"CONFIG", "GET", kOutputLimitSetting}}};
  SLOTKV_ASSIGN_OR_RETURN(const auto replies, run_checked_pipeline(connection, commands));
  const auto get_number = [&](const char* name) {
    return parse_int64(client::find_info_field(replies[0].text, name).value_or("")).value_or(0);
  };
  int64_t max_bytes = INT64_MAX;
  if (const int64_t max_memory = get_number("maxmemory"); max_memory > 0) {
    max_bytes = (max_memory - get_number("used_memory")) / 4;
  }
  std::string client_class;  // The first is `normal`.
  int64_t hard_limit = 0;
  int64_t soft_limit = 0;
  std::istringstream(replies[1].get_field(kOutputLimitSetting).text) >> client_class >>
      hard_limit >> soft_limit;
  for (const int64_t limit : {hard_limit, soft_limit}) {
    max_bytes = limit > 0 ? std::min(max_bytes, limit / 2) : max_bytes;
  }
  return std::max(max_bytes, kMaxBatchBytes);
}

}  // namespace

Status fetch_deadline_summaries(client::Connection& connection, std::vector<std::string> keys,
                                bool reads_fields, const SummaryVisitor& visitor) {
  const ProbeFactory make_probe = [](const std::string& key) {
    return client::Command{"TYPE", key};
  };
  const auto summarize_batch = [&](std::span<const TargetKey> batch) -> Status {
    std::vector<HashScan> scans;
    for (const TargetKey& key : batch) {
      SLOTKV_RETURN_IF_ERROR(check_reply(connection, "TYPE", key.probe_reply));
      if (key.probe_reply.text == "hash") {
        scans.push_back({.key = &key});
      } else {
        visitor(*key.name, {{.second = compute_census_second(key.deadline)}});
      }
    }
    return scan_field_deadlines(connection, std::move(scans), visitor);
  };
  return visit_key_batches(connection, std::move(keys), reads_fields ? make_probe : nullptr,
                           summarize_batch);
}

Result<std::vector<std::string>> fetch_value_summaries(client::Connection& connection,
                                                       std::vector<std::string> keys,
                                                       const SummaryVisitor& visitor) {
  SLOTKV_ASSIGN_OR_RETURN(const int64_t max_dump_bytes, fetch_max_dump_bytes(connection));
  const ProbeFactory make_probe = [](const std::string& key) {
    return client::Command{"MEMORY", "USAGE", key, "SAMPLES", "0"};
  };
  std::vector<std::string> oversized_keys;
  const auto summarize_batch = [&](std::span<const TargetKey> batch) {
    std::vector<TargetKey> readable_keys;
    for (const TargetKey& key : batch) {
      if (!key.probe_reply.is_error() && key.probe_reply.integer > max_dump_bytes) {
        oversized_keys.push_back(*key.name);
      } else {
        readable_keys.push_back(key);
      }
    }
    return dump_keys(connection, readable_keys, visitor);
  };
  SLOTKV_RETURN_IF_ERROR(
      visit_key_batches(connection, std::move(keys), make_probe, summarize_batch));
  return oversized_keys;
}

}  // namespace slotkv::cli
