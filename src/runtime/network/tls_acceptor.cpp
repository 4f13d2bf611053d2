#include "runtime/network/tls_acceptor.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <map>
#include <set>
#include <thread>

#include "runtime/cpu_control.h"
#include "util/byte_size.h"
#include "util/thread_start.h"

namespace slotkv {
namespace {

constexpr size_t kMaxWorkerCount = 8;
constexpr size_t kHandshakesPerWorker = 16;  // More start another worker.
constexpr size_t kMaxReadBytes = 16 * kKiB;

size_t count_fitting_handshakes(std::optional<uint64_t> memory_limit, size_t worker_count) {
  constexpr uint64_t kBytesPerHandshake = 40 * kKiB;
  return memory_limit ? std::max<size_t>(*memory_limit / 20 / kBytesPerHandshake / worker_count,
                                         kHandshakesPerWorker)
                      : TlsAcceptor::kMaxHandshakeCount;
}

Result<FileDescriptor> open_event(Poller& poller, PollToken token) {
  FileDescriptor event(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC));
  if (!event) {
    return make_system_error("eventfd");
  }
  SLOTKV_RETURN_IF_ERROR(poller.add_descriptor(event, token, EPOLLIN | EPOLLET));
  return event;
}

bool has_hung_up(const FileDescriptor& socket) {
  pollfd interest{.fd = socket.get(), .events = POLLRDHUP};
  return ::poll(&interest, 1, 0) > 0;
}

}  // namespace

class TlsAcceptor::Worker {
 public:
  Worker(TlsAcceptor& acceptor, Poller poller, FileDescriptor event)
      : acceptor_(acceptor),
        poller_(std::move(poller)),
        event_(std::move(event)),
        thread_([this](const std::stop_token& stop_token) { run_until_stopped(stop_token); }) {}

  void add_socket(uint64_t listener_id, AcceptedSocket accepted) {
    const std::lock_guard lock(mutex_);
    new_handshakes_.push_back({.deadline = read_monotonic_clock() + kHandshakeTimeout,
                               .socket = std::move(accepted.socket),
                               .connection = {listener_id, accepted.remote_address}});
    ::eventfd_write(event_.get(), 1);
  }

 private:
  // A socket that waits for its first step must not be reported again.
  static constexpr uint32_t kInterest = EPOLLIN | EPOLLONESHOT;

  struct Handshake {
    MonotonicTime deadline;
    MonotonicTime begin_time;
    FileDescriptor socket;  // Until its first input moves it to `connection.stream`.
    IncomingConnection connection;
  };

  void run_until_stopped(const std::stop_token& stop_token) {
    const std::stop_callback interrupt(stop_token, [this] { ::eventfd_write(event_.get(), 1); });
    while (!stop_token.stop_requested()) {
      for (const PollEvent& event : poller_.wait_for_events(compute_timeout())) {
        if (event.token.source == EventSource::kWakeup) {
          adopt_new_handshakes();
        } else if (handshakes_.at(event.token.id).socket) {
          unstarted_ids_.insert(event.token.id);
        } else {
          advance_handshake(event.token.id);
        }
      }
      if (!unstarted_ids_.empty() && get_next_begin_time() <= read_monotonic_clock()) {
        begin_handshake(unstarted_ids_.extract(std::prev(unstarted_ids_.end())).value());
      }
      while (!handshakes_.empty() &&
             handshakes_.begin()->second.deadline <= read_monotonic_clock()) {
        close_handshake(handshakes_.begin()->first);
      }
    }
  }

  Duration compute_timeout() const {
    if (handshakes_.empty()) {
      return Duration::max();
    }
    const MonotonicTime deadline = handshakes_.begin()->second.deadline;
    const MonotonicTime now = read_monotonic_clock();
    const MonotonicTime wakeup =
        unstarted_ids_.empty() ? deadline : std::min(deadline, get_next_begin_time());
    return std::max(wakeup, now) - now;
  }

  bool is_full() const { return begun_ids_.size() >= acceptor_.max_begun_count_; }

  MonotonicTime get_next_begin_time() const {
    return is_full() ? begun_ids_.begin()->first + kEvictionDelay : MonotonicTime::min();
  }

  void adopt_new_handshakes() {
    std::unique_lock lock(mutex_);
    std::vector<Handshake> handshakes = std::exchange(new_handshakes_, {});
    lock.unlock();
    for (Handshake& handshake : handshakes) {
      const uint64_t id = ++last_id_;
      const FileDescriptor& socket =
          handshakes_.emplace(id, std::move(handshake)).first->second.socket;
      if (!poller_.add_descriptor(socket, {EventSource::kClient, id}, kInterest)) {
        close_handshake(id);
      }
    }
  }

