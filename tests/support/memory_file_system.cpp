#include "support/memory_file_system.h"

#include <algorithm>
#include <array>
#include <set>

namespace slotkv {

class MemoryFileSystem::MemoryFile final : public File {
 public:
  MemoryFile(MemoryFileSystem& file_system, uint64_t inode_number)
      : file_system_(file_system), inode_number_(inode_number) {}

  Result<uint64_t> get_size() override { return get_inode().cached.size(); }

  Status read_at(uint64_t offset, std::span<char> destination) override {
    const std::string& contents = get_inode().cached;
    if (offset + destination.size() > contents.size()) {
      return make_error("read at offset {} extends beyond the file", offset);
    }
    contents.copy(destination.data(), destination.size(), offset);
    return {};
  }

  Status write_parts_at(uint64_t offset, std::span<const std::string_view> parts) override {
    Inode& inode = get_inode();
    size_t end = offset;
    for (const std::string_view part : parts) {
      end += part.size();
    }
    Status status = file_system_.inject_fault();
    if (!status) {
      // A failed write is often complete, which is the harder case for the caller.
      end = std::min(end, offset + file_system_.random_.draw_below(2 * (end - offset)));
    }
    if (file_system_.faults_.is_full && end > inode.cached.size()) {
      status = make_error("no space left on the simulated disk");
      end = inode.cached.size();
    }
    if (end > offset) {
      inode.cached.resize(std::max(inode.cached.size(), end));
      inode.dirty_ranges.push_back({offset, end});
      for (const std::string_view part : parts) {
        offset += part.copy(inode.cached.data() + offset, end - offset);
      }
    }
    return status;
  }

  Status sync_data() override {
    if (DiskFaults& faults = file_system_.faults_; faults.failing_sync_count > 0) {
      --faults.failing_sync_count;
      file_system_.write_back_blocks(get_inode(), 0);
      if (faults.evicts_after_failed_sync) {
        drop_cache();
      }
      return make_error("simulated writeback error");
    }
    const bool has_process_died = file_system_.faults_.remaining_operation_count == 0;
    Status status = file_system_.inject_fault();
    if (!has_process_died) {
      file_system_.write_back_blocks(get_inode(),
                                     status ? 1 : file_system_.draw_survival_probability());
    }
    return status;
  }

  Status write_header_durably(std::string_view bytes) override {
    SLOTKV_RETURN_IF_ERROR(write_at(0, bytes));
    Inode& inode = get_inode();
    const size_t max_durable_bytes = std::max(inode.durable.size(), bytes.size());
    inode.dirty_ranges.pop_back();
    std::vector<ByteRange> other_ranges = std::exchange(inode.dirty_ranges, {{0, bytes.size()}});
    Status status = sync_data();
    inode.durable.resize(std::min(inode.durable.size(), max_durable_bytes));
    inode.dirty_ranges.insert(inode.dirty_ranges.end(), other_ranges.begin(), other_ranges.end());
    return status;
  }

  void drop_cache() override {
    if (Inode& inode = get_inode(); inode.dirty_ranges.empty()) {
      inode.cached = inode.durable;
    }
  }

 private:
  Inode& get_inode() { return file_system_.inodes_.at(inode_number_); }

