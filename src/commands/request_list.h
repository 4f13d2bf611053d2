#pragma once

#include <vector>

#include "commands/command_table.h"

namespace slotkv {

// A reusable sequence of resolved requests. It does not own the bytes of their arguments.
class RequestList {
 public:
  // Append one request's arguments to this vector, then call finish_request.
  std::vector<std::string_view>& get_argument_sink() { return arguments_; }

  // Resolves the arguments that were appended since the last request.
  Request finish_request(const KeyHasher& hasher) {
    const Boundary previous = boundaries_.back();
    const Arguments arguments = Arguments(arguments_).subspan(previous.argument_end);
    const CommandSpec* command =
        arguments.empty() ? nullptr : resolve_command(arguments, hasher, keys_);
    boundaries_.push_back({command, arguments_.size(), keys_.size()});
    return {command, arguments, get_all_keys().subspan(previous.key_end)};
  }

  void remove_last_request() {
    boundaries_.pop_back();
    arguments_.resize(boundaries_.back().argument_end);
    keys_.erase(keys_.begin() + static_cast<ptrdiff_t>(boundaries_.back().key_end), keys_.end());
  }

  size_t size() const { return boundaries_.size() - 1; }

  // The result is valid until the list changes.
  Request get_request(size_t index) const {
    const Boundary& begin = boundaries_[index];
    const Boundary& end = boundaries_[index + 1];
    return {end.command,
            {arguments_.data() + begin.argument_end, end.argument_end - begin.argument_end},
            {keys_.data() + begin.key_end, end.key_end - begin.key_end}};
  }

  std::span<const SlotKey> get_all_keys() const { return keys_; }

  void clear() {
    if (arguments_.capacity() > kMaxRetainedArguments) {
      *this = RequestList();
    }
    arguments_.clear();
    keys_.clear();
    boundaries_.resize(1);
  }

 private:
  static constexpr size_t kMaxRetainedArguments = 16384;

  struct Boundary {
    const CommandSpec* command;
    size_t argument_end;
    size_t key_end;
  };

  std::vector<std::string_view> arguments_;
  std::vector<SlotKey> keys_;
  std::vector<Boundary> boundaries_{Boundary{}};  // Request i lies between elements i and i + 1.
};

}  // namespace slotkv
