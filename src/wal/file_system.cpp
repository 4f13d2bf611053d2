#include "wal/file_system.h"

namespace slotkv {

Status read_durable_file(FileSystem& file_system, const std::string& name, ByteBuffer& contents) {
  const Result<std::unique_ptr<File>> opened = file_system.open_file(name, {});
  SLOTKV_RETURN_IF_ERROR(opened);
  File& file = **opened;
  SLOTKV_RETURN_IF_ERROR(file.sync_data());
  file.drop_cache();
  const Result<uint64_t> size = file.get_size();
  SLOTKV_RETURN_IF_ERROR(size);
  contents.clear();
  SLOTKV_RETURN_IF_ERROR(file.read_at(0, {contents.prepare_append(*size), *size}));
  contents.commit_append(*size);
  return {};
}

}  // namespace slotkv
