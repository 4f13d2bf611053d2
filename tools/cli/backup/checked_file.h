#pragma once

#include <fstream>
#include <sstream>

#include "cli/backup/backup_manifest.h"
#include "util/crc32c.h"
#include "util/file_descriptor.h"
#include "util/serialization.h"

namespace slotkv::cli {

// A file of one serialized value: `magic`, the u32 checksum of the value, and the value.
struct CheckedFile {
  const char* name;
  std::string_view magic;
  // The encoded defaults of the last fields, if the value's latest version was also stored without.
  std::string_view default_suffix = {};

  // An error says that `directory` is not `directory_description` if the file cannot be opened.
  template <typename Value>
  Result<Value> read_value(const std::filesystem::path& directory,
                           std::string_view directory_description) const {
    const std::string path = directory / name;
    std::ifstream file(path, std::ios::binary);
    if (!file) {
      return make_system_error(
          format_text("{} is not {}: open {}", directory.string(), directory_description, path));
    }
    const std::string bytes = (std::ostringstream() << file.rdbuf()).str();
    const size_t header_bytes = magic.size() + sizeof(uint32_t);
    if (bytes.size() >= header_bytes && bytes.starts_with(magic)) {
      const std::string_view body = std::string_view(bytes).substr(header_bytes);
      if (load_fixed<uint32_t>(&bytes[magic.size()]) == compute_crc32c(body)) {
        if (std::optional<Value> value = decode_value<Value>(body)) {
          return *std::move(value);
        }
        if (auto value = decode_value<Value>(std::string(body).append(default_suffix))) {
          return *std::move(value);
        }
      }
    }
    return make_error("{} is corrupt, or from a later release", path);
  }

  // Atomic and durable.
  template <typename Value>
  Status write_value(FileSystem& directory, const Value& value) const {
    const std::string body = encode_value(value);
    ByteBuffer bytes;
    bytes.append(magic);
    append_fixed(bytes, compute_crc32c(body));
    bytes.append(body);
    return replace_file_durably(directory, name, bytes.get_view());
  }
};

}  // namespace slotkv::cli
