// Lets a sender and a receiver find out which pieces of a bundle they share, as after a takeover.
#pragma once

#include "wire/link_messages.hpp"

namespace vplc::replica {

inline constexpr std::uint16_t kAllPieces = (1U << wire::kBundlePieces) - 1;

std::size_t piece_of(std::size_t block, ByteView bundle);
/// Works out the digests of the pieces whose bits are set in `which`.
void digest_pieces(ByteView bundle, std::uint16_t which, wire::Pieces& pieces);
/// Those of `pieces` whose bits are set in `which`.
wire::KeptPieces keep(const wire::Pieces& pieces, std::uint16_t which);
/// Those of the sender's `own` that a receiver `holds` already.
wire::KeptPieces shared_pieces(const wire::Pieces& own, const wire::Pieces& holds);

}  // namespace vplc::replica
