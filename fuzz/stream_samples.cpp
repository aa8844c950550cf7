// Any bytes as a subscriber's order to a host, and as that host's answer.
#include "base/error.hpp"
#include "stream/board.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace vplc;
  const std::string text(data, data + size);
  try {
    const stream::Order order = stream::decode_order(text);
    VPLC_INVARIANT(stream::decode_order(encode(order)).items.size() == order.items.size());
  } catch (const InputError&) {
    // Most bytes are no order.
  }
  try {
    stream::Board board({{"a", "X"}, {"a", "Y"}}, Instant());
    for (const stream::Sample& sample : stream::decode_line(text).samples) {
      board.take(0, 1, sample, Instant(), Instant());
    }
    VPLC_INVARIANT(board.settle(Instant(), Duration()).size() <= 2);
  } catch (const InputError&) {
    // Nor are they a line.
  }
  return 0;
}
