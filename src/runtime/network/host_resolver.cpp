#include "runtime/network/host_resolver.h"

#include <thread>

#include "util/thread_start.h"

namespace slotkv {
namespace {

constexpr size_t kMaxLookupCount = 32;
// The result of a lookup that has not been polled for this long is stale.
constexpr Duration kResultLifetime = 1s;

}  // namespace

std::optional<Result<SocketAddress>> HostResolver::poll_address(const Endpoint& endpoint,
                                                                MonotonicTime now) {
  if (Result<SocketAddress> address = resolve_numeric_endpoint(endpoint)) {
    return address;
  }
  std::erase_if(lookups_, [&](const auto& entry) {
    return now - entry.second.poll_time > kResultLifetime && entry.second.is_finished();
  });

  if (const auto entry = lookups_.find(endpoint); entry != lookups_.end()) {
    entry->second.poll_time = now;
    if (entry->second.is_finished()) {
      return lookups_.extract(entry).mapped().result.get();
    }
  } else if (lookups_.size() < kMaxLookupCount) {
    std::packaged_task<Result<SocketAddress>(const Endpoint&)> task(resolve_endpoint);
    Lookup lookup = {task.get_future(), now};
    SLOTKV_ASSIGN_OR_RETURN(std::thread thread, try_start_thread([&] {
                              return std::thread(std::move(task), endpoint);
                            }));
    thread.detach();  // getaddrinfo cannot be cancelled.
    lookups_.emplace(endpoint, std::move(lookup));
  }
  return std::nullopt;
}

}  // namespace slotkv
