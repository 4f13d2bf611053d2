// The additional admission rules for the requests of a proxy, whose client believes that it talks
// to one server. See docs/guide/proxy.md.

#include "execution/executor.h"
#include "protocol/link_frame.h"
#include "util/slot_tags.h"

namespace slotkv {
namespace {

template <typename Predicate>
std::optional<Slot> find_first_slot(Predicate is_selected) {
  for (size_t index = 0; index < kSlotCount; ++index) {
    if (is_selected(make_slot(index))) {
      return make_slot(index);
    }
  }
  return std::nullopt;
}

bool covers_owned_slots(const ProxyView& view, const Keyspace& keyspace) {
  size_t covered_count = 0;
  for (const ViewedRange& range : view.ranges) {
    for (size_t index = range.slots.first.value; index <= range.slots.last.value; ++index) {
      covered_count += keyspace.get_slot_state(make_slot(index)) != SlotState::kAbsent ? 1 : 0;
    }
  }
  return covered_count + keyspace.count_slots(SlotState::kAbsent) == kSlotCount;
}

// Returns a slot that the request can reach, and for which `view` is outdated.
std::optional<Slot> find_unexpected_slot(const AdmissionState& state,
                                         const AdmissionRequirements& requirements,
                                         const ProxyView& view) {
  const auto is_unexpected = [&](Slot slot) {
    const ViewedRange* range = view.find_range(slot);
    return range == nullptr || (requirements.is_write &&
                                range->epoch < state.cluster_map.get_assignment(slot).epoch.value);
  };
  for (const SlotKey& key : requirements.keys) {
    if (is_unexpected(key.get_slot())) {
      return key.get_slot();
    }
  }
  if (!requirements.is_keyspace_wide ||
      (!requirements.writes_all_slots && covers_owned_slots(view, state.keyspace))) {
    return std::nullopt;
  }
  return find_first_slot([&](Slot slot) {
    return state.keyspace.get_slot_state(slot) != SlotState::kAbsent &&
           state.cluster_map.get_assignment(slot).owner == state.shard_id && is_unexpected(slot);
  });
}

}  // namespace

Admission Executor::admit_in_view(const AdmissionRequirements& requirements,
                                  Session& session) const {
  const ProxyView& view = *session.proxy_view;
  // A proxy gives up a primary's requests only after their term has ended, or with their link. A
  // record has the term zero until the first primary has published it.
  if (const uint64_t term = node_.log.get_term().value;
      requirements.is_write && std::max<uint64_t>(view.term, 1) < term) {
    return {.refusal = make_error("CLUSTERDOWN The request is for term {}, not {}", view.term, term)
                           .with_code(ErrorCode::kUnavailable)};
  }
  if (const std::optional<Slot> slot = find_unexpected_slot(admission_state_, requirements, view)) {
    session.refused_slots.insert_slot(*slot);
    // The proxy would take the slot of a redirect for that of a script's undeclared key.
    if (requirements.keys.empty()) {
      return {.refusal =
                  make_error("CLUSTERDOWN The proxy's map is outdated for slot {}", slot->value)
                      .with_code(ErrorCode::kUnavailable)};
    }
    return {.refusal = make_error("MOVED {} {}", slot->value,
                                  format_endpoint(node_.settings.address.get_client_endpoint()))
                           .with_code(ErrorCode::kRedirect)};
  }
  return {};
}

Admission Executor::admit_proxied_command(const Request& request, const Unit& unit,
                                          Attempt& attempt) const {
  const CommandSpec& command = *request.command;
  if (command.is_publication() && attempt.session.has_unordered_script) {
    return {.refusal = Error{std::string(kUnorderedScriptError), ErrorCode::kUnavailable}};
  }
  if (command.is_publication() && attempt.session.proxy_view) {
    return admit_in_view({.is_write = true}, attempt.session);
  }
  if (command.name == "client|outcomes" &&
      (!writer_ ||
       std::cmp_less(node_.log.get_term().value, parse_int64(request.arguments[2]).value_or(0)))) {
    return {.refusal = Error{"CLUSTERDOWN This node is not the primary of that term or a later one",
                             ErrorCode::kUnavailable}};
  }
  // Only a primary counts the subscribers of the other processes.
  const bool counts_subscribers =
      command.flags.is_pubsub && command.is_subcommand() && command.name != "pubsub|feed";
  if (!writer_ && (counts_subscribers || command.name.starts_with("wait"))) {
    return {.refusal = redirect_to_primary(admission_state_, std::nullopt)};
  }
  if (unit.requirements.is_transaction && counts_foreign_channels(request)) {
    return {.refusal = make_error(
                "CROSSSLOT '{}' covers one shard in a transaction or script; send it on its own",
                command.name)};
  }
  const std::optional<Slot> slot =
      command.flags.has_slot_argument ? parse_slot(request.arguments[2]) : std::nullopt;
  if (!slot || keyspace_.get_slot_state(*slot) != SlotState::kAbsent) {
    return {};
  }
  const SlotKey key = keyspace_.get_hasher().make_key(get_slot_hash_tag(*slot));
  Admission admission =
      admit_request(admission_state_, {.keys = {&key, 1}, .is_exec = unit.requirements.is_exec},
                    attempt.progress);
  if (admission.refusal) {
    attempt.session.refused_slots.insert_slot(*slot);
  }
  return admission;
}

bool Executor::counts_foreign_channels(const Request& request) const {
  if (request.command->name == "pubsub|shardnumsub") {
    return std::ranges::any_of(request.arguments.subspan(2), [this](std::string_view channel) {
      return keyspace_.get_slot_status(compute_slot(channel)).state == SlotState::kAbsent;
    });
  }
  return request.command->name == "pubsub|shardchannels" && has_other_shards();
}

bool Executor::has_other_shards() const {
  return find_first_slot([this](Slot slot) {
           return keyspace_.get_slot_state(slot) == SlotState::kAbsent &&
                  (node_.cluster_map.get_assignment(slot).owner ||
                   keyspace_.get_slot_status(slot).owner);
         })
      .has_value();
}

// A command of CLUSTER names its slot, or reports the slots that the transaction covers.
bool Executor::runs_on_arbitrary_shard(const Unit& unit) const {
  if (!unit.requirements.is_keyspace_wide || !unit.requirements.keys.empty() ||
      unit.requirements.has_watches) {
    return false;
  }
  for (size_t index = 0; index < transaction_requests_.size(); ++index) {
    const CommandSpec& command = *transaction_requests_.get_request(index).command;
    if (command.flags.is_keyspace_wide && command.get_top_level_name() == "cluster") {
      return false;
    }
  }
  return has_other_shards();
}

bool Executor::is_wait_futile(WaitReason reason, const Session& session) const {
  return session.proxy_view && session.proxy_view->is_shard_down && !writer_ &&
         (reason == WaitReason::kRouting || is_barrier_wait(reason)) &&
         (admission_state_.remote_primary == nullptr ||
          admission_state_.primary_silence >= node_.settings.unavailable_timeout);
}

}  // namespace slotkv
