#include "commands/data/size_limits.h"

#include "storage/collections/large_collection.h"
#include "storage/streams/stream_view.h"

namespace slotkv {
namespace {

constexpr size_t kMeasuredGroupSize = 4096;

// Sums a lower bound of the encoded size of elements.
class ReplyMeter {
 public:
  // `element_count` is positive. A reply may exceed its limit by the framing of its last string.
  ReplyMeter(size_t element_count, ElementEncoding encoding, ReplyWriter& reply)
      : encoding_(encoding),
        reply_(reply),
        byte_count_((element_count - 1) * encoding.min_overhead_bytes) {}

  bool can_hold_contents(const Entry& entry) const {
    return byte_count_ + entry.get_memory_bytes() <= reply_.get_available_bytes();
  }
  bool is_within_limit() { return reply_.admit_bytes(byte_count_); }
  void add_element(CollectionElement element) {
    byte_count_ += (encoding_.includes_name ? element.name.size() : 0) +
                   (encoding_.includes_value ? element.value.size() : 0);
  }

 private:
  ElementEncoding encoding_;
  ReplyWriter& reply_;
  size_t byte_count_;
};

}  // namespace

bool admit_value(KeyReader& reader, const Entry& entry, ElementEncoding encoding,
                 ReplyWriter& reply) {
  if (!entry.is_large()) [[likely]] {
    return true;
  }
  if (entry.get_type() == ValueType::kString) {
    return reply.admit_bytes(entry.get_string().size());
  }
  if (entry.get_type() == ValueType::kStream) {
    const StreamView stream(entry);
    ReplyMeter meter(1, encoding, reply);
    stream.visit_entries(0, stream.count_entries(), VisitOrder::kAscending,
                         [&meter](const StreamEntry& item) {
                           meter.add_element({item.names, item.values});
                           return meter.is_within_limit();
                         });
    return meter.is_within_limit();
  }
  if (entry.get_type() == ValueType::kList) {
    return admit_range(entry, {0, count_collection_elements(entry)}, encoding, reply);
  }
  const HashView elements = reader.view_hash(entry);
  ReplyMeter meter(elements.count_fields(), encoding, reply);
  bool has_more = !meter.can_hold_contents(entry);
  for (uint64_t cursor = 0; has_more && meter.is_within_limit(); has_more = cursor != 0) {
    cursor = elements.scan_fields(cursor, kMeasuredGroupSize,
                                  [&meter](HashField field) { meter.add_element(field); });
  }
  return meter.is_within_limit();
}

bool admit_range(const Entry& entry, IndexRange range, ElementEncoding encoding,
                 ReplyWriter& reply) {
  if (!entry.is_large() || range.count <= 1) {
    return true;
  }
  ReplyMeter meter(range.count, encoding, reply);
  if (meter.can_hold_contents(entry)) {
    return true;
  }
  if (entry.get_type() == ValueType::kList) {
    entry.get_list().visit_items(range.first, range.count, VisitOrder::kAscending,
                                 [&meter](std::string_view item) {
                                   meter.add_element({item, {}});
                                   return meter.is_within_limit();
                                 });
    return meter.is_within_limit();
  }
  for (size_t rank = range.first; rank < range.get_end() && meter.is_within_limit();
       rank += kMeasuredGroupSize) {
    entry.get_sorted_set().visit_members(
        rank, std::min(kMeasuredGroupSize, range.get_end() - rank), VisitOrder::kAscending,
        [&meter](ScoredMember member) { meter.add_element({member.name, {}}); });
  }
  return meter.is_within_limit();
}

}  // namespace slotkv
