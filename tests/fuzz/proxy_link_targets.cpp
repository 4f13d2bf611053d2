// The inputs are the bytes of a proxy link: toward the node and toward the proxy, as frames or as
// chunks.

#include "fuzz/fuzz_target.h"
#include "protocol/link_chunk.h"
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
  return std::string(frames.get_view());
}

// Sends `inputs` in turn on a link to a new shard's primary, and returns the output for each.
std::vector<std::string> exchange_with_node(std::initializer_list<std::string_view> inputs,
                                            int64_t version = kLinkVersion) {
  simulation::Cluster cluster({});
  simulation::Machine& primary = *cluster.find_owner(Slot{});
  const auto socket = simulation::Socket::connect_to(cluster.get_world(), primary);
  std::vector<std::string> outputs(1);
  socket->set_byte_handler([&](std::string_view bytes) { outputs.back() += bytes; });
  socket->send_bytes(format_text("CLIENT LINK {}\r\n", version), /*reply_count=*/0, {});
  cluster.get_world().run_for(10ms);
  SLOTKV_CHECK(outputs.back().starts_with("+OK\r\n"));
  outputs.clear();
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
  frames.append(encode_request_frames());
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
template <typename Header>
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
  if constexpr (std::is_same_v<Header, FrameHeader>) {
    proxy.get_link_receiver().handle_link_input(DiscardingIo::kSeedLinkId,
                                                format_text("-{}\r\n", kLinkVersionError));
  }
  proxy.get_link_receiver().handle_link_input(DiscardingIo::kSeedLinkId, "+OK\r\n");
  while (!input.empty() && io.is_seed_link_open()) {
    std::string_view remainder = input;
    const size_t frame_bytes =
        input.size() - (take_frame<Header>(remainder) ? remainder.size() : 0);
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
  return {encode_frame({.kind = FrameKind::kPing, .value = INT64_MAX}, {}) + input,
          input + encode_frame({.kind = FrameKind::kSchedule}, {})};
}

std::string encode_chunk(ChunkKind kind, uint32_t link_number, std::string_view payload = {}) {
  ByteBuffer chunk;
  append_frame(chunk, ChunkHeader{.kind = kind, .link_number = link_number}, payload);
  return std::string(chunk.get_view());
}

// The node answers the first two chunks, which can hold a handshake, before the others arrive.
void run_request_chunk_input(std::string_view input) {
  std::string_view remainder = input;
  take_frame<ChunkHeader>(remainder);
  take_frame<ChunkHeader>(remainder);
  exchange_with_node({input.substr(0, input.size() - remainder.size()), remainder},
                     kMultiplexedLinkVersion);
}

std::vector<std::string> make_request_chunk_corpus() {
  const std::string node_number = encode_value(uint64_t{1});
  return {encode_chunk(ChunkKind::kOpen, 1, node_number) +
          encode_chunk(ChunkKind::kData, 1, "CLIENT LINK 2\r\n") +
          encode_chunk(ChunkKind::kData, 1, encode_request_frames()) +
          encode_chunk(ChunkKind::kOpen, 2, node_number) +
          encode_chunk(ChunkKind::kData, 2, "GET a\r\nCLIENT LINK 3\r\n") +
          encode_chunk(ChunkKind::kOpen, 3, encode_value(uint64_t{2})) +
          encode_chunk(ChunkKind::kClose, 1)};
}

std::vector<std::string> make_reply_chunk_corpus() {
  std::string input =
      encode_chunk(ChunkKind::kGreeting, 0, encode_value(MultiplexerGreeting{1, 1})) +
      encode_chunk(ChunkKind::kData, 1, "+OK\r\n");
  const ScheduleAnnouncement schedule{1000, 500};
  input += encode_chunk(ChunkKind::kSchedule, 0,
                        {reinterpret_cast<const char*>(&schedule), sizeof(schedule)});
  const std::string frames = make_reply_corpus().back();
  constexpr size_t kPayloadBytes = 100;
  for (size_t offset = 0; offset < frames.size(); offset += kPayloadBytes) {
    input += encode_chunk(ChunkKind::kData, 1, frames.substr(offset, kPayloadBytes));
  }
  return {input + encode_chunk(ChunkKind::kClose, 1)};
}

}  // namespace

FuzzTarget get_link_request_target() {
  return {"link_request", run_request_input, make_request_corpus, 300};
}
FuzzTarget get_link_reply_target() {
  return {"link_reply", run_reply_input<FrameHeader>, make_reply_corpus};
}
FuzzTarget get_link_request_chunk_target() {
  return {"link_request_chunk", run_request_chunk_input, make_request_chunk_corpus, 300};
}
FuzzTarget get_link_reply_chunk_target() {
  return {"link_reply_chunk", run_reply_input<ChunkHeader>, make_reply_chunk_corpus};
}

}  // namespace slotkv::fuzz
