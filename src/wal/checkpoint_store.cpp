#include "wal/checkpoint_store.h"

#include <tuple>

#include "wal/file_format.h"

namespace slotkv {

Status CheckpointStore::open_store(const std::optional<CheckpointReference>& active) {
  next_file_number_ = active ? active->file_number + 1 : 1;
  unpin_other_checkpoints(active);
  return remove_unused_files();
}

Status CheckpointStore::begin_checkpoint() {
  writer_.emplace(file_system_, kCheckpointFile, next_file_number_++,
                  static_cast<uint32_t>(random_()));
  SLOTKV_RETURN_IF_ERROR(abort_on_error(remove_unused_files()));
  SLOTKV_RETURN_IF_ERROR(abort_on_error(reuse_spare_file(writer_->get_file_number())));
  return abort_on_error(writer_->create_file());
}

Status CheckpointStore::append_chunk(std::string_view chunk) {
  return writer_ ? abort_on_error(writer_->append_chunk(chunk)) : writer_error_;
}

Status CheckpointStore::finish_checkpoint(const CheckpointMetadata& metadata) {
  const Result<CheckpointReference> reference =
      writer_ ? writer_->finish_file(metadata) : writer_error_;
  {
    const std::scoped_lock lock(mutex_);
    finished_ = reference ? std::optional(*reference) : std::nullopt;
  }
  if (!reference) {
    return abort_on_error(reference.get_error());
  }
  max_spare_bytes_ = 2 * writer_->get_written_bytes();
  writer_.reset();
  writer_error_ = {"the checkpoint is already finished"};
  return {};
}

Status CheckpointStore::abort_checkpoint() {
  writer_.reset();
  writer_error_ = {"the checkpoint was aborted"};
  return remove_unused_files();
}

Result<std::vector<uint64_t>> CheckpointStore::list_unused_numbers() {
  std::set<uint64_t> used_numbers;
  {
    const std::scoped_lock lock(mutex_);
    used_numbers = pinned_file_numbers_;
    if (finished_) {
      used_numbers.insert(finished_->file_number);
    }
  }
  if (writer_) {
    used_numbers.insert(writer_->get_file_number());
  }
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system_.list_names());
  std::vector<uint64_t> numbers = find_file_numbers(kCheckpointFile, names);
  std::erase_if(numbers, [&](uint64_t number) { return used_numbers.contains(number); });
  return numbers;
}

Result<bool> CheckpointStore::is_worth_reusing(const std::string& name) {
  if (max_spare_bytes_ == 0) {
    return false;
  }
  SLOTKV_ASSIGN_OR_RETURN(const std::unique_ptr<File> file, file_system_.open_file(name, {}));
  SLOTKV_ASSIGN_OR_RETURN(const uint64_t file_bytes, file->get_size());
  return file_bytes <= max_spare_bytes_;
}

Status CheckpointStore::remove_unused_files() {
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<uint64_t> numbers, list_unused_numbers());
  for (const uint64_t number : numbers) {
    const std::string name = format_file_name(kCheckpointFile, number);
    SLOTKV_ASSIGN_OR_RETURN(const bool is_reusable, is_worth_reusing(name));
    if (number != numbers.front() || !is_reusable) {
      SLOTKV_RETURN_IF_ERROR(file_system_.remove_file(name));
    }
  }
  return {};
}

// The next maintenance repeats a failed removal.
void CheckpointStore::remove_spare_file() {
  max_spare_bytes_ = 0;
  std::ignore = remove_unused_files();
}

Status CheckpointStore::reuse_spare_file(uint64_t new_number) {
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<uint64_t> numbers, list_unused_numbers());
  if (numbers.empty()) {
    return {};
  }
  return file_system_.rename_file(format_file_name(kCheckpointFile, numbers.front()),
                                  format_file_name(kCheckpointFile, new_number));
}

Result<CheckpointReference> CheckpointStore::pin_finished_checkpoint() {
  const std::scoped_lock lock(mutex_);
  if (!finished_) {
    return make_error("there is no finished checkpoint to activate");
  }
  pinned_file_numbers_.insert(finished_->file_number);
  return *finished_;
}

void CheckpointStore::unpin_other_checkpoints(const std::optional<CheckpointReference>& active) {
  const std::scoped_lock lock(mutex_);
  pinned_file_numbers_.clear();
  if (active) {
    pinned_file_numbers_.insert(active->file_number);
  }
}

Status CheckpointStore::abort_on_error(Status status) {
  if (!status) {
    // This frees space for the log on a full disk. The next maintenance repeats a failed removal.
    max_spare_bytes_ = 0;
    std::ignore = abort_checkpoint();
    writer_error_ = status.get_error();
  }
  return status;
}

}  // namespace slotkv
