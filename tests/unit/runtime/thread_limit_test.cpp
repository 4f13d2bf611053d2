#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <pthread.h>

#include "runtime/disk_threads.h"
#include "runtime/network/tls_acceptor.h"

namespace slotkv {
namespace {

// No stack of this size can be mapped, so pthread_create fails as it does at a thread limit.
class ThreadLimitTest : public testing::Test {
 protected:
  ThreadLimitTest() { ::pthread_getattr_default_np(&attributes); }
  ~ThreadLimitTest() override {
    ::pthread_setattr_default_np(&attributes);
    ::pthread_attr_destroy(&attributes);
  }

  static void forbid_new_threads() {
    pthread_attr_t limited_attributes;
    ::pthread_attr_init(&limited_attributes);
    ::pthread_attr_setstacksize(&limited_attributes, size_t{1} << 60);
    ASSERT_EQ(::pthread_setattr_default_np(&limited_attributes), 0);
    ::pthread_attr_destroy(&limited_attributes);
  }

  pthread_attr_t attributes{};
  Poller poller = *Poller::create();
};

TEST_F(ThreadLimitTest, TlsAcceptorRefusesTheConnection) {
  TlsAcceptor acceptor(poller, {EventSource::kClientListener}, TlsContext());
  forbid_new_threads();

  const Status status = acceptor.start_handshake(/*listener_id=*/1, {});

  ASSERT_FALSE(status);
  EXPECT_THAT(status.get_error().message, testing::HasSubstr("cannot start a thread"));
  EXPECT_EQ(acceptor.count_handshakes(), 0);
}

TEST_F(ThreadLimitTest, DiskTasksShareThePresentThreads) {
  DiskThreads threads;
  ASSERT_TRUE(threads.attach_poller(poller));
  forbid_new_threads();

  int finished_count = 0;
  for (int index = 0; index < 3; ++index) {
    threads.start_task({DiskTaskKind::kState, [] {}, [&] { ++finished_count; }});
  }
  for (; finished_count < 3; threads.deliver_completions()) {
    if (threads.prepare_to_block()) {
      ASSERT_EQ(poller.wait_for_events(60s).size(), 1);
    }
  }
}

}  // namespace
}  // namespace slotkv
