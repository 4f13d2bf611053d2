#include "cli/import/command_spool.h"

#include <xxhash.h>

#include "cli/import/source_commands.h"
#include "client/request.h"

namespace slotkv::cli {

Status CommandSpool::open_file(const std::filesystem::path& directory) {
  return records_.open_file(directory, "--spool-dir");
}

Status CommandSpool::append_command(Slot slot, const SpooledCommand& command) {
  return append_command(
      slot, command,
      XXH3_64bits(command.encoded_arguments.data(), command.encoded_arguments.size()));
}

Status CommandSpool::append_command(Slot slot, const SpooledCommand& command, uint64_t digest) {
  totals_[slot.value].argument_count += command.argument_count;
  totals_[slot.value].argument_bytes += command.encoded_arguments.size();
  totals_[slot.value].digest += digest;
  return records_.append_record(slot.value, {command.argument_count, command.encoded_arguments});
}

Status CommandSpool::append_command(Slot slot, std::span<const std::string_view> arguments) {
  thread_local ByteBuffer encoded;
  encoded.clear();
  for (const std::string_view argument : arguments) {
    client::append_argument(encoded, argument);
  }
  return append_command(slot, SpooledCommand{arguments.size(), encoded.get_view()});
}

void CommandSpool::clear_slot(Slot slot) {
  records_.clear_sequence(slot.value);
  totals_[slot.value].argument_count = 0;
  totals_[slot.value].argument_bytes = 0;
  totals_[slot.value].digest = 0;
}

Status CommandSpool::visit_commands(Slot slot,
                                    const std::function<Status(Arguments)>& visitor) const {
  SpoolReader reader(*this, {{{slot, slot}}});
  RequestParser parser;
  ByteBuffer request;
  std::vector<std::string_view> arguments;
  for (SpooledCommand command;; request.clear(), arguments.clear()) {
    SLOTKV_ASSIGN_OR_RETURN(const bool has_command, reader.read_command(command));
    if (!has_command) {
      return {};
    }
    client::append_command_header(request, command.argument_count);
    request.append(command.encoded_arguments);
    SLOTKV_CHECK(parser.parse_request(request.get_view(), kSourceRequestLimits, arguments).status ==
                 ParseStatus::kComplete);
    SLOTKV_RETURN_IF_ERROR(visitor(arguments));
  }
}

uint64_t CommandSpool::count_argument_bytes() const {
  uint64_t byte_count = 0;
  for (const SlotTotals& totals : totals_) {
    byte_count += totals.argument_bytes;
  }
  return byte_count;
}

uint64_t CommandSpool::compute_digest(const SlotSet& slots) const {
  uint64_t digest = 0;
  for (const Slot slot : slots.list_slots()) {
    digest += totals_[slot.value].digest;
  }
  return digest;
}

uint64_t CommandSpool::estimate_staged_bytes(Slot slot,
                                             uint64_t overhead_bytes_per_argument) const {
  const SlotTotals& totals = totals_[slot.value];
  return totals.argument_bytes + overhead_bytes_per_argument * totals.argument_count;
}

SpoolReader::SpoolReader(const CommandSpool& spool, const SlotSet& slots)
    : reader_(spool.records_) {
  for (const Slot slot : slots.list_slots()) {
    reader_.add_sequence(slot.value);
  }
}

Result<bool> SpoolReader::read_command(SpooledCommand& command) {
  SpoolRecord record;
  Result<bool> has_record = reader_.read_record(record);
  command = {record.tag, record.bytes};
  return has_record;
}

}  // namespace slotkv::cli
