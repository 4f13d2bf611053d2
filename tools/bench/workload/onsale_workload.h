#pragma once

#include <boost/random/discrete_distribution.hpp>
#include <cstddef>
#include <optional>
#include <span>

#include "bench/workload/cart_model.h"
#include "bench/workload/catalog_model.h"
#include "bench/workload/checkout_model.h"
#include "bench/workload/crowd_model.h"
#include "bench/workload/import_model.h"

namespace slotkv::bench {

// One worker thread's part of the on-sale: chooses operations, encodes them, and checks every reply
// against models of the worker's keys. It performs no I/O and reads no clock.
class OnsaleWorkload {
 public:
  OnsaleWorkload(const WorkloadConfig& config, uint32_t thread_index, const RoutingTable& routing,
                 Statistics& statistics);

  // The three sources of operations, in the order of their use.
  std::optional<Operation> prepare_preload_operation();
  // The part of `load_factor` above 1 consists of reads and claims.
  Operation prepare_load_operation(MonotonicTime scheduled_at, double load_factor = 1);
  // Reads back every key of this worker from primaries. Requires that the load has ended.
  std::optional<Operation> prepare_audit_operation();

  void set_start_time(MonotonicTime start_time) { context_.start_time = start_time; }
  uint64_t draw_seed() { return context_.random(); }
  double get_rate_factor() const { return context_.sections.get_rate_factor(); }
  void add_import_jobs(std::span<const ImportedKeys> jobs, uint32_t value_bytes) {
    imports_.add_jobs(jobs, value_bytes);
  }

  // These have the contracts of OperationHandler.
  size_t encode_request(Operation& operation, ByteBuffer& output);
  ReplyAction handle_response(Operation& operation, const Response& response);
  void finish_operation(const Operation& operation, Outcome outcome);

 private:
  bool prepare_kind(Operation& operation);

  WorkloadContext context_;
  boost::random::discrete_distribution<uint32_t> mix_;
  CatalogModel catalog_;
  CartModel carts_{context_};
  CounterModel counters_{context_};
  HoldModel holds_{context_};
  KeySampler sampler_{context_, holds_};
  OrderModel orders_{context_, holds_};
  HotCounterModel hot_counters_{context_};
  CheckoutModel checkouts_{context_, holds_, orders_, counters_, hot_counters_, sampler_};
  CrowdModel crowd_{context_};
  ImportModel imports_;
  size_t audit_position_ = 0;
};

}  // namespace slotkv::bench
