#include "rdb/rdb_reader.h"

#include <algorithm>
#include <charconv>

#include "rdb/crc64.h"
#include "rdb/unsupported_values.h"
#include "rdb/value_decoder.h"

namespace slotkv {
namespace {

constexpr uint16_t kRedis8RdbVersion = 12;
constexpr size_t kHeaderBytes = 9;

uint16_t get_dump_version(std::string_view payload) {
  return load_fixed<uint16_t>(&payload[payload.size() - kDumpFooterBytes]);
}

Result<uint16_t> read_version(RdbInput& input) {
  std::string header;
  input.read_bytes(kHeaderBytes, header);
  SLOTKV_RETURN_IF_ERROR(input.get_status());
  if (header.starts_with("VCS")) {
    return Error{
        "the snapshot is compressed as a whole, by rdbcompression lz4 or zstd. Save it with "
        "rdbcompression yes, or import the running server"};
  }
  const bool is_valkey = header.starts_with("VALKEY");
  const std::string_view digits = std::string_view(header).substr(is_valkey ? 6 : 5);
  uint16_t version = 0;
  if ((!is_valkey && !header.starts_with("REDIS")) ||
      std::from_chars(digits.begin(), digits.end(), version).ptr != digits.end()) {
    return Error{"the data does not start with an RDB header"};
  }
  if (!is_known_rdb_version(version) || is_valkey != is_valkey_rdb_version(version)) {
    return make_error("RDB version {} is not supported: expected {} to {}, or Valkey's {} to {}",
                      version, kMinRdbVersion, kMaxRedisRdbVersion, kValkeyRdbVersion,
                      kMaxValkeyRdbVersion);
  }
  return version;
}

class RecordReader {
 public:
  RecordReader(RdbInput& input, uint16_t version, RdbHandler& handler)
      : input_(input), version_(version), handler_(handler), decoder_(input) {}

  Status read_records() {
    for (RdbTag tag = read_tag(); tag != RdbTag::kEndOfFile; tag = read_tag()) {
      SLOTKV_RETURN_IF_ERROR(input_.get_status());
      SLOTKV_RETURN_IF_ERROR(read_record(tag));
    }
    if (version_ < kMinChecksummedRdbVersion && input_.is_at_end()) {
      return input_.get_status();
    }
    const uint64_t computed_checksum = input_.compute_checksum();
    // A server with `rdbchecksum no` stores zero.
    const auto stored_checksum = input_.read_fixed<uint64_t>();
    if (stored_checksum != 0 && stored_checksum != computed_checksum) {
      input_.mark_corrupt("checksum mismatch");
    }
    return input_.get_status();
  }

  // Also consumes the module metadata that Redis writes before the tag of a value.
  RdbTag read_tag() {
    const RdbTag tag{input_.read_fixed<uint8_t>()};
    has_module_metadata_ =
        tag == RdbTag::kKeyMetadataOrSlotImport && !is_valkey_rdb_version(version_);
    if (!has_module_metadata_) {
      return tag;
    }
    input_.read_sequence([&] {
      input_.skip_bytes(sizeof(uint32_t));  // Class ID.
      skip_rdb_module_fields(input_);
    });
    return RdbTag{input_.read_fixed<uint8_t>()};
  }

  Status read_value(RdbTag tag, const RdbKey& key) {
    const std::optional<ValueType> type = find_rdb_value_type(tag);
    if (!type) {
      skip_unsupported_rdb_value(input_, tag);
      return report_unsupported(&key, describe_unsupported_rdb_tag(tag));
    }
    SLOTKV_RETURN_IF_ERROR(input_.get_status());
    Status status = handler_.begin_value(key, *type);
    const RdbValueSupport support = decoder_.decode_value(tag, [&](const RdbElement& element) {
      if (status) {
        status = handler_.add_element(element);
      }
      if (!status) {
        input_.mark_failed(status.get_error());
      }
    });
    SLOTKV_RETURN_IF_ERROR(status);
    SLOTKV_RETURN_IF_ERROR(input_.get_status());
    if (support == RdbValueSupport::kOversizedElement) {
      return report_unsupported(
          &key, format_text("a string or element of over {} bytes", kMaxValueBytes));
    }
    if (support == RdbValueSupport::kExpiringMember) {
      return report_unsupported(&key, "a set whose members have TTLs");
    }
    return has_module_metadata_ ? report_unsupported(&key, "a value with module metadata")
                                : handler_.end_value();
  }

