#include "transaction/broken_transactions.h"

#include <ranges>

#include "storage/transaction_table.h"
#include "util/log.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

constexpr size_t kMaxListedKeyCount = 8;
constexpr size_t kMaxListedKeyBytes = 256;

// The record names end in consecutive numbers of equal length.
std::string make_record_name(size_t index) {
  return format_text("{}{:05}", kBrokenTransactionPrefix, index);
}

}  // namespace

void record_broken_transaction(Keyspace& keyspace, const BrokenTransaction& transaction) {
  log_warning("a recovery has broken transactions: id={:016x}-{} count={} decider={} reason={}",
              transaction.id.origin, transaction.id.sequence, transaction.count,
              format_identifier(transaction.decider_id), static_cast<int>(transaction.reason));
  const RecordMap& records = keyspace.get_records();
  const size_t index = *std::ranges::partition_point(
      std::views::iota(size_t{0}, kMaxBrokenTransactionCount),
      [&](size_t used_index) { return records.contains(make_record_name(used_index)); });
  const std::string name = make_record_name(index);
  if (index < kMaxBrokenTransactionCount) {
    return keyspace.set_record(name, encode_value(transaction));
  }
  BrokenTransaction rest{.reason = BreakReason::kUnlisted, .count = transaction.count};
  if (const auto record = records.find(name); record != records.end()) {
    rest.count += decode_value<BrokenTransaction>(record->second).value_or(rest).count;
  }
  keyspace.set_record(name, encode_value(rest));
}

std::vector<BrokenTransaction> list_broken_transactions(const Keyspace& keyspace) {
  std::vector<BrokenTransaction> transactions;
  const RecordMap& records = keyspace.get_records();
  for (auto record = records.lower_bound(kBrokenTransactionPrefix);
       record != records.end() && record->first.starts_with(kBrokenTransactionPrefix); ++record) {
    if (auto transaction = decode_value<BrokenTransaction>(record->second)) {
      transactions.push_back(*std::move(transaction));
    }
  }
  return transactions;
}

void delete_broken_transactions(Keyspace& keyspace) {
  for (size_t index = 0; keyspace.get_records().contains(make_record_name(index)); ++index) {
    keyspace.delete_record(make_record_name(index));
  }
}

void abandon_prepare(Keyspace& keyspace, TransactionId id, BreakReason reason) {
  const PrepareRecord& record = keyspace.get_transactions().find_prepare(id)->record;
  BrokenTransaction transaction{reason, record.decider_id, id};
  for (const KeyLock& lock : record.locks) {
    if (lock.mode != LockMode::kRead && transaction.keys.size() < kMaxListedKeyCount) {
      transaction.keys.emplace_back(lock.name.substr(0, kMaxListedKeyBytes));
    }
  }
  if (!transaction.keys.empty()) {
    record_broken_transaction(keyspace, transaction);
  }
  keyspace.change_transactions({PrepareRemoval{id}});
}

void abandon_prepares(Keyspace& keyspace, const SlotSet& slots) {
  std::vector<TransactionId> ids;
  for (const TransactionTable::Prepare& prepare : keyspace.get_transactions().get_prepares()) {
    if (std::ranges::any_of(prepare.keys,
                            [&](const SlotKey& key) { return slots.contains(key.get_slot()); })) {
      ids.push_back(prepare.record.id);
    }
  }
  for (const TransactionId id : ids) {
    abandon_prepare(keyspace, id, BreakReason::kUnknownDecision);
  }
}

}  // namespace slotkv
