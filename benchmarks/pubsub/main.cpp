// Measures the delay from the scheduled time of a message, or the deadline of a hold, until each
// subscriber has received it. benchmarks/measure_pubsub.py runs it against slotkv and Valkey.

#include <poll.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <thread>

#include "bench/report/latency_histogram.h"
#include "client/connection.h"
#include "util/command_line.h"

namespace slotkv {
namespace {

constexpr size_t kTimeDigitCount = 16;  // Each payload ends with its time in Unix microseconds.
constexpr uint64_t kBatchSize = 64;
constexpr uint64_t kMaxUndeliveredCount = 8 * kBatchSize;  // Without a rate.

struct Options {
  uint16_t publisher_port = 0;
  uint16_t subscriber_port = 0;
  std::string mode = "publish";
  std::string channel =
      format_text("news:{}", ::getpid());  // An earlier run's messages may be queued.
  uint64_t subscriber_count = 1;
  uint64_t count = 100'000;
  uint64_t rate = 0;
  int64_t lifetime_ms = 1000;
};

int64_t read_unix_us() { return std::chrono::system_clock::now().time_since_epoch() / 1us; }

void exit_if_failed(const auto& result) {
  if (!result) {
    fmt::print(stderr, "slotkv-pubsub-bench: {}\n", result.get_error().message);
    std::_Exit(1);
  }
}

template <typename Value>
Value get_or_exit(Result<Value> result) {
  exit_if_failed(result);
  return *std::move(result);
}

client::Connection open_connection(uint16_t port) {
  return get_or_exit(client::Connection::open({"127.0.0.1", port}));
}

client::Command make_command(const Options& options, uint64_t index, int64_t time_us) {
  if (options.mode == "expire") {
    const int64_t deadline_ms = time_us / 1000 + options.lifetime_ms;
    return {"SET", format_text("probe:{:08}:{}", index, deadline_ms * 1000), "cart", "PXAT",
            std::to_string(deadline_ms)};
  }
  const std::string payload = format_text("{:64}", time_us);
  if (options.mode == "script") {
    return {"EVAL", "redis.call('INCR', KEYS[1]) return redis.call('PUBLISH', KEYS[1], ARGV[1])",
            "1", options.channel, payload};
  }
  return {options.mode, options.channel, payload};
}

void send_commands(const Options& options, const std::atomic<uint64_t>& delivered_count) {
  client::Connection connection = open_connection(options.publisher_port);
  const int64_t start_us = read_unix_us();
  const bool sets_holds = options.mode == "expire";
  const uint64_t batch_size = sets_holds ? 64 * kBatchSize : kBatchSize;
  const auto get_time_us = [&](uint64_t index) {
    return options.rate != 0 ? start_us + static_cast<int64_t>(index * 1'000'000 / options.rate)
           : sets_holds      ? start_us
                             : read_unix_us();
  };
  for (uint64_t index = 0; index < options.count;) {
    while (get_time_us(index) > read_unix_us() + (options.rate == 0 ? 1000 : 0) ||
           (options.rate == 0 && !sets_holds && index > delivered_count + kMaxUndeliveredCount)) {
      std::this_thread::yield();
    }
    const uint64_t first_index = index;
    do {
      connection.queue_command(make_command(options, index, get_time_us(index)));
      ++index;
    } while (index < std::min(options.count, first_index + batch_size) &&
             (options.rate == 0 || get_time_us(index) <= read_unix_us()));
    for (uint64_t count = index - first_index; count > 0; --count) {
      get_or_exit(connection.read_checked_reply());
    }
  }
}

// Returns the number of messages that it has consumed. Those of other clients are ignored.
uint64_t record_messages(ByteBuffer& input, bench::LatencyHistogram& delays) {
  const int64_t now_us = read_unix_us();
  uint64_t message_count = 0;
  // A message ends with the only line that ends with a time.
  for (size_t end = input.get_view().find('\n'); end != std::string_view::npos;
       end = input.get_view().find('\n')) {
    if (end > kTimeDigitCount &&
        (input.get_view().starts_with(' ') || input.get_view().starts_with("probe:"))) {
      const int64_t time_us =
          *parse_int64(input.get_view().substr(end - 1 - kTimeDigitCount, kTimeDigitCount));
      delays.record_latency(Duration(std::max<int64_t>(now_us - time_us, 0)));
      ++message_count;
    }
    input.consume_front(end + 1);
  }
  return message_count;
}

void run_benchmark(const Options& options) {
  constexpr int kSilenceTimeoutMs = 10'000;
  std::vector<client::Connection> subscribers;
  std::vector<pollfd> descriptors;
  while (subscribers.size() < options.subscriber_count) {
    client::Connection& subscriber =
        subscribers.emplace_back(open_connection(options.subscriber_port));
    get_or_exit(subscriber.run_checked_command(
        {options.mode == "spublish" ? "SSUBSCRIBE" : "SUBSCRIBE",
         options.mode == "expire" ? "__keyevent@0__:expired" : options.channel}));
    descriptors.push_back({subscriber.get_descriptor(), POLLIN, 0});
  }
  std::atomic<uint64_t> delivered_count = 0;
  const std::jthread publisher([&] { send_commands(options, delivered_count); });
  bench::LatencyHistogram delays;
  const int64_t start_us = read_unix_us();
  const int64_t end_us = start_us + 1000 * (options.lifetime_ms + 3 * int64_t{kSilenceTimeoutMs});
  for (uint64_t received_count = 0;
       delivered_count < options.count && read_unix_us() < end_us &&
       ::poll(descriptors.data(), descriptors.size(),
              kSilenceTimeoutMs + static_cast<int>(options.lifetime_ms)) > 0;) {
    for (size_t index = 0; index < subscribers.size(); ++index) {
      if (descriptors[index].revents != 0) {
        exit_if_failed(subscribers[index].exchange_bytes(1s));
        received_count += record_messages(subscribers[index].get_input(), delays);
      }
    }
    delivered_count = received_count / options.subscriber_count;
  }
  const auto to_ms = [](Duration delay) { return delay / 1.0ms; };
  fmt::print(
      "{:9.0f} messages/s  p50 {:9.3f} ms  p99 {:9.3f} ms  max {:9.3f} ms  missing {}\n",
      1e6 * static_cast<double>(delivered_count) / static_cast<double>(read_unix_us() - start_us),
      to_ms(delays.compute_percentile(50)), to_ms(delays.compute_percentile(99)),
      to_ms(delays.get_maximum()), options.count - delivered_count);
}

}  // namespace
}  // namespace slotkv

int main(int argc, char** argv) {
  slotkv::Options options;
  CLI::App app("Measures the delay of messages and of expired events on loopback");
  app.add_option("--publisher-port", options.publisher_port)
      ->transform(slotkv::normalize_decimal)
      ->required();
  app.add_option("--subscriber-port", options.subscriber_port)
      ->transform(slotkv::normalize_decimal)
      ->required();
  app.add_option("--mode", options.mode)
      ->check(CLI::IsMember({"publish", "spublish", "script", "expire"}));
  app.add_option("--subscribers", options.subscriber_count)
      ->transform(slotkv::normalize_decimal)
      ->check(CLI::PositiveNumber);
  app.add_option("--count", options.count, "Messages or holds")
      ->transform(slotkv::normalize_decimal);
  app.add_option("--rate", options.rate,
                 "Per second. With 0, messages are sent as fast as they arrive, and holds share "
                 "one deadline")
      ->transform(slotkv::normalize_decimal);
  app.add_option("--lifetime-ms", options.lifetime_ms, "Of a hold")
      ->transform(slotkv::normalize_decimal);
  CLI11_PARSE(app, argc, argv);
  slotkv::run_benchmark(options);
}
