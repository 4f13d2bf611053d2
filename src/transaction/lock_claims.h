#pragma once

#include <boost/intrusive/set.hpp>
#include <cstdint>
#include <tuple>

namespace slotkv {

// A part waits for one key at a time. It *claims* each key that it has waited for before, so
// that younger transactions cannot lock its keys alternately and starve it. A claim affects only
// liveness, so it is local to the primary, and a hash identifies its key.
struct LockClaim
    : boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  friend bool operator<(const LockClaim& left, const LockClaim& right) {
    return std::tie(left.key_hash, left.start_time_us) <
           std::tie(right.key_hash, right.start_time_us);
  }

  uint64_t key_hash = 0;
  uint64_t start_time_us = 0;  // See PartHeader.
};

class LockClaims {
 public:
  // The claim lasts until `claim` is destroyed.
  void add_claim(LockClaim& claim) { claims_.insert(claim); }
  bool has_older_claim(uint64_t key_hash, uint64_t start_time_us) const {
    const auto oldest = claims_.lower_bound({.key_hash = key_hash});
    return oldest != claims_.end() && oldest->key_hash == key_hash &&
           oldest->start_time_us < start_time_us;
  }

 private:
  boost::intrusive::multiset<LockClaim, boost::intrusive::constant_time_size<false>> claims_;
};

}  // namespace slotkv
