#include "proxy/outcome_query.h"

#include "proxy/request_pipeline.h"

namespace slotkv {
namespace {

// A node runs no write in a later term than that of its view. In the same term, a query on the same
// link follows the write, and one on a later link of the series follows the end of the earlier.
uint64_t get_min_term(const PendingRequest& request) {
  const WriteTicket& ticket = request.ticket;
  return ticket.term + (request.shard->primary->get_series_id() == ticket.series_id ? 0 : 1);
}

}  // namespace

bool OutcomeQuery::can_ask_primary(const PendingRequest& request) {
  const ShardLinks& shard = *request.shard;
  return shard.primary != nullptr && shard.primary->serves_shard(shard.id) &&
         std::max<uint64_t>(shard.record.term, 1) >= get_min_term(request);
}

OutcomeQuery::OutcomeQuery(RequestPipeline& pipeline, std::vector<PendingRequest*> requests,
                           size_t credential_index)
    : pipeline_(pipeline),
      requests_(std::move(requests)),
      circuit_(&requests_.front()->shard->primary->open_circuit(*this)) {
  uint64_t min_term = 0;
  ReadPosition position = kUnknownReadPosition;
  ByteBuffer write_ids;
  for (const PendingRequest* request : requests_) {
    min_term = std::max(min_term, get_min_term(*request));
    position = std::min(position, request->ticket.position);
    append_fixed(write_ids, request->ticket.write_id);
  }
  circuit_->link.send_data(
      *circuit_, {.user_index = static_cast<uint16_t>(credential_index)},
      encode_command({"CLIENT", "OUTCOMES", std::to_string(min_term),
                      std::to_string(static_cast<int64_t>(position.value)), write_ids.get_view()}));
}

OutcomeQuery::~OutcomeQuery() {
  if (circuit_ != nullptr) {
    circuit_->link.close_circuit(*circuit_);
  }
}

void OutcomeQuery::handle_circuit_data(LinkCircuit& /*circuit*/, std::string_view bytes,
                                       ReadPosition position) {
  if (is_answered_ || bytes.empty()) {
    return;
  }
  reply_ += bytes.substr(0, scanner_.scan_reply(bytes));
  position_ = position;
  is_answered_ = scanner_.is_between_replies();
  pipeline_.defer_advance();
}

}  // namespace slotkv