  void check_value_tag(RdbTag tag) {
    const bool belongs_to_other_fork =
        tag > RdbTag::kStream3 &&
        (tag <= RdbTag::kValkeyPathHash) != is_valkey_rdb_version(version_);
    if (belongs_to_other_fork ||
        (!find_rdb_value_type(tag) && describe_unsupported_rdb_tag(tag).empty())) {
      input_.mark_corrupt(format_text("unknown type or opcode {}", static_cast<int>(tag)));
    }
  }

 private:
  Status read_record(RdbTag tag) {
    switch (tag) {
      case RdbTag::kSelectDatabase:
        database_index_ = input_.read_length();
        return {};
      case RdbTag::kDeadlineMilliseconds:
        deadline_ =
            make_unix_time(std::min(input_.read_fixed<int64_t>(), to_unix_ms(kNoDeadline) - 1));
        return {};
      case RdbTag::kDeadlineSeconds:
        deadline_ = UnixTime(input_.read_fixed<int32_t>() * 1s);
        return {};
      case RdbTag::kFunctionLibrary:
        return read_function_library();
      case RdbTag::kModuleData:
        input_.skip_lengths(1);  // Module ID.
        skip_rdb_module_fields(input_);
        return report_unsupported(nullptr, "the global data of a module");
      case RdbTag::kHashTemplateOrCommand:
        return read_template_or_command();
      case RdbTag::kAuxiliaryField:
        return read_auxiliary_field();
      case RdbTag::kKeyMetadataOrSlotImport:
        return read_slot_import();
      default:
        return skip_annotation(tag) ? Status{} : read_key(tag);
    }
  }

  // A replica that has asked for inline commands can keep the snapshot that it has received.
  Status read_template_or_command() {
    if (is_valkey_rdb_version(version_)) {
      return Error{
          "the snapshot has the commands of a forkless synchronization. Run BGSAVE on its server"};
    }
    decoder_.read_hash_template();
    return {};
  }

  std::string read_text(std::string_view description) {
    std::string text;
    if (!input_.read_string(kMaxValueBytes, text)) {
      input_.mark_corrupt(format_text("{} exceeds {} bytes", description, kMaxValueBytes));
    }
    return text;
  }

  Status read_auxiliary_field() {
    const std::string name = read_text("the name of an auxiliary field");
    const std::string value = read_text("an auxiliary field");
    SLOTKV_RETURN_IF_ERROR(input_.get_status());
    if (name == "slot-info") {
      handler_.handle_slot_header();
    }
    // Redis records a slot import as "ID:SOURCE:TARGET:import:STATE:0-5 9-9".
    if (name != "cluster-asm-task" || value.find(":import:") == std::string::npos) {
      return handler_.handle_auxiliary_field(name, value);
    }
    std::string ranges = value.substr(value.rfind(':') + 1);
    std::ranges::replace(ranges, ' ', ',');
    if (const Result<SlotSet> slots = parse_slot_set(ranges)) {
      return handler_.handle_slot_import(value.substr(0, value.find(':')), *slots);
    }
    input_.mark_corrupt("cluster-asm-task has invalid slot ranges");
    return input_.get_status();
  }

  Status read_slot_import() {
    const std::string job_name = read_text("the name of a slot import");
    SlotSet slots;
    input_.read_sequence([&] {
      const uint64_t first = input_.read_length();
      const uint64_t last = input_.read_length();
      if (first > last || last >= kSlotCount) {
        return input_.mark_corrupt(format_text("invalid slot range {}-{}", first, last));
      }
      slots.insert_range({make_slot(first), make_slot(last)});
    });
    SLOTKV_RETURN_IF_ERROR(input_.get_status());
    return handler_.handle_slot_import(job_name, slots);
  }