  void begin_handshake(uint64_t id) {
    Handshake& handshake = handshakes_.at(id);
    if (has_hung_up(handshake.socket)) {
      return close_handshake(id);
    }
    if (is_full()) {
      close_handshake(begun_ids_.begin()->second);
    }
    handshake.begin_time = read_monotonic_clock();
    begun_ids_.emplace(handshake.begin_time, id);
    handshake.connection.stream = {std::exchange(handshake.socket, {}),
                                   acceptor_.tls_.create_server_session()};
    advance_handshake(id);
  }

  void advance_handshake(uint64_t id) {
    IncomingConnection& connection = handshakes_.at(id).connection;
    const Result<StreamState> state = connection.stream.receive_bytes(input_, kMaxReadBytes);
    connection.input.append(input_.get_view());
    input_.clear();
    connection.has_input_ended = state && *state == StreamState::kEndOfInput;
    if (state && !connection.stream.is_tls_handshake_pending()) {
      poller_.remove_descriptor(connection.stream.get_socket(), EventSource::kClient);
      acceptor_.publish_connection(std::move(connection));
      erase_handshake(id);
    } else if (!state || connection.has_input_ended) {
      close_handshake(id);
    } else {
      poller_.change_interest(connection.stream.get_socket(), {EventSource::kClient, id},
                              kInterest);
    }
  }

  void erase_handshake(uint64_t id) {
    unstarted_ids_.erase(id);
    begun_ids_.erase({handshakes_.at(id).begin_time, id});
    handshakes_.erase(id);
  }

  void close_handshake(uint64_t id) {
    erase_handshake(id);
    --acceptor_.handshake_count_;
  }

  TlsAcceptor& acceptor_;
  Poller poller_;
  FileDescriptor event_;
  std::mutex mutex_;
  std::vector<Handshake> new_handshakes_;
  uint64_t last_id_ = 0;
  std::map<uint64_t, Handshake> handshakes_;                // In the order of their deadlines.
  std::set<uint64_t> unstarted_ids_;                        // Their first input has arrived.
  std::set<std::pair<MonotonicTime, uint64_t>> begun_ids_;  // By begin_time.
  ByteBuffer input_;
  std::jthread thread_;
};

TlsAcceptor::TlsAcceptor(Poller& poller, PollToken token, TlsContext tls,
                         std::optional<uint64_t> memory_limit)
    : poller_(poller),
      token_(token),
      tls_(std::move(tls)),
      max_worker_count_(std::min(kMaxWorkerCount, count_permitted_cores())),
      max_begun_count_(count_fitting_handshakes(memory_limit, max_worker_count_)) {}

TlsAcceptor::~TlsAcceptor() = default;

Status TlsAcceptor::add_worker() {
  SLOTKV_ASSIGN_OR_RETURN(Poller poller, Poller::create());
  SLOTKV_ASSIGN_OR_RETURN(FileDescriptor event, open_event(poller, {EventSource::kWakeup}));
  SLOTKV_ASSIGN_OR_RETURN(std::unique_ptr<Worker> worker, try_start_thread([&] {
                            return std::make_unique<Worker>(*this, std::move(poller),
                                                            std::move(event));
                          }));
  workers_.push_back(std::move(worker));
  return {};
}

Status TlsAcceptor::start_handshake(uint64_t listener_id, AcceptedSocket accepted) {
  if (count_handshakes() >= kMaxHandshakeCount) {
    return make_error("{} TLS handshakes are in progress", kMaxHandshakeCount);
  }
  if (!completion_event_) {
    SLOTKV_ASSIGN_OR_RETURN(completion_event_, open_event(poller_, token_));
  }
  if (count_handshakes() >= kHandshakesPerWorker * workers_.size() &&
      workers_.size() < max_worker_count_) {
    if (const Status status = add_worker(); !status && workers_.empty()) {
      return status;
    }
  }
  ++handshake_count_;
  workers_[++last_worker_index_ % workers_.size()]->add_socket(listener_id, std::move(accepted));
  return {};
}

std::vector<IncomingConnection> TlsAcceptor::take_connections() {
  const std::lock_guard lock(mutex_);
  handshake_count_ -= finished_connections_.size();
  return std::exchange(finished_connections_, {});
}

void TlsAcceptor::publish_connection(IncomingConnection connection) {
  const std::lock_guard lock(mutex_);
  finished_connections_.push_back(std::move(connection));
  ::eventfd_write(completion_event_.get(), 1);
}

}  // namespace slotkv
