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

void append_part_request(ByteBuffer& output, const PartHeader& header, std::string_view commands) {
  ByteBuffer encoded_header;
  append_value(encoded_header, header, kFormatVersion1);
  ReplyWriter request(output, RespVersion::kResp2);
  request.write_array_header(3);
  request.write_bulk_string("TXN");
  request.write_bulk_string(encoded_header.get_view());
  request.write_bulk_string(commands);
}

}  // namespace slotkv
