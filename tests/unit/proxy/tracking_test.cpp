// Client tracking under faults, on nodes and through a proxy.

#include "simulation/recording_subscriber.h"
#include "unit/proxy/proxy_fixture.h"

namespace slotkv::simulation {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

class TrackingTest : public ProxyTest {
 protected:
  // Returns a client that has sent `requests`, and discards their replies.
  RecordingSubscriber start_reader(auto& server, std::string_view options,
                                   std::string_view requests) {
    RecordingSubscriber reader(world, server, "HELLO 3");
    reader.send_request(format_text("CLIENT TRACKING ON {}\r\n{}", options, requests));
    EXPECT_THAT(reader.take_texts(), testing::Not(Contains(StartsWith("-"))));
    return reader;
  }
  void isolate_member(Machine& member) {
    for (Machine* peer : cluster.list_running_peers(member)) {
      network.cut_link(member, *peer);
      network.cut_link(*peer, member);
    }
  }

  static std::string format_invalidation(std::string_view name) {
    return format_text("[invalidate, [{}]]", name);
  }

  const std::string full_invalidation = "[invalidate, nil]";
};

TEST_F(TrackingTest, CutOffMemberClearsTheCachesOfItsClients) {
  for (Machine* member : {&replica, &primary}) {
    RecordingSubscriber reader = start_reader(*member, "", "READONLY\r\nGET " + key);
    EXPECT_THAT(reader.take_texts(2s), IsEmpty());
    isolate_member(*member);
    EXPECT_THAT(reader.take_texts(1200ms), Contains(full_invalidation));
    network.restore_all_links();
    world.run_for(2s);
  }
}

TEST_F(TrackingTest, CutOffPrimaryClearsTheCacheOfABlockedClientWithAnUncommittedWrite) {
  RecordingSubscriber reader = start_reader(primary, "", "GET " + key);
  isolate_member(primary);
  reader.send_request(format_text("DEL {0}\r\nBLPOP {0} 0", key));
  EXPECT_THAT(reader.take_texts(1500ms), Contains(full_invalidation));
}

TEST_F(TrackingTest, ReplicaInvalidatesByTheDeadline) {
  const Duration deadline = world.get_elapsed() + 1s;
  client.run_command({"SET", key, "cart", "PX", "1000"});
  world.run_for(50ms);
  RecordingSubscriber reader = start_reader(replica, "", "READONLY\r\nGET " + key);
  EXPECT_THAT(reader.take_texts(600ms), IsEmpty());
  EXPECT_THAT(reader.take_texts(deadline - world.get_elapsed()),
              ElementsAre(format_invalidation(key)));
}

TEST_F(TrackingTest, ProxyClearsOnlyTheCachesThatDependOnASilentNode) {
  RecordingSubscriber reader = start_reader(proxy, "", "GET " + key);
  RecordingSubscriber other_reader = start_reader(proxy, "", "GET " + foreign_key);
  EXPECT_THAT(reader.take_texts(3s), IsEmpty());
  proxy.hold_link(primary);
  EXPECT_THAT(reader.take_texts(1600ms), ElementsAre(full_invalidation));
  EXPECT_THAT(other_reader.take_texts(), IsEmpty());
}

TEST_F(TrackingTest, CrossShardRequestsTrackAndInvalidateEveryKey) {
  for (const std::string& request :
       {format_text("MGET {} {}", key, foreign_key), format_text("LCS {} {}", key, foreign_key),
        format_text("MULTI\r\nINCR {}\r\nMGET {} {}\r\nEXEC", other_key, key, foreign_key)}) {
    RecordingSubscriber reader(world, proxy, "HELLO 3");
    reader.send_request("CLIENT TRACKING ON\r\n" + request);
    world.run_for(100ms);
    ASSERT_EQ(application.run_command({"MSET", key, "1", foreign_key, "1"}), "OK");
    const std::vector<std::string> texts = reader.take_texts(200ms);
    for (const std::string& name : {key, foreign_key}) {
      EXPECT_THAT(texts, Contains(testing::AllOf(StartsWith("[invalidate"), HasSubstr(name))))
          << request;
    }
  }
}

TEST_F(TrackingTest, SlowReplyDelaysAnInvalidationOnlyBriefly) {
  RecordingSubscriber reader = start_reader(proxy, "", "GET " + key);
  proxy.set_link_reading(foreign_primary, false);
  reader.send_request("EXISTS " + foreign_key);
  world.run_for(10ms);
  client.run_command({"SET", key, "sold"});
  EXPECT_THAT(reader.take_texts(350ms), ElementsAre(full_invalidation));
  proxy.set_link_reading(foreign_primary, true);
  EXPECT_THAT(reader.take_texts(), ElementsAre("0", format_invalidation(key)));
}

TEST_F(TrackingTest, BroadcastThroughAProxyFollowsAFailover) {
  RecordingSubscriber reader = start_reader(proxy, "BCAST", "PING");
  application.run_command({"SET", foreign_key, "1"});
  EXPECT_THAT(reader.take_texts(), ElementsAre(format_invalidation(foreign_key)));
  primary.kill_process();
  wait_for_new_primary();
  EXPECT_THAT(reader.take_texts(2s), Contains(full_invalidation));
  application.run_command({"SET", key, "1"});
  EXPECT_THAT(reader.take_texts(2s), ElementsAre(format_invalidation(key)));
}

class OwnWriteTest : public TrackingTest {
 protected:
  // Returns the texts that arrive together with the first one.
  std::vector<std::string> take_first_texts(RecordingSubscriber& reader) {
    EXPECT_TRUE(world.run_until([&] { return reader.count_texts() > 0; }, 2s, 1us));
    return reader.take_texts(0s);
  }
};

TEST_F(OwnWriteTest, InvalidationAccompaniesTheReply) {
  for (SocketServer* server : std::vector<SocketServer*>{&primary, &proxy}) {
    RecordingSubscriber reader = start_reader(*server, "", "GET " + key);
    reader.send_request(format_text("SET {} new", key));
    EXPECT_THAT(take_first_texts(reader), ElementsAre("OK", format_invalidation(key)));
    EXPECT_THAT(reader.take_texts(), IsEmpty());
  }
}

TEST_F(OwnWriteTest, InvalidationDoesNotAwaitALaterWriteOnANode) {
  RecordingSubscriber reader = start_reader(primary, "", "GET " + key);
  reader.send_request(format_text("SET {} new", key));
  while (reader.count_texts() == 0) {
    reader.send_request("INCR " + other_key);
    world.run_for(100us);
  }
  EXPECT_THAT(reader.take_texts(0s), Contains(format_invalidation(key)));
}

TEST_F(OwnWriteTest, InvalidationDoesNotAwaitALaterRequestForAnotherShard) {
  for (const std::string& write :
       {format_text("SET {} new", key),
        format_text("EVAL \"return redis.call('SET', ARGV[1], 1)\" 1 {} {}", other_key, key)}) {
    RecordingSubscriber reader = start_reader(proxy, "", "GET " + key);
    foreign_primary.pause_process(100ms);
    reader.send_request(format_text("{}\r\nINCR {}", write, foreign_key));
    EXPECT_THAT(take_first_texts(reader), ElementsAre("OK", format_invalidation(key)));
    world.run_for(200ms);
  }
}

TEST_F(OwnWriteTest, CrossShardWriteInvalidatesTheKeysOfBothShards) {
  for (const std::string_view options : {"", "BCAST"}) {
    RecordingSubscriber reader =
        start_reader(proxy, options, format_text("MGET {} {}", key, foreign_key));
    reader.send_request(format_text("MSET {} new {} new", key, foreign_key));
    const std::vector<std::string> texts = take_first_texts(reader);
    EXPECT_THAT(texts, Contains(HasSubstr(key)));
    EXPECT_THAT(texts, Contains(HasSubstr(foreign_key)));
    world.run_for(100ms);
  }
}

TEST_F(OwnWriteTest, WriteInvalidatesAKeyThatALaggingReplicaTracks) {
  network.cut_link(primary, find_reader());
  RecordingSubscriber reader = start_reader(proxy, "", "READONLY\r\nGET " + key);
  reader.send_request(format_text("SET {} new", key));
  EXPECT_THAT(take_first_texts(reader), ElementsAre("OK", format_invalidation(key)));
}

TEST_F(OwnWriteTest, WriteInvalidatesAKeyThatASilentFormerPrimaryTracks) {
  RecordingSubscriber reader = start_reader(proxy, "", "GET " + key);
  proxy.set_link_reading(primary, false);
  transfer_leadership(replica);
  reader.send_request(format_text("SET {} new", key));
  EXPECT_THAT(reader.take_texts(400ms), ElementsAre("OK", format_invalidation(key)));
}

TEST_F(OwnWriteTest, PipelinedWritesGetALinearNumberOfInvalidations) {
  constexpr size_t kKeyCount = 200;
  const std::string increment = "EVAL \"return redis.call('INCR', KEYS[1])\" 1";
  for (const auto& [pattern, max_pushes_per_key] :
       std::map<std::string, size_t>{{increment + " {0}", 2},
                                     {"GET {0}\r\nINCR {0}", 1},
                                     {"EVAL_RO return 1 {0}\r\n" + increment + " {0}", 10}}) {
    std::string reads;
    std::string writes;
    for (size_t index = 0; index < kKeyCount; ++index) {
      const std::string name = format_text("{}:{}", key, index);
      reads += format_text("GET {}\r\n", name);
      writes += fmt::format(fmt::runtime(pattern), name) + "\r\n";
    }
    RecordingSubscriber reader = start_reader(proxy, "", reads + "PING");
    reader.send_request(writes + "ECHO end");
    const std::vector<std::string> texts = reader.take_texts(200ms);
    EXPECT_THAT(texts, Contains("end"));
    EXPECT_THAT(texts, Contains(StartsWith("[invalidate"))
                           .Times(testing::AllOf(testing::Ge(kKeyCount),
                                                 testing::Le(max_pushes_per_key * kKeyCount))))
        << pattern;
  }
}

TEST_F(OwnWriteTest, ScriptInvalidatesWhatWasReadBehindAnEarlierScript) {
  const std::string write = format_text("EVAL \"return redis.call('SET', KEYS[1], 1)\" 1 {}", key);
  for (const std::string_view read : {"EXISTS", "EVAL \"return redis.call('EXISTS', KEYS[1])\" 1",
                                      "EVAL_RO \"return redis.call('EXISTS', KEYS[1])\" 1"}) {
    client.run_command({"DEL", key});
    RecordingSubscriber reader = start_reader(proxy, "", "PING");
    foreign_primary.pause_process(100ms);
    reader.send_request(format_text("EVAL \"return 7\" 1 {}\r\n{} {}\r\n{}\r\nINCR {}", other_key,
                                    read, key, write, foreign_key));
    std::vector<std::string> texts = reader.take_texts();
    texts.erase(texts.begin(), std::ranges::find(texts, "0"));
    // If the reading script shares an entry with the write, it may have caused the invalidation
    // too.
    if (read.starts_with("EVAL ") && texts.size() > 1 && texts[1] == format_invalidation(key)) {
      texts.erase(texts.begin() + 1);
    }
    EXPECT_THAT(texts, ElementsAre("0", "OK", format_invalidation(key))) << read;
    world.run_for(200ms);
  }
}

TEST_F(OwnWriteTest, ScriptInvalidatesAnUndeclaredKeyThatAnEarlierScriptHasRead) {
  const auto format_script = [&](std::string_view call) {
    return format_text("EVAL \"return redis.call({})\" 1 {} {}\r\n", call, other_key, key);
  };
  // With a replica read, an invalidation may be late, as with a backlog.
  for (const std::string& first_request : {std::string("PING"), "READONLY\r\nGET " + other_key}) {
    client.run_command({"DEL", key});
    RecordingSubscriber reader = start_reader(proxy, "", first_request);
    foreign_primary.pause_process(100ms);
    reader.send_request(format_script("'PING'") + format_script("'EXISTS', ARGV[1]") +
                        format_script("'SET', ARGV[1], 1") + "INCR " + foreign_key);
    std::vector<std::string> texts = reader.take_texts();
    texts.erase(texts.begin(), std::ranges::find(texts, "OK"));
    EXPECT_THAT(texts,
                ElementsAre("OK", testing::AnyOf(format_invalidation(key), full_invalidation)));
    world.run_for(200ms);
  }
}

TEST_F(OwnWriteTest, InvalidationPrecedesALargeReplyOnANode) {
  for (const size_t byte_count : {8 * kKiB, 200 * kKiB}) {
    const std::string page(byte_count, 'x');
    client.run_command({"SET", other_key, page});
    client.run_command({"SET", key, "old"});
    RecordingSubscriber reader = start_reader(primary, "", "PING");
    reader.send_request(format_text("GET {0}\r\nSET {0} new\r\nGET {1}", key, other_key));
    EXPECT_THAT(reader.take_texts(),
                ElementsAre("old", "OK", format_invalidation(key), page, format_invalidation(key)));
  }
}

TEST_F(OwnWriteTest, InvalidationDoesNotAwaitThoseOfOtherClients) {
  const std::string prefix = key + ":";
  RecordingSubscriber listener = start_reader(proxy, "BCAST PREFIX " + prefix, "PING");
  const std::string bulk_write =
      "EVAL \"for index = 1, 90 do redis.call('SET', KEYS[1] .. index .. "
      "string.rep('x', 10000), 1) end\" 1 " +
      prefix;
  for (const std::string& write :
       {format_text("SET {} new", key),
        format_text("EVAL \"return redis.call('SET', ARGV[1], 1)\" 1 {} {}", other_key, key)}) {
    RecordingSubscriber reader = start_reader(proxy, "", "GET " + key);
    // The proxy cannot return credit before both writes have committed.
    proxy.set_link_reading(primary, false);
    const RecordingSubscriber bulk_writer(world, primary, bulk_write);
    reader.send_request(write);
    world.run_for(20ms);
    proxy.set_link_reading(primary, true);
    // The network may split the send. The backlog takes three round trips of 500 us.
    ASSERT_TRUE(world.run_until([&] { return reader.count_texts() > 0; }, 2s, 1us));
    EXPECT_THAT(reader.take_texts(500us),
                ElementsAre("OK", testing::AnyOf(format_invalidation(key), full_invalidation)))
        << write;
    world.run_for(100ms);
  }
}

TEST_F(TrackingTest, BroadcastWithASuppressedReplyDelaysNoRequest) {
  RecordingSubscriber reader(world, proxy, "HELLO 3");
  reader.send_request("CLIENT REPLY SKIP\r\nCLIENT TRACKING ON BCAST\r\nINCR " + key);
  EXPECT_THAT(reader.take_texts(), Contains("1"));
}

TEST_F(TrackingTest, PrefixesThatANodeRefusesAffectNoOtherClient) {
  ASSERT_EQ(client.run_command({"CONFIG", "SET", "max-tracking-memory", "1mb"}), "OK");
  RecordingSubscriber reader = start_reader(proxy, "", "GET " + key);
  EXPECT_THAT(application.run_command(
                  {"CLIENT", "TRACKING", "ON", "BCAST", "PREFIX", std::string(300 * kKiB, 'x')}),
              StartsWith("-OOM"));
  EXPECT_THAT(reader.take_texts(2s), IsEmpty());
}

}  // namespace
}  // namespace slotkv::simulation
