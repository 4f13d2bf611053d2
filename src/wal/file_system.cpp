#include "wal/file_system.h"

namespace slotkv {

Status read_durable_file(FileSystem& file_system, const std::string& name, ByteBuffer& contents) {
  SLOTKV_ASSIGN_OR_RETURN(const std::unique_ptr<File> file, file_system.open_file(name, {}));
  SLOTKV_RETURN_IF_ERROR(file->sync_data());
  file->drop_cache();
  SLOTKV_ASSIGN_OR_RETURN(const uint64_t size, file->get_size());
  contents.clear();
  SLOTKV_RETURN_IF_ERROR(file->read_at(0, {contents.prepare_append(size), size}));
  contents.commit_append(size);
  return {};
}

}  // namespace slotkv
