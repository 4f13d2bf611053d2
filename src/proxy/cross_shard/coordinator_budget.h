#pragma once

#include "util/byte_size.h"

namespace slotkv {

// Bounds the memory of all CrossShardRequests, which is far more than that of their input. It is at
// most twice the budget, and one request for each pipeline.
class CoordinatorBudget {
 public:
  // The requests of one pipeline.
  class Account {
   public:
    explicit Account(CoordinatorBudget& budget) : budget_(budget) {}

    void charge_bytes(size_t byte_count) {
      budget_.active_account_count_ += byte_count_ == 0 ? 1 : 0;
      byte_count_ += byte_count;
      budget_.total_bytes_ += byte_count;
    }
    void release_bytes(size_t byte_count) {
      byte_count_ -= byte_count;
      budget_.total_bytes_ -= byte_count;
      budget_.active_account_count_ -= byte_count_ == 0 ? 1 : 0;
    }
    // Whether the pipeline may take another request. Others cannot use up its equal share.
    bool has_capacity(size_t budget_bytes) const {
      return byte_count_ == 0 || (byte_count_ < kMaxAccountBytes &&
                                  (budget_.total_bytes_ < budget_bytes ||
                                   byte_count_ * budget_.active_account_count_ < budget_bytes));
    }

   private:
    // Enough for the attempts that a pipeline may run. Each dispatch visits these requests.
    static constexpr size_t kMaxAccountBytes = 2 * kMiB;

    CoordinatorBudget& budget_;
    size_t byte_count_ = 0;
  };

  size_t get_total_bytes() const { return total_bytes_; }

 private:
  size_t total_bytes_ = 0;
  size_t active_account_count_ = 0;
};

}  // namespace slotkv
