#include "record/block.hpp"

#include <zstd.h>

#include "base/error.hpp"
#include "record/append.hpp"

namespace vplc::record {
namespace {

/// journal/recording.md compares others.
constexpr int kLevel = 1;

}  // namespace

void append_batch(Bytes& batches, const Batch& batch) {
  append(batches, batch, batch.bytes.size());
}

Run take_run(ByteView& batches) {
  Run run;
  std::size_t size = 0;
  for (wire::Reader reader(batches); reader.more();) {
    Batch batch;
    reader(batch);
    if (!reader.ok() || (size > 0 && batch.controller != run.controller)) break;
    run.controller = batch.controller;
    size = reader.raw(0).data() - batches.data();
  }
  run.batches = batches.first(size);
  batches = batches.subspan(size);
  return run;
}

Packer::Packer() : context_(ZSTD_createCCtx(), ZSTD_freeCCtx) {
  if (!context_) throw std::bad_alloc();
  ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_compressionLevel, kLevel);
  ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_checksumFlag, 1);
}

void Packer::pack(ByteView batches, Bytes& blocks) {
  for (Run run = take_run(batches); !run.batches.empty(); run = take_run(batches)) {
    frame_.resize(std::max(frame_.size(), ZSTD_compressBound(run.batches.size())));
    const std::size_t size = ZSTD_compress2(context_.get(), frame_.data(), frame_.size(),
                                            run.batches.data(), run.batches.size());
    if (ZSTD_isError(size) != 0) throw std::runtime_error(ZSTD_getErrorName(size));
    append(blocks, Block{run.controller, run.batches.size(), ByteView(frame_).first(size)}, size);
  }
}

Unpacker::Unpacker() : context_(ZSTD_createDCtx(), ZSTD_freeDCtx) {
  if (!context_) throw std::bad_alloc();
}

ByteView Unpacker::unpack(const Block& block) {
  // No frame holds more, whatever its header says.
  const std::uint64_t most = block.packed.size() * (ZSTD_BLOCKSIZE_MAX / 4);
  if (block.size <= most &&
      block.size == ZSTD_getFrameContentSize(block.packed.data(), block.packed.size())) {
    batches_.resize(std::max(batches_.size(), block.size));
    const std::size_t size = ZSTD_decompressDCtx(context_.get(), batches_.data(), block.size,
                                                 block.packed.data(), block.packed.size());
    if (size == block.size) return ByteView(batches_).first(size);
  }
  throw InputError("the recording is damaged: a block of events does not match its checksum");
}

}  // namespace vplc::record
