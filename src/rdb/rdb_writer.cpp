#include "rdb/rdb_writer.h"

#include "rdb/crc64.h"
#include "rdb/rdb_output.h"
#include "rdb/stream_encoder.h"
#include "util/text.h"

namespace slotkv {
namespace {

void append_tag(ByteBuffer& output, RdbTag tag) { output.push_back(static_cast<char>(tag)); }

uint16_t select_rdb_version(RdbContents contents) {
  return contents.has_field_deadlines ? kValkeyRdbVersion
         : contents.has_streams       ? kStreamRdbVersion
         : contents.has_libraries     ? kFunctionRdbVersion
                                      : kWrittenRdbVersion;
}

RdbTag select_value_tag(KeyReader& reader, const Entry& entry) {
  if (entry.is_expiring_hash() && reader.view_hash(entry).has_field_deadlines()) {
    return RdbTag::kValkeyExpiringHash;
  }
  constexpr std::array kTagsByType{RdbTag::kString,    RdbTag::kHash, RdbTag::kSet,
                                   RdbTag::kSortedSet, RdbTag::kList, RdbTag::kStream3};
  return kTagsByType.at(static_cast<size_t>(entry.get_type()));
}

void append_sorted_set(ByteBuffer& output, SortedSetView set) {
  append_length(output, set.count_members());
  set.visit_members(0, set.count_members(), VisitOrder::kAscending, [&](ScoredMember member) {
    append_string(output, member.name);
    append_fixed(output, std::bit_cast<uint64_t>(member.score));
  });
}

void append_list(ByteBuffer& output, ListView list) {
  append_length(output, list.count_items());
  list.visit_items(0, list.count_items(), VisitOrder::kAscending, [&](std::string_view item) {
    append_string(output, item);
    return true;
  });
}

void append_hash(ByteBuffer& output, HashView hash) {
  const bool has_deadlines = hash.has_field_deadlines();
  append_length(output, hash.count_fields());
  hash.visit_fields([&](const HashField& field) {
    append_string(output, field.name);
    append_string(output, field.value);
    if (has_deadlines) {
      append_fixed<int64_t>(output,
                            field.deadline == kNoDeadline ? -1 : to_unix_ms(field.deadline));
    }
  });
}

void append_value(ByteBuffer& output, KeyReader& reader, const Entry& entry,
                  BackLengthWidth width) {
  switch (entry.get_type()) {
    case ValueType::kString:
      return append_string(output, entry.get_string());
    case ValueType::kHash:
      return append_hash(output, reader.view_hash(entry));
    case ValueType::kSet:
      append_length(output, entry.get_set().count_members());
      return entry.get_set().visit_members(
          [&](std::string_view member) { append_string(output, member); });
    case ValueType::kSortedSet:
      return append_sorted_set(output, entry.get_sorted_set());
    case ValueType::kList:
      return append_list(output, entry.get_list());
    case ValueType::kStream:
      return append_rdb_stream(output, StreamView(entry), width);
  }
}

}  // namespace

ByteBuffer encode_dump_payload(KeyReader& reader, const Entry& entry, BackLengthWidth width) {
  ByteBuffer payload;
  const RdbTag tag = select_value_tag(reader, entry);
  append_tag(payload, tag);
  append_value(payload, reader, entry, width);
  append_fixed(payload,
               select_rdb_version({.has_field_deadlines = tag == RdbTag::kValkeyExpiringHash,
                                   .has_streams = tag == RdbTag::kStream3}));
  append_fixed(payload, extend_crc64(0, payload.get_view()));
  return payload;
}

RdbWriter::RdbWriter(RdbContents contents) {
  const uint16_t version = select_rdb_version(contents);
  output_.append(version == kValkeyRdbVersion ? format_text("VALKEY{:03}", version)
                                              : format_text("REDIS{:04}", version));
  append_tag(output_, RdbTag::kSelectDatabase);
  append_length(output_, 0);
}

void RdbWriter::append_library(std::string_view source) {
  append_tag(output_, RdbTag::kFunctionLibrary);
  append_string(output_, source);
}

void RdbWriter::append_entry(KeyReader& reader, const Entry& entry) {
  if (entry.get_key_deadline() != kNoDeadline) {
    append_tag(output_, RdbTag::kDeadlineMilliseconds);
    append_fixed(output_, to_unix_ms(entry.get_key_deadline()));
  }
  append_tag(output_, select_value_tag(reader, entry));
  append_string(output_, entry.get_key());
  append_value(output_, reader, entry, BackLengthWidth::kStandard);
}

void RdbWriter::finish_snapshot() {
  append_tag(output_, RdbTag::kEndOfFile);
  append_fixed(output_, extend_crc64(checksum_, output_.get_view()));
}

ByteBuffer RdbWriter::take_output() {
  checksum_ = extend_crc64(checksum_, output_.get_view());
  return std::exchange(output_, {});
}

}  // namespace slotkv
