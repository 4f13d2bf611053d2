#pragma once

// The events of keyspace notifications, with Valkey's names and classes. See docs/guide/pubsub.md.

#include <array>
#include <cstdint>
#include <string_view>

namespace slotkv {

// A set of the flags of notify-keyspace-events. The bits are part of the peer protocol.
using KeyEventFlags = uint16_t;

inline constexpr KeyEventFlags kGenericEvents = 1 << 0;
inline constexpr KeyEventFlags kStringEvents = 1 << 1;
inline constexpr KeyEventFlags kListEvents = 1 << 2;
inline constexpr KeyEventFlags kSetEvents = 1 << 3;
inline constexpr KeyEventFlags kHashEvents = 1 << 4;
inline constexpr KeyEventFlags kSortedSetEvents = 1 << 5;
inline constexpr KeyEventFlags kExpiredEvents = 1 << 6;
inline constexpr KeyEventFlags kNewEvents = 1 << 7;
inline constexpr KeyEventFlags kMissEvents = 1 << 8;
inline constexpr KeyEventFlags kStreamEvents = 1 << 12;

// The values are stored in the log. A new format only appends.
enum class KeyEvent : uint8_t {
  kDel,
  kExpire,
  kPersist,
  kRenameFrom,
  kRenameTo,
  kCopyTo,
  kRestore,
  kSet,
  kSetrange,
  kIncrby,
  kIncrbyfloat,
  kAppend,
  kSetbit,
  kPfadd,
  kLpush,
  kRpush,
  kLpop,
  kRpop,
  kLinsert,
  kLset,
  kLrem,
  kLtrim,
  kSadd,
  kSrem,
  kSpop,
  kSinterstore,
  kSunionstore,
  kSdiffstore,
  kHset,
  kHincrby,
  kHincrbyfloat,
  kHdel,
  kHexpire,
  kHpersist,
  kHexpiredByCommand,  // A command has set a deadline in the past.
  kZadd,
  kZincr,
  kZrem,
  kZremrangebyrank,
  kZremrangebyscore,
  kZremrangebylex,
  kZpopmin,
  kZpopmax,
  kZinterstore,
  kZunionstore,
  kZdiffstore,
  kZrangestore,
  kExpired,
  kHexpired,
  kNew,
  kKeymiss,
  kSortstore,
  kXadd,
  kXtrim,
  kXdel,
  kXsetid,
  kXgroupCreate,
  kXgroupSetid,
  kXgroupDestroy,
  kXgroupCreateconsumer,
  kXgroupDelconsumer,
  kGeosearchstore,
  kGeoradiusstore,
};

struct KeyEventSpec {
  KeyEvent event;
  std::string_view name;
  KeyEventFlags event_class;
};

inline constexpr auto kKeyEventSpecs = std::to_array<KeyEventSpec>({
    {KeyEvent::kDel, "del", kGenericEvents},
    {KeyEvent::kExpire, "expire", kGenericEvents},
    {KeyEvent::kPersist, "persist", kGenericEvents},
    {KeyEvent::kRenameFrom, "rename_from", kGenericEvents},
    {KeyEvent::kRenameTo, "rename_to", kGenericEvents},
    {KeyEvent::kCopyTo, "copy_to", kGenericEvents},
    {KeyEvent::kRestore, "restore", kGenericEvents},
    {KeyEvent::kSet, "set", kStringEvents},
    {KeyEvent::kSetrange, "setrange", kStringEvents},
    {KeyEvent::kIncrby, "incrby", kStringEvents},
    {KeyEvent::kIncrbyfloat, "incrbyfloat", kStringEvents},
    {KeyEvent::kAppend, "append", kStringEvents},
    {KeyEvent::kSetbit, "setbit", kStringEvents},
    {KeyEvent::kPfadd, "pfadd", kStringEvents},
    {KeyEvent::kLpush, "lpush", kListEvents},
    {KeyEvent::kRpush, "rpush", kListEvents},
    {KeyEvent::kLpop, "lpop", kListEvents},
    {KeyEvent::kRpop, "rpop", kListEvents},
    {KeyEvent::kLinsert, "linsert", kListEvents},
    {KeyEvent::kLset, "lset", kListEvents},
    {KeyEvent::kLrem, "lrem", kListEvents},
    {KeyEvent::kLtrim, "ltrim", kListEvents},
    {KeyEvent::kSadd, "sadd", kSetEvents},
    {KeyEvent::kSrem, "srem", kSetEvents},
    {KeyEvent::kSpop, "spop", kSetEvents},
    {KeyEvent::kSinterstore, "sinterstore", kSetEvents},
    {KeyEvent::kSunionstore, "sunionstore", kSetEvents},
    {KeyEvent::kSdiffstore, "sdiffstore", kSetEvents},
    {KeyEvent::kHset, "hset", kHashEvents},
    {KeyEvent::kHincrby, "hincrby", kHashEvents},
    {KeyEvent::kHincrbyfloat, "hincrbyfloat", kHashEvents},
    {KeyEvent::kHdel, "hdel", kHashEvents},
    {KeyEvent::kHexpire, "hexpire", kHashEvents},
    {KeyEvent::kHpersist, "hpersist", kHashEvents},
    {KeyEvent::kHexpiredByCommand, "hexpired", kHashEvents},
    {KeyEvent::kZadd, "zadd", kSortedSetEvents},
    {KeyEvent::kZincr, "zincr", kSortedSetEvents},
    {KeyEvent::kZrem, "zrem", kSortedSetEvents},
    {KeyEvent::kZremrangebyrank, "zremrangebyrank", kSortedSetEvents},
    {KeyEvent::kZremrangebyscore, "zremrangebyscore", kSortedSetEvents},
    {KeyEvent::kZremrangebylex, "zremrangebylex", kSortedSetEvents},
    {KeyEvent::kZpopmin, "zpopmin", kSortedSetEvents},
    {KeyEvent::kZpopmax, "zpopmax", kSortedSetEvents},
    {KeyEvent::kZinterstore, "zinterstore", kSortedSetEvents},
    {KeyEvent::kZunionstore, "zunionstore", kSortedSetEvents},
    {KeyEvent::kZdiffstore, "zdiffstore", kSortedSetEvents},
    {KeyEvent::kZrangestore, "zrangestore", kSortedSetEvents},
    {KeyEvent::kExpired, "expired", kExpiredEvents},
    {KeyEvent::kHexpired, "hexpired", kExpiredEvents},
    {KeyEvent::kNew, "new", kNewEvents},
    {KeyEvent::kKeymiss, "keymiss", kMissEvents},
    {KeyEvent::kSortstore, "sortstore", kListEvents},
    {KeyEvent::kXadd, "xadd", kStreamEvents},
    {KeyEvent::kXtrim, "xtrim", kStreamEvents},
    {KeyEvent::kXdel, "xdel", kStreamEvents},
    {KeyEvent::kXsetid, "xsetid", kStreamEvents},
    {KeyEvent::kXgroupCreate, "xgroup-create", kStreamEvents},
    {KeyEvent::kXgroupSetid, "xgroup-setid", kStreamEvents},
    {KeyEvent::kXgroupDestroy, "xgroup-destroy", kStreamEvents},
    {KeyEvent::kXgroupCreateconsumer, "xgroup-createconsumer", kStreamEvents},
    {KeyEvent::kXgroupDelconsumer, "xgroup-delconsumer", kStreamEvents},
    {KeyEvent::kGeosearchstore, "geosearchstore", kSortedSetEvents},
    {KeyEvent::kGeoradiusstore, "georadiusstore", kSortedSetEvents},
});

static_assert([] {
  for (size_t index = 0; index < kKeyEventSpecs.size(); ++index) {
    if (kKeyEventSpecs[index].event != static_cast<KeyEvent>(index)) {
      return false;
    }
  }
  return true;
}());

constexpr const KeyEventSpec& get_event_spec(KeyEvent event) {
  return kKeyEventSpecs[static_cast<size_t>(event)];
}

}  // namespace slotkv
