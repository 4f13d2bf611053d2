#include "support/rdb_samples.h"

#include <boost/algorithm/hex.hpp>

#include "rdb/crc64.h"
#include "rdb/rdb_format.h"
#include "util/byte_codec.h"

namespace slotkv {

std::vector<RdbSample> list_rdb_samples() {
  std::vector<RdbSample> samples{
      {"00 02 6162", "ab "},
      {"00 81 0000000000000001 61", "a "},
      {"00 c2 00000080", "-2147483648 "},
      {"00 c3 06 0c 016162 e00101", "abababababab "},
      {"01 02 0161 c0ff", "a -1 "},
      {"02 02 0161 c1e803", "a 1000 "},
      {"03 03 0161 03322e35 0162 fe 0163 ff", "a=2.5 b=inf c=-inf "},
      {"04 01 0161 0162", "a=b "},
      {"05 01 0161 000000000000f83f", "a=1.5 "},
      {"07 05 0101 0202 0300000000 040000000000000000 050161 00", "a module value"},
      {"09 12 02 0161 0102 62ffff 0163 fe01000000 00 64 ff", "a=b c=d "},
      {"0a 29 29000000 00000000 0600 00fd 02fe80 03c00080 04f0000080 05d000000080"
       "06e00000000000000080 ff",
       "12 -128 -32768 -8388608 -2147483648 -9223372036854775808 "},
      {"0b 0c 02000000 02000000 ffff 0200", "-1 2 "},
      {"0c 10 10000000 00000000 0200 000161 03f3 ff", "a=2 "},
      {"0d 1a 1a000000 00000000 0200 00400161 fe04000000800000000162 ff", "a=b "},
      {"0e 01 0e 0e000000 00000000 0100 000161 ff", "a "},
      // The elements of a stream are its parts in hexadecimal.
      {"0f 00 000000 01 0167 0000 00 01 0163 0000000000000000 00",
       "010000000000 0200000000000167 03000000000001670163 "},
      {"15 01 10 00000000000000010000000000000001"
       "1d 1d000000 0a00 0101 0001 0101 816602 0001 0201 0001 0001 817602 0401 ff"
       "01 0101 0101 0000 01 01 0167 0101 01 01 00000000000000010000000000000001 0500000000000000 "
       "02"
       "01 0163 0600000000000000 0500000000000000 01 00000000000000010000000000000001",
       "00010100000001660176 010101010000 0201010100000167 03000006050001670163 "
       "04010105020001670163 "},
      // An entry that XNACK has released, and the state of IDMP.
      {"1b 00 00 0101 0000 0000 01 01 0167 0101 01"
       "01 00000000000000010000000000000001 0000000000000000 02 00"
       "01 00000000000000010000000000000001 0101 01 0170 01 0169 0101 0100",
       "010101010000 0201010100000167 03000000ffffffffffffffffff0100016700 040101000200016700 "},
      {"10 0d 0d000000 0200 816102 dfff02 ff", "a=-1 "},
      {"11 0f 0f000000 0200 816102 83696e6604 ff", "a=inf "},
      {"12 02 01 0161 02 09 09000000 ffff 7f01 ff", "a 127 "},
      {"14 0c 0c000000 0100 f200008004 ff", "-8388608 "},
      {"16 02 0161 0162 0900000000000000 0163 0164 ffffffffffffffff", "a@9=b c=d "},
      {"18 0500000000000000 02 03 0161 0162 00 0163 0164", "a@7=b c=d "},
      {"19 0000000000000000 0f 0f000000 0300 816102 816202 0001 ff", "a=b "},
      {"19 0100000000000000 0f 0f000000 0300 816102 816202 0101 ff", "a@1=b "},
      {"1c 01 00 05 00 0161", "an array"},
      {"1d 00 0d 0d000000 0200 816102 816202 ff 0e 0e000000 0300 0001 0101 817802 ff", "a=1 b=x "},
      {"1f 01 02 0161 0162 0178 0179", "a=x b=y "},
      {"21 01 20 0100000000000000 00000000 3a300000 01000000 00000100 10000000 0100 0600", "B "},
      {"21 01 1b 0100000000000000 00000000 3b300000 01 00000100 0100 0100 0100", "` "},
      {"22 0000000000000000 0c 0c000000 0200 816102 0001 ff", "a "},
  };
  for (RdbSample& sample : samples) {
    sample.encoded = decode_hexadecimal(sample.encoded);
  }
  return samples;
}

std::string decode_hexadecimal(std::string_view digits) {
  std::string text(digits);
  std::erase(text, ' ');
  return boost::algorithm::unhex(text);
}

std::string add_dump_footer(std::string_view encoded) {
  ByteBuffer payload;
  payload.append(encoded);
  const bool is_valkey = encoded.starts_with(static_cast<char>(RdbTag::kValkeyExpiringHash));
  append_fixed(payload, is_valkey ? kValkeyRdbVersion : kMaxRedisRdbVersion);
  append_fixed(payload, extend_crc64(0, payload.get_view()));
  return std::string(payload.get_view());
}

}  // namespace slotkv
