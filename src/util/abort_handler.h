#pragma once

namespace slotkv {

// A failed SLOTKV_CHECK calls `handler` before it aborts the process.
void set_abort_handler(void (*handler)());

}  // namespace slotkv
