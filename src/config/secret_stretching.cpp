#include "config/secret_stretching.h"

#include <openssl/evp.h>

#include <array>
#include <mutex>

#include "util/byte_size.h"
#include "util/check.h"

namespace slotkv {
namespace {

// The members of a shard must agree on all of these, or a scan restarts at each change of member.
std::string compute_scrypt(std::string_view secret) {
  constexpr std::string_view kSalt = "slotkv cluster secret";
  constexpr uint64_t kBlockCount = 16'384;
  constexpr uint64_t kBlockSizeFactor = 8;
  constexpr uint64_t kPassCount = 2;
  std::array<unsigned char, 32> key{};
  SLOTKV_CHECK(EVP_PBE_scrypt(secret.data(), secret.size(),
                              reinterpret_cast<const unsigned char*>(kSalt.data()), kSalt.size(),
                              kBlockCount, kBlockSizeFactor, kPassCount, /*maxmem=*/32 * kMiB,
                              key.data(), key.size()) == 1);
  return {key.begin(), key.end()};
}

}  // namespace

std::string stretch_secret(std::string_view secret) {
  if (secret.empty()) {
    return {};
  }
  static std::mutex mutex;
  static std::string last_secret;
  static std::string last_result;
  const std::lock_guard lock(mutex);
  if (secret != last_secret) {
    last_result = compute_scrypt(secret);
    last_secret = secret;
  }
  return last_result;
}

}  // namespace slotkv
