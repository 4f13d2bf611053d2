#pragma once

#include "proxy/node_link.h"
#include "storage/slot_key.h"

namespace slotkv {

// Asks a member for the sizes of keys, to learn whether reading them could keep it busy.
class SizeProbe final : private CircuitReceiver {
 public:
  // `link` must be usable, and `keys` not empty.
  SizeProbe(NodeLink& link, size_t credential_index, std::span<const SlotKey> keys);
  SizeProbe(const SizeProbe&) = delete;
  SizeProbe& operator=(const SizeProbe&) = delete;
  ~SizeProbe();

  // True until the member has answered. A key whose size it refuses to tell counts as small.
  bool may_have_large_key() const {
    return has_large_key_ || (missing_reply_count_ > 0 && circuit_ != nullptr);
  }

 private:
  void handle_circuit_data(LinkCircuit& circuit, std::string_view bytes,
                           ReadPosition position) override;
  void handle_circuit_closed(bool /*is_clean*/) override { circuit_ = nullptr; }

  LinkCircuit* circuit_;  // Null once the node has closed it.
  size_t missing_reply_count_;
  std::string unparsed_bytes_;
  bool has_large_key_ = false;
};

}  // namespace slotkv
