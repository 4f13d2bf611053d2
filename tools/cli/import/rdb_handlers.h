#pragma once

#include "rdb/rdb_reader.h"

namespace slotkv::cli {

// Ignores all data.
class NullRdbHandler : public RdbHandler {
 public:
  Status begin_value(const RdbKey& /*key*/, ValueType /*type*/) override { return {}; }
  Status add_element(const RdbElement& /*element*/) override { return {}; }
  Status end_value() override { return {}; }
  Status handle_unsupported(const RdbKey* /*key*/, std::string_view /*description*/) override {
    return {};
  }
  Status handle_function_library(std::string_view /*source*/) override { return {}; }
  Status handle_slot_import(std::string_view /*job_name*/, const SlotSet& /*slots*/) override {
    return {};
  }
};

// Passes each value to the handler that select_handler returns for it.
class RdbKeyRouter : public NullRdbHandler {
 public:
  Status begin_value(const RdbKey& key, ValueType type) override {
    key_ = key;
    handler_ = select_handler(key_);
    return handler_ != nullptr ? handler_->begin_value(key_, type) : Status{};
  }
  Status add_element(const RdbElement& element) override {
    return handler_ != nullptr ? handler_->add_element(element) : Status{};
  }
  Status end_value() override { return handler_ != nullptr ? handler_->end_value() : Status{}; }

 protected:
  // May change `key`. Returns null to omit the value.
  virtual RdbHandler* select_handler(RdbKey& key) = 0;

 private:
  RdbKey key_;
  RdbHandler* handler_ = nullptr;
};

}  // namespace slotkv::cli
