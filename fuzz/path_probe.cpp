// What a lane returns to anyone, with no key. A beacon is only compared with a fixed text.
#include "net/path_probe.hpp"

#include <algorithm>

#include "base/error.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using vplc::net::PathProbe;
  for (const std::uint32_t kind : {PathProbe::kQuestion, PathProbe::kEcho}) {
    const auto number = PathProbe::read(kind, {data, size});
    if (!number) continue;
    const vplc::wire::Datagram again = PathProbe{kind, *number}.to({}, size > sizeof(PathProbe));
    VPLC_INVARIANT(again.size == size &&
                   std::equal(data, data + sizeof(PathProbe), again.buffer.begin()));
    VPLC_INVARIANT(!vplc::wire::read_envelope({data, size}));
  }
  return 0;
}
