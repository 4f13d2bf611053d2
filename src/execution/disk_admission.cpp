#include "execution/disk_admission.h"

#include "storage/effects/effect.h"

namespace slotkv {
namespace {

bool has_message(std::string_view effects) {
  ByteReader reader(effects);
  for (Effect effect; !reader.is_at_end() && decode_effect(reader, effect);) {
    if (effect.is_notification() && effect.kind != EffectKind::kKeyEvent) {
      return true;
    }
  }
  return false;
}

}  // namespace

Admission admit_added_bytes(ReplicatedLog& log, uint64_t batch_bytes) {
  const LogSpaceVerdict verdict = log.request_log_space(batch_bytes);
  if (verdict == LogSpaceVerdict::kRefused) {
    return refuse_for_disk_space();
  }
  return {verdict == LogSpaceVerdict::kPending ? WaitReason::kLog : WaitReason::kNone};
}

Admission admit_request_bytes(ReplicatedLog& log, const CommandSpec& command,
                              const AdmissionRequirements& requirements, uint64_t batch_bytes) {
  const bool adds_data = requirements.grows_memory || command.name == "import|apply";
  return adds_data && !requirements.is_waiter ? admit_added_bytes(log, batch_bytes) : Admission{};
}

Admission admit_effect_bytes(ReplicatedLog& log, const AdmissionRequirements& requirements,
                             std::string_view effects, uint64_t batch_bytes) {
  const bool adds_data = !effects.empty() && (requirements.grows_memory || has_message(effects));
  return adds_data && !requirements.is_waiter ? admit_added_bytes(log, batch_bytes) : Admission{};
}

}  // namespace slotkv
