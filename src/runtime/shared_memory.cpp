#include "runtime/shared_memory.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

namespace slotkv {

Result<FileDescriptor> create_shared_memory(size_t byte_count) {
  FileDescriptor file(::memfd_create("slotkv", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file || ::ftruncate(file.get(), static_cast<off_t>(byte_count)) != 0 ||
      ::fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL) != 0) {
    return make_system_error("cannot create shared memory");
  }
  return file;
}

void MemoryUnmapper::operator()(void* address) const { ::munmap(address, byte_count); }

Result<MemoryMapping> map_shared_memory(const FileDescriptor& file) {
  struct stat status = {};
  ::fstat(file.get(), &status);
  const auto byte_count = static_cast<size_t>(status.st_size);
  void* address = ::mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (address == MAP_FAILED) {
    return make_system_error("cannot map shared memory");
  }
  return MemoryMapping(address, {byte_count});
}

}  // namespace slotkv
