#include "cli/top/activity_view.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "util/byte_size.h"

namespace slotkv::cli {
namespace {

using enum TextStyle;
using Section = std::vector<StyledLine>;

struct ShardOrder {
  std::string_view name;
  double (*get_value)(const ShardActivity&);  // The largest comes first.
};

constexpr auto kShardOrders = std::to_array<ShardOrder>({
    {"slots", [](const ShardActivity&) { return 0.0; }},
    {"commands", [](const ShardActivity& shard) { return shard.command_rate; }},
    {"commit latency", [](const ShardActivity& shard) { return shard.commit_ms.value_or(0); }},
    {"memory", [](const ShardActivity& shard) { return static_cast<double>(shard.memory_bytes); }},
});

const ShardOrder& get_order(const ViewOptions& options) {
  return kShardOrders[options.sort_index % kShardOrders.size()];
}

std::string format_quantity(auto quantity) {
  const auto value = static_cast<double>(quantity);
  if (value < 9'999.5) {
    return format_text("{:.0f}", value);
  }
  return value < 999'950 ? format_text("{:.1f}k", value / 1e3)
                         : format_text("{:.2f}M", value / 1e6);
}

std::string shorten_text(const std::string& text) {
  constexpr size_t kMaxSize = 14;
  return text.size() <= kMaxSize ? text : text.substr(0, kMaxSize - 3) + "...";
}

StyledText format_utilization(double share) {
  return {format_text("{:3.0f}%", 100 * share),
          share >= 0.9 ? kCritical : (share >= 0.7 ? kWarning : kPlain)};
}

Section lay_out_summary(const ClusterActivity& activity) {
  ShardActivity total;
  size_t unhealthy_count = 0;
  for (const ShardActivity& shard : activity.shards) {
    total.command_rate += shard.command_rate;
    total.key_count += shard.key_count;
    total.memory_bytes += shard.memory_bytes;
    total.client_count += shard.client_count;
    unhealthy_count += shard.is_healthy() ? 0 : 1;
  }
  const size_t shard_count = activity.shards.size();
  return {{{"slotkv ", kBold},
           {abbreviate_id(activity.cluster_id) + "   "},
           {format_text("{} of {} shards healthy", shard_count - unhealthy_count, shard_count),
            unhealthy_count == 0 ? kHealthy : kCritical}},
          {{format_quantity(total.command_rate), kBold},
           {" commands/s   "},
           {format_quantity(total.key_count), kBold},
           {" keys   "},
           {format_byte_size(total.memory_bytes), kBold},
           {" of data   "},
           {format_quantity(total.client_count), kBold},
           {" clients"}}};
}

Section lay_out_problems(const ClusterActivity& activity) {
  Section lines;
  for (const ShardActivity& shard : activity.shards) {
    for (const ShardActivity::Node& node : shard.nodes) {
      if (!node.reason.empty()) {
        const std::string prefix = node.address + ": ";
        lines.push_back(
            {{format_text("{} is {}: ", node.address, node.role), kCritical},
             {node.reason.substr(node.reason.starts_with(prefix) ? prefix.size() : 0)}});
      }
    }
  }
  return lines;
}

StyledLine make_shard_row(const ShardActivity& shard) {
  const TextStyle unhealthy_style = shard.primary_address.empty() ? kCritical : kWarning;
  const double memory_share = static_cast<double>(shard.memory_bytes) /
                              static_cast<double>(std::max<uint64_t>(shard.memory_limit_bytes, 1));
  return {{abbreviate_id(shard.id), kAccent},
          shard.primary_address.empty() ? StyledText{"none", kCritical}
                                        : StyledText{shard.primary_address},
          {format_text("{}/{}", shard.serving_node_count, shard.nodes.size()),
           shard.is_healthy() ? kHealthy : unhealthy_style},
          {format_text("{:>6}", format_quantity(shard.command_rate)), kBold},
          {shard.commit_ms ? format_text("{:.1f}ms", *shard.commit_ms) : "-"},
          format_utilization(shard.cpu_share),
          {format_quantity(shard.lag_entry_count)},
          {format_quantity(shard.client_count)},
          {format_byte_size(shard.memory_bytes)},
          format_utilization(memory_share),
          {format_quantity(shard.key_count)},
          {std::to_string(shard.slots.count_slots())},
          {format_quantity(shard.redirect_rate)}};
}

StyledLine make_node_row(const ShardActivity::Node& node) {
  return {{" " + node.role, kFaint},
          {node.address, kFaint},
          {},
          {format_quantity(node.command_rate)},
          {},
          format_utilization(node.cpu_share),
          {format_quantity(node.lag_entry_count)},
          {format_quantity(node.client_count)}};
}

Section lay_out_shards(const std::vector<ShardActivity>& shards, const ViewOptions& options) {
  const std::vector<TableColumn> columns = {
      {"SHARD", false}, {"PRIMARY", false}, {"UP"},   {"CMD/S"}, {"COMMIT"}, {"CPU"},    {"LAG"},
      {"CLIENTS"},      {"MEMORY"},         {"USED"}, {"KEYS"},  {"SLOTS"},  {"MOVED/S"}};
  Section rows;
  for (const ShardActivity& shard : shards) {
    rows.push_back(make_shard_row(shard));
    if (options.shows_nodes) {
      for (const ShardActivity::Node& node : shard.nodes) {
        rows.emplace_back(make_node_row(node)).resize(columns.size());
      }
    }
  }
  return lay_out_table(columns, rows, options.width);
}

Section lay_out_hot_slots(const std::vector<SlotActivity>& slots, size_t width) {
  constexpr double kBarWidth = 15;
  if (slots.empty()) {
    return {{{"No key was accessed.", kFaint}}};
  }
  const double max_share = std::ranges::max(slots, {}, &SlotActivity::access_share).access_share;
  Section rows;
  for (const SlotActivity& slot : slots) {
    const double bar_size = std::ceil(kBarWidth * (slot.access_share / max_share));
    rows.push_back({{format_text("{:>8}", slot.slot.value), kBold},
                    {abbreviate_id(slot.owner_id), kAccent},
                    {format_quantity(slot.read_rate)},
                    {format_quantity(slot.write_rate)},
                    {format_text("{:.1f}%", 100 * slot.cpu_share)},
                    {format_quantity(slot.byte_rate)},
                    {format_text("{:>6}", format_quantity(slot.key_count))},
                    {format_text("{:>8}", format_byte_size(slot.memory_bytes))},
                    {format_text("{:.1f}%", 100 * slot.access_share)},
                    {std::string(static_cast<size_t>(bar_size), '|'), kAccent}});
  }
  return lay_out_table({{"HOT SLOT"},
                        {"SHARD", false},
                        {"READS/S"},
                        {"WRITES/S"},
                        {"CPU"},
                        {"BYTES/S"},
                        {"KEYS"},
                        {"MEMORY"},
                        {"SHARE"},
                        {"", false}},
                       rows, width);
}

Section lay_out_hot_keys(const std::vector<KeyActivity>& keys, size_t width) {
  constexpr size_t kMaxNameBytes = 48;
  Section rows;
  for (const KeyActivity& key : keys) {
    // A key may hold any bytes, and a terminal interprets some of them.
    std::string name = key.name.substr(0, kMaxNameBytes);
    std::ranges::replace_if(name, [](unsigned char byte) { return byte < ' ' || byte > '~'; }, '?');
    rows.push_back({{name, kBold},
                    {abbreviate_id(key.owner_id), kAccent},
                    {format_text("{:.1f}%", 100 * key.cpu_share)},
                    {format_quantity(key.byte_rate)}});
  }
  return rows.empty() ? rows
                      : lay_out_table({{"HOT KEY", false}, {"SHARD", false}, {"CPU"}, {"BYTES/S"}},
                                      rows, width);
}

Section lay_out_transfers(const Result<std::vector<TransferActivity>>& transfers, size_t width) {
  if (!transfers) {
    return {{{"Transfers are unknown: " + transfers.get_error().message, kWarning}}};
  }
  if (transfers->empty()) {
    return {{{"No migration or import is running.", kFaint}}};
  }
  Section rows;
  for (const TransferActivity& transfer : *transfers) {
    const bool is_import = transfer.kind == "import";
    rows.push_back({{transfer.kind},
                    {shorten_text(transfer.source), is_import ? kPlain : kAccent},
                    {abbreviate_id(transfer.target_id), kAccent},
                    {transfer.state},
                    {format_byte_size(transfer.byte_count) + (is_import ? " staged" : " unsent")},
                    {shorten_text(transfer.slots)}});
  }
  return lay_out_table({{"TRANSFER", false},
                        {"FROM", false},
                        {"TO", false},
                        {"STATE", false},
                        {"DATA"},
                        {"SLOTS", false}},
                       rows, width);
}

// Joins the sections with blank lines. To fit `height`, it shortens the longest ones.
Section join_sections(std::vector<Section> sections, size_t height) {
  constexpr size_t kMinSectionHeight = 3;
  std::erase_if(sections, [](const Section& section) { return section.empty(); });
  const auto count_lines = [&](size_t max_section_height) {
    size_t line_count = sections.size() - 1;
    for (const Section& section : sections) {
      line_count += std::min(section.size(), max_section_height);
    }
    return line_count;
  };
  size_t max_height = std::ranges::max_element(sections, {}, &Section::size)->size();
  while (max_height > kMinSectionHeight && count_lines(max_height) > height) {
    --max_height;
  }
  Section lines;
  for (Section& section : sections) {
    if (const size_t line_count = section.size(); line_count > max_height) {
      section.resize(max_height);
      section.back() = {{format_text("... {} more", line_count - max_height + 1), kFaint}};
    }
    lines.insert(lines.end(), section.begin(), section.end());
    lines.emplace_back();
  }
  lines.resize(std::min(lines.size() - 1, height));
  return lines;
}

}  // namespace

std::string_view get_sort_name(const ViewOptions& options) { return get_order(options).name; }

std::vector<StyledLine> lay_out_activity(ClusterActivity activity, const ViewOptions& options) {
  std::ranges::sort(activity.shards, {}, [&](const ShardActivity& shard) {
    return std::tuple(shard.is_healthy(), -get_order(options).get_value(shard),
                      shard.get_slot_order());
  });
  return join_sections({lay_out_summary(activity), lay_out_problems(activity),
                        lay_out_shards(activity.shards, options),
                        lay_out_hot_slots(activity.hot_slots, options.width),
                        lay_out_hot_keys(activity.hot_keys, options.width),
                        lay_out_transfers(activity.transfers, options.width)},
                       options.height);
}

}  // namespace slotkv::cli
