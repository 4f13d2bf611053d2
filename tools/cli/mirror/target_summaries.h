#pragma once

// Reads the key summaries of one Redis primary. Its unsent replies count against its `maxmemory`,
// so each pipeline is small enough to evict no key.

#include <functional>

#include "cli/mirror/key_census.h"
#include "client/connection.h"

namespace slotkv::cli {

using SummaryVisitor = std::function<void(const std::string& key, KeySummary summary)>;

// Both visit each of `keys` once, except those that have expired since the scan.

// Reads no value, so the digests are zero. Without `reads_fields`, a summary has one item.
Status fetch_deadline_summaries(client::Connection& connection, std::vector<std::string> keys,
                                bool reads_fields, const SummaryVisitor& visitor);
// Reads a large value in a request of its own. Omits and returns the keys whose replies could
// exceed the server's free memory or its client-output-buffer-limit.
Result<std::vector<std::string>> fetch_value_summaries(client::Connection& connection,
                                                       std::vector<std::string> keys,
                                                       const SummaryVisitor& visitor);

}  // namespace slotkv::cli
