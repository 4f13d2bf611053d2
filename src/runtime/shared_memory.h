#pragma once

#include <memory>

#include "util/file_descriptor.h"

namespace slotkv {

// Returns an anonymous file of zeros. No holder of the descriptor can change its size.
Result<FileDescriptor> create_shared_memory(size_t byte_count);

struct MemoryUnmapper {
  size_t byte_count = 0;
  void operator()(void* address) const;
};
using MemoryMapping = std::unique_ptr<void, MemoryUnmapper>;

// Maps the whole file.
Result<MemoryMapping> map_shared_memory(const FileDescriptor& file);

}  // namespace slotkv
