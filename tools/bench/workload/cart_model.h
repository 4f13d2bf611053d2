#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "bench/workload/monotonic_register.h"
#include "bench/workload/workload_context.h"

namespace slotkv::bench {

// One worker's carts. Half are strings and half are hashes. Each write stores the next version.
//
// A cart has at most one unresolved write. After a write with an unknown outcome it is only read,
// because that write could still overwrite a later one.
class CartModel {
 public:
  explicit CartModel(WorkloadContext& context);

  void prepare_read(Operation& operation);
  // Returns false if it finds no cart that can be written.
  bool prepare_write(Operation& operation);

  size_t count_audit_items() const { return carts_.size(); }
  bool prepare_audit(Operation& operation, size_t index) const;

  size_t encode_request(Operation& operation, ByteBuffer& output);
  void check_response(const Operation& operation, const Response& response);
  void finish_write(const Operation& operation, Outcome outcome);

 private:
  void select_cart(Operation& operation, size_t index) const;
  InlineText make_cart_key(const Operation& operation) const;
  std::optional<uint32_t> decode_version(const Operation& operation, client::ReplyView reply) const;

  WorkloadContext& context_;
  uint32_t carts_per_section_;
  std::vector<MonotonicRegister> carts_;
};

}  // namespace slotkv::bench
