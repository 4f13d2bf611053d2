// The inputs are the bytes of a proxy link: toward the node, toward the proxy, and as segments.

#include "fuzz/fuzz_target.h"
#include "protocol/link_channel.h"
#include "proxy/proxy.h"
#include "simulation/cluster.h"
#include "util/serialization.h"

namespace slotkv::fuzz {
namespace {

constexpr uint64_t kToken = 1;
constexpr std::string_view kRequests =
    "SET a 1\r\nHSET b c d\r\nWATCH a\r\nMULTI\r\nHGETALL b\r\nGET e\r\nEXEC\r\nINCR b\r\nGET "
    "a\r\n";

std::string encode_request_frames() {
  ByteBuffer frames;
  append_frame(frames, {.kind = FrameKind::kToken, .value = kToken});
  append_frame(frames, {.kind = FrameKind::kUser}, encode_value(LinkUser{"default", "", "admin"}));
  append_frame(frames, {.kind = FrameKind::kSubscribe, .value = 1});
  append_frame(frames, {.is_resp3 = true}, kRequests);
  append_frame(frames, {.kind = FrameKind::kPing});
  append_frame(frames, {.kind = FrameKind::kCredit, .value = 10});
  append_frame(frames, {.kind = FrameKind::kResendRequest});
  return std::string(frames.get_view());
}

// Sends `inputs` in turn on a link to a new shard's primary, and returns the output for each.
std::vector<std::string> exchange_with_node(std::initializer_list<std::string_view> inputs) {
  simulation::Cluster cluster({});
  simulation::Machine& primary = *cluster.find_owner(Slot{});
  const auto socket = simulation::Socket::connect_to(cluster.get_world(), primary);
  socket->send_commands({{"CLIENT", "LINK", std::to_string(kLinkVersion)}},
                        [](const auto& replies) { SLOTKV_CHECK(replies.at(0).text == "OK"); });
  cluster.get_world().run_for(10ms);
  std::vector<std::string> outputs;
  socket->set_byte_handler([&](std::string_view bytes) { outputs.back() += bytes; });
  for (const std::string_view input : inputs) {
    outputs.emplace_back();
    socket->send_bytes(input, /*reply_count=*/0, {});
    cluster.get_world().run_for(50ms);
  }
  socket->close_socket();
  SLOTKV_CHECK(cluster.connect_to(primary).run_command({"PING"}) == "PONG");
  return outputs;
}

void run_request_input(std::string_view input) { exchange_with_node({input}); }

std::vector<std::string> make_request_corpus() {
  ByteBuffer frames;
  append_frame(frames, {.kind = FrameKind::kSegmentCopy}, encode_request_frames());
  append_frame(frames, {.kind = FrameKind::kIdentity}, encode_value(LinkIdentity{1, 1}));
  append_frame(frames, {.kind = FrameKind::kView}, encode_value(ProxyView{1, {{kAllSlots, 1}}}));
  append_frame(frames, {.circuit_index = 1, .allows_replica_reads = true, .value = 99},
               "GET a\r\n");
  append_frame(frames, {.kind = FrameKind::kClose, .circuit_index = 1});
  append_frame(frames, {.circuit_index = 1}, "QUIT\r\n");
  return {encode_request_frames(), std::string(frames.get_view())};
}

// Accepts and discards a proxy's output.
class DiscardingIo final : public ClientIo, public LinkIo, public ProcessMonitor {
 public:
  static constexpr LinkId kSeedLinkId{1};

  bool is_seed_link_open() const { return is_seed_link_open_; }

 private:
  size_t send_to_client(ClientId /*id*/, std::string_view bytes) override { return bytes.size(); }
  size_t send_parts_to_client(ClientId /*id*/,
                              std::span<const std::string_view> /*parts*/) override {
    return 0;
  }
  void set_client_reading(ClientId /*id*/, bool /*is_enabled*/) override {}
  void close_client(ClientId /*id*/) override {}
  uint64_t generate_token() override { return kToken; }
  Duration read_min_round_trip(LinkId /*id*/) override { return {}; }
  LinkId open_link(const Endpoint& /*endpoint*/) override { return {++link_count_}; }
  size_t send_on_link(LinkId /*id*/, std::string_view bytes) override { return bytes.size(); }
  void close_link(LinkId id) override { is_seed_link_open_ &= id != kSeedLinkId; }
  ProcessUsage read_process_usage() override { return {}; }
  MonotonicTime read_time() override { return {}; }

