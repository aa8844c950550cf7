#include "store/ledger_record.hpp"

#include <cstring>

namespace vplc::store {
namespace {

using replica::Ledger;

constexpr std::uint8_t kWritesTag = 1;
constexpr std::uint8_t kPressesTag = 40;
static_assert(sizeof(replica::PressList) == 320);

/// Lists the other stored fields with their tags. Once it is released, a tag keeps its meaning and
/// its width for good, which is why each width is spelt out.
void for_each_number(auto& ledger, auto&& visit) {
  const auto field = [&]<std::size_t kWidth>(std::uint8_t tag, auto& value,
                                             std::integral_constant<std::size_t, kWidth>) {
    static_assert(sizeof value == kWidth);
    visit(tag, value);
  };
  constexpr std::integral_constant<std::size_t, 1> kOneByte;
  constexpr std::integral_constant<std::size_t, 4> kFourBytes;
  constexpr std::integral_constant<std::size_t, 8> kEightBytes;
  field(3, ledger.time, kEightBytes);
  field(4, ledger.paused, kEightBytes);
  field(5, ledger.write_count, kEightBytes);
  field(6, ledger.fault_site, kFourBytes);
  field(7, ledger.fault_kind, kOneByte);
  field(8, ledger.stopped, kOneByte);
  field(9, ledger.edition, kEightBytes);
  field(10, ledger.run_began, kEightBytes);
  field(11, ledger.run_from, kEightBytes);
  field(12, ledger.birth, kEightBytes);
  field(13, ledger.revision, kFourBytes);
  field(14, ledger.pedigree, std::integral_constant<std::size_t, 40>());
  field(20, ledger.device_permit, kEightBytes);
  field(21, ledger.move, kEightBytes);
  field(22, ledger.obeyed, std::integral_constant<std::size_t, 128>());
  field(23, ledger.given_up, std::integral_constant<std::size_t, 64>());
  field(24, ledger.level, kOneByte);
  field(15, ledger.lost_scans, kEightBytes);
  field(16, ledger.unrun, kEightBytes);
  // Without the forces themselves.
  field(17, ledger.force_count, kOneByte);
}

void append_raw(Bytes& record, const auto& value) {
  const std::size_t start = record.size();
  record.resize(start + sizeof value);
  std::memcpy(&record[start], &value, sizeof value);
}

/// Returns false, and leaves `value` alone, if the sizes differ.
bool read_raw(ByteView bytes, auto& value) {
  if (bytes.size() != sizeof value) return false;
  std::memcpy(static_cast<void*>(&value), bytes.data(), sizeof value);
  return true;
}

/// The stored ring may have another size than the ledger's. In either, a write's place is its
/// number modulo the size.
void read_writes(ByteView ring, Ledger& ledger) {
  constexpr std::size_t kIdBytes = sizeof(std::uint64_t);
  const std::size_t places = ring.size() / kIdBytes;
  const auto kept = std::min<std::uint64_t>({places, ledger.writes.size(), ledger.write_count});
  for (std::uint64_t age = 0; age < kept; ++age) {
    const std::uint64_t number = ledger.write_count - age;
    read_raw(ring.subspan(number % places * kIdBytes, kIdBytes),
             ledger.writes[number % ledger.writes.size()]);
  }
}

/// The ledger of releases 0.1.0 to 0.5.0. It must never change. The earlier ones left the fields at
/// its end zero.
struct OldLedger {
  std::int64_t time;
  std::uint64_t write_count;
  std::uint32_t fault_site;
  std::uint8_t fault_kind;
  std::uint8_t stopped;
  std::array<std::uint8_t, 1186> inputs_and_voters;
  std::array<std::uint8_t, 3840> writes;
  std::array<std::uint8_t, 2048> forces;
  std::uint64_t edition;
  std::uint64_t program_bytes;
  std::int64_t run_began;
  std::uint64_t run_from;
  std::uint64_t unheard;
  std::int64_t paused;
  std::uint64_t unrun;
  std::uint64_t birth;
  std::uint32_t revision;
  std::uint32_t stop_word;
};
static_assert(sizeof(OldLedger) == kOldLedgerBytes);

}  // namespace

void encode_ledger(const Ledger& ledger, Bytes& record) {
  record.clear();
  const auto append = [&](std::uint8_t tag, const auto& value) {
    append_raw(record, tag);
    append_raw(record, std::uint32_t{sizeof value});
    append_raw(record, value);
  };
  for_each_number(ledger, append);
  append(kWritesTag, ledger.writes);
  // The count comes first, since the times of a damaged ledger may overflow.
  const bool has_presses = ledger.presses.count != 0 &&
                           ledger.presses.count <= replica::PressList::kRoom &&
                           ledger.presses.is_kept_up_at(ledger.clock());
  append(kPressesTag, has_presses ? ledger.presses : replica::PressList());
}

std::optional<Ledger> decode_ledger(ByteView record) {
  Ledger ledger;
  ByteView ring;
  wire::Reader reader(record);
  while (reader.more()) {
    std::uint8_t found = 0;
    std::uint32_t size = 0;
    reader(found, size);
    const ByteView bytes = reader.raw(size);
    const auto take = [&](std::uint8_t tag, auto& value) {
      if (tag == found) reader.require(read_raw(bytes, value));
    };
    if (found == kWritesTag) ring = bytes;
    take(kPressesTag, ledger.presses);
    for_each_number(ledger, take);
  }
  if (!reader.ok()) return std::nullopt;
  read_writes(ring, ledger);
  return ledger;
}

Ledger decode_old_ledger(std::span<const std::uint8_t, kOldLedgerBytes> bytes) {
  OldLedger old{};
  read_raw(bytes, old);
  Ledger ledger;
  ledger.time = Duration(old.time);
  ledger.paused = Duration(old.paused);
  ledger.write_count = old.write_count;
  ledger.fault_site = old.fault_site;
  ledger.fault_kind = static_cast<st::FaultKind>(old.fault_kind);
  ledger.stopped = old.stopped;
  ledger.edition = old.edition;
  ledger.run_began = Duration(old.run_began);
  ledger.run_from = old.run_from;
  ledger.birth = old.birth;
  ledger.revision = old.revision;
  read_writes(old.writes, ledger);
  return ledger;
}

}  // namespace vplc::store
