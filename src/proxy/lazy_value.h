#pragma once

#include <memory>

namespace slotkv {

// A `Value` that takes only a pointer's memory while it has never been modified.
template <typename Value>
class LazyValue {
 public:
  const Value& operator*() const { return value_ ? *value_ : kDefaultValue; }
  const Value* operator->() const { return &**this; }
  Value& get_mutable() {
    if (!value_) {
      value_ = std::make_unique<Value>();
    }
    return *value_;
  }
  bool is_allocated() const { return value_ != nullptr; }

 private:
  static inline const Value kDefaultValue{};

  std::unique_ptr<Value> value_;
};

}  // namespace slotkv
