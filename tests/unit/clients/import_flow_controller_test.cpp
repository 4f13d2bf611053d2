#include <gtest/gtest.h>

#include "clients/client_table.h"
#include "unit/clients/recording_client_io.h"

namespace slotkv {
namespace {

TEST(ImportFlowControllerTest, SourcesOfAllNodesShareAQuarterOfTheDescriptors) {
  NodeSettings settings;
  NodeStatistics statistics;
  RecordingClientIo io;
  size_t source_count = 0;
  uint64_t last_id = 0;
  const auto admit_sources = [&](ClientTable& clients, size_t count) {
    clients.get_import_flow().set_max_socket_count(40);
    clients.get_import_flow().set_shared_source_count(&source_count);
    size_t admitted_count = 0;
    for (; count > 0; --count) {
      const ClientId id{++last_id};
      clients.open_connection(id, "client");
      admitted_count += clients.get_import_flow().admit_source(clients.get_connection(id)) ? 1 : 0;
    }
    return admitted_count;
  };
  ClientTable first_node{settings, statistics, io};
  {
    ClientTable second_node{settings, statistics, io};
    EXPECT_EQ(admit_sources(second_node, 7), 7);
    EXPECT_EQ(admit_sources(first_node, 7), 3);
  }
  EXPECT_EQ(admit_sources(first_node, 10), 7);
}

TEST(ImportFlowControllerTest, SourceWithoutInputKeepsNoBuffer) {
  NodeSettings settings;
  NodeStatistics statistics;
  RecordingClientIo io;
  ClientTable clients{settings, statistics, io};
  clients.get_import_flow().set_max_socket_count(40);
  const ClientId id{1};
  clients.open_connection(id, "source");
  ClientConnection& source = clients.get_connection(id);
  ASSERT_TRUE(clients.get_import_flow().admit_source(source));
  clients.receive_input(id, std::string(64 * kKiB, 'x'));
  source.input.consume_front(source.input.size());

  clients.flush_connections();

  EXPECT_EQ(source.input.capacity(), 0);
}

}  // namespace
}  // namespace slotkv
