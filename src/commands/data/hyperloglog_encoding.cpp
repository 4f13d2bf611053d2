#include "commands/data/hyperloglog_encoding.h"

#if defined(__x86_64__)
#include <immintrin.h>
#endif

#include <bit>

#include "util/byte_vector.h"

namespace slotkv::hyperloglog {
namespace {

constexpr std::string_view kMagic = "HYLL";
constexpr size_t kEncodingOffset = 4;
constexpr char kDenseEncoding = 0;
constexpr char kSparseEncoding = 1;
constexpr size_t kHeaderBytes = 16;
constexpr size_t kDenseBytes = kHeaderBytes + kRegisterCount * kRegisterBits / 8;
constexpr unsigned kRegisterMask = (1U << kRegisterBits) - 1;

constexpr size_t kMaxSparseBytes = 3000;  // The default of Valkey's hll-sparse-max-bytes.
constexpr uint8_t kMaxSparseRank = 32;
constexpr size_t kMaxNonzeroRunLength = 4;
constexpr size_t kMaxShortZeroRunLength = 64;
constexpr uint8_t kNonzeroRunFlag = 0x80;
constexpr uint8_t kLongZeroRunFlag = 0x40;

// Consecutive registers of a sparse sketch that have the same rank.
struct Run {
  uint8_t rank = 0;
  size_t length = 0;
  size_t byte_count = 1;
};

Error make_corruption_error() { return Error{"INVALIDOBJ Corrupted HLL object detected"}; }

// The length is zero if `sketch` ends before the run does.
[[gnu::always_inline]] inline Run decode_run(std::string_view sketch, size_t offset) {
  if (offset >= sketch.size()) {
    return {};
  }
  const size_t byte = static_cast<uint8_t>(sketch[offset]);
  if ((byte & (kNonzeroRunFlag | kLongZeroRunFlag)) != kLongZeroRunFlag) [[likely]] {
    const size_t nonzero_mask = -(byte / kNonzeroRunFlag);  // A branch would be unpredictable.
    return {static_cast<uint8_t>(((byte >> 2) - 31) & nonzero_mask),
            (byte & ~(nonzero_mask << 2)) + 1};
  }
  if (offset + 1 == sketch.size()) {
    return {};
  }
  return {0, ((byte - kLongZeroRunFlag) << 8 | static_cast<uint8_t>(sketch[offset + 1])) + 1, 2};
}

// The result is empty if `length` is zero.
std::string encode_run(uint8_t rank, size_t length) {
  if (length == 0) {
    return {};
  }
  if (rank > 0) {
    return {static_cast<char>(kNonzeroRunFlag | (rank - 1U) << 2 | (length - 1))};
  }
  if (length <= kMaxShortZeroRunLength) {
    return {static_cast<char>(length - 1)};
  }
  return {static_cast<char>(kLongZeroRunFlag | (length - 1) >> 8), static_cast<char>(length - 1)};
}

// Calls `visitor` with the first register index of each run, and the run. Fails unless the runs
// cover the registers exactly.
Status visit_runs(std::string_view sketch, const auto& visitor) {
  size_t index = 0;
  for (size_t offset = kHeaderBytes; offset < sketch.size();) {
    const Run run = decode_run(sketch, offset);
    if (run.length == 0 || index + run.length > kRegisterCount) {
      return make_corruption_error();
    }
    visitor(index, run);
    index += run.length;
    offset += run.byte_count;
  }
  return index == kRegisterCount ? Status() : make_corruption_error();
}

// Returns the offset of the byte in which register `index` of a dense sketch starts.
size_t get_dense_offset(size_t index) { return kHeaderBytes + index * kRegisterBits / 8; }

// Eight registers are spread from 48 to 64 bits in three steps. Each step splits every group of
// bits and shifts its upper half. The masks select the lower halves.
constexpr uint64_t kLow24Bits = 0x0000'0000'00ff'ffff;
constexpr uint64_t kLow12Bits = 0x0000'0fff'0000'0fff;
constexpr uint64_t kLow6Bits = 0x003f'003f'003f'003f;

// Reads 16 registers from 12 `bytes`.
ByteVector unpack_registers(const char* bytes) {
  WordVector words{load_unaligned<uint64_t>(bytes), load_unaligned<uint64_t>(bytes + 4) >> 16};
  words = (words & kLow24Bits) | (words << 8 & kLow24Bits << 32);
  words = (words & kLow12Bits) | (words << 4 & kLow12Bits << 16);
  words = (words & kLow6Bits) | (words << 2 & kLow6Bits << 8);
  return std::bit_cast<ByteVector>(words);
}

// Writes 16 `registers` to 12 `bytes`.
void pack_registers(const uint8_t* registers, char* bytes) {
  auto words = load_unaligned<WordVector>(registers);
  words = (words & kLow6Bits) | (words >> 2 & kLow6Bits << 6);
  words = (words & kLow12Bits) | (words >> 4 & kLow12Bits << 12);
  words = (words & kLow24Bits) | (words >> 8 & kLow24Bits << 24);
  store_unaligned<uint64_t>(bytes, words[0] | words[1] << 48);
  store_unaligned(bytes + 8, static_cast<uint32_t>(words[1] >> 16));
}

#if defined(__x86_64__)
// Merges all but the last 32 registers, because each load reads 4 more bytes than it uses. Returns
// the number of merged registers.
[[gnu::target("avx2")]] size_t merge_with_avx2(std::string_view sketch, Registers& registers) {
  using Bytes [[gnu::vector_size(32)]] = uint8_t;
  using Groups [[gnu::vector_size(32)]] = uint32_t;  // Each has four registers.
  const __m256i group_bytes = _mm256_broadcastsi128_si256(
      _mm_setr_epi8(0, 1, 2, -1, 3, 4, 5, -1, 6, 7, 8, -1, 9, 10, 11, -1));
  size_t index = 0;
  for (; index + sizeof(Bytes) < kRegisterCount; index += sizeof(Bytes)) {
    const char* bytes = &sketch[get_dense_offset(index)];
    const __m256i halves =
        _mm256_setr_m128i(load_unaligned<__m128i>(bytes), load_unaligned<__m128i>(bytes + 12));
    auto groups = reinterpret_cast<Groups>(_mm256_shuffle_epi8(halves, group_bytes));
    groups = (groups & 0xfff) | (groups >> 12 << 16);
    const auto ranks =
        reinterpret_cast<Bytes>((groups & 0x003f'003f) | (groups << 2 & 0x3f00'3f00));
    Bytes maxima;
    std::memcpy(&maxima, &registers[index], sizeof(maxima));
    maxima = ranks > maxima ? ranks : maxima;
    std::memcpy(&registers[index], &maxima, sizeof(maxima));
  }
  return index;
}
#endif

void merge_dense_registers(std::string_view sketch, Registers& registers) {
  size_t index = 0;
#if defined(__x86_64__)
  index = __builtin_cpu_supports("avx2") ? merge_with_avx2(sketch, registers) : 0;
#endif
  for (; index < kRegisterCount; index += sizeof(ByteVector)) {
    const ByteVector ranks = unpack_registers(&sketch[get_dense_offset(index)]);
    const auto old_ranks = load_unaligned<ByteVector>(&registers[index]);
    store_unaligned<ByteVector>(&registers[index], ranks > old_ranks ? ranks : old_ranks);
  }
}

void apply_patch(const Patch& patch, std::string& sketch) {
  patch.get_bytes().copy(&sketch[patch.offset], patch.size);
}

}  // namespace

Status check_header(std::string_view value) {
  if (value.size() >= kHeaderBytes && value.starts_with(kMagic) &&
      (is_dense(value) ? value.size() == kDenseBytes : value[kEncodingOffset] == kSparseEncoding)) {
    return {};
  }
  return Error{"WRONGTYPE Key is not a valid HyperLogLog string value."};
}

bool is_dense(std::string_view sketch) { return sketch[kEncodingOffset] == kDenseEncoding; }

std::optional<int64_t> find_stored_cardinality(std::string_view sketch) {
  const auto cardinality = load_unaligned<int64_t>(&sketch[kCardinalityOffset]);
  return cardinality >= 0 ? std::optional(cardinality) : std::nullopt;
}

Result<int64_t> compute_cardinality(std::string_view sketch) {
  if (is_dense(sketch)) {
    Registers registers{};
    merge_dense_registers(sketch, registers);
    return estimate_cardinality(count_ranks(registers));
  }
  RankHistogram histogram{};
  SLOTKV_RETURN_IF_ERROR(
      visit_runs(sketch, [&](size_t /*index*/, Run run) { histogram[run.rank] += run.length; }));
  return estimate_cardinality(histogram);
}

Status merge_registers(std::string_view sketch, Registers& registers) {
  if (is_dense(sketch)) {
    merge_dense_registers(sketch, registers);
    return {};
  }
  return visit_runs(sketch, [&](size_t first_index, Run run) {
    for (size_t index = first_index; run.rank > 0 && index < first_index + run.length; ++index) {
      registers[index] = std::max(registers[index], run.rank);
    }
  });
}

Patch make_invalidation_patch(std::string_view sketch) {
  return {kHeaderBytes - 1, 1, {static_cast<char>(sketch[kHeaderBytes - 1] | 0x80)}};
}

std::optional<Patch> make_dense_patch(std::string_view sketch, RegisterUpdate update) {
  // The two bytes that end with the register's last bit. For register 0, one is in the header.
  const size_t offset = kHeaderBytes + ((update.index + 1) * kRegisterBits - 1) / 8 - 1;
  const size_t shift =
      8 * (get_dense_offset(update.index) - offset) + update.index * kRegisterBits % 8;
  const unsigned word = load_unaligned<uint16_t>(&sketch[offset]);
  const unsigned old_rank = word >> shift & kRegisterMask;
  if (old_rank >= update.rank) {
    return std::nullopt;
  }
  Patch patch{offset, 2};
  store_unaligned(patch.bytes.data(),
                  static_cast<uint16_t>(word ^ (old_rank ^ update.rank) << shift));
  return patch;
}

SketchEditor::SketchEditor(std::string_view sketch) : cursor_{kHeaderBytes} {
  constexpr size_t kSpareBytes = 32;  // Avoids a reallocation for the first updates.
  sketch_.reserve(sketch.size() + kSpareBytes);
  sketch_ = sketch.empty() ? kMagic : sketch;
  if (sketch.empty()) {
    sketch_.resize(kHeaderBytes);
    sketch_[kEncodingOffset] = kSparseEncoding;
    sketch_ += encode_run(0, kRegisterCount);
  }
  apply_patch(make_invalidation_patch(sketch_), sketch_);
}

Result<bool> SketchEditor::raise_register(RegisterUpdate update) {
  if (is_dense(sketch_)) {
    return raise_dense_register(update);
  }
  return update.rank > kMaxSparseRank ? convert_and_raise_register(update)
                                      : raise_sparse_register(update);
}

void SketchEditor::assign_dense_registers(const Registers& registers) {
  sketch_.resize(kDenseBytes);
  sketch_[kEncodingOffset] = kDenseEncoding;
  char* bytes = &sketch_[kHeaderBytes];
  for (size_t index = 0; index < kRegisterCount; index += sizeof(ByteVector), bytes += 12) {
    pack_registers(&registers[index], bytes);
  }
}

bool SketchEditor::raise_dense_register(RegisterUpdate update) {
  const std::optional<Patch> patch = make_dense_patch(sketch_, update);
  if (patch) {
    apply_patch(*patch, sketch_);
  }
  return patch.has_value();
}

Result<bool> SketchEditor::convert_and_raise_register(RegisterUpdate update) {
  Registers registers{};
  SLOTKV_RETURN_IF_ERROR(merge_registers(sketch_, registers));
  assign_dense_registers(registers);
  return raise_dense_register(update);
}

Result<bool> SketchEditor::raise_sparse_register(RegisterUpdate update) {
  SLOTKV_ASSIGN_OR_RETURN(const RunPosition position, seek_run(update.index));
  const Run run = decode_run(sketch_, position.offset);
  if (run.rank >= update.rank) {
    return false;
  }
  const size_t preceding_count = update.index - position.first_index;
  const std::string runs = encode_run(run.rank, preceding_count) + encode_run(update.rank, 1) +
                           encode_run(run.rank, run.length - preceding_count - 1);
  if (runs.size() > run.byte_count &&
      sketch_.size() + runs.size() - run.byte_count > kMaxSparseBytes) {
    return convert_and_raise_register(update);
  }
  sketch_.replace(position.offset, run.byte_count, runs);
  join_runs_after_cursor();
  return true;
}

Result<SketchEditor::RunPosition> SketchEditor::seek_run(size_t index) {
  const std::string_view sketch = sketch_;
  const bool follows_cursor =
      index >= cursor_.first_index + decode_run(sketch, cursor_.offset).length;
  RunPosition previous = follows_cursor ? cursor_ : RunPosition{kHeaderBytes};
  for (RunPosition position = previous;;) {
    const Run run = decode_run(sketch, position.offset);
    if (run.length == 0) {
      return make_corruption_error();
    }
    if (index < position.first_index + run.length) {
      cursor_ = previous;
      return position;
    }
    previous = position;
    position = {position.offset + run.byte_count, position.first_index + run.length};
  }
}

void SketchEditor::join_runs_after_cursor() {
  constexpr size_t kStepCount = 5;  // As in Valkey. Any other count would produce other bytes.
  size_t offset = cursor_.offset;
  for (size_t step = 0; step < kStepCount; ++step) {
    const Run run = decode_run(sketch_, offset);
    const Run next = decode_run(sketch_, offset + run.byte_count);
    if (run.rank > 0 && run.rank == next.rank && run.length + next.length <= kMaxNonzeroRunLength) {
      sketch_.replace(offset, 2, encode_run(run.rank, run.length + next.length));
    } else {
      offset += run.byte_count;
    }
  }
}

}  // namespace slotkv::hyperloglog
