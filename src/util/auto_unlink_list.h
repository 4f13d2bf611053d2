#pragma once

#include <boost/intrusive/list.hpp>

namespace slotkv {

// An element derives from the hook, and leaves its list when it is destroyed.
using AutoUnlinkHook =
    boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
template <typename Element>
using AutoUnlinkList = boost::intrusive::list<Element, boost::intrusive::constant_time_size<false>>;

}  // namespace slotkv
