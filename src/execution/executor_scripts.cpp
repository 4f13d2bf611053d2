// The commands of a script are unknown in advance. Each is admitted when the script calls it, by
// the rules of a transaction, and is then added to the needs of the unit.

#include "commands/key_pattern.h"
#include "commands/scripts/script_context.h"
#include "execution/executor.h"
#include "execution/transaction_part.h"

namespace slotkv {

class Executor::ScriptCommandRunner final : public ScriptHost {
 public:
  ScriptCommandRunner(Executor& executor, Unit& unit, Attempt& attempt)
      : executor_(executor), unit_(unit), attempt_(attempt) {}

  bool admit_writes(bool grows_memory) override {
    return admit_requirements(
        {.keys = unit_.requirements.keys, .is_write = true, .grows_memory = grows_memory});
  }

  bool run_command(const Request& request, ReplyWriter& reply) override {
    const CommandSpec& command = *request.command;
    if (command.flags.is_keyspace_wide && request.keys.empty() &&
        !command.flags.has_slot_argument && runs_on_arbitrary_shard()) [[unlikely]] {
      unit_.outcome.refusal = Error{
          "CROSSSLOT A script covers one shard, so its keyspace-wide commands need a declared key"};
      return false;
    }
    // The proxy cannot know that a script lists keys, so any shard of its keys may be the decider.
    if (unit_.part != nullptr && unit_.part->borrowed_keys != nullptr && has_listing_scope(command))
        [[unlikely]] {
      unit_.outcome.refusal = make_error(
          "CROSSSLOT '{}' covers one shard, so the keys of its script must be on one shard",
          command.name);
      return false;
    }
    AdmissionRequirements requirements{.keys = request.keys};
    requirements.add_command(command);
    if (!admit_requirements(requirements)) {
      return false;
    }
    unit_.requirements.add_command(command);
    unit_.reads_replicated_state |= !request.keys.empty() || command.flags.reads_replicated_state;
    if (unit_.requirements.keys.empty() && !request.keys.empty() && unit_.part == nullptr) {
      adopt_undeclared_key(request.keys.front());
    }
    executor_.record_multi_slot_access(request.keys, unit_, attempt_.session);

    Keyspace& keyspace = executor_.keyspace_;
    const Savepoint savepoint = keyspace.get_savepoint();
    executor_.run_handler(request, unit_, attempt_, reply);
    if (reply.has_error() && command.is_write()) {
      keyspace.roll_back_to(savepoint);
    }
    return unit_.outcome.is_granted();
  }

  bool await_catalog() override { return admit_catalog_read(/*allows_stale_state=*/true); }

  bool await_missed_scripts() override {
    NodeServices& node = executor_.node_;
    CatalogRefresh& refresh = node.scripts.get_refresh();
    const MonotonicTime arrival_time = attempt_.progress.arrival_time;
    if (refresh.start_time >= arrival_time || node.cluster_map.get_shards().size() < 2 ||
        !is_serving_state(executor_.admission_state_.serving_state)) {
      return await_catalog();
    }
    refresh.request_time = std::max(refresh.request_time, arrival_time);
    unit_.outcome = {WaitReason::kRouting};
    return false;
  }

  bool await_libraries() override {
    return is_serving_state(executor_.admission_state_.serving_state)
               ? admit_catalog_read(/*allows_stale_state=*/false)
               : admit_requirements({.is_keyspace_wide = true});
  }

  void defer_request() override { unit_.outcome = {WaitReason::kLog}; }
  bool can_wait_for_change() const override { return !unit_.requirements.is_exec; }
  bool is_from_mirror() const override { return unit_.requirements.is_from_mirror; }

