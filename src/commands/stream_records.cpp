#include "commands/stream_records.h"

#include "util/serialization.h"

namespace slotkv {

void append_stream_mark(const StreamMark& mark, ByteBuffer& output) {
  std::string value(sizeof(int64_t), '\0');
  store_fixed(value.data(), to_unix_ms(mark.time));
  if (mark.details) {
    value += encode_value(*mark.details);
  }
  encode_effect({.kind = EffectKind::kSetRecord, .name = kBackupMarkName, .value = value}, output);
}

std::optional<StreamMark> decode_stream_mark(const Effect& effect) {
  if (effect.kind != EffectKind::kSetRecord || effect.name != kBackupMarkName ||
      effect.value.size() < sizeof(int64_t)) {
    return std::nullopt;
  }
  return StreamMark{make_unix_time(load_fixed<int64_t>(effect.value.data())),
                    decode_value<MarkDetails>(effect.value.substr(sizeof(int64_t)))};
}

std::optional<FlushRecord> decode_flush_record(const Effect& effect) {
  return effect.kind == EffectKind::kSetRecord && effect.name == kFlushRecordName
             ? decode_value<FlushRecord>(effect.value)
             : std::nullopt;
}

}  // namespace slotkv
