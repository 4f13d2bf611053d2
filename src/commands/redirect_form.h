#pragma once

#include "commands/session.h"

namespace slotkv {

// How a client learns of MOVED, ASK, CLUSTERDOWN or READONLY. Client libraries handle these by
// repeating the request on another connection, but not an earlier WATCH. The transaction would then
// run without its condition.
enum class RedirectForm : uint8_t {
  kPlain,
  kAbortError,  // Inside an EXECABORT error, which libraries pass to the application.
  kNull,        // The reply of EXEC after a watched key has changed.
};

// Returns the form for a request on a node that cannot commit with the watches of `session`. A
// proxy checks its clients' watches itself.
inline RedirectForm select_redirect_form(const Session& session, bool is_exec) {
  const TransactionQueue& transaction = session.transaction;
  if (transaction.count_watches() == 0 || session.is_proxied) [[likely]] {
    return RedirectForm::kPlain;
  }
  if (is_exec) {
    return RedirectForm::kNull;
  }
  // An application may start again without UNWATCH, and must then reach the right node.
  return transaction.has_reported_abort() ? RedirectForm::kPlain : RedirectForm::kAbortError;
}

inline void write_redirect(std::string_view message, RedirectForm form, Session& session,
                           ReplyWriter reply) {
  if (form == RedirectForm::kPlain) {
    return reply.write_error(message);
  }
  session.transaction.record_withheld_redirect();
  if (form == RedirectForm::kNull) {
    return reply.write_null_array();
  }
  reply.write_error(format_text("EXECABORT Transaction discarded because of: {}", message));
}

}  // namespace slotkv
