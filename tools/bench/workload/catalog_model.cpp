#include "bench/workload/catalog_model.h"

namespace slotkv::bench {
namespace {

InlineText make_catalog_key(const Operation& operation) {
  return make_key("seat", operation.slot, {}, operation.index);
}

size_t divide_rounding_up(size_t dividend, size_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

}  // namespace

CatalogModel::CatalogModel(WorkloadContext& context, uint32_t thread_index)
    : context_(context),
      thread_index_(thread_index),
      keys_per_section_(divide_rounding_up(
          context.config.catalog_key_count,
          context.config.slots.count_slots() * context.config.count_processes_per_partition())) {}

bool CatalogModel::prepare_preload(Operation& operation) {
  if (!select_thread_key(operation, preloaded_count_)) {
    return false;
  }
  operation.kind = OperationKind::kWriteCatalog;
  ++preloaded_count_;
  return true;
}

bool CatalogModel::prepare_audit(Operation& operation, size_t index) const {
  operation.kind = OperationKind::kReadCatalog;
  return select_thread_key(operation, index);
}

// Returns false if `index` is past the end of this thread's share.
bool CatalogModel::select_thread_key(Operation& operation, size_t index) const {
  const size_t key_index = index * context_.config.thread_count + thread_index_;
  const size_t section_count = context_.sections.count_sections();
  select_key(operation, scatter_index(key_index % section_count, section_count),
             key_index / section_count);
  return key_index < keys_per_section_ * section_count;
}

void CatalogModel::prepare_read(Operation& operation) {
  const SectionIndex section = context_.draw_section();
  select_key(operation, section, context_.random.draw_below(keys_per_section_));
}

void CatalogModel::select_key(Operation& operation, SectionIndex section, size_t index) const {
  operation.slot = context_.sections.get_slot(section);
  const uint32_t process_count = context_.config.count_processes_per_partition();
  operation.index = index * process_count + context_.config.process_index % process_count;
}

size_t CatalogModel::encode_request(const Operation& operation, ByteBuffer& output) {
  if (!operation.is_write()) {
    return encode_command(output, {"GET", make_catalog_key(operation)});
  }
  const std::string_view value = context_.values.encode_value(operation.slot, operation.index, 1);
  return encode_command(output, {"SET", make_catalog_key(operation), value});
}

void CatalogModel::check_response(const Operation& operation, const Response& response) {
  const client::ReplyView reply = response.reply;
  const auto report = [&](Violation violation) {
    context_.report_violation(violation, operation, make_catalog_key(operation), response);
  };
  if (operation.is_write()) {
    if (!reply.is_ok()) {
      report(Violation::kWrongReply);
    }
  } else if (!reply.is_null()) {
    if (!context_.values.decode_version(operation.slot, operation.index, reply.get_text())) {
      report(Violation::kWrongReply);
    }
  } else if (operation.is_linearizable()) {
    report(Violation::kLostWrite);
  } else if (response.history.observed_time > 0) {
    // A replica may lag behind the preload, but not after it has shown a later write.
    report(Violation::kBackwardRead);
  }
}

}  // namespace slotkv::bench