  uint64_t link_count_ = 0;
  bool is_seed_link_open_ = true;
};

// A client's requests wait for the input's map, and the frames after it answer them.
void run_reply_input(std::string_view input) {
  static const Endpoint seed =
      simulation::Cluster({}).find_owner(Slot{})->get_address().get_client_endpoint();
  DiscardingIo io;
  MonotonicTime now(1s);
  Proxy proxy({.seeds = {seed}}, {io, io, io}, now, /*random_seed=*/1);
  const auto run_iteration = [&] {
    proxy.set_time(now += 5ms);
    proxy.run_iteration();
  };
  proxy.handle_client_connected(ClientId{1}, "app:0");
  proxy.handle_client_input(ClientId{1}, kRequests);
  proxy.handle_client_input(ClientId{1}, "SCAN 0\r\nDBSIZE\r\nKEYS *\r\n");
  run_iteration();
  proxy.get_link_receiver().handle_link_input(DiscardingIo::kSeedLinkId, "+OK\r\n");
  while (!input.empty() && io.is_seed_link_open()) {
    std::string_view remainder = input;
    const size_t frame_bytes = input.size() - (take_frame(remainder) ? remainder.size() : 0);
    proxy.get_link_receiver().handle_link_input(DiscardingIo::kSeedLinkId,
                                                input.substr(0, frame_bytes));
    input.remove_prefix(frame_bytes);
    run_iteration();
    run_iteration();
  }
}

std::vector<std::string> make_reply_corpus() {
  const auto encode_frame = [](FrameHeader header, std::string_view payload) {
    ByteBuffer frame;
    append_frame(frame, header, payload);
    return std::string(frame.get_view());
  };
  std::string input;
  for (const std::string& output : exchange_with_node(
           {encode_frame({.kind = FrameKind::kSubscribe, .value = 1}, {}), encode_request_frames(),
            encode_frame({}, "SCAN 0\r\n"),
            encode_frame({}, "MULTI\r\nCLUSTER MYSLOTS\r\nDBSIZE\r\nEXEC\r\n"),
            encode_frame({}, "MULTI\r\nCLUSTER MYSLOTS\r\nKEYS *\r\nEXEC\r\nQUIT\r\n")})) {
    input += output;
  }
  const LinkSchedule schedule{1000, 500, 1, 2};
  return {encode_frame({.kind = FrameKind::kPing, .value = INT64_MAX}, {}) + input,
          input + encode_frame({.kind = FrameKind::kSchedule},
                               {reinterpret_cast<const char*>(&schedule), sizeof(schedule)})};
}

void run_segment_input(std::string_view input) {
  LinkChannel channel;
  while (const std::optional<Segment> segment = take_segment(input)) {
    const auto echo_frame = [&](const Frame& frame) {
      channel.add_frame(frame.header, frame.payload);
      return true;
    };
    if (!channel.receive_segment(*segment, echo_frame)) {
      return;
    }
    // A duplicate delivers no frame.
    SLOTKV_CHECK(channel.receive_segment(*segment, [](const Frame& /*frame*/) { return false; }));
    if (channel.can_send_segment()) {
      channel.create_segment(kToken, /*node_port=*/1);
    }
  }
  LinkChannel().receive_from_socket(channel.prepare_socket_output().get_view(),
                                    [](const Frame& /*frame*/) { return true; });
}

std::vector<std::string> make_segment_corpus() {
  LinkChannel channel;
  std::string input;
  for (uint16_t index = 0; index < 3; ++index) {
    channel.add_frame({.circuit_index = index}, "GET a\r\n");
    input += channel.create_segment(kToken, /*node_port=*/1);
  }
  return {input};
}

}  // namespace

FuzzTarget get_link_request_target() {
  return {"link_request", run_request_input, make_request_corpus, 300};
}
FuzzTarget get_link_reply_target() { return {"link_reply", run_reply_input, make_reply_corpus}; }
FuzzTarget get_link_segment_target() {
  return {"link_segment", run_segment_input, make_segment_corpus};
}

}  // namespace slotkv::fuzz