  // Returns false unless `tag` starts a hint for eviction or for sizing tables.
  bool skip_annotation(RdbTag tag) {
    switch (tag) {
      case RdbTag::kNoEviction:
        return true;
      case RdbTag::kFrequency:
        input_.skip_bytes(1);
        return true;
      case RdbTag::kIdleTime:
        input_.skip_lengths(1);
        return true;
      case RdbTag::kTableSizes:
        input_.skip_lengths(2);
        return true;
      case RdbTag::kSlotInfo:
        input_.skip_lengths(3);
        handler_.handle_slot_header();
        return true;
      default:
        return false;
    }
  }

  Status read_key(RdbTag tag) {
    check_value_tag(tag);
    if (!input_.read_string(kMaxValueBytes, key_name_)) {
      input_.mark_corrupt(format_text("a key name exceeds {} bytes", kMaxValueBytes));
    }
    return read_value(tag, {key_name_, database_index_, std::exchange(deadline_, kNoDeadline)});
  }

  Status read_function_library() {
    constexpr size_t kMaxLibraryBytes = 16 << 20;
    std::string source;
    if (!input_.read_string(kMaxLibraryBytes, source) || input_.has_failed()) {
      return report_unsupported(nullptr, "a function library of over 16 MiB");
    }
    return handler_.handle_function_library(source);
  }

  Status report_unsupported(const RdbKey* key, std::string_view description) {
    SLOTKV_RETURN_IF_ERROR(input_.get_status());
    return handler_.handle_unsupported(key, description);
  }

  RdbInput& input_;
  uint16_t version_;
  RdbHandler& handler_;
  RdbValueDecoder decoder_;
  uint64_t database_index_ = 0;

  // The attributes of the next key.
  std::string key_name_;
  UnixTime deadline_ = kNoDeadline;
  bool has_module_metadata_ = false;
};

}  // namespace

Status RdbHandler::handle_slot_import(std::string_view /*job_name*/, const SlotSet& slots) {
  return make_error("the source is moving slots {}. Finish its resharding first",
                    sanitize_text(format_slot_set(slots)));
}

Status read_rdb_snapshot(RdbInput& input, RdbHandler& handler) {
  SLOTKV_ASSIGN_OR_RETURN(const uint16_t version, read_version(input));
  return RecordReader(input, version, handler).read_records();
}

bool has_valid_dump_footer(std::string_view payload) {
  if (payload.size() < kDumpFooterBytes || !is_known_rdb_version(get_dump_version(payload))) {
    return false;
  }
  const size_t checksum_offset = payload.size() - sizeof(uint64_t);
  const auto checksum = load_fixed<uint64_t>(&payload[checksum_offset]);
  // Redis 8 omits the checksum from the payloads that it logs for HIMPORT and slot migrations.
  const uint16_t version = get_dump_version(payload);
  return (checksum == 0 && version >= kRedis8RdbVersion && version <= kMaxRedisRdbVersion) ||
         checksum == extend_crc64(0, payload.substr(0, checksum_offset));
}

Status read_dump_payload(std::string_view payload, const RdbKey& key, RdbHandler& handler,
                         std::function<void(size_t)> expansion_callback) {
  RdbInput input(payload.substr(0, payload.size() - kDumpFooterBytes));
  input.set_expansion_callback(std::move(expansion_callback));
  RecordReader reader(input, get_dump_version(payload), handler);
  const RdbTag tag = reader.read_tag();
  reader.check_value_tag(tag);
  SLOTKV_RETURN_IF_ERROR(reader.read_value(tag, key));
  if (!input.is_at_end()) {
    input.mark_corrupt("bytes follow the value");
  }
  return input.get_status();
}

}  // namespace slotkv