 private:
  // With `allows_stale_state`, a replica without a primary answers from its own state.
  bool admit_catalog_read(bool allows_stale_state) {
    const AdmissionState& state = executor_.admission_state_;
    unit_.reads_replicated_state = true;
    if (is_serving_state(state.serving_state) && !state.is_catalog_complete) {
      unit_.outcome = await_complete_catalog(state, attempt_.progress);
    } else if (state.serving_state == ServingState::kReplica) {
      Admission admission = admit_after_barrier(BarrierKind::kReadIndex, state, unit_.requirements,
                                                attempt_.progress);
      unit_.outcome = allows_stale_state ? Admission{admission.wait_reason} : std::move(admission);
    }
    return unit_.outcome.is_granted();
  }

  // Whether a proxy has chosen this shard among several, unknown to its client.
  bool runs_on_arbitrary_shard() const {
    const std::span<const SlotKey> keys = unit_.requirements.keys;
    const std::optional<SlotKey>& undeclared_key = executor_.undeclared_key_.key;
    const bool has_declared_key =
        unit_.requirements.has_watches ||
        (!keys.empty() && !(undeclared_key && keys.data() == &*undeclared_key));
    return attempt_.session.is_proxied && !has_declared_key && executor_.has_other_shards();
  }

  bool admit_requirements(AdmissionRequirements requirements) {
    std::vector<SlotKey> own_keys;
    if (unit_.part != nullptr) {
      std::ranges::copy_if(
          requirements.keys, std::back_inserter(own_keys),
          [&](const SlotKey& key) { return !executor_.is_borrowed_key(unit_, key); });
      requirements.keys = own_keys;
    }
    requirements.is_transaction = true;
    requirements.is_exec = unit_.requirements.is_exec;
    requirements.script_slot = get_first_slot(unit_.requirements.keys);
    requirements.allows_replica_reads = unit_.requirements.allows_replica_reads;
    Admission admission =
        admit_request(executor_.admission_state_, requirements, attempt_.progress);
    // A unit that has written could be waiting for memory that only its own commit frees.
    if (admission.wait_reason == WaitReason::kLog && unit_.requirements.is_write) {
      admission = {};
    }
    if (attempt_.session.proxy_view && admission.is_granted()) {
      admission = executor_.admit_in_view(requirements, attempt_.session);
    }
    if (admission.is_granted()) {
      return true;
    }
    unit_.outcome = std::move(admission);
    return false;
  }

  // Gives a unit without declared keys a slot that its redirects can name.
  void adopt_undeclared_key(const SlotKey& key) {
    UndeclaredKey& copy = executor_.undeclared_key_;
    copy.name = key.get_name();
    copy.key = executor_.keyspace_.get_hasher().make_key(copy.name);
    unit_.requirements.keys = {&*copy.key, 1};
  }

  Executor& executor_;
  Unit& unit_;
  Attempt& attempt_;
};

void Executor::run_script(const Request& request, Unit& unit, Attempt& attempt,
                          ReplyWriter& reply) {
  const Duration start_time = node_.control.read_batch_duration() - unit.script_duration;
  ScriptCommandRunner runner(*this, unit, attempt);
  ScriptContext context{request.arguments, attempt.session, node_, runner, random_, start_time};
  const size_t reply_offset = attempt.output.size();
  if (const Status status = std::get<ScriptHandler>(request.command->handler)(context, reply);
      !status) {
    attempt.output.truncate_to(reply_offset);
    reply.write_error(status.get_error());
    // A refusal would end the watch, so a proxy sends the source along while there is one.
    unit.needs_script_source = attempt.session.proxy_view &&
                               attempt.session.transaction.count_watches() == 0 &&
                               status.get_error().message.starts_with("NOSCRIPT");
  }
  if (&request != &unit.request) {  // Only a transaction can have another script.
    unit.script_duration = node_.control.read_batch_duration() - start_time;
  }
  if (const std::string_view text = attempt.output.get_view().substr(reply_offset);
      text.starts_with('-') && !context.source.empty()) {
    const std::string_view code = ErrorStatistics::extract_code(text.substr(1));
    unit.has_computed_error_code = context.source.find(code) == std::string_view::npos;
  }
}

}  // namespace slotkv
