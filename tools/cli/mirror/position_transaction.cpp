#include "cli/mirror/position_transaction.h"

#include <thread>

#include "cli/concurrency.h"
#include "cli/random_id.h"
#include "transaction/part_protocol.h"
#include "transaction/vote.h"
#include "util/serialization.h"

namespace slotkv::cli {
namespace {

// Readers wait this long for the locks of a killed mirror. Each further attempt doubles it.
constexpr Milliseconds kFirstPrepareTimeout = 1s;
constexpr size_t kPartArgumentBytes = 64 * kKiB;  // Below any proto-max-bulk-len.

Result<client::Reply> run_part(const PositionPart& part, const PartHeader& header) {
  ByteBuffer commands;
  std::vector<std::string_view> arguments;
  for (const SlotCommand& item :
       header.kind == PartKind::kRelease ? CommandGroup() : part.commands) {
    arguments.assign(item.command->begin(), item.command->end());
    append_part_command(commands, arguments);
  }
  ByteBuffer request;
  append_part_request(request, header, commands.get_view(), kPartArgumentBytes);
  part.connection->queue_encoded_commands(request.get_view());
  return part.connection->read_reply();
}

// No command depends on the value that it replaces, so the expiry of that does not void the vote.
Result<std::string> extract_vote(const client::Reply& reply) {
  std::optional<Vote> vote =
      reply.elements.empty() ? std::nullopt : decode_value<Vote>(reply.elements.back().text);
  if (!vote) {
    return Error{"the reply to a prepare is malformed"};
  }
  vote->dependency = {};
  ByteBuffer bytes;
  append_versioned_value(bytes, *vote, kFormatVersion1);
  return std::string(bytes.get_view());
}

// The last of `parts` decides. Returns its reply, or the error reply of a participant.
Result<client::Reply> run_attempt(std::span<const PositionPart> parts, Milliseconds timeout) {
  const auto participants = parts.first(parts.size() - 1);
  // It is older than any client's transaction, so those never wait for it while they hold locks.
  PartHeader header{.id = {.origin = draw_random_id()},
                    .decider_id = parts.back().shard_id,
                    .timeout = timeout,
                    .holds_no_locks = true};
  std::vector<Result<client::Reply>> replies(participants.size(), Error{});
  const auto run_on_participants = [&] {
    run_concurrently(participants.size(), [&](size_t index) {
      if (participants[index].connection->is_open()) {
        replies[index] = run_part(participants[index], header);
      }
    });
  };
  const auto release_prepares = [&](Result<client::Reply> cause) {
    header.kind = PartKind::kRelease;
    run_on_participants();  // A prepare that misses this ends with its timeout.
    return cause;
  };
  run_on_participants();
  std::vector<std::string> votes;
  for (const Result<client::Reply>& reply : replies) {
    if (!reply || reply->is_error()) {
      return release_prepares(reply);
    }
    SLOTKV_ASSIGN_OR_RETURN(votes.emplace_back(), extract_vote(*reply));
  }
  PartHeader decision = header;
  decision.kind = PartKind::kDecide;
  decision.votes.assign(votes.begin(), votes.end());
  Result<client::Reply> reply = run_part(parts.back(), decision);
  return reply && reply->is_error() && !reply->has_error_code("UNKNOWN")
             ? release_prepares(std::move(reply))
             : std::move(reply);
}

// A proxy's listing fences the shards briefly, which is no reason to apply the parts separately.
Result<client::Reply> run_unfenced_attempt(std::span<const PositionPart> parts,
                                           Milliseconds timeout) {
  constexpr Milliseconds kRetryDelay = 5ms;
  for (Milliseconds delay{}; delay < kMaxPrepareTimeout; delay += kRetryDelay) {
    if (Result<client::Reply> reply = run_attempt(parts, timeout);
        !reply || reply->text != kFenceRefusal) {
      return reply;
    }
    std::this_thread::sleep_for(kRetryDelay);
  }
  return Error{std::string(kFenceRefusal)};
}

// A read waits for the lock of its key.
Status wait_until_resolved(std::span<const PositionPart> participants) {
  for (const PositionPart& part : participants) {
    part.connection->send_command({"EXISTS", part.commands.front().get_key()});
  }
  for (const PositionPart& part : participants) {
    SLOTKV_RETURN_IF_ERROR(part.connection->read_checked_reply());
  }
  return {};
}

}  // namespace

Result<bool> run_position_transaction(std::vector<PositionPart> parts) {
  // The participants run concurrently, and the decider only after them.
  std::ranges::sort(parts, std::greater(),
                    [](const PositionPart& part) { return part.commands.size(); });
  for (Milliseconds timeout = kFirstPrepareTimeout; timeout <= kMaxPrepareTimeout; timeout *= 2) {
    SLOTKV_ASSIGN_OR_RETURN(const client::Reply reply, run_unfenced_attempt(parts, timeout));
    if (!reply.elements.empty()) {
      SLOTKV_RETURN_IF_ERROR(wait_until_resolved(std::span(parts).first(parts.size() - 1)));
      return true;
    }
    if (reply.has_error_code(kStaleVoteCode) || reply.has_error_code(kConflictCode)) {
      continue;
    }
    if (is_transient_error(reply.text) && !reply.has_error_code(kFailedCommandCode)) {
      return Error{sanitize_text(reply.text)};
    }
    break;
  }
  return false;
}

}  // namespace slotkv::cli
