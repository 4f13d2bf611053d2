#include "launch/process_status.h"

#include <fstream>
#include <iterator>
#include <sstream>

namespace slotkv {

ProcessStatus::ProcessStatus(pid_t id) {
  std::string line;
  std::getline(std::ifstream("/proc/" + std::to_string(id) + "/stat"), line);
  std::istringstream tail(line.substr(line.rfind(')') + 1));
  fields_.assign(std::istream_iterator<std::string>(tail), {});
}

uint64_t ProcessStatus::get_number(ProcessField field) const {
  return std::stoull(get_text(field));
}

bool ProcessStatus::is_running() const {
  return get_number(ProcessField::kThreadCount) > (get_text(ProcessField::kState) == "Z" ? 1 : 0);
}

std::string ProcessStatus::get_text(ProcessField field) const {
  const size_t index = static_cast<size_t>(field) - static_cast<size_t>(ProcessField::kState);
  return index < fields_.size() ? fields_[index] : "0";
}

}  // namespace slotkv
