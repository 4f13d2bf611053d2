#pragma once

#include <list>
#include <string>

#include "util/shared_bytes.h"

namespace slotkv {

// The snapshots of one changing string, which own this object. They read the string itself, except
// for the pages that were overwritten since. Those are copied once for all snapshots.
class StringSnapshots : public std::enable_shared_from_this<StringSnapshots> {
 public:
  static constexpr size_t kPageBytes = 4096;

  ~StringSnapshots() { clear_link(); }

  // Points `link`, a member of the string, to this object until either is destroyed.
  void set_link(StringSnapshots*& link) {
    link = this;
    link_ = &link;
  }
  // Must follow every change of the string's address or size.
  void set_contents(std::string_view contents) { contents_ = contents; }
  SharedBytes take_snapshot();
  // Must precede overwriting or removing the bytes in [offset, end_offset).
  void preserve_range(size_t offset, size_t end_offset);
  // Must precede the string's destruction.
  void preserve_contents();

 private:
  class Snapshot;

  void preserve_page(size_t page_offset);
  void clear_link();

  StringSnapshots** link_ = nullptr;
  std::string_view contents_;
  std::string final_contents_;      // `contents_` refers to it once the string is destroyed.
  std::list<Snapshot*> snapshots_;  // The newest is first.
};

}  // namespace slotkv
