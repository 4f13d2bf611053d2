#pragma once

#include <xxhash.h>

#include "cli/import/import_context.h"
#include "commands/command_table.h"
#include "rdb/rdb_reader.h"

namespace slotkv::cli {

// An open RDB or append-only file. What a running server appends after open_file is not read.
class SourceFile {
 public:
  using CommandVisitor = std::function<Status(Arguments)>;
  using TimestampFilter = std::function<bool(int64_t unix_seconds)>;

  static Result<SourceFile> open_file(const std::filesystem::path& path);

  const std::filesystem::path& get_path() const { return path_; }
  uint64_t get_size() const { return size_.value_or(0); }
  // A digest of the bytes that have been read, and of any limit_size within them.
  std::string compute_content_digest() const;
  bool is_pipe() const { return !size_; }
  // Prefixes an error with the path.
  Status add_path(Status status) const;

  bool starts_with_snapshot() const { return size_ != 0 && !starts_with_commands(); }
  // Both inspect the first bytes, and find nothing in a pipe until it has been read.
  bool starts_with_commands() const;
  std::map<std::string, std::string> read_auxiliary_fields() const;
  // Whether it is an RDB file without any key, such as one of `valkey-cli --functions-rdb`.
  bool is_snapshot_without_keys() const;

  // Reads the snapshot at the start of the file. Returns whether any bytes follow it.
  Result<bool> read_snapshot(ImportContext& context, RdbHandler& handler);
  // Reads an optional snapshot and the commands after it. Returns the offset after the last whole
  // command or transaction. If `accepts_timestamp` returns false for an annotation, the file is
  // limited to that offset.
  Result<uint64_t> read_log(ImportContext& context, RdbHandler& handler,
                            const CommandVisitor& visit_command,
                            const TimestampFilter& accepts_timestamp = {});
  // Later reads end at `size`.
  void limit_size(uint64_t size) { size_ = size; }

 private:
  // Returns nothing at the end. The block is valid until `buffer` changes.
  Result<std::string_view> read_block(ImportContext& context, ByteBuffer& buffer);

  std::filesystem::path path_;
  FileDescriptor file_;
  std::optional<uint64_t> size_;  // A pipe has none, and can be read only once.
  std::string first_bytes_;
  uint64_t offset_ = 0;
  std::unique_ptr<XXH3_state_t> digest_state_ = std::make_unique<XXH3_state_t>();
  uint64_t digested_bytes_ = 0;
};

}  // namespace slotkv::cli
