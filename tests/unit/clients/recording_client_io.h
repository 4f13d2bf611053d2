#pragma once

#include <vector>

#include "util/byte_parts.h"
#include "util/client_io.h"

namespace slotkv {

struct RecordingClientIo final : ClientIo {
  size_t send_to_client(ClientId /*id*/, std::string_view bytes) override {
    return send_sizes.emplace_back(bytes.size());
  }
  size_t send_parts_to_client(ClientId /*id*/, std::span<const std::string_view> parts) override {
    return send_sizes.emplace_back(count_part_bytes(parts));
  }
  void set_client_reading(ClientId /*id*/, bool /*is_enabled*/) override {}
  void close_client(ClientId /*id*/) override {}

  std::vector<size_t> send_sizes;
};

}  // namespace slotkv
