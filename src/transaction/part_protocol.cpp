#include "transaction/part_protocol.h"

#include "protocol/reply_writer.h"
#include "util/serialization.h"

namespace slotkv {

void append_part_command(ByteBuffer& commands, std::span<const std::string_view> arguments) {
  append_varint(commands, arguments.size());
  for (const std::string_view argument : arguments) {
    append_sized_bytes(commands, argument);
  }
}

void append_part_request(ByteBuffer& output, const PartHeader& header, std::string_view commands,
                         size_t max_argument_bytes) {
  ByteBuffer encoded_header;
  append_versioned_value(encoded_header, header,
                         header.uses_owner_rules ? kFormatVersion5 : kFormatVersion1);
  const size_t piece_count = commands.empty() ? 1 : (commands.size() - 1) / max_argument_bytes + 1;
  ReplyWriter request(output, RespVersion::kResp2);
  request.write_array_header(2 + piece_count);
  request.write_bulk_string("TXN");
  request.write_bulk_string(encoded_header.get_view());
  for (size_t index = 0; index < piece_count; ++index) {
    request.write_bulk_string(commands.substr(index * max_argument_bytes, max_argument_bytes));
  }
}

}  // namespace slotkv
