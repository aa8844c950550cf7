#include "store/log_record.hpp"

#include <algorithm>

#include "wire/patch.hpp"

namespace vplc::store {
namespace {

/// Shorter runs of zeros are stored.
constexpr std::size_t kZeroRunBytes = 256;

/// So that a small file cannot ask for any amount of memory. A real ledger allows every image.
bool may_be_sparse(std::size_t image_bytes, const Record& record) {
  constexpr std::size_t kMostPerLedgerByte = 2048;
  return image_bytes <= kMostPerLedgerByte * record.ledger.size();
}

std::vector<Region> parts_between_zeros(ByteView image) {
  static constexpr std::array<std::uint8_t, kZeroRunBytes> kZeros{};
  std::vector<Region> parts;
  for (std::uint32_t at = 0; at < image.size(); at += kZeroRunBytes) {
    const std::size_t size = std::min(kZeroRunBytes, image.size() - at);
    if (std::memcmp(&image[at], kZeros.data(), size) == 0) continue;
    if (parts.empty() || parts.back().end() != at) parts.push_back({at, 0});
    parts.back().size += size;
  }
  return parts;
}

}  // namespace

Record start_record(std::uint32_t controller, const Entry& entry) {
  const bool is_resumed = entry.on_disk.start.pedigree != wire::Pedigree();
  const bool is_full = entry.move != 0 || entry.on_disk.start.holds != wire::Holds();
  return {.kind = entry.on_disk.start.speedup.cycle != 0   ? Record::Kind::paced_start
                  : entry.on_disk.start.membership         ? Record::Kind::seated_start
                  : entry.on_disk.start.receipt.cycle != 0 ? Record::Kind::receipted_start
                  : is_full                                ? Record::Kind::full_start
                  : is_resumed                             ? Record::Kind::resumed_start
                                                           : Record::Kind::start,
          .controller = controller,
          .start = entry.on_disk.start,
          .memory = static_cast<std::uint8_t>(entry.on_disk.start.memory),
          .move = entry.move};
}

Record whole_record(std::uint32_t controller, const Entry& entry, Level level, Bytes& scratch) {
  Record record{Record::Kind::whole, controller,         entry.on_disk.checkpoint,
                entry.serial,        entry.saved_at,     bytes_of(entry.layout),
                entry.image,         entry.ledger_record};
  if (!entry.is_filed()) return without_zeros(record, level, scratch);
  record.kind = Record::Kind::filed;
  record.bytes = bytes_of(entry.file_digest);
  return record;
}

Record without_zeros(Record whole, Level level, Bytes& scratch) {
  const ByteView image = whole.bytes;
  if (level < Level::k0_9 || !may_be_sparse(image.size(), whole)) return whole;
  const std::vector<Region> parts = parts_between_zeros(image);
  std::size_t bytes = 0;
  for (const Region part : parts) bytes += part.size;
  if (2 * bytes >= image.size()) return whole;
  scratch.clear();
  for (const auto [offset, size] : parts)
    wire::append_patch(scratch, {.offset = offset, .bytes = image.subspan(offset, size)});
  whole.kind = Record::Kind::sparse;
  whole.image_bytes = image.size();
  whole.bytes = scratch;
  return whole;
}

bool take_whole(const Record& record, Entry& entry) {
  if (!may_be_sparse(record.image_bytes, record)) return false;
  entry.layout.assign(record.layout.begin(), record.layout.end());
  entry.ledger_record.assign(record.ledger.begin(), record.ledger.end());
  entry.stored_bytes = record.size();
  entry.file_digest.clear();
  if (record.kind == Record::Kind::filed) {
    entry.file_digest.assign(record.bytes.begin(), record.bytes.end());
    entry.image = Bytes();
  } else if (record.kind == Record::Kind::sparse) {
    entry.image.assign(record.image_bytes, 0);
    wire::apply_patches(record.bytes, entry.image, [](Region) {});
  } else {
    entry.image.assign(record.bytes.begin(), record.bytes.end());
  }
  return true;
}

void append(Bytes& batch, const Record& record) {
  constexpr std::size_t kMostOtherBytes = 256;
  const std::size_t start = batch.size();
  batch.resize(start + kMostOtherBytes + record.size());
  wire::Writer writer(ByteSpan(batch).subspan(start));
  writer(record);
  batch.resize(start + writer.written().size());
}

void append_frame(Bytes& piece, std::uint64_t offset, std::uint32_t generation,
                  std::initializer_list<Record> records) {
  const std::size_t start = piece.size();
  piece.resize(start + kFrameHeaderBytes);
  for (const Record& record : records) append(piece, record);
  seal_frame(ByteSpan(piece).subspan(start), offset + start, generation);
}

}  // namespace vplc::store
