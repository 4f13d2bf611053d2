#include "rdb/value_decoder.h"

#include <charconv>
#include <cmath>

#include "rdb/roaring_bitmap.h"
#include "rdb/stream_decoder.h"
#include "util/text.h"

namespace slotkv {
namespace {

// Returns NaN for invalid text.
double parse_score(std::string_view text) {
  double score = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), score);
  return error == std::errc{} && end == text.end() ? score : NAN;
}

}  // namespace

std::optional<ValueType> find_rdb_value_type(RdbTag tag) {
  using enum RdbTag;
  switch (tag) {
    case kString:
    case kRoaringBitmap:
      return ValueType::kString;
    case kHash:
    case kHashZipmap:
    case kHashZiplist:
    case kHashListpack:
    case kValkeyExpiringHash:
    case kRedisExpiringHash:
    case kRedisExpiringHashListpack:
    case kTemplateHash:
    case kTemplateHashListpack:
    case kTemplateReference:
    case kTemplateReferenceListpack:
      return ValueType::kHash;
    case kSet:
    case kSetIntset:
    case kSetListpack:
    case kExpiringSet:
    case kExpiringSetListpack:
      return ValueType::kSet;
    case kSortedSet:
    case kSortedSetWithTextScores:
    case kSortedSetZiplist:
    case kSortedSetListpack:
      return ValueType::kSortedSet;
    case kList:
    case kListZiplist:
    case kListOfZiplists:
    case kListOfListpacks:
      return ValueType::kList;
    case kStream1:
    case kStream2:
    case kStream3:
    case kStream4:
    case kStream5:
      return ValueType::kStream;
    default:
      return std::nullopt;
  }
}

RdbValueSupport RdbValueDecoder::decode_value(RdbTag tag, const RdbElementVisitor& visitor) {
  using enum RdbTag;
  visitor_ = &visitor;
  type_ = find_rdb_value_type(tag).value();
  is_within_limits_ = true;
  has_expiring_member_ = false;
  switch (tag) {
    case kString:
      decode_plain_element(tag);
      break;
    case kHashZipmap:
      decode_container(decode_zipmap);
      break;
    case kSetIntset:
      decode_container(decode_intset);
      break;
    case kHashZiplist:
    case kSortedSetZiplist:
    case kListZiplist:
      decode_container(decode_ziplist);
      break;
    case kHashListpack:
    case kSetListpack:
    case kSortedSetListpack:
      decode_container(decode_listpack);
      break;
    case kRedisExpiringHashListpack:       // Redis keeps this encoding after the last TTL is gone.
      input_.skip_bytes(sizeof(int64_t));  // The earliest deadline.
      decode_container(decode_listpack, /*has_deadline_items=*/true);
      break;
    case kRedisExpiringHash:
      decode_redis_expiring_hash();
      break;
    case kTemplateHash:
      decode_template_values(templates_.read_inline_template());
      break;
    case kTemplateReference:
      decode_template_values(templates_.get_template(input_.read_length()));
      break;
    case kTemplateHashListpack:
    case kTemplateReferenceListpack:
      decode_template_listpack(tag == kTemplateHashListpack ? &templates_.read_inline_template()
                                                            : nullptr);
      break;
    case kRoaringBitmap:
      decode_roaring_string();
      break;
    case kExpiringSet:
    case kExpiringSetListpack:
      decode_expiring_set(tag);
      break;
    case kListOfZiplists:
      input_.read_sequence([&] { decode_container(decode_ziplist); });
      break;
    case kListOfListpacks:
      input_.read_sequence([&] { decode_list_node(); });
      break;
    default:
      if (type_ == ValueType::kStream) {
        is_within_limits_ &=
            decode_rdb_stream(input_, tag, [this](const RdbElement& part) { visit_element(part); });
      } else {
        input_.read_sequence([&] { decode_plain_element(tag); });
      }
  }
  if (has_expiring_member_) {
    return RdbValueSupport::kExpiringMember;
  }
  return is_within_limits_ ? RdbValueSupport::kSupported : RdbValueSupport::kOversizedElement;
}

RdbElement RdbValueDecoder::read_field() {
  is_within_limits_ &= input_.read_string(kMaxValueBytes, text_);
  is_within_limits_ &= input_.read_string(kMaxValueBytes, field_value_);
  return {text_, field_value_};
}

UnixTime RdbValueDecoder::make_field_deadline(std::optional<int64_t> unix_ms,
                                              int64_t persistent_value) {
  if (unix_ms == persistent_value) {
    return kNoDeadline;
  }
  if (unix_ms.value_or(-1) < 0) {
    input_.mark_corrupt("the deadline of a field is negative or not an integer");
  }
  return make_unix_time(std::clamp<int64_t>(unix_ms.value_or(0), 1, to_unix_ms(kNoDeadline) - 1));
}

// Each field starts with its deadline less the earliest one plus 1, or with 0 if it has none.
void RdbValueDecoder::decode_redis_expiring_hash() {
  const auto earliest_ms = input_.read_fixed<uint64_t>();
  input_.read_sequence([&] {
    const uint64_t offset_ms = input_.read_length();
    RdbElement element = read_field();
    if (offset_ms != 0) {
      element.field_deadline = make_field_deadline(earliest_ms + offset_ms - 1, INT64_MAX);
    }
    visit_element(element);
  });
}

