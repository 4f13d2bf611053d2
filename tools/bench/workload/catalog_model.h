#pragma once

#include <cstddef>
#include <cstdint>

#include "bench/workload/workload_context.h"

namespace slotkv::bench {

// The preloaded seat descriptions, which never change. Their names omit the run, so later runs can
// reuse them. Each process reads only the keys that it loads itself, and so waits for no other.
class CatalogModel {
 public:
  CatalogModel(WorkloadContext& context, uint32_t thread_index);

  // Returns false once this thread has written its share of the keys.
  bool prepare_preload(Operation& operation);
  void prepare_read(Operation& operation);

  size_t count_audit_items() const { return preloaded_count_; }
  bool prepare_audit(Operation& operation, size_t index) const;

  size_t encode_request(const Operation& operation, ByteBuffer& output);
  void check_response(const Operation& operation, const Response& response);

 private:
  bool select_thread_key(Operation& operation, size_t index) const;
  void select_key(Operation& operation, SectionIndex section, size_t index) const;

  WorkloadContext& context_;
  uint32_t thread_index_;
  size_t keys_per_section_;  // Of this process.
  size_t preloaded_count_ = 0;
};

}  // namespace slotkv::bench
