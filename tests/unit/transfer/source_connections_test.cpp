#include "transfer/source_connections.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

namespace slotkv {
namespace {

size_t read_resident_bytes() {
  size_t mapped_page_count = 0;
  size_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> mapped_page_count >> resident_page_count;
  return resident_page_count * static_cast<size_t>(::sysconf(_SC_PAGESIZE));
}

TEST(SourceConnectionsTest, PoolThatSharesManyJobsTakesLittleMemory) {
  const size_t initial_bytes = read_resident_bytes();
  if (initial_bytes == 0) {
    GTEST_SKIP() << "/proc/self/statm is not readable";
  }
  SourceConnections connections;
  for (uint64_t client_index = 1; client_index <= 2000; ++client_index) {
    for (uint64_t job_index = 1; job_index <= 1000; ++job_index) {
      connections.add_source(ClientId{client_index}, JobNumber{job_index});
    }
  }
  EXPECT_EQ(connections.count_sources(JobNumber{1000}), 2000);
  EXPECT_LT(read_resident_bytes(), initial_bytes + 32 * kMiB);
}

TEST(SourceConnectionsTest, NewJobInheritsNoSourceOfARemovedOne) {
  SourceConnections connections;
  connections.add_source(ClientId{1}, JobNumber{1});
  connections.add_source(ClientId{1}, JobNumber{2});
  connections.add_source(ClientId{2}, JobNumber{1});
  connections.remove_job(JobNumber{1});
  EXPECT_FALSE(connections.contains_client(ClientId{2}));

  connections.add_source(ClientId{3}, JobNumber{3});
  connections.add_source(ClientId{3}, JobNumber{3});
  connections.remove_client(ClientId{1});
  EXPECT_EQ(connections.count_sources(JobNumber{2}), 0);
  EXPECT_EQ(connections.count_sources(JobNumber{3}), 1);
  EXPECT_EQ(connections.count_clients(), 1);
}

}  // namespace
}  // namespace slotkv
