#include "st/runtime/services.hpp"

#include <sleef.h>

#include <charconv>

#include "st/program.hpp"
#include "st/types/value.hpp"

namespace vplc::st {
namespace {

/// Raise this whenever a result of any service changes.
constexpr int kVersion = 2;

static_assert(FAULT_INDEX == static_cast<int>(FaultKind::index_out_of_range) &&
              FAULT_DIVISION == static_cast<int>(FaultKind::division_by_zero) &&
              FAULT_STEPS == static_cast<int>(FaultKind::step_budget) &&
              FAULT_REFERENCE == static_cast<int>(FaultKind::bad_reference) &&
              FAULT_RANGE == static_cast<int>(FaultKind::value_out_of_range));

/// SLEEF declares its results const, which makes them another type of function.
template <auto kRoutine, typename... Arguments>
double plain(Arguments... arguments) {
  return kRoutine(arguments...);
}

int real_to_text(char* text, double value, int single) {
  return static_cast<int>(write_real(value, single != 0, ScalarText(text, kScalarTextBytes)));
}

int time_to_text(char* text, long long nanoseconds, int kind, int long_form) {
  return static_cast<int>(write_time(nanoseconds, static_cast<Kind>(kind), long_form != 0,
                                     ScalarText(text, kScalarTextBytes)));
}

template <typename Real>
Real parse_real(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(" +"), text.size()));
  Real value = 0;
  std::from_chars(text.begin(), text.end(), value);
  return value;
}

double text_to_real(const char* text, int length, int single) {
  const std::string_view view(text, length);
  return single != 0 ? parse_real<float>(view) : parse_real<double>(view);
}

long long text_to_time(const char* text, int length, int kind) {
  std::string_view view(text, length);
  view.remove_prefix(view.find('#') + 1);
  const auto wanted = static_cast<Kind>(kind);
  const std::string_view prefix = wanted == Kind::duration      ? "T"
                                  : wanted == Kind::date        ? "D"
                                  : wanted == Kind::time_of_day ? "TOD"
                                                                : "DT";
  return try_read_time(*find_time_prefix(prefix), view).value_or(0);
}

}  // namespace

// SLEEF's "cinz" routines give the same bits on every processor. Those named u35 are within 3.5
// units in the last place of an LREAL, and those named u10 within 1.
const vplc_services kServices{plain<Sleef_cinz_sind1_u35purec>,
                              plain<Sleef_cinz_cosd1_u35purec>,
                              plain<Sleef_cinz_tand1_u35purec>,
                              plain<Sleef_cinz_asind1_u35purec>,
                              plain<Sleef_cinz_acosd1_u35purec>,
                              plain<Sleef_cinz_atand1_u35purec>,
                              plain<Sleef_cinz_atan2d1_u35purec>,
                              plain<Sleef_cinz_logd1_u35purec>,
                              plain<Sleef_cinz_log10d1_u10purec>,
                              plain<Sleef_cinz_expd1_u10purec>,
                              plain<Sleef_cinz_powd1_u10purec>,
                              real_to_text,
                              time_to_text,
                              text_to_real,
                              text_to_time};

std::string services_identity() {
  return fmt::format("sleef {}.{}.{}, services {}", SLEEF_VERSION_MAJOR, SLEEF_VERSION_MINOR,
                     SLEEF_VERSION_PATCHLEVEL, kVersion);
}

}  // namespace vplc::st
