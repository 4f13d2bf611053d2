#include "support/test_host.h"

#include <algorithm>

namespace slotkv {

MemoryFileSystem& TestHost::get_directory(const std::string& path) {
  return directories.try_emplace(path, random()).first->second;
}

Result<std::shared_ptr<FileSystem>> TestHost::open_directory(const std::string& path,
                                                             DirectoryAccess access) {
  if (!directories.contains(path)) {
    return {nullptr};
  }
  if (access == DirectoryAccess::kLocked && locked_paths.contains(path)) {
    return make_error("{} is locked", path);
  }
  return std::shared_ptr<FileSystem>(std::shared_ptr<void>(), &directories.at(path));
}

void TestHost::lose_power() {
  for (auto& [path, directory] : directories) {
    directory.lose_power();
  }
  markers.clear();
}

TestServer::TestServer(TestHost& host, const std::string& log_path)
    : host_(host),
      log_(host.get_directory(log_path), log_path,
           std::bind_front(&TestHost::open_directory, &host), host.options, host.random()) {}

TestServer::~TestServer() {
  for (const auto& [path, node] : nodes_) {
    host_.locked_paths.erase(path);
  }
}

Result<TestServer::Node*> TestServer::add_node(const std::string& path) {
  SLOTKV_CHECK(host_.locked_paths.insert(path).second);
  Node& node = nodes_.try_emplace(path, host_, path, log_).first->second;
  for (;; ++node.quarantine_count) {
    node.loaded = {};
    const Result<LoadOutcome> outcome = node.directory.load_contents(node.loaded);
    if (!outcome) {
      nodes_.erase(path);
      host_.locked_paths.erase(path);
      return outcome.get_error();
    }
    if (*outcome == LoadOutcome::kLoaded) {
      break;
    }
  }
  scheduler_.add_node(node.queue, [&node](const DiskCompletion& completion) {
    node.completions.push_back(completion);
    if (completion.needs_maintenance) {
      node.queue.submit_request(MaintainFiles{});
    }
  });
  return &node;
}

void TestServer::remove_node(const std::string& path, Status* status) {
  scheduler_.remove_node(nodes_.at(path).queue, [this, path, status](Status result) {
    if (status != nullptr) {
      *status = std::move(result);
    }
    nodes_.erase(path);
    host_.locked_paths.erase(path);
  });
}

TestServer::Node* TestServer::find_node(const std::string& path) {
  const auto found = nodes_.find(path);
  return found != nodes_.end() ? &found->second : nullptr;
}

void TestServer::start_task(DiskTask task) {
  ++started_counts_[task.kind];
  tasks_.push_back({std::move(task)});
}

bool TestServer::run_step() {
  std::vector<std::list<PendingTask>::iterator> candidates;
  for (auto task = tasks_.begin(); task != tasks_.end(); ++task) {
    if (!stalled_kinds_.contains(task->task.kind)) {
      candidates.push_back(task);
    }
  }
  if (candidates.empty()) {
    return false;
  }
  const auto pending = candidates[host_.random.draw_below(candidates.size())];
  if (std::exchange(pending->has_run, true)) {
    pending->task.finish_task();
    tasks_.erase(pending);
  } else {
    pending->task.run_io();
  }
  return true;
}

void TestServer::run_until_idle() {
  do {
    scheduler_.start_log_write();
  } while (run_step());
}

Status TestServer::run_request(const std::string& path, DiskRequest request) {
  Node& node = nodes_.at(path);
  const DiskLane lane = get_lane(request);
  node.completions.clear();
  node.queue.submit_request(std::move(request));
  run_until_idle();
  const auto completion = std::ranges::find(node.completions, lane, &DiskCompletion::lane);
  return completion != node.completions.end() ? completion->status
                                              : make_error("the request has not completed");
}

}  // namespace slotkv
