#include "cli/import/value_spooler.h"

#include <xxhash.h>

#include "client/request.h"
#include "protocol/double_text.h"

namespace slotkv::cli {
namespace {

// Bounds the time for which one command occupies the server, and its share of a log entry.
constexpr size_t kTargetCommandBytes = 32 * kKiB;

std::string_view get_insertion_command(ValueType type) {
  constexpr std::array kCommandsByType{"SET", "HSET", "SADD", "ZADD", "RPUSH", "XRESTORE"};
  return kCommandsByType.at(static_cast<size_t>(type));
}

// An expired key or field is spooled too, since the replication stream may renew it.
std::string format_deadline(UnixTime deadline) {
  return std::to_string(std::max<int64_t>(to_unix_ms(deadline), 1));
}

uint64_t compute_seeded_digest(std::string_view bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace

Status check_source_ownership(const SlotSet& source_slots, std::string_view key, Slot slot) {
  if (!source_slots.contains(slot)) {
    return make_error("{} is in slot {}, which this node does not own. Is the source resharding?",
                      describe_key(key), slot.value);
  }
  return {};
}

Status ValueSpooler::begin_value(const RdbKey& key, ValueType type) {
  ++context_.counters.read_key_count;
  key_ = key;
  slot_ = compute_slot(key.name);
  type_ = type;
  if (!context_.slots.contains(slot_)) {
    return {};
  }
  if (context_.options.keys.excludes_key(key.database_index, key.name)) {
    ++context_.counters.excluded_key_count;
    return {};
  }
  if (!is_selected(key)) {
    return handle_unsupported(
        &key, format_text("a value in database {} (--database selects one)", key.database_index));
  }
  if (key.name.size() > kMaxKeyBytes) {
    return handle_unsupported(&key, format_text("a name of over {} bytes", kMaxKeyBytes));
  }
  SLOTKV_RETURN_IF_ERROR(check_source_ownership(source_slots_, key.name, slot_));
  is_spooling_ = true;
  element_seed_ = compute_seeded_digest(key.name, static_cast<uint64_t>(type));
  if (duplicate_keys_ == DuplicateKeys::kPossible && type != ValueType::kString) {
    return context_.spool.append_command(slot_, {"DEL", key.name});
  }
  return {};
}

Status ValueSpooler::add_element(const RdbElement& element) {
  if (!is_spooling_) {
    return {};
  }
  if (element.field_deadline != kNoDeadline) {
    if (handlers_.handle_field_deadline) {
      handlers_.handle_field_deadline(key_.name);
    }
    SLOTKV_RETURN_IF_ERROR(flush_elements());
    return context_.spool.append_command(
        slot_, {"HSETEX", key_.name, "PXAT", format_deadline(element.field_deadline), "FIELDS", "1",
                element.text, element.field_value});
  }
  if (argument_count_ == 0) {
    add_argument(get_insertion_command(type_));
    add_argument(key_.name);
  }
  const size_t element_offset = arguments_.size();
  if (type_ == ValueType::kSortedSet) {
    add_argument(DoubleText(element.score).get_view());
  }
  add_argument(element.text);
  if (type_ == ValueType::kHash) {
    add_argument(element.field_value);
  } else if (type_ == ValueType::kString && key_.deadline != kNoDeadline) {
    add_argument("PXAT");
    add_argument(format_deadline(key_.deadline));
  }
  // A restart or a rehash of the source reorders the elements of all but lists and streams.
  const uint64_t digest =
      compute_seeded_digest(arguments_.get_view().substr(element_offset), element_seed_);
  command_digest_ += digest;
  if (type_ == ValueType::kList || type_ == ValueType::kStream) {
    element_seed_ = digest;
  }
  // The server logs the key with each element.
  const size_t logged_bytes = arguments_.size() + argument_count_ * key_.name.size();
  return logged_bytes < kTargetCommandBytes ? Status{} : flush_elements();
}

Status ValueSpooler::end_value() {
  SLOTKV_RETURN_IF_ERROR(flush_elements());
  if (std::exchange(is_spooling_, false) && type_ != ValueType::kString &&
      key_.deadline != kNoDeadline) {
    return context_.spool.append_command(slot_,
                                         {"PEXPIREAT", key_.name, format_deadline(key_.deadline)});
  }
  return {};
}

Status ValueSpooler::handle_function_library(std::string_view source) {
  return context_.libraries.add_library(source, context_);
}

Status ValueSpooler::handle_unsupported(const RdbKey* key, std::string_view description) {
  if (key == nullptr) {
    return context_.report_unsupported("the source", description);
  }
  const Slot slot = compute_slot(key->name);
  if (!context_.slots.contains(slot) ||
      context_.options.keys.excludes_key(key->database_index, key->name)) {
    return {};
  }
  SLOTKV_RETURN_IF_ERROR(context_.report_unsupported(describe_key(key->name), description));
  SLOTKV_RETURN_IF_ERROR(end_value());
  if (!is_selected(*key) || key->name.size() > kMaxKeyBytes) {
    return {};
  }
  if (handlers_.handle_skipped_key) {
    handlers_.handle_skipped_key(key->name);
  }
  // Neither a part of the skipped value nor an older version of it may be published.
  return context_.spool.append_command(slot, {"DEL", key->name});
}

Status ValueSpooler::handle_slot_import(std::string_view job_name, const SlotSet& slots) {
  return context_.slots.overlaps(slots) ? RdbHandler::handle_slot_import(job_name, slots)
                                        : Status{};
}

void ValueSpooler::add_argument(std::string_view argument) {
  client::append_argument(arguments_, argument);
  ++argument_count_;
}

Status ValueSpooler::flush_elements() {
  if (argument_count_ > 0) {
    const SpooledCommand command{std::exchange(argument_count_, 0), arguments_.get_view()};
    SLOTKV_RETURN_IF_ERROR(
        context_.spool.append_command(slot_, command, std::exchange(command_digest_, 0)));
    arguments_.clear();
  }
  return {};
}

}  // namespace slotkv::cli
