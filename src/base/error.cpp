#include "base/error.hpp"

#include <fmt/core.h>

#include <cstdlib>

namespace vplc {

void invariant_broken(const char* condition, const char* file, int line) {
  fmt::print(stderr, "vplc: broken invariant at {}:{}: {}\n", file, line, condition);
  std::abort();
}

}  // namespace vplc
