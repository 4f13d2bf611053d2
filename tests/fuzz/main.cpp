// libFuzzer's entry points. `slotkv-fuzz [FLAGS] DIRECTORY/TARGET` fuzzes one target with that
// corpus directory, and `slotkv-fuzz` alone lists the targets.

#include <cstdint>
#include <filesystem>
#include <fstream>
#include <iostream>

#include "fuzz/fuzz_target.h"

namespace {

slotkv::fuzz::FuzzTarget selected_target;

void write_corpus(const std::filesystem::path& directory) {
  std::filesystem::create_directories(directory);
  size_t input_count = 0;
  for (const std::string& input : selected_target.make_corpus()) {
    std::ofstream(directory / ("initial-" + std::to_string(++input_count))) << input;
  }
}

}  // namespace

extern "C" int LLVMFuzzerInitialize(const int* argument_count, char*** arguments) {
  const bool has_arguments = *argument_count > 1;
  const std::filesystem::path directory = (*arguments)[*argument_count - 1];
  std::string names;
  for (const slotkv::fuzz::FuzzTarget& target : slotkv::fuzz::list_fuzz_targets()) {
    if (directory.filename() == target.name) {
      selected_target = target;
      write_corpus(directory);
      return 0;
    }
    names.append(target.name).push_back('\n');
  }
  std::cout << (has_arguments ? "The corpus directory must be named after a target:\n" : "")
            << names;
  std::exit(has_arguments ? EXIT_FAILURE : EXIT_SUCCESS);
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  selected_target.run_input({reinterpret_cast<const char*>(data), size});
  return 0;
}
