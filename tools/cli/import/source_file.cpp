#include "cli/import/source_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "cli/import/rdb_handlers.h"
#include "cli/import/source_commands.h"

namespace slotkv::cli {
namespace {

constexpr size_t kBlockBytes = 256 * kKiB;
constexpr size_t kInspectedBytes = 4 * kKiB;

// Parses the commands and annotations of an append-only file.
class LogParser {
 public:
  LogParser(uint64_t offset, const SourceFile::TimestampFilter& accepts_timestamp)
      : accepts_timestamp_(accepts_timestamp), offset_(offset), complete_offset_(offset) {}

  // Consumes the whole records at the front of `input`.
  Status parse_records(ByteBuffer& input, const SourceFile::CommandVisitor& visit_command) {
    while (!input.empty()) {
      const Result<size_t> byte_count = parse_record(input.get_view(), visit_command);
      if (!byte_count) {
        return make_error("at offset {}: {}", offset_, byte_count.get_error().message);
      }
      if (*byte_count == 0) {
        break;
      }
      input.consume_front(*byte_count);
      offset_ += *byte_count;
      complete_offset_ = is_in_transaction_ ? complete_offset_ : offset_;
    }
    return {};
  }

  uint64_t get_complete_offset() const { return complete_offset_; }
  bool has_rejected_timestamp() const { return has_rejected_timestamp_; }

 private:
  // Returns the size of the record, or zero if it is incomplete.
  Result<size_t> parse_record(std::string_view input,
                              const SourceFile::CommandVisitor& visit_command) {
    if (input.starts_with('#')) {
      const size_t end = input.substr(0, kInspectedBytes).find('\n');
      if (end != std::string_view::npos || input.size() < kInspectedBytes) {
        return end == std::string_view::npos ? size_t{0}
                                             : parse_annotation(input.substr(0, end + 1));
      }
    } else if (input.starts_with('*')) {
      arguments_.clear();
      const ParseResult result = parser_.parse_request(input, kSourceRequestLimits, arguments_);
      if (result.status == ParseStatus::kIncomplete) {
        return size_t{0};
      }
      if (result.status == ParseStatus::kComplete && !arguments_.empty()) {
        SLOTKV_RETURN_IF_ERROR(track_transaction(arguments_[0]));
        SLOTKV_RETURN_IF_ERROR(visit_command(arguments_));
        return result.request_bytes;
      }
    }
    return Error{"the append-only file is corrupt: expected a command or an annotation"};
  }

  // Returns the size of `line`, or zero if it has a rejected timestamp.
  Result<size_t> parse_annotation(std::string_view line) {
    constexpr std::string_view kPrefix = "#TS:";
    if (!accepts_timestamp_ || !line.starts_with(kPrefix)) {
      return line.size();
    }
    const std::optional<int64_t> seconds =
        parse_int64(line.substr(0, line.find_first_of("\r\n")).substr(kPrefix.size()));
    if (!seconds) {
      return make_error("the append-only file is corrupt: '{}' is no timestamp",
                        sanitize_text(line));
    }
    has_rejected_timestamp_ = !accepts_timestamp_(*seconds);
    return has_rejected_timestamp_ ? 0 : line.size();
  }

  // A source that recovers from a crash inside a transaction can leave its start in the file.
  Status track_transaction(std::string_view command_name) {
    if (!equals_ignoring_case(command_name, "multi")) {
      is_in_transaction_ &= !equals_ignoring_case(command_name, "exec");
    } else if (std::exchange(is_in_transaction_, true)) {
      return make_error(
          "the append-only file is corrupt: the transaction at offset {} has no EXEC. Run "
          "BGREWRITEAOF on the source, or import the running server",
          complete_offset_);
    }
    return {};
  }

