// The input is the value of a key. The HyperLogLog commands refuse it with one of Valkey's errors,
// or else change exactly the registers that they should.

#include "commands/data/hyperloglog_encoding.h"
#include "fuzz/fuzz_target.h"
#include "simulation/reference_keyspace.h"

namespace slotkv::fuzz {
namespace {

using simulation::Command;

auto run_command(const Command& command) {
  static simulation::ReferenceKeyspace keyspace(std::array{compute_slot("a"), compute_slot("b")});
  auto reply = keyspace.run_command(command, {});
  SLOTKV_CHECK(!reply.is_error() || reply.text == "INVALIDOBJ Corrupted HLL object detected" ||
               reply.text == "WRONGTYPE Key is not a valid HyperLogLog string value.");
  return reply;
}

Command make_addition(size_t first_element, size_t element_count) {
  Command command{"PFADD", "a"};
  for (size_t index = 0; index < element_count; ++index) {
    command.push_back(std::to_string(first_element + index));
  }
  return command;
}

hyperloglog::Registers decode_registers(std::string_view sketch) {
  hyperloglog::Registers registers{};
  SLOTKV_CHECK(hyperloglog::check_header(sketch) &&
               hyperloglog::merge_registers(sketch, registers));
  return registers;
}

void run_input(std::string_view input) {
  run_command({"SET", "a", std::string(input)});
  run_command({"DEL", "b"});
  run_command({"PFCOUNT", "a"});
  const bool is_corrupt = run_command({"PFMERGE", "b", "a"}).is_error();
  SLOTKV_CHECK(run_command({"PFCOUNT", "a", "b"}).is_error() == is_corrupt);
  const Command addition = make_addition(std::hash<std::string_view>{}(input), 8);
  if (run_command(addition).is_error()) {
    SLOTKV_CHECK(is_corrupt && run_command({"GET", "a"}).text == input);
  }
  if (is_corrupt) {
    return;
  }
  hyperloglog::Registers expected = decode_registers(input);
  SLOTKV_CHECK(decode_registers(run_command({"GET", "b"}).text) == expected);
  for (const std::string& element : std::span(addition).subspan(2)) {
    const auto [index, rank] = hyperloglog::hash_element(element);
    expected[index] = std::max(expected[index], rank);
  }
  SLOTKV_CHECK(decode_registers(run_command({"GET", "a"}).text) == expected);
}

std::vector<std::string> make_corpus() {
  std::vector<std::string> corpus;
  run_command({"DEL", "a"});
  for (const size_t element_count : {0, 5, 300, 1650, 5000}) {
    run_command(make_addition(0, element_count));
    corpus.push_back(run_command({"GET", "a"}).text);
  }
  return corpus;
}

}  // namespace

FuzzTarget get_hyperloglog_target() { return {"hyperloglog", run_input, make_corpus}; }

}  // namespace slotkv::fuzz
