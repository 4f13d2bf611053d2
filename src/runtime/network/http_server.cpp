#include "runtime/network/http_server.h"

#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>

#include "runtime/socket/socket_stream.h"
#include "util/byte_size.h"

namespace slotkv {
namespace {

namespace http = boost::beast::http;

constexpr size_t kMaxRequestBytes = 8 * kKiB;
constexpr Duration kConnectionTimeout = 10s;

}  // namespace

class HttpServer::Connection {
 public:
  Connection(Poller& poller, PollToken token, FileDescriptor socket, MonotonicTime now)
      : poller_(poller), token_(token), stream_(std::move(socket), {}), accept_time_(now) {
    parser_.header_limit(kMaxRequestBytes);
  }

  MonotonicTime get_deadline() const { return accept_time_ + kConnectionTimeout; }
  bool is_finished(MonotonicTime now) const {
    return state_ == State::kClosed || now >= get_deadline();
  }

  void handle_event(const PollEvent& event, MonotonicTime now) {
    if (event.is_broken()) {
      state_ = State::kClosed;
    } else if (state_ == State::kSending) {
      send_output();
    } else {
      receive_input(now);
    }
  }

  void answer_request(MonotonicTime now, const RequestHandler& handle_request) {
    if (state_ != State::kWaiting) {
      return;
    }
    const std::string_view target = parser_.get().target();
    if (const auto response =
            handle_request(target.substr(0, target.find('?')), now - request_time_)) {
      start_response(*response);
    }
  }

 private:
  // kDraining discards input, because closing with unread input would reset the connection.
  enum class State : uint8_t { kReceiving, kWaiting, kSending, kDraining, kClosed };

  void change_state(State state, uint32_t interest) {
    state_ = state;
    poller_.change_interest(stream_.get_socket(), token_, interest);
  }

  void receive_input(MonotonicTime now) {
    const Result<StreamState> stream_state = stream_.receive_bytes(input_, kMaxRequestBytes);
    if (!stream_state || *stream_state == StreamState::kEndOfInput) {
      state_ = State::kClosed;
    } else if (state_ != State::kReceiving) {
      input_.clear();
    } else if (!input_.empty()) {
      request_time_ = now;
      parse_request();
    }
  }

  void parse_request() {
    boost::beast::error_code error;
    input_.consume_front(parser_.put(boost::asio::buffer(input_.get_view()), error));
    if (error == http::error::need_more) {
      return;
    }
    if (error) {
      start_response({400, error.message() + "\n"});
    } else if (parser_.get().method() != http::verb::get && !is_head_request()) {
      start_response({405, "only GET and HEAD are supported\n"});
    } else {
      change_state(State::kWaiting, 0);
    }
  }

  bool is_head_request() const { return parser_.get().method() == http::verb::head; }

  void start_response(const HttpResponse& response) {
    const std::string_view reason =
        http::obsolete_reason(http::int_to_status(response.status_code));
    output_.append(
        format_text("HTTP/1.1 {} {}\r\nContent-Type: {}\r\nContent-Length: {}\r\n"
                    "Allow: GET, HEAD\r\nConnection: close\r\n\r\n",
                    response.status_code, reason, response.content_type, response.body.size()));
    if (!is_head_request()) {
      output_.append(response.body);
    }
    change_state(State::kSending, EPOLLOUT);
  }

  void send_output() {
    const Result<size_t> sent_bytes = stream_.send_bytes(output_.get_view());
    if (!sent_bytes) {
      state_ = State::kClosed;
      return;
    }
    output_.consume_front(*sent_bytes);
    if (output_.empty()) {
      stream_.shut_down_output();
      change_state(State::kDraining, EPOLLIN);
    }
  }

  Poller& poller_;
  PollToken token_;
  SocketStream stream_;
  MonotonicTime accept_time_;
  MonotonicTime request_time_;
  State state_ = State::kReceiving;
  http::request_parser<http::empty_body> parser_;
  ByteBuffer input_;
  ByteBuffer output_;
};

HttpServer::HttpServer(Poller& poller, FileDescriptor socket)
    : poller_(poller), listener_(poller, EventSource::kHttpListener, std::move(socket)) {}

HttpServer::~HttpServer() = default;

void HttpServer::handle_events(std::span<const PollEvent> events, MonotonicTime now,
                               const RequestHandler& handle_request) {
  listener_.run_timers(now);
  for (const PollEvent& event : events) {
    if (event.token.source == EventSource::kHttpListener) {
      listener_.accept_connections(
          now, [&](AcceptedSocket accepted) { add_connection(std::move(accepted.socket), now); });
    } else if (event.token.source == EventSource::kHttp && connections_.contains(event.token.id)) {
      connections_.at(event.token.id)->handle_event(event, now);
    }
  }
  std::erase_if(connections_, [&](const auto& entry) { return entry.second->is_finished(now); });
  for (const auto& [id, connection] : connections_) {
    connection->answer_request(now, handle_request);
  }
}

MonotonicTime HttpServer::get_next_wakeup() const {
  return std::min(listener_.get_next_wakeup(), connections_.empty()
                                                   ? MonotonicTime::max()
                                                   : connections_.begin()->second->get_deadline());
}

void HttpServer::add_connection(FileDescriptor socket, MonotonicTime now) {
  if (connections_.size() == kMaxConnectionCount) {
    connections_.erase(connections_.begin());
  }
  const PollToken token{EventSource::kHttp, ++last_id_};
  if (poller_.add_descriptor(socket, token, EPOLLIN)) {
    connections_.emplace(token.id,
                         std::make_unique<Connection>(poller_, token, std::move(socket), now));
  }
}

}  // namespace slotkv
