#pragma once

#include <stdexcept>

namespace vplc {

/// The user's input is at fault: a file, an argument or a value. Commands exit with status 2.
/// The message is complete, and names the place and the cause.
class InputError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

[[noreturn]] void invariant_broken(const char* condition, const char* file, int line);

}  // namespace vplc

/// Ends the process when vplc's own logic is wrong, in release builds too.
#define VPLC_INVARIANT(condition) \
  ((condition) ? void(0) : ::vplc::invariant_broken(#condition, __FILE__, __LINE__))
