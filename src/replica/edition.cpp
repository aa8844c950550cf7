#include "replica/edition.hpp"

#include <xxhash.h>

#include "st/calendar.hpp"

namespace vplc::replica {

Edition make_edition(std::shared_ptr<const st::Program> program,
                     std::shared_ptr<const Bytes> initial_image, CouplerSet rewired) {
  std::uint64_t id =
      XXH3_64bits_withSeed(initial_image->data(), initial_image->size(), program->fingerprint());
  const std::size_t bytes = rewired.is_narrow() ? sizeof(std::uint64_t) : sizeof rewired;
  if (rewired != 0) id = XXH3_64bits_withSeed(&rewired, bytes, id);
  const bool reads_calendar = st::reads_calendar(program->initial_image());
  return {std::move(program), std::move(initial_image), rewired, id | 1, reads_calendar};
}

}  // namespace vplc::replica
