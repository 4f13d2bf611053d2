#include "rdb/function_payload.h"

#include "rdb/crc64.h"
#include "rdb/rdb_output.h"
#include "rdb/rdb_reader.h"

namespace slotkv {

ByteBuffer encode_function_payload(std::span<const std::string> sources) {
  ByteBuffer payload;
  for (const std::string& source : sources) {
    payload.push_back(static_cast<char>(RdbTag::kFunctionLibrary));
    append_string(payload, source);
  }
  append_fixed<uint16_t>(payload, kFunctionRdbVersion);
  append_fixed(payload, extend_crc64(0, payload.get_view()));
  return payload;
}

Result<std::vector<std::string>> decode_function_payload(std::string_view payload,
                                                         size_t max_bytes) {
  if (!has_valid_dump_footer(payload)) {
    return Error{"ERR DUMP payload version or checksum are wrong"};
  }
  RdbInput input(payload.substr(0, payload.size() - kDumpFooterBytes));
  std::vector<std::string> sources;
  for (size_t total_bytes = 0; !input.is_at_end();) {
    if (input.read_fixed<uint8_t>() != static_cast<uint8_t>(RdbTag::kFunctionLibrary)) {
      return Error{"ERR given type is not a function"};
    }
    const bool fits = input.read_string(max_bytes - total_bytes, sources.emplace_back());
    if (input.has_failed()) {
      return Error{"ERR failed loading the given functions payload"};
    }
    total_bytes += sources.back().size() + sizeof(std::string);
    if (!fits || total_bytes > max_bytes) {
      return make_error("ERR the libraries exceed the limit of {} bytes", max_bytes);
    }
  }
  return sources;
}

}  // namespace slotkv
