#pragma once

#include "util/process_control.h"

namespace slotkv {

// An admin's requests that outlast a run of a node. They are files in its data directory.
class StoredRequests {
 public:
  explicit StoredRequests(std::string data_directory)
      : data_directory_(std::move(data_directory)) {}

  // Completes the requests of the previous run. The data directory must be locked.
  Status load_requests();

  bool is_data_directory_deleted() const;
  DrainReason get_drain_reason() const { return drain_reason_; }
  Status store_drain_reason(DrainReason reason);
  // The next load_requests deletes the node's data.
  Status store_erase_request();

 private:
  std::string get_file_path(std::string_view name) const;
  Status erase_data() const;

  std::string data_directory_;
  DrainReason drain_reason_ = DrainReason::kNone;
};

}  // namespace slotkv
