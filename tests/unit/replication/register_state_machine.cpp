#include "unit/replication/register_state_machine.h"

#include <algorithm>

#include "util/random.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

constexpr size_t kRegisterCount = std::tuple_size_v<Registers>;

struct RegisterEffect {
  uint64_t index = 0;
  uint64_t value = 0;
  bool is_assignment = false;  // Only in snapshots.
  std::string_view padding;
};

template <typename Visitor>
void visit_effects(std::string_view effects, const Visitor& visitor) {
  for (ByteReader reader(effects); !reader.is_at_end();) {
    RegisterEffect effect;
    read_value(reader, effect, kFormatVersion1);
    SLOTKV_CHECK(!reader.has_failed() && effect.index < kRegisterCount);
    visitor(effect);
  }
}

}  // namespace

std::string encode_register_write(uint64_t value, size_t padding_bytes) {
  const std::string padding(padding_bytes, 'x');
  return encode_value(RegisterEffect{value % kRegisterCount, value, false, padding});
}

void apply_register_effects(std::string_view effects, Registers& registers) {
  visit_effects(effects, [&](const RegisterEffect& effect) {
    uint64_t& target = registers[effect.index];
    target = effect.is_assignment ? effect.value : Random(target ^ effect.value)();
  });
}

class RegisterStateMachine::Source final : public SnapshotSource {
 public:
  explicit Source(RegisterStateMachine& owner) : owner_(owner) { owner_.sources_.push_back(this); }
  ~Source() override { std::erase(owner_.sources_, this); }

  void forward_effect(const RegisterEffect& effect) {
    if (effect.index < cursor_) {
      append_value(backlog_, effect, kFormatVersion1);
    }
  }
  void mark_broken() { is_broken_ = true; }

  void read_chunk(size_t target_bytes, ByteBuffer& chunk) override {
    SLOTKV_CHECK(!is_broken_);
    chunk.append(backlog_.get_view());
    backlog_.clear();
    for (; cursor_ < kRegisterCount && chunk.size() < target_bytes; ++cursor_) {
      append_value(chunk, RegisterEffect{cursor_, owner_.registers_[cursor_], true},
                   kFormatVersion1);
    }
  }
  size_t get_catch_up_bytes() const override { return backlog_.size(); }
  bool is_caught_up() const override { return cursor_ == kRegisterCount && backlog_.empty(); }
  Status get_status() const override {
    return is_broken_ ? Error{"the state was replaced"} : Status{};
  }

 private:
  RegisterStateMachine& owner_;
  size_t cursor_ = 0;
  ByteBuffer backlog_;
  bool is_broken_ = false;
};

void RegisterStateMachine::apply_effects(std::string_view effects) {
  apply_register_effects(effects, registers_);
  for (Source* source : sources_) {
    visit_effects(effects, [&](const RegisterEffect& effect) { source->forward_effect(effect); });
  }
}

void RegisterStateMachine::break_sources() {
  std::ranges::for_each(sources_, &Source::mark_broken);
}

void RegisterStateMachine::execute_effects(std::string_view effects) {
  undo_states_.push_back(registers_);
  apply_effects(effects);
}

void RegisterStateMachine::confirm_proposal(const LogEntry& entry) {
  SLOTKV_CHECK(!undo_states_.empty());
  undo_states_.pop_front();
  observer_(entry);
}

Status RegisterStateMachine::apply_entry(const LogEntry& entry) {
  if (entry.get_header().type == LogEntryType::kEffects && !entry.get_payload().empty()) {
    SLOTKV_CHECK(undo_states_.empty());
    apply_effects(entry.get_payload());
  }
  observer_(entry);
  return {};
}

void RegisterStateMachine::roll_back_proposals() {
  registers_ = get_committed_registers();
  undo_states_.clear();
  break_sources();
}

std::unique_ptr<SnapshotSource> RegisterStateMachine::open_snapshot() {
  return std::make_unique<Source>(*this);
}

void RegisterStateMachine::clear_state() {
  SLOTKV_CHECK(undo_states_.empty());
  registers_ = {};
  ++clear_count_;
  break_sources();
}

Status RegisterStateMachine::apply_snapshot_chunk(std::string_view chunk) {
  apply_register_effects(chunk, registers_);
  return {};
}

}  // namespace slotkv
