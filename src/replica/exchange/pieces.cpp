#include "replica/exchange/pieces.hpp"

#include <xxhash.h>

#include "base/bits.hpp"

namespace vplc::replica {
namespace {

std::size_t blocks_per_piece(ByteView bundle) {
  return (wire::blocks_in(bundle.size()) - 1) / wire::kBundlePieces + 1;
}

}  // namespace

std::size_t piece_of(std::size_t block, ByteView bundle) {
  return block / blocks_per_piece(bundle);
}

void digest_pieces(ByteView bundle, std::uint16_t which, wire::Pieces& pieces) {
  const std::size_t size = blocks_per_piece(bundle) * wire::kBlockBytes;
  for (const std::size_t piece : Bits(std::uint64_t{which})) {
    const ByteView rest = bundle.subspan(std::min(piece * size, bundle.size()));
    pieces.digests[piece] = {XXH3_64bits_withSeed(rest.data(), std::min(size, rest.size()), piece)};
  }
}

wire::KeptPieces keep(const wire::Pieces& pieces, std::uint16_t which) {
  wire::KeptPieces kept{which};
  for (const std::size_t piece : Bits(std::uint64_t{which}))
    kept.sum.value += pieces.digests[piece].value;
  return kept;
}

wire::KeptPieces shared_pieces(const wire::Pieces& own, const wire::Pieces& holds) {
  std::uint16_t which = 0;
  for (std::size_t piece = 0; piece < wire::kBundlePieces; ++piece) {
    if (own.digests[piece] == holds.digests[piece]) which |= bit(piece);
  }
  return keep(own, which);
}

}  // namespace vplc::replica
