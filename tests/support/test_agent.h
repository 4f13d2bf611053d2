#pragma once

#include <map>
#include <memory>

#include "agent/host_agent.h"
#include "support/memory_file_system.h"

namespace slotkv {

// A shared log whose write reaches `file_system` when the test calls finish_write.
class MemorySharedLog final : public SharedLogDevice {
 public:
  explicit MemorySharedLog(FileSystem& file_system) : file_system_(file_system) {}

  Status prepare_files(uint64_t file_bytes) override;
  size_t get_block_bytes() const override { return kMinSharedBlockBytes; }
  void start_write(size_t file_index, uint64_t offset, std::string_view bytes) override;
  std::optional<Status> take_write_result() override { return std::exchange(result_, {}); }

  bool has_pending_write() const { return static_cast<bool>(pending_write_); }
  // Does nothing without a pending write.
  void finish_write();

 private:
  FileSystem& file_system_;
  std::array<std::unique_ptr<File>, kSharedLogFileCount> files_;
  std::function<Status()> pending_write_;
  std::optional<Status> result_;
};

// A node's end of its connection to a TestAgent. It stays valid after the agent's end.
struct TestAttachment {
  std::shared_ptr<HostMemory> host;
  NodeMemory memory{};
  bool is_connected = true;
  std::function<void()> wake_node = [] {};  // Also called at the disconnection.
};

// The process of an agent, with the production HostAgent and SharedLogWriter.
//
// Two more nodes, with ports 1 and 2, only report requests. They stand for the host's other shards,
// whose load makes the agent tick.
class TestAgent final : NodeSignals, PeerSender {
 public:
  static constexpr Duration kTickInterval = 2ms;

  struct Bundle {
    Endpoint recipient;
    std::string bytes;
  };

  TestAgent(SharedLogContents contents, FileSystem& file_system, MarkerStore& marker_store,
            uint64_t file_bytes, uint64_t new_log_id);
  ~TestAgent() override;

  HostAgent& get_agent() { return agent_; }
  MemorySharedLog& get_device() { return device_; }
  const SharedPartitionTable& get_partitions() const { return log_.get_partitions(); }

  // Replaces an earlier attachment with `port`.
  std::shared_ptr<TestAttachment> attach_node(uint16_t port);
  // Returns the time of the next iteration.
  MonotonicTime run_iteration(MonotonicTime now, bool has_load);
  std::vector<Bundle> take_bundles() { return std::exchange(bundles_, {}); }

 private:
  void wake_node(uint16_t port) override { attachments_.at(port)->wake_node(); }
  void disconnect_node(uint16_t port) override;
  void send_parts(const Endpoint& recipient, PeerChannel channel,
                  std::span<const std::string_view> parts) override;

  std::shared_ptr<HostMemory> memory_ = std::make_shared<HostMemory>();
  std::map<uint16_t, std::shared_ptr<TestAttachment>> attachments_;
  std::vector<Bundle> bundles_;
  MemorySharedLog device_;
  SharedLogWriter log_;
  HostAgent agent_;
  std::optional<MonotonicTime> load_time_;
};

}  // namespace slotkv
