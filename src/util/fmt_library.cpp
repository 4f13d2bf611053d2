// Compiles the non-template part of fmt, of which Debian ships no static archive. With
// FMT_HEADER_ONLY instead, every translation unit would parse and instantiate the whole library.

#include <fmt/format-inl.h>

#include <locale>

// <fmt/format.h> declares these as extern templates.
namespace fmt::detail {

template dragonbox::decimal_fp<float> dragonbox::to_decimal(float) noexcept;
template dragonbox::decimal_fp<double> dragonbox::to_decimal(double) noexcept;
template std::locale locale_ref::get<std::locale>() const;
template thousands_sep_result<char> thousands_sep_impl(locale_ref);
template char decimal_point_impl(locale_ref);

}  // namespace fmt::detail
