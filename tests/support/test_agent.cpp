#include "support/test_agent.h"

#include <fmt/ranges.h>

namespace slotkv {

Status MemorySharedLog::prepare_files(uint64_t file_bytes) {
  for (size_t index = 0; index < files_.size(); ++index) {
    SLOTKV_ASSIGN_OR_RETURN(files_[index], file_system_.open_file(format_shared_log_name(index),
                                                                  {.should_create = true}));
    SLOTKV_ASSIGN_OR_RETURN(const uint64_t size, files_[index]->get_size());
    if (size < file_bytes) {
      SLOTKV_RETURN_IF_ERROR(files_[index]->write_at(size, std::string(file_bytes - size, '\0')));
      SLOTKV_RETURN_IF_ERROR(files_[index]->sync_data());
    }
  }
  return file_system_.sync_directory();
}

void MemorySharedLog::start_write(size_t file_index, uint64_t offset, std::string_view bytes) {
  SLOTKV_CHECK(files_[file_index] && !pending_write_ && !result_);
  pending_write_ = [=, this]() -> Status {
    SLOTKV_RETURN_IF_ERROR(files_[file_index]->write_at(offset, bytes));
    return files_[file_index]->sync_data();
  };
}

void MemorySharedLog::finish_write() {
  if (pending_write_) {
    result_ = std::exchange(pending_write_, {})();
  }
}

TestAgent::TestAgent(SharedLogContents contents, FileSystem& file_system, MarkerStore& marker_store,
                     uint64_t file_bytes, uint64_t new_log_id)
    : device_(file_system),
      log_(std::move(contents), device_, marker_store, file_bytes, new_log_id),
      agent_(*memory_, log_, *this, *this, kTickInterval) {}

TestAgent::~TestAgent() {
  while (!attachments_.empty()) {
    TestAgent::disconnect_node(attachments_.begin()->first);
  }
}

std::shared_ptr<TestAttachment> TestAgent::attach_node(uint16_t port) {
  agent_.detach_node(port);
  auto attachment = std::make_shared<TestAttachment>();
  attachment->host = memory_;
  attachments_[port] = attachment;
  agent_.attach_node(port, attachment->memory);
  return attachment;
}

MonotonicTime TestAgent::run_iteration(MonotonicTime now, bool has_load) {
  constexpr Duration kRequestInterval = 50us;
  const int64_t request_count = (now - load_time_.value_or(now)) / kRequestInterval;
  load_time_ = load_time_.value_or(now) + request_count * kRequestInterval;
  for (const uint16_t port : {1, 2}) {
    if (!attachments_.contains(port)) {
      attach_node(port);
    }
    attachments_[port]->memory.request_count += has_load ? request_count : 0;
  }
  agent_.run_iteration(now, now.time_since_epoch());
  agent_.flush_proxy_output();
  return agent_.prepare_to_sleep();
}

void TestAgent::disconnect_node(uint16_t port) {
  const std::shared_ptr<TestAttachment> attachment = attachments_.extract(port).mapped();
  attachment->is_connected = false;
  attachment->wake_node();
}

void TestAgent::send_parts(const Endpoint& recipient, PeerChannel /*channel*/,
                           std::span<const std::string_view> parts) {
  bundles_.push_back({recipient, fmt::to_string(fmt::join(parts, ""))});
}

}  // namespace slotkv
