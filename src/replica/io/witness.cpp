#include "replica/io/witness.hpp"

namespace vplc::replica {
namespace {

using Entry = std::array<std::uint8_t, 64>;

}  // namespace

Witness::Witness(Context& context)
    : context_(context),
      wiring_{.controller = context.spec.id,
              .post = static_cast<wire::PostIndex>(wire::kFirstWitness + context.spec.seat),
              .couplers = {CouplerMap{}}},
      segment_(wiring_, context.services.random.next()) {}

void Witness::reply(Address to, const auto& message) {
  for (const SeatIndex seat : Bits(context_.laid_out_seats())) {
    if (context_.address_of(seat) == to) context_.to_seat(seat, message);
  }
}

void Witness::on_frame(wire::Frame frame, Instant arrived) {
  frame.sampled = arrived;  // It has no inputs that could be stale.
  if (!segment_.take(wiring_, frame, arrived, *this)) return;
  Entry entry;
  const wire::Answer answer = segment_.sample(wiring_, frame.scan.cycle, arrived, *this, entry);
  reply(frame.primary, answer);
  reply(frame.listener, answer);
}

void Witness::on_claim(const wire::Claim& claim) {
  Entry entry;
  reply(claim.candidate, segment_.judge(wiring_, claim, entry));
}

}  // namespace vplc::replica
