#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "bench/transfers/imported_keys.h"
#include "bench/transfers/primary_connection.h"
#include "bench/transfers/transfer_context.h"

namespace slotkv::bench {

// Streams one IMPORT job over connections that flap: a source drops its connection in the middle of
// a batch, sometimes without closing it, and resends the batch on a new one.
//
// Each method retries through failovers. It fails if the shard refuses the job or stays
// unavailable.
class ImportJob {
 public:
  // The job offers keys numbered from `first_number` to the shard that owns `target_anchor`.
  ImportJob(TransferContext& context, SlotRange slots, uint32_t first_number, Slot target_anchor,
            size_t source_count);

  const ImportedKeys& get_keys() const { return keys_; }

  Status begin_job();
  Status send_keys(uint32_t key_count);
  Status commit_job();
  // Rolls the job back, unless an earlier commit_job that failed has taken effect after all.
  // Afterwards get_keys().is_committed is final. Fails if that cannot be established.
  Status abort_job();

 private:
  struct Source {
    std::string name;
    PrimaryConnection connection;
    std::optional<client::Connection> half_open_connection;
    uint64_t applied_count = 0;
  };

  Result<client::Reply> run_control_command(const client::Command& command);
  // Returns the first error reply of the batch, or its last reply.
  Result<client::Reply> send_batch(Source& source, const std::vector<client::Command>& batch,
                                   size_t reply_count);
  void flap_source(Source& source, const std::vector<client::Command>& batch);

  TransferContext& context_;
  std::string id_;
  ImportedKeys keys_;
  PrimaryConnection control_;
  std::vector<Source> sources_;
  size_t batch_count_ = 0;
  bool has_sent_commit_ = false;
};

}  // namespace slotkv::bench
