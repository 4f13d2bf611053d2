#pragma once

#include <sys/types.h>

#include <cstdint>
#include <string>
#include <vector>

namespace slotkv {

// The field numbers of proc_pid_stat(5).
enum class ProcessField : uint8_t {
  kState = 3,
  kThreadCount = 20,
  kStartTime = 22,
};

// One reading of /proc/ID/stat. All fields are zero if the process does not exist.
class ProcessStatus {
 public:
  explicit ProcessStatus(pid_t id);

  uint64_t get_number(ProcessField field) const;
  // False once all threads have exited, and so have released the files of the process.
  bool is_running() const;

 private:
  std::string get_text(ProcessField field) const;

  std::vector<std::string> fields_;  // From kState, which follows the program's name.
};

}  // namespace slotkv
