#pragma once

// Random elements of a collection, for HRANDFIELD, SRANDMEMBER, SPOP and ZRANDMEMBER.

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>
#include <functional>
#include <string_view>
#include <vector>

#include "commands/command_table.h"
#include "commands/data/size_limits.h"
#include "util/random.h"

namespace slotkv {

// A negative count repeats elements, so the size of the collection does not bound its reply.
inline constexpr size_t kMaxRepeatedSampleCount = 100'000;

struct SampleRequest {
  size_t count = 0;
  bool allows_repeats = false;
  bool includes_values = false;
};

// Parses `key count [values_keyword]`. `values_keyword` is empty if the command has none.
Result<SampleRequest> parse_sample_request(Arguments arguments, std::string_view values_keyword);

// Access to a non-empty collection.
template <typename Element>
struct SampleSource {
  size_t element_count = 0;
  std::function<Element()> draw_element;
  std::function<std::vector<Element>()> list_elements;
  std::function<std::string_view(const Element&)> get_name;
};

// Takes expected time proportional to the size of the result.
template <typename Element>
Result<std::vector<Element>> draw_samples(const SampleSource<Element>& source,
                                          const SampleRequest& request, Random& random,
                                          const KeyReader& reader) {
  // Rejection sampling slows down as the sample approaches the whole collection.
  const bool lists_elements = !request.allows_repeats && request.count > source.element_count / 3;
  SLOTKV_RETURN_IF_ERROR(check_collected_count(
      lists_elements ? source.element_count : request.count, reader.get_max_element_count()));
  if (lists_elements) {
    std::vector<Element> elements = source.list_elements();
    while (elements.size() > request.count) {
      elements[random.draw_below(elements.size())] = elements.back();
      elements.pop_back();
    }
    return elements;
  }
  std::vector<Element> samples;
  boost::unordered_flat_set<std::string_view> names;
  while (samples.size() < request.count) {
    const Element element = source.draw_element();
    if (request.allows_repeats || names.insert(source.get_name(element)).second) {
      samples.push_back(element);
    }
  }
  return samples;
}

}  // namespace slotkv