  MemoryFileSystem& file_system_;
  uint64_t inode_number_;
};

Result<std::vector<std::string>> MemoryFileSystem::list_names() {
  std::set<std::string> names;
  for (const auto& [path, inode_number] : directory_) {
    names.insert(path.substr(0, path.find('/')));
  }
  return std::vector(names.begin(), names.end());
}

Result<std::unique_ptr<File>> MemoryFileSystem::open_file(const std::string& name,
                                                          OpenOptions options) {
  if (!directory_.contains(name)) {
    if (!options.should_create) {
      return make_error("cannot open {}: no such file", name);
    }
    if (faults_.is_full) {
      return make_error("cannot create {}: no space left on the simulated disk", name);
    }
    SLOTKV_RETURN_IF_ERROR(change_directory({"", name, next_inode_number_}));
    inodes_[next_inode_number_++] = {};
  }
  return {std::make_unique<MemoryFile>(*this, directory_.at(name))};
}

Status MemoryFileSystem::rename_file(const std::string& name, const std::string& new_name) {
  return change_directory({name, new_name, directory_.at(name)});
}

Status MemoryFileSystem::remove_file(const std::string& name) {
  return directory_.contains(name) ? change_directory({.old_name = name}) : Status();
}

Status MemoryFileSystem::sync_directory() {
  SLOTKV_RETURN_IF_ERROR(inject_fault());
  commit_directory();
  return {};
}

Status MemoryFileSystem::move_to_subdirectory(const std::string& name,
                                              const std::string& subdirectory) {
  SLOTKV_RETURN_IF_ERROR(rename_file(name, subdirectory + "/" + name));
  return sync_directory();
}

void MemoryFileSystem::lose_power() {
  directory_ = durable_directory_;
  for (const DirectoryOperation& operation : unsynced_operations_) {
    if (random_.draw_boolean(0.5)) {
      apply_operation(operation, directory_);
    }
  }
  commit_directory();
  for (auto& [inode_number, inode] : inodes_) {
    write_back_blocks(inode, draw_survival_probability());
    inode.cached = inode.durable;
  }
}

void MemoryFileSystem::corrupt_random_byte() {
  std::vector<std::string> paths = list_paths();
  std::erase_if(paths, [&](const std::string& path) {
    return path.find('/') != std::string::npos || inodes_.at(directory_.at(path)).durable.empty();
  });
  if (paths.empty()) {
    return;
  }
  Inode& inode = inodes_.at(directory_.at(paths[random_.draw_below(paths.size())]));
  const size_t offset = random_.draw_below(inode.durable.size());
  inode.cached[offset] = inode.durable[offset] =
      static_cast<char>(inode.cached[offset] + 1 + random_.draw_below(UINT8_MAX));
}

std::vector<std::string> MemoryFileSystem::list_paths() const {
  std::vector<std::string> paths;
  paths.reserve(directory_.size());
  for (const auto& [path, inode_number] : directory_) {
    paths.push_back(path);
  }
  return paths;
}

const std::string& MemoryFileSystem::get_contents(const std::string& path) const {
  return inodes_.at(directory_.at(path)).cached;
}

void MemoryFileSystem::set_contents(const std::string& path, const std::string& contents) {
  directory_[path] = durable_directory_[path] = next_inode_number_;
  inodes_[next_inode_number_++] = {.cached = contents, .durable = contents};
}

uint64_t MemoryFileSystem::count_used_bytes() const {
  uint64_t byte_count = 0;
  for (const auto& [path, inode_number] : directory_) {
    byte_count += inodes_.at(inode_number).cached.size();
  }
  return byte_count;
}

void MemoryFileSystem::apply_operation(const DirectoryOperation& operation, Directory& directory) {
  directory.erase(operation.old_name);
  if (!operation.new_name.empty()) {
    directory[operation.new_name] = operation.inode_number;
  }
}

Status MemoryFileSystem::inject_fault() {
  if (faults_.remaining_operation_count == 0 || random_.draw_boolean(faults_.error_probability)) {
    return make_error("simulated I/O error");
  }
  --faults_.remaining_operation_count;
  return {};
}

Status MemoryFileSystem::change_directory(DirectoryOperation operation) {
  SLOTKV_RETURN_IF_ERROR(inject_fault());
  apply_operation(operation, directory_);
  unsynced_operations_.push_back(std::move(operation));
  return {};
}

void MemoryFileSystem::commit_directory() {
  durable_directory_ = directory_;
  unsynced_operations_.clear();
  std::erase_if(inodes_, [&](const auto& inode) {
    return std::ranges::none_of(directory_,
                                [&](const auto& entry) { return entry.second == inode.first; });
  });
}

double MemoryFileSystem::draw_survival_probability() {
  static constexpr std::array kProbabilities = {0.0, 0.5, 0.9, 0.99, 1.0};
  return kProbabilities[random_.draw_below(kProbabilities.size())];
}

void MemoryFileSystem::write_back_blocks(Inode& inode, double probability) {
  if (random_.draw_boolean(probability)) {  // The file size is written separately.
    inode.durable.resize(inode.cached.size());
  }
  for (const ByteRange range : inode.dirty_ranges) {
    const size_t end = std::min(range.end, inode.durable.size());
    for (size_t offset = range.begin - range.begin % kBlockBytes; offset < end;
         offset += kBlockBytes) {
      if (probability == 1 || random_.draw_boolean(probability)) {
        inode.cached.copy(inode.durable.data() + offset,
                          std::min(kBlockBytes, inode.durable.size() - offset), offset);
      }
    }
  }
  inode.dirty_ranges.clear();
}

}  // namespace slotkv
