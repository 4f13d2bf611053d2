#pragma once

#include <array>
#include <deque>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "replication/state_machine.h"

namespace slotkv {

// Each write is hashed into one register, so a lost, repeated or reordered write changes the state.
using Registers = std::array<uint64_t, 32>;

std::string encode_register_write(uint64_t value, size_t padding_bytes = 0);
// Takes the effects of an entry or a snapshot chunk.
void apply_register_effects(std::string_view effects, Registers& registers);

class RegisterStateMachine final : public StateMachine {
 public:
  using CommitObserver = std::function<void(const LogEntry&)>;

  explicit RegisterStateMachine(CommitObserver observer) : observer_(std::move(observer)) {}

  // Applies `effects` speculatively, as a primary does before it proposes them.
  void execute_effects(std::string_view effects);
  const Registers& get_registers() const { return registers_; }
  const Registers& get_committed_registers() const {
    return undo_states_.empty() ? registers_ : undo_states_.front();
  }
  size_t count_unconfirmed() const { return undo_states_.size(); }
  int get_clear_count() const { return clear_count_; }

  void confirm_proposal(const LogEntry& entry) override;
  Status apply_entry(const LogEntry& entry) override;
  void roll_back_proposals() override;
  uint64_t get_state_bytes() const override { return sizeof(Registers); }
  std::unique_ptr<SnapshotSource> open_snapshot() override;
  void clear_state() override;
  Status apply_snapshot_chunk(std::string_view chunk) override;

 private:
  class Source;

  void apply_effects(std::string_view effects);
  void break_sources();

  CommitObserver observer_;
  Registers registers_{};
  std::deque<Registers> undo_states_;
  std::vector<Source*> sources_;
  int clear_count_ = 0;
};

}  // namespace slotkv
