// What a PROFINET station may send, as a frame or in a datagram.
#include <stdexcept>
#include <tuple>

#include "base/error.hpp"
#include "device/profinet/alarms.hpp"
#include "device/profinet/blocks.hpp"
#include "device/profinet/cyclic.hpp"
#include "device/profinet/dcp.hpp"

namespace {

using namespace vplc;
using namespace vplc::profinet;

void check_text(const std::string& text) {
  VPLC_INVARIANT(std::ranges::all_of(text, [](char each) { return each >= ' ' && each <= '~'; }));
}

void read_frame(ByteView bytes) {
  if (const auto identity = read_identity(bytes)) check_text(identity->name + identity->kind);
  std::ignore = read_set_answer(bytes);
  if (const auto alarm = read_alarm(open_frame(bytes), {})) check_text(alarm->text);
  static const ProfinetStation kStation{
      .submodules = {{}, {.slot = 1, .inputs = 3, .outputs = 2}, {.slot = 2, .inputs = 2}}};
  const Layout layout(kStation, true);
  if (const auto inputs = read_inputs(bytes, layout)) {
    Bytes data;
    copy_inputs(*inputs, layout, data);
    VPLC_INVARIANT(data.size() == 5);
  }
}

void read_blocks(ByteView bytes) {
  std::ignore = read_grant(bytes, {});
  std::ignore = says_ready(bytes, {});
  check_text(describe_diagnoses(bytes));
}

/// The bytes are datagrams, each after its length.
void read_datagrams(ByteView bytes) try {
  Call call({}, {}, 0, Operation::write, Bytes(3000));
  for (Reader reader{bytes}; !reader.rest.empty();) {
    const ByteView datagram = reader.take(reader.u8());
    if (read_callback(datagram)) std::ignore = answer_callback(datagram, {});
    if (const auto answer = call.take(datagram).answer) return read_blocks(answer->blocks);
    std::ignore = call.datagram();
  }
} catch (const std::runtime_error& error) {
  check_text(error.what());
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  read_frame({data, size});
  read_blocks({data, size});
  read_datagrams({data, size});
  return 0;
}
