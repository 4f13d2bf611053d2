#include "bench/workload/cart_model.h"

#include <algorithm>

namespace slotkv::bench {
namespace {

constexpr int kMaxDrawCount = 8;

bool is_hash_cart(const Operation& operation) { return operation.index % 2 == 1; }

// Returns the value of `name` in a reply to HGETALL, or nothing.
std::string_view find_field(client::ReplyView reply, std::string_view name) {
  for (size_t index = 0; index < reply.count_elements(); index += 2) {
    if (reply.get_element(index).get_text() == name) {
      return reply.get_element(index + 1).get_text();
    }
  }
  return {};
}

}  // namespace

CartModel::CartModel(WorkloadContext& context)
    : context_(context),
      carts_per_section_(
          std::max<size_t>(context.config.cart_count / context.sections.count_sections(), 1)),
      carts_(carts_per_section_ * context.sections.count_sections()) {}

void CartModel::prepare_read(Operation& operation) {
  const size_t first_index = size_t{context_.draw_section()} * carts_per_section_;
  select_cart(operation, first_index + context_.random.draw_below(carts_per_section_));
}

bool CartModel::prepare_write(Operation& operation) {
  for (int draw = 0; draw < kMaxDrawCount; ++draw) {
    prepare_read(operation);
    if (MonotonicRegister& cart = carts_[operation.index]; !cart.has_unresolved_writes()) {
      cart.begin_write(context_.advance_logical_time());
      return true;
    }
  }
  return false;
}

bool CartModel::prepare_audit(Operation& operation, size_t index) const {
  operation.kind = OperationKind::kReadCart;
  select_cart(operation, index);
  return true;
}

void CartModel::select_cart(Operation& operation, size_t index) const {
  operation.index = index;
  operation.slot = context_.sections.get_slot(operation.index / carts_per_section_);
  __builtin_prefetch(&carts_[index]);  // For the check of the reply.
}

InlineText CartModel::make_cart_key(const Operation& operation) const {
  return make_key("cart", operation.slot, context_.scope, operation.index);
}

size_t CartModel::encode_request(Operation& operation, ByteBuffer& output) {
  const MonotonicRegister& cart = carts_[operation.index];
  const InlineText key = make_cart_key(operation);
  if (!operation.is_write()) {
    operation.minimum = operation.is_linearizable() ? cart.get_committed() : 0;
    return encode_command(output, {is_hash_cart(operation) ? "HGETALL" : "GET", key});
  }
  const std::string_view items =
      context_.values.encode_value(operation.slot, operation.index, cart.get_issued());
  if (!is_hash_cart(operation)) {
    return encode_command(output, {"SET", key, items});
  }
  const std::string_view version = items.substr(0, kNumberDigits);
  return encode_command(output, {"HSET", key, "version", version, "items", items});
}

void CartModel::check_response(const Operation& operation, const Response& response) {
  MonotonicRegister& cart = carts_[operation.index];
  std::optional<Violation> violation;
  if (!operation.is_write()) {
    const std::optional<uint32_t> version = decode_version(operation, response.reply);
    violation = version ? cart.observe_value(*version, operation.minimum, response.history,
                                             context_.advance_logical_time())
                        : Violation::kWrongReply;
  } else if (!is_hash_cart(operation)) {
    violation = response.reply.is_ok() ? violation : Violation::kWrongReply;
  } else if (const bool is_new = cart.get_issued() == 1;
             response.reply.get_integer() != (is_new ? 2 : 0)) {
    // HSET returns the number of fields that it added.
    violation = is_new ? Violation::kPhantomWrite : Violation::kLostWrite;
  }
  if (violation) {
    context_.report_violation(*violation, operation, make_cart_key(operation), response,
                              cart.describe_state(operation.minimum));
  }
}

std::optional<uint32_t> CartModel::decode_version(const Operation& operation,
                                                  client::ReplyView reply) const {
  const auto decode_items = [&](std::string_view items) {
    return context_.values.decode_version(operation.slot, operation.index, items);
  };
  if (!is_hash_cart(operation)) {
    return reply.is_null() ? 0 : decode_items(reply.get_text());
  }
  if (reply.get_type() == client::ReplyType::kArray && reply.count_elements() == 0) {
    return 0;
  }
  if (reply.count_elements() != 4) {
    return std::nullopt;
  }
  const std::optional<uint32_t> version = decode_items(find_field(reply, "items"));
  return version == parse_hex_number(find_field(reply, "version")) ? version : std::nullopt;
}

void CartModel::finish_write(const Operation& operation, Outcome outcome) {
  carts_[operation.index].finish_write(outcome, context_.advance_logical_time());
}

}  // namespace slotkv::bench
