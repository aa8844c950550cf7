#include "store/log.hpp"

#include <algorithm>

#include "net/wire/patch.hpp"

namespace vplc::store {
namespace {

/// States are compared in pieces of this size.
constexpr std::size_t kPieceBytes = 16;
constexpr std::size_t kStretchBytes = 1024;
constexpr std::size_t kGrowthBeforeRewrite = 3;

struct Record {
  enum class Kind : std::uint8_t { start, whole, changes, last = changes };

  Kind kind = Kind::start;
  std::uint32_t controller = 0;
  /// For a start, only the epoch.
  replica::Checkpoint checkpoint;
  std::uint64_t serial = 0;
  Duration saved_at{};
  ByteView layout;
  /// The state, or a run of wire::Patch.
  ByteView bytes;

  static void fields(auto& m, auto& io) {
    io(m.kind, m.controller, m.checkpoint.epoch);
    if (m.kind == Kind::start) return;
    io(m.checkpoint.scan, m.checkpoint.final, m.serial, m.saved_at, m.bytes);
    if (m.kind == Kind::whole) io(m.layout);
  }
};

Record start_record(std::uint32_t controller, const Entry& entry) {
  return {Record::Kind::start, controller, {.epoch = entry.on_disk.started}};
}

Record whole_record(std::uint32_t controller, const Entry& entry) {
  const ByteView layout(reinterpret_cast<const std::uint8_t*>(entry.layout.data()),
                        entry.layout.size());
  return {Record::Kind::whole, controller,     entry.on_disk.checkpoint,
          entry.serial,        entry.saved_at, layout,
          entry.state};
}

void append(Bytes& batch, const Record& record) {
  constexpr std::size_t kMostOtherBytes = 96;
  const std::size_t start = batch.size();
  batch.resize(start + kMostOtherBytes + record.layout.size() + record.bytes.size());
  wire::Writer writer(ByteSpan(batch).subspan(start));
  writer(record);
  batch.resize(start + writer.written().size());
}

/// Makes `stored` equal to `state`, and adds the patches that do so to `patches`.
void absorb_changes(ByteView state, ByteSpan stored, Bytes& patches) {
  const auto differs = [&](std::size_t at) {
    // The constant size lets the compiler compare in line.
    return at + kPieceBytes <= state.size()
               ? std::memcmp(&state[at], &stored[at], kPieceBytes) != 0
               : std::memcmp(&state[at], &stored[at], state.size() - at) != 0;
  };
  for (std::size_t at = 0; at < state.size(); at += kPieceBytes) {
    // Little changes between two saves, and the library compares long stretches far quicker.
    while (at % kStretchBytes == 0 && at + kStretchBytes <= state.size() &&
           std::memcmp(&state[at], &stored[at], kStretchBytes) == 0) {
      at += kStretchBytes;
    }
    const std::size_t first = at;
    while (at < state.size() && differs(at)) at += kPieceBytes;
    if (at == first) continue;
    const ByteView run = state.subspan(first, std::min(at, state.size()) - first);
    wire::append_patch(patches, {.offset = static_cast<std::uint32_t>(first), .bytes = run});
    copy_bytes(run, &stored[first]);
  }
}

}  // namespace

Log::Log(Disk& disk, std::size_t slack_bytes)
    : disk_(disk), slack_bytes_(slack_bytes), batch_(kFrameHeaderBytes) {
  const std::optional<Bytes> file = disk_.read();
  is_new_ = !file || file->empty();
  if (!file) return;
  bool sensible = true;
  const FramesRead found = read_frames(
      *file, disk_.name(), [&](ByteView records) { sensible = replay(records) && sensible; });
  generation_ = found.generation;
  condition_ = sensible ? found.condition : Condition::damaged;
  if (condition_ == Condition::intact) {
    file_bytes_ = file->size();
  } else {
    for (auto& [controller, entry] : entries_) entry.on_disk.checkpoint.final = false;
  }
}

bool Log::replay(ByteView records) {
  bool followed = true;
  wire::Reader reader(records);
  while (reader.more()) {
    Record record;
    reader(record);
    if (!reader.ok()) return false;
    Entry& entry = entries_[record.controller];
    if (record.kind == Record::Kind::start) {
      entry.on_disk.started = std::max(entry.on_disk.started, record.checkpoint.epoch);
      continue;
    }
    if (record.kind == Record::Kind::whole) {
      entry.layout.assign(record.layout.begin(), record.layout.end());
      entry.state.assign(record.bytes.begin(), record.bytes.end());
    } else if (!entry.state.empty() && record.serial == entry.serial + 1) {
      wire::apply_patches(record.bytes, entry.state, [](Region) {});
    } else {
      // The state is beyond reach, but it is still known that a run got as far as this epoch.
      entry.on_disk.started = std::max(entry.on_disk.started, record.checkpoint.epoch);
      followed = false;
      continue;
    }
    entry.on_disk.checkpoint = record.checkpoint;
    entry.saved_at = record.saved_at;
    entry.serial = record.serial;
  }
  return followed;
}

const Entry* Log::find(std::uint32_t controller) const {
  const auto found = entries_.find(controller);
  return found == entries_.end() ? nullptr : &found->second;
}

void Log::put_state(std::uint32_t controller, const replica::Checkpoint& checkpoint,
                    Duration saved_at, std::string_view layout, ByteView state) {
  Entry& entry = entries_[controller];
  entry.on_disk.checkpoint = {checkpoint.scan, checkpoint.epoch, checkpoint.final};
  entry.saved_at = saved_at;
  ++entry.serial;
  if (entry.layout != layout || entry.state.size() != state.size()) {
    entry.layout = layout;
    entry.state.assign(state.begin(), state.end());
    append(batch_, whole_record(controller, entry));
    return;
  }
  patches_.clear();
  absorb_changes(state, entry.state, patches_);
  append(batch_, {Record::Kind::changes, controller, checkpoint, entry.serial, saved_at, ByteView{},
                  patches_});
}

void Log::put_start(std::uint32_t controller, wire::Epoch epoch) {
  Entry& entry = entries_[controller];
  entry.on_disk.started = std::max(entry.on_disk.started, epoch);
  append(batch_, start_record(controller, entry));
}

std::error_code Log::flush() {
  std::size_t limit = slack_bytes_;
  for (const auto& [controller, entry] : entries_) {
    limit += kGrowthBeforeRewrite * (entry.state.size() + entry.layout.size());
  }
  std::error_code error;
  if (!file_bytes_ || *file_bytes_ > limit) {
    error = rewrite();
  } else if (batch_.size() > kFrameHeaderBytes) {
    seal_frame(batch_, *file_bytes_, generation_);
    error = disk_.append(batch_);
    *file_bytes_ += batch_.size();
  }
  // After a failed sync the kernel may have dropped the pages, and will not say so again.
  if (error) file_bytes_.reset();
  batch_.resize(kFrameHeaderBytes);
  return error;
}

std::error_code Log::rewrite() {
  ++generation_;
  std::uint64_t offset = 0;
  auto next = entries_.begin();
  // The preamble and an empty frame, then a frame for each controller, so that damage to one
  // spares the others.
  const std::error_code error = disk_.replace([&]() -> ByteView {
    if (offset != 0 && next == entries_.end()) return {};
    batch_.clear();
    if (offset == 0) batch_ = preamble();
    const std::size_t start = batch_.size();
    batch_.resize(start + kFrameHeaderBytes);
    if (offset != 0) {
      const auto& [controller, entry] = *next++;
      append(batch_, start_record(controller, entry));
      append(batch_, whole_record(controller, entry));
    }
    seal_frame(ByteSpan(batch_).subspan(start), offset + start, generation_);
    offset += batch_.size();
    return batch_;
  });
  file_bytes_ = offset;
  return error;
}

}  // namespace vplc::store
