// What an EtherNet/IP adapter may send, by TCP or UDP.
#include <tuple>

#include "base/error.hpp"
#include "device/enip/messages.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace vplc;
  std::ignore = enip::read_reply({data, size}, 1);
  std::ignore = enip::read_identity({data, size});
  for (const bool has_header : {false, true}) {
    const auto inputs = enip::read_inputs({data, size}, {{.has_input_header = has_header}, 5});
    VPLC_INVARIANT(!inputs || (inputs->data.size() == 5 && size == (has_header ? 29 : 25)));
  }
  return 0;
}
