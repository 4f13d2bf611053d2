#include "bench/workload/onsale_workload.h"

namespace slotkv::bench {

using enum OperationKind;

OnsaleWorkload::OnsaleWorkload(const WorkloadConfig& config, uint32_t thread_index,
                               const RoutingTable& routing, Statistics& statistics)
    : context_(config, thread_index, routing, statistics),
      mix_(config.mix.begin(), config.mix.end()),
      catalog_(context_, thread_index),
      imports_(context_, thread_index) {}

std::optional<Operation> OnsaleWorkload::prepare_preload_operation() {
  Operation operation;
  return catalog_.prepare_preload(operation) ? std::optional(operation) : std::nullopt;
}

Operation OnsaleWorkload::prepare_load_operation(MonotonicTime scheduled_at, double load_factor) {
  constexpr double kExcessClaimShare = 0.25;
  const WorkloadConfig& config = context_.config;
  context_.sections.set_elapsed_time(scheduled_at - context_.start_time);
  Operation operation;
  operation.scheduled_at = scheduled_at;
  operation.kind = static_cast<OperationKind>(mix_(context_.random));
  const bool is_excess = load_factor > 1 && !context_.random.draw_boolean(1 / load_factor);
  if (config.seat_map_share > 0 && context_.random.draw_boolean(config.seat_map_share)) {
    crowd_.prepare_seat_map_access(operation);
  } else if (is_excess && context_.random.draw_boolean(kExcessClaimShare)) {
    crowd_.prepare_claim(operation);
  } else if (is_excess) {
    operation.kind = kReadCatalog;
    catalog_.prepare_read(operation);
  } else if (!prepare_kind(operation)) {
    // These two kinds are always possible, and keep the ratio of reads to writes.
    operation.kind = operation.is_write() ? kPlaceHold : kReadCatalog;
    prepare_kind(operation);
  }
  const double replica_share =
      operation.is_write() ? config.replica_write_share : config.replica_read_share;
  operation.route = context_.random.draw_boolean(replica_share) ? Route::kReplica : Route::kPrimary;
  return operation;
}

bool OnsaleWorkload::prepare_kind(Operation& operation) {
  switch (operation.kind) {
    case kReadCart:
      carts_.prepare_read(operation);
      return true;
    case kReadHold:
      return holds_.prepare_read(operation);
    case kReadCounter:
      counters_.prepare_read(operation);
      return true;
    case kReadOrder:
      return orders_.prepare_read(operation);
    case kSampleKeys:
      sampler_.prepare_sample(operation);
      return true;
    case kPlaceHold:
      holds_.prepare_placement(operation);
      return true;
    case kRenewHold:
      return holds_.prepare_renewal(operation);
    case kReleaseHold:
      return holds_.prepare_release(operation);
    case kWriteCart:
      return carts_.prepare_write(operation);
    case kIncrementCounter:
      counters_.prepare_increment(operation);
      return true;
    case kCheckout:
      return checkouts_.prepare_checkout(operation);
    default:
      catalog_.prepare_read(operation);
      return true;
  }
}

std::optional<Operation> OnsaleWorkload::prepare_audit_operation() {
  Operation operation;
  // `audit_position_` runs through the items of all models, one model after the other.
  size_t model_end = 0;
  const auto prepare_from = [&](const auto& model) {
    const size_t item_count = model.count_audit_items();
    model_end += item_count;
    while (audit_position_ < model_end) {
      const size_t index = model_end - ++audit_position_;
      if (model.prepare_audit(operation, scatter_index(index, item_count))) {
        return true;
      }
    }
    return false;
  };
  const bool has_operation = prepare_from(counters_) || prepare_from(carts_) ||
                             prepare_from(holds_) || prepare_from(catalog_) ||
                             prepare_from(imports_) || prepare_from(orders_) ||
                             prepare_from(crowd_) || prepare_from(hot_counters_);
  return has_operation ? std::optional(operation) : std::nullopt;
}

size_t OnsaleWorkload::encode_request(Operation& operation, ByteBuffer& output) {
  if (CrowdModel::handles_kind(operation.kind)) {
    return crowd_.encode_request(operation, output);
  }
  switch (operation.kind) {
    case kReadCatalog:
    case kWriteCatalog:
      return catalog_.encode_request(operation, output);
    case kReadCart:
    case kWriteCart:
      return carts_.encode_request(operation, output);
    case kReadCounter:
    case kIncrementCounter:
      return counters_.encode_request(operation, output);
    case kReadOrder:
      return orders_.encode_request(operation, output);
    case kSampleKeys:
      return sampler_.encode_request(operation, output);
    case kCheckout:
      return checkouts_.encode_request(operation, output);
    case kReadImported:
      return imports_.encode_request(operation, output);
    case kReadHotCounters:
      return hot_counters_.encode_request(operation, output);
    default:
      return holds_.encode_request(operation, output);
  }
}

ReplyAction OnsaleWorkload::handle_response(Operation& operation, const Response& response) {
  if (response.reply.is_error() && operation.kind != kCheckout) {
    return ReplyAction::kFail;
  }
  if (CrowdModel::handles_kind(operation.kind)) {
    crowd_.check_response(operation, response);
    return ReplyAction::kComplete;
  }
  switch (operation.kind) {
    case kReadCatalog:
    case kWriteCatalog:
      catalog_.check_response(operation, response);
      break;
    case kReadCart:
    case kWriteCart:
      carts_.check_response(operation, response);
      break;
    case kReadCounter:
    case kIncrementCounter:
      counters_.check_value(operation.index, operation.minimum, operation, response);
      break;
    case kReadOrder:
      return orders_.check_response(operation, response);
    case kSampleKeys:
      sampler_.check_response(operation, response);
      break;
    case kCheckout:
      return checkouts_.check_response(operation, response);
    case kReadImported:
      imports_.check_response(operation, response);
      break;
    case kReadHotCounters:
      hot_counters_.check_response(operation, response);
      break;
    default:
      holds_.check_response(operation, response);
  }
  return ReplyAction::kComplete;
}

void OnsaleWorkload::finish_operation(const Operation& operation, Outcome outcome) {
  switch (operation.kind) {
    case kPlaceHold:
    case kRenewHold:
    case kReleaseHold:
      return holds_.finish_write(operation, outcome);
    case kWriteCart:
      return carts_.finish_write(operation, outcome);
    case kIncrementCounter:
      return counters_.finish_increment(operation.index, outcome);
    case kCheckout:
      return checkouts_.finish_checkout(operation, outcome);
    default:
      return crowd_.finish_operation(operation, outcome);
  }
}

}  // namespace slotkv::bench
