#include "commands/scripts/script_support.h"

#include <algorithm>

#include "commands/argument_parsing.h"
#include "util/features.h"

namespace slotkv {

Result<std::pair<Arguments, Arguments>> split_parameters(Arguments arguments, int64_t key_count) {
  const Arguments parameters = arguments.subspan(3);
  if (key_count < 0) {
    return Error{"ERR Number of keys can't be negative"};
  }
  if (key_count > std::ssize(parameters)) {
    return Error{"ERR Number of keys can't be greater than number of args"};
  }
  return std::pair(parameters.first(key_count), parameters.subspan(key_count));
}

Status run_flagged_call(ScriptCall call, ScriptFlags flags, bool declares_writes,
                        ScriptContext& context, ReplyWriter& reply) {
  if ((flags & kNoClusterFlag) != 0) {
    return Error{"ERR Can not run script on cluster, 'no-cluster' flag is set."};
  }
  if (declares_writes) {
    if (call.is_read_only) {
      return Error{"ERR Can not execute a script with write flag using *_ro command."};
    }
    if (!context.host.admit_writes(/*grows_memory=*/(flags & kAllowOomFlag) == 0)) {
      return {};
    }
  }
  call.is_read_only |= (flags & kNoWritesFlag) != 0;
  context.source = call.script.source;
  return context.node.scripts.run_script(call, context, reply);
}

void execute_script_kill(ServerContext& /*context*/, ReplyWriter& reply) {
  reply.write_error("NOTBUSY No scripts in execution right now.");
}

bool has_valid_flush_mode(Arguments arguments) {
  OptionReader options(arguments, 2);
  if (!options.consume_keyword("async")) {
    options.consume_keyword("sync");
  }
  return !options.has_more();
}

void start_catalog_change(CatalogChange change, ScriptContext& context) {
  change.is_proxied = context.session.is_proxied;
  change.presence = context.session.presence;
  if (change.presence.client_id == 0) {  // A proxy of 0.4.0.
    change.presence.time = context.node.now.monotonic;
  }
  context.session.catalog_change = std::make_shared<CatalogChange>(std::move(change));
  context.node.scripts.get_submitted_changes().push_back(context.session.catalog_change);
}

std::shared_ptr<CatalogChange> await_catalog_change(ScriptContext& context) {
  if (const CatalogChange::State state = context.session.catalog_change->state;
      state == CatalogChange::State::kPending || state == CatalogChange::State::kCompiling) {
    context.host.defer_request();
    return nullptr;
  }
  return std::exchange(context.session.catalog_change, nullptr);
}

Status check_change_stored(const CatalogChange& change) {
  if (change.state == CatalogChange::State::kUnsupported) {
    const bool is_setting =
        std::ranges::count(change.entries, kSettingKeyPrefix, &CatalogEntry::get_prefix) > 0;
    return (is_setting ? kClusterSettingsFeature : kScriptCatalogFeature)
        .check_enabled(kFormatVersion3);
  }
  if (change.state == CatalogChange::State::kUnknown) {
    return Error{"UNKNOWN Not every shard has confirmed the change; it may still take effect"};
  }
  return change.validation_status;
}

}  // namespace slotkv
