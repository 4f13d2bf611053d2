#include "bench/workload/crowd_model.h"

namespace slotkv::bench {
namespace {

constexpr uint32_t kSeatMapBytes = 7500;
constexpr Duration kSeatMapUpdateInterval = 100ms;

}  // namespace

CrowdModel::CrowdModel(WorkloadContext& context)
    : context_(context),
      hot_slots_(context.config.hot_slots.list_slots()),
      seats_(context.config.has_claims ? hot_slots_.size() * context.config.seats_per_hot_slot : 0),
      seat_map_codec_(kSeatMapBytes, kSeatMapBytes),
      seat_map_slot_(hot_slots_.empty() ? context.config.slots.list_slots().front()
                                        : hot_slots_.front()),
      next_update_time_(context.scope.worker_id == 0 ? MonotonicTime() : MonotonicTime::max()) {}

bool CrowdModel::handles_kind(OperationKind kind) {
  return kind == OperationKind::kClaimSeat || kind == OperationKind::kReadSeat ||
         kind == OperationKind::kWriteSeatMap || kind == OperationKind::kReadSeatMap;
}

void CrowdModel::prepare_claim(Operation& operation) {
  operation.kind = OperationKind::kClaimSeat;
  operation.index = context_.random.draw_below(seats_.size());
  operation.slot = get_seat_slot(operation.index);
}

void CrowdModel::prepare_seat_map_access(Operation& operation) {
  operation.kind = OperationKind::kReadSeatMap;
  operation.slot = seat_map_slot_;
  if (operation.scheduled_at >= next_update_time_) {
    operation.kind = OperationKind::kWriteSeatMap;
    operation.index = ++last_written_version_;
    next_update_time_ = MonotonicTime::max();
  }
}

bool CrowdModel::prepare_audit(Operation& operation, size_t index) const {
  operation.kind = OperationKind::kReadSeat;
  operation.index = index;
  operation.slot = get_seat_slot(index);
  return true;
}

InlineText CrowdModel::make_operation_key(const Operation& operation) const {
  const KeyScope scope{context_.scope.run_id};
  return operation.kind == OperationKind::kClaimSeat || operation.kind == OperationKind::kReadSeat
             ? make_key("claim", operation.slot, scope, operation.index)
             : make_key("map", operation.slot, scope, 0);
}

size_t CrowdModel::encode_request(Operation& operation, ByteBuffer& output) {
  const InlineText key = make_operation_key(operation);
  if (operation.kind == OperationKind::kClaimSeat) {
    const InlineText holder = InlineText().append_hex(context_.scope.worker_id, kNumberDigits);
    return encode_command(output, {"SET", key, holder, "NX", "GET"});
  }
  if (operation.kind == OperationKind::kWriteSeatMap) {
    return encode_command(
        output, {"SET", key, seat_map_codec_.encode_value(operation.slot, 0, operation.index)});
  }
  operation.minimum = operation.is_linearizable() ? max_observed_version_ : 0;
  return encode_command(output, {"GET", key});
}

void CrowdModel::check_response(const Operation& operation, const Response& response) {
  if (operation.kind == OperationKind::kWriteSeatMap) {
    max_observed_version_ = operation.index;
  } else if (operation.kind == OperationKind::kReadSeatMap) {
    check_seat_map(operation, response);
  } else {
    check_seat(operation, response);
  }
}

void CrowdModel::check_seat(const Operation& operation, const Response& response) {
  const auto report_violation = [&](Violation violation, std::string_view detail) {
    context_.report_violation(violation, operation, make_operation_key(operation), response,
                              detail);
  };
  Seat& seat = seats_[operation.index];
  const bool is_claim = operation.kind == OperationKind::kClaimSeat;
  const bool is_null = response.reply.is_null();
  const uint32_t own_id = context_.scope.worker_id;
  const std::optional<uint32_t> holder_id = !is_null   ? parse_hex_number(response.reply.get_text())
                                            : is_claim ? own_id
                                                       : KeyScope::kShared;
  if (!holder_id) {
    return report_violation(Violation::kWrongReply, "the value is no worker ID");
  }
  if (is_claim) {
    ++context_.statistics[is_null ? Metric::kHoldsGranted : Metric::kHoldsDenied];
    if (is_null && std::exchange(seat.is_granted, true)) {
      return report_violation(Violation::kSeatSoldTwice, "this worker already holds the seat");
    }
  } else if (holder_id == own_id && !seat.is_granted && !seat.has_unknown_claim) {
    return report_violation(Violation::kPhantomWrite, "no claim of this worker was granted");
  }
  if (seat.holder_id != KeyScope::kShared && seat.holder_id != holder_id) {
    return report_violation(
        is_null && !is_claim ? Violation::kLostWrite : Violation::kSeatSoldTwice,
        format_text("an earlier reply named worker {}", seat.holder_id));
  }
  seat.holder_id = *holder_id;
}

void CrowdModel::check_seat_map(const Operation& operation, const Response& response) {
  const std::optional<uint32_t> version =
      response.reply.is_null()
          ? 0
          : seat_map_codec_.decode_version(operation.slot, 0, response.reply.get_text());
  const auto report_violation = [&](Violation violation, uint32_t min_version) {
    context_.report_violation(violation, operation, make_operation_key(operation), response,
                              format_text("expected at least version {}", min_version));
  };
  uint32_t& connection_version = versions_by_connection_id_[response.history.connection_id];
  if (!version) {
    report_violation(Violation::kWrongReply, operation.minimum);
  } else if (*version < operation.minimum) {
    report_violation(Violation::kLostWrite, operation.minimum);
  } else if (*version < connection_version) {
    report_violation(Violation::kBackwardRead, connection_version);
  } else {
    connection_version = *version;
    max_observed_version_ = std::max(max_observed_version_, *version);
  }
}

void CrowdModel::finish_operation(const Operation& operation, Outcome outcome) {
  if (operation.kind == OperationKind::kClaimSeat && outcome == Outcome::kUnknown) {
    seats_[operation.index].has_unknown_claim = true;
  } else if (operation.kind == OperationKind::kWriteSeatMap && outcome != Outcome::kUnknown) {
    next_update_time_ = operation.scheduled_at + kSeatMapUpdateInterval;
  }
}

}  // namespace slotkv::bench