  const SourceFile::TimestampFilter& accepts_timestamp_;
  bool has_rejected_timestamp_ = false;
  RequestParser parser_;
  std::vector<std::string_view> arguments_;
  uint64_t offset_;
  uint64_t complete_offset_;
  bool is_in_transaction_ = false;
};

}  // namespace

Result<SourceFile> SourceFile::open_file(const std::filesystem::path& path) {
  SourceFile file;
  file.path_ = path;
  file.file_ = FileDescriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat attributes{};
  if (!file.file_ || ::fstat(file.file_.get(), &attributes) != 0) {
    // A mistyped URL may have a password before the last '@'.
    const std::string& text = path.native();
    const size_t offset = text.rfind('@');
    return make_system_error(offset == std::string::npos ? text : "..." + text.substr(offset));
  }
  if (S_ISREG(attributes.st_mode)) {
    file.size_ = attributes.st_size;
    std::string& bytes = file.first_bytes_;
    bytes.resize(std::min<uint64_t>(file.get_size(), kInspectedBytes));
    if (::pread(file.file_.get(), bytes.data(), bytes.size(), 0) < 0) {
      return make_system_error("read " + path.string());
    }
  }
  XXH3_64bits_reset(file.digest_state_.get());
  return file;
}

std::string SourceFile::compute_content_digest() const {
  const bool is_limited = size_ && *size_ < digested_bytes_;
  return format_text("{} {:016x}{};", digested_bytes_, XXH3_64bits_digest(digest_state_.get()),
                     is_limited ? format_text(" {}", *size_) : "");
}

Status SourceFile::add_path(Status status) const {
  return status ? std::move(status)
                : make_error("{}: {}", path_.string(), status.get_error().message);
}

bool SourceFile::starts_with_commands() const {
  return first_bytes_.starts_with('*') || first_bytes_.starts_with('#');
}

std::map<std::string, std::string> SourceFile::read_auxiliary_fields() const {
  struct FieldCollector final : NullRdbHandler {
    Status handle_auxiliary_field(std::string_view name, std::string_view value) override {
      fields.emplace(name, value);
      return {};
    }
    std::map<std::string, std::string> fields;
  } collector;
  RdbInput input(first_bytes_);
  std::ignore = read_rdb_snapshot(input, collector);  // read_snapshot reports any damage.
  return collector.fields;
}

bool SourceFile::is_snapshot_without_keys() const {
  struct KeyDetector final : NullRdbHandler {
    Status begin_value(const RdbKey& /*key*/, ValueType /*type*/) override { return Error{}; }
    Status handle_unsupported(const RdbKey* key, std::string_view /*description*/) override {
      return key == nullptr ? Status{} : Error{};
    }
  } detector;
  std::string block(kInspectedBytes, '\0');
  off_t offset = 0;
  RdbInput input([&]() -> Result<std::string_view> {
    const ssize_t byte_count = ::pread(file_.get(), block.data(), block.size(), offset);
    if (byte_count < 0) {
      return make_system_error("read");
    }
    offset += byte_count;
    return std::string_view(block.data(), byte_count);
  });
  return static_cast<bool>(read_rdb_snapshot(input, detector));
}

Result<std::string_view> SourceFile::read_block(ImportContext& context, ByteBuffer& buffer) {
  SLOTKV_RETURN_IF_ERROR(context.tasks.check_cancellation());
  char* block = buffer.prepare_append(kBlockBytes);
  const ssize_t byte_count =
      size_ ? ::pread(file_.get(), block, std::min<uint64_t>(kBlockBytes, *size_ - offset_),
                      static_cast<off_t>(offset_))
            : ::read(file_.get(), block, kBlockBytes);
  if (byte_count < 0) {
    return make_system_error("read");
  }
  buffer.commit_append(byte_count);
  offset_ += byte_count;
  // Each pass starts within the bytes that have been read.
  if (const uint64_t new_bytes = subtract_saturating(offset_, digested_bytes_); new_bytes > 0) {
    XXH3_64bits_update(digest_state_.get(), block + byte_count - new_bytes, new_bytes);
    digested_bytes_ = offset_;
  }
  if (is_pipe()) {
    first_bytes_.append(block, std::min<size_t>(byte_count, kInspectedBytes - first_bytes_.size()));
  }
  context.counters.read_bytes += byte_count;
  return std::string_view(block, byte_count);
}

Result<bool> SourceFile::read_snapshot(ImportContext& context, RdbHandler& handler) {
  offset_ = 0;
  ByteBuffer buffer;
  RdbInput input([&] {
    buffer.clear();
    return read_block(context, buffer);
  });
  SLOTKV_RETURN_IF_ERROR(read_rdb_snapshot(input, handler));
  const bool has_more_bytes = !input.is_at_end();
  SLOTKV_RETURN_IF_ERROR(input.get_status());
  offset_ = input.get_offset();
  context.counters.read_bytes -= input.count_buffered_bytes();
  return has_more_bytes;
}

Result<uint64_t> SourceFile::read_log(ImportContext& context, RdbHandler& handler,
                                      const CommandVisitor& visit_command,
                                      const TimestampFilter& accepts_timestamp) {
  offset_ = 0;
  if (starts_with_snapshot()) {
    SLOTKV_RETURN_IF_ERROR(read_snapshot(context, handler));
  }
  LogParser parser(offset_, accepts_timestamp);
  for (ByteBuffer buffer; offset_ < get_size();) {
    SLOTKV_ASSIGN_OR_RETURN(const std::string_view block, read_block(context, buffer));
    if (block.empty()) {
      return make_error("the file was truncated to {} bytes while it was read", offset_);
    }
    SLOTKV_RETURN_IF_ERROR(parser.parse_records(buffer, visit_command));
    if (parser.has_rejected_timestamp()) {
      limit_size(parser.get_complete_offset());
    }
  }
  return parser.get_complete_offset();
}

}  // namespace slotkv::cli
