#include "storage/collections/string_snapshots.h"

#include <algorithm>
#include <map>
#include <utility>

namespace slotkv {

class StringSnapshots::Snapshot final : public ByteSnapshot,
                                        public std::enable_shared_from_this<Snapshot> {
 public:
  explicit Snapshot(std::shared_ptr<StringSnapshots> source)
      : ByteSnapshot(source->contents_.size()),
        source_(std::move(source)),
        position_(source_->snapshots_.insert(source_->snapshots_.begin(), this)) {}
  ~Snapshot() override { source_->snapshots_.erase(position_); }

  std::string_view get_part(size_t offset) const override {
    const auto page = pages_by_offset.lower_bound(offset - offset % kPageBytes);
    if (page == pages_by_offset.end()) {
      return source_->contents_.substr(offset, size() - offset);
    }
    const auto& [page_offset, bytes] = *page;
    return page_offset > offset
               ? source_->contents_.substr(offset, page_offset - offset)
               : std::string_view(*bytes).substr(offset - page_offset, size() - offset);
  }

  std::map<size_t, std::shared_ptr<const std::string>> pages_by_offset;

 private:
  std::shared_ptr<StringSnapshots> source_;
  std::list<Snapshot*>::iterator position_;
};

SharedBytes StringSnapshots::take_snapshot() {
  Snapshot* newest = snapshots_.empty() ? nullptr : snapshots_.front();
  if (newest != nullptr && newest->pages_by_offset.empty() && newest->size() == contents_.size()) {
    return newest->shared_from_this();
  }
  return std::make_shared<Snapshot>(shared_from_this());
}

void StringSnapshots::preserve_range(size_t offset, size_t end_offset) {
  for (; offset < std::min(end_offset, contents_.size()); offset += kPageBytes) {
    offset -= offset % kPageBytes;
    preserve_page(offset);
  }
}

void StringSnapshots::preserve_page(size_t page_offset) {
  std::shared_ptr<const std::string> page;
  for (Snapshot* snapshot : snapshots_) {
    if (snapshot->pages_by_offset.contains(page_offset)) {
      return;  // Every older snapshot that needs this page has it too.
    }
    if (page_offset < snapshot->size()) {
      if (!page) {
        page = std::make_shared<std::string>(contents_.substr(page_offset, kPageBytes));
      }
      snapshot->pages_by_offset.emplace(page_offset, page);
    }
  }
}

void StringSnapshots::preserve_contents() {
  const size_t max_size = std::ranges::max(snapshots_, {}, &Snapshot::size)->size();
  contents_ = final_contents_.assign(contents_.substr(0, max_size));
  clear_link();
}

void StringSnapshots::clear_link() {
  if (link_ != nullptr) {
    *std::exchange(link_, nullptr) = nullptr;
  }
}

}  // namespace slotkv
