#include "protocol/shared_value_queue.h"

#include <algorithm>
#include <utility>

namespace slotkv {

void SharedValueQueue::append_values(std::vector<SharedValue>& values, size_t preceding_bytes) {
  for (SharedValue& value : values) {
    value.offset += front_offset_ + preceding_bytes;
    value_bytes_ += value.bytes->size();
    values_.push_back(std::move(value));
  }
  values.clear();
}

void SharedValueQueue::replace_range(size_t preceding_bytes, size_t old_size, size_t new_size) {
  const uint64_t start_offset = front_offset_ + preceding_bytes;
  for (auto value = values_.begin(); value != values_.end();) {
    if (value->offset < start_offset) {
      ++value;
    } else if (value->offset < start_offset + old_size) {
      value_bytes_ -= value->bytes->size();
      value = values_.erase(value);
    } else {
      value->offset = value->offset - old_size + new_size;
      ++value;
    }
  }
}

std::vector<std::string_view> SharedValueQueue::list_parts(std::string_view buffered,
                                                           size_t max_value_count) const {
  std::vector<std::string_view> parts;
  parts.reserve(2 * std::min(values_.size(), max_value_count) + 1);
  size_t listed_bytes = 0;
  size_t skipped_bytes = front_sent_bytes_;
  for (const SharedValue& value : values_) {
    const size_t offset = value.offset - front_offset_;
    if (offset >= buffered.size()) {
      break;
    }
    if (parts.size() == 2 * max_value_count) {
      return parts;
    }
    parts.push_back(buffered.substr(listed_bytes, offset - listed_bytes));
    for (size_t part_offset = std::exchange(skipped_bytes, 0); part_offset < value.bytes->size();
         part_offset += parts.back().size()) {
      if (parts.size() == 2 * max_value_count) {
        return parts;
      }
      parts.push_back(value.bytes->get_part(part_offset));
    }
    listed_bytes = offset;
  }
  parts.push_back(buffered.substr(listed_bytes));
  return parts;
}

size_t SharedValueQueue::consume_front(size_t sent_bytes) {
  const uint64_t old_offset = front_offset_;
  while (!values_.empty() && front_offset_ + sent_bytes > values_.front().offset) {
    const SharedValue& value = values_.front();
    front_sent_bytes_ += sent_bytes - (value.offset - front_offset_);
    front_offset_ = value.offset;
    if (front_sent_bytes_ < value.bytes->size()) {
      return front_offset_ - old_offset;
    }
    sent_bytes = std::exchange(front_sent_bytes_, 0) - value.bytes->size();
    value_bytes_ -= value.bytes->size();
    values_.pop_front();
  }
  front_offset_ += sent_bytes;
  return front_offset_ - old_offset;
}

}  // namespace slotkv
