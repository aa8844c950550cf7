// The records that a frame of the log holds.
#pragma once

#include "store/log.hpp"

namespace vplc::store {

struct Record {
  /// The first two are of format 1. The `joined` ones are of formats 1 and 2, whose states had the
  /// ledger in front of the image. Those four are only read.
  enum class Kind : std::uint8_t {
    old_start,
    old_whole,
    joined_changes,
    start,
    joined_whole,
    stamp,
    ids,
    whole,
    changes,
    label,
    /// A start that has a pedigree.
    resumed_start,
    /// One that has holds and a move too.
    full_start,
    /// And a receipt.
    receipted_start,
    /// And a membership.
    seated_start,
    /// From format 6: a `whole` whose `bytes` are a run of wire::Patch for an image of zeros.
    sparse,
    /// From format 6: a `whole` whose `bytes` are Entry::file_digest.
    filed,
    /// From format 6: a `seated_start` with a speedup.
    paced_start,
    last = paced_start
  };

  Kind kind = Kind::start;
  std::uint32_t controller = 0;
  replica::Checkpoint checkpoint;
  std::uint64_t serial = 0;
  Duration saved_at{};
  ByteView layout;
  /// The image, a run of wire::Patch, or the old ids that release 0.5.0 kept. The `ids` beside
  /// a label are the log's id and its host's name, which every earlier release passes over.
  ByteView bytes;
  /// The ledger's record, or a run of wire::Patch for it.
  ByteView ledger;
  replica::StartRecord start;
  /// `start.memory` as a number. Format 2 had one more, for a whole log that had been copied.
  std::uint8_t memory = 0;
  /// Of a label, whose `bytes` are the plant's id.
  wire::LogOrigin origin = wire::LogOrigin::unknown;
  std::uint64_t move = 0;
  /// Of a `sparse` one.
  std::uint32_t image_bytes = 0;

  [[nodiscard]] bool is_start_from(Kind first) const {
    return (kind >= first && kind <= Kind::seated_start) || kind == Kind::paced_start;
  }
  [[nodiscard]] bool is_start() const {
    return kind == Kind::start || kind == Kind::old_start || kind == Kind::resumed_start ||
           is_start_from(Kind::full_start);
  }
  /// About what a state's record takes in the file.
  [[nodiscard]] std::size_t size() const { return layout.size() + bytes.size() + ledger.size(); }
  [[nodiscard]] bool is_patch() const {
    return kind == Kind::changes || kind == Kind::joined_changes;
  }

  static void fields(auto& m, auto& io) {
    io(m.kind, m.controller);
    if (m.kind == Kind::stamp) return io(m.saved_at);
    if (m.kind == Kind::label) return io(m.bytes, m.origin);
    if (m.kind == Kind::ids) return io(m.bytes);
    if (m.kind == Kind::old_start) return io(m.start.started);
    if (m.kind == Kind::resumed_start) io(m.start.pedigree);
    if (m.is_start_from(Kind::full_start)) io(m.start.pedigree, m.start.holds, m.move);
    if (m.is_start_from(Kind::receipted_start)) io(m.start.receipt);
    if (m.is_start_from(Kind::seated_start)) io(m.start.membership);
    if (m.kind == Kind::paced_start) io(m.start.speedup.cycle, m.start.speedup.former_period);
    if (m.is_start()) {
      return io(m.start.started, m.start.abandoned, m.start.birth, m.memory, m.start.seats);
    }
    io(m.checkpoint.epoch, m.checkpoint.scan, m.checkpoint.final, m.serial, m.saved_at, m.bytes);
    if (m.kind >= Kind::whole) io(m.ledger);
    if (m.kind == Kind::sparse) io(m.image_bytes);
    if (m.is_patch()) return;
    io(m.layout);
    if (m.kind != Kind::old_whole) io(m.checkpoint.birth);
  }
};

inline ByteView bytes_of(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}

Record start_record(std::uint32_t controller, const Entry& entry);
/// Makes a `whole` one `sparse`, if `level` allows that and it pays. It then points into `scratch`.
Record without_zeros(Record whole, Level level, Bytes& scratch);
/// All of the entry's state but its start, in that way.
Record whole_record(std::uint32_t controller, const Entry& entry, Level level, Bytes& scratch);
/// Gives the entry that record's layout, image and ledger. False if it makes no sense.
bool take_whole(const Record& record, Entry& entry);

/// If this throws, `batch` is as it was.
void append(Bytes& batch, const Record& record);
/// Adds a frame to a piece of a file that begins at `offset`.
void append_frame(Bytes& piece, std::uint64_t offset, std::uint32_t generation,
                  std::initializer_list<Record> records);

}  // namespace vplc::store
