#pragma once

#include <unordered_map>
#include <vector>

#include "bench/workload/workload_context.h"

namespace slotkv::bench {

// The keys that all workers share in the opening minute: the finite seats of the hot slots, and one
// seat map.
//
// A claim holds a seat for the rest of the run, so every reply must name the same holder. Worker 0
// writes ascending versions of the seat map, so no reader may see a version decrease.
class CrowdModel {
 public:
  explicit CrowdModel(WorkloadContext& context);

  static bool handles_kind(OperationKind kind);

  void prepare_claim(Operation& operation);
  // Prepares a read of the seat map, or its next update if that is due.
  void prepare_seat_map_access(Operation& operation);
  size_t count_audit_items() const { return seats_.size(); }
  bool prepare_audit(Operation& operation, size_t index) const;

  size_t encode_request(Operation& operation, ByteBuffer& output);
  void check_response(const Operation& operation, const Response& response);
  void finish_operation(const Operation& operation, Outcome outcome);

 private:
  struct Seat {
    uint32_t holder_id = KeyScope::kShared;  // That value until a reply has named a worker.
    bool is_granted = false;                 // To this worker.
    bool has_unknown_claim = false;
  };

  Slot get_seat_slot(size_t index) const { return hot_slots_[index % hot_slots_.size()]; }
  InlineText make_operation_key(const Operation& operation) const;
  void check_seat(const Operation& operation, const Response& response);
  void check_seat_map(const Operation& operation, const Response& response);

  WorkloadContext& context_;
  std::vector<Slot> hot_slots_;
  std::vector<Seat> seats_;
  ValueCodec seat_map_codec_;
  Slot seat_map_slot_;
  uint32_t last_written_version_ = 0;
  uint32_t max_observed_version_ = 0;
  std::unordered_map<uint32_t, uint32_t> versions_by_connection_id_;
  MonotonicTime next_update_time_;  // The maximum while an update may yet be applied.
};

}  // namespace slotkv::bench
