// How batches lie on disk. A block is one controller's batches from one pass over the rings,
// compressed, so a reader unpacks only the controllers that it wants.
#pragma once

#include <memory>

#include "record/sink.hpp"

struct ZSTD_CCtx_s;
struct ZSTD_DCtx_s;

namespace vplc::record {

struct Block {
  std::uint32_t controller = kNoController;
  /// The size of its batches, unpacked.
  std::uint64_t size = 0;
  /// A Zstandard frame, with a checksum.
  ByteView packed;

  static void fields(auto& m, auto& io) { io(m.controller, m.size, m.packed); }
};

/// Some batches of one controller, as wire/codec.hpp writes them.
struct Run {
  std::uint32_t controller = kNoController;
  ByteView batches;
};

void append_batch(Bytes& batches, const Batch& batch);
/// Takes the leading batches that are about one controller. At the end, or at a batch that is cut
/// short, the run is empty.
Run take_run(ByteView& batches);

class Packer {
 public:
  Packer();
  /// Adds a block for each run.
  void pack(ByteView batches, Bytes& blocks);

 private:
  std::shared_ptr<ZSTD_CCtx_s> context_;
  Bytes frame_;
};

class Unpacker {
 public:
  Unpacker();
  /// Valid until the next call. Throws InputError.
  ByteView unpack(const Block& block);

 private:
  std::shared_ptr<ZSTD_DCtx_s> context_;
  Bytes batches_;
};

}  // namespace vplc::record