void RdbValueDecoder::decode_template_values(const HashTemplate& names) {
  for (const std::string& name : names) {
    is_within_limits_ &= input_.read_string(kMaxValueBytes, field_value_);
    visit_element({name, field_value_});
  }
}

// The first item is the ID of the template, and the others are the values.
void RdbValueDecoder::decode_template_listpack(const HashTemplate* names) {
  if (!read_container()) {
    return;
  }
  size_t item_count = 0;
  const bool is_valid = decode_listpack(container_, [&](std::string_view item) {
    if (item_count == 0 && names == nullptr) {
      names = &templates_.get_template(parse_int64(item).value_or(-1));
    } else if (item_count > 0 && item_count <= names->size()) {
      visit_element({(*names)[item_count - 1], item});
    }
    ++item_count;
  });
  if (!is_valid || names == nullptr || item_count != names->size() + 1) {
    input_.mark_corrupt("the values of a hash do not match its template");
  }
}

void RdbValueDecoder::decode_roaring_string() {
  const uint64_t byte_count = input_.read_length();
  is_within_limits_ = byte_count <= kMaxValueBytes;
  if (!read_container()) {
    return;
  }
  text_.assign(byte_count, '\0');
  if (!decode_roaring_bitmap(container_, text_)) {
    input_.mark_corrupt("malformed Roaring bitmap");
  }
  visit_element({text_});
}

// Each member has a deadline, or zero. Redis keeps the listpack after the last TTL is gone.
void RdbValueDecoder::decode_expiring_set(RdbTag tag) {
  input_.skip_bytes(sizeof(int64_t));  // The earliest deadline.
  if (tag == RdbTag::kExpiringSet) {
    return input_.read_sequence([&] {
      has_expiring_member_ |= input_.read_length() != 0;
      decode_plain_element(RdbTag::kSet);
    });
  }
  size_t item_count = 0;
  const auto visit_item = [&](std::string_view item) {
    if (++item_count % 2 == 1) {
      visit_element({item});
    } else {
      has_expiring_member_ |= item != "0";
    }
  };
  if (read_container() && (!decode_listpack(container_, visit_item) || item_count % 2 != 0)) {
    input_.mark_corrupt("malformed listpack");
  }
}

bool RdbValueDecoder::read_container() {
  is_within_limits_ &= input_.read_string(kMaxRdbContainerBytes, container_);
  return is_within_limits_ && !input_.has_failed();
}

void RdbValueDecoder::decode_plain_element(RdbTag tag) {
  if (type_ == ValueType::kHash) {
    RdbElement element = read_field();
    if (tag == RdbTag::kValkeyExpiringHash) {
      element.field_deadline = make_field_deadline(input_.read_fixed<int64_t>(), -1);
    }
    return visit_element(element);
  }
  is_within_limits_ &= input_.read_string(kMaxValueBytes, text_);
  RdbElement element{text_};
  if (tag == RdbTag::kSortedSet) {
    element.score = std::bit_cast<double>(input_.read_fixed<uint64_t>());
  } else if (tag == RdbTag::kSortedSetWithTextScores) {
    element.score = read_text_score();
  }
  visit_element(element);
}

double RdbValueDecoder::read_text_score() {
  switch (const auto size = input_.read_fixed<uint8_t>()) {
    case 253:
      return NAN;
    case 254:
      return HUGE_VAL;
    case 255:
      return -HUGE_VAL;
    default:
      input_.read_bytes(size, field_value_);
      return parse_score(field_value_);
  }
}

void RdbValueDecoder::decode_list_node() {
  constexpr uint64_t kPlainNode = 1;
  constexpr uint64_t kPackedNode = 2;
  const uint64_t node_kind = input_.read_length();
  if (node_kind == kPlainNode) {
    decode_plain_element(RdbTag::kList);
  } else if (node_kind == kPackedNode) {
    decode_container(decode_listpack);
  } else {
    input_.mark_corrupt(format_text("unknown list node kind {}", node_kind));
  }
}

void RdbValueDecoder::decode_container(CompactDecoder decode_items, bool has_deadline_items) {
  if (!read_container()) {
    return;
  }
  const bool has_pairs = type_ == ValueType::kHash || type_ == ValueType::kSortedSet;
  const size_t items_per_pair = has_deadline_items ? 3 : 2;
  size_t item_count = 0;
  const bool is_valid = decode_items(container_, [&](std::string_view item) {
    if (!has_pairs) {
      visit_element({item});
    } else if (++item_count % items_per_pair == 1) {
      text_ = item;
    } else if (has_deadline_items && item_count % items_per_pair == 0) {
      visit_element({.text = text_,
                     .field_value = field_value_,
                     .field_deadline = make_field_deadline(parse_int64(item), 0)});
    } else if (has_deadline_items) {
      field_value_ = item;
    } else if (type_ == ValueType::kHash) {
      visit_element({text_, item});
    } else {
      visit_element({.text = text_, .score = parse_score(item)});
    }
  });
  if (!is_valid || item_count % items_per_pair != 0) {
    input_.mark_corrupt("malformed listpack, ziplist, zipmap or intset");
  }
}

void RdbValueDecoder::visit_element(const RdbElement& element) {
  if (std::isnan(element.score)) {
    input_.mark_corrupt("a score is not a number");
  }
  is_within_limits_ &= std::max(element.text.size(), element.field_value.size()) <= kMaxValueBytes;
  if (is_within_limits_ && !input_.has_failed()) {
    (*visitor_)(element);
  }
}

}  // namespace slotkv
