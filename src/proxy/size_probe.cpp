#include "proxy/size_probe.h"

#include "proxy/resp_text.h"

namespace slotkv {

SizeProbe::SizeProbe(NodeLink& link, size_t credential_index, std::span<const SlotKey> keys)
    : circuit_(&link.open_circuit(*this)), missing_reply_count_(keys.size()) {
  std::string requests;
  for (const SlotKey& key : keys) {
    requests += encode_command({"MEMORY", "USAGE", key.get_name()});
  }
  link.send_data(
      *circuit_,
      {.user_index = static_cast<uint16_t>(credential_index), .allows_replica_reads = true},
      requests);
}

SizeProbe::~SizeProbe() {
  if (circuit_ != nullptr) {
    circuit_->link.close_circuit(*circuit_);
  }
}

// Each reply is one line.
void SizeProbe::handle_circuit_data(LinkCircuit& /*circuit*/, std::string_view bytes,
                                    ReadPosition /*position*/) {
  // Reading all of such a key takes some tens of milliseconds.
  constexpr int64_t kMinLargeKeyBytes = 16 * kMiB;
  for (const char byte : bytes) {
    unparsed_bytes_ += byte;
    if (byte == '\n' && missing_reply_count_ > 0) {
      has_large_key_ |= get_reply_integer(std::exchange(unparsed_bytes_, {})) >= kMinLargeKeyBytes;
      --missing_reply_count_;
    }
  }
}

}  // namespace slotkv
