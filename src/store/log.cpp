#include "store/log.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <random>
#include <sstream>
#include <utility>

#include "base/digest.hpp"
#include "base/make_room.hpp"
#include "store/ledger_record.hpp"
#include "store/log_record.hpp"
#include "wire/patch.hpp"

namespace vplc::store {
namespace {

/// States are compared in pieces of this size.
constexpr std::size_t kPieceBytes = 16;
constexpr std::size_t kStretchBytes = 1024;
/// In the year 2116. A wire::Reader refuses any later one, and a wrong clock can give that.
constexpr Duration kLatestTime = Duration::max() / 2;
constexpr std::uint32_t kFirstLabelledVersion = 3;

bool has_run(const Entry& entry) {
  return entry.has_state() || entry.on_disk.start.started != wire::Epoch::none;
}

bool has_rival_start(const Entry& entry, const wire::Pedigree& pedigree) {
  return entry.on_disk.start.pedigree.rivals(pedigree);
}

/// Whether its state is of another birth or a rival run.
bool is_displaced(const Entry& entry, wire::Birth birth, const wire::Pedigree& pedigree) {
  return entry.on_disk.start.birth != birth ||
         (has_rival_start(entry, pedigree) && !pedigree.covers(entry.ledger().pedigree));
}

/// Takes from the entry what is of another birth or a rival run. Serial numbers go on, so that none
/// is used twice.
void give_birth(Entry& entry, wire::Birth birth, const wire::Pedigree& pedigree = {}) {
  if (is_displaced(entry, birth, pedigree)) {
    entry = {.on_disk = {.checkpoint = {.birth = birth},
                         .start = {.birth = birth, .holds = entry.on_disk.start.holds}},
             .serial = entry.serial,
             .move = entry.move};
  } else if (!has_rival_start(entry, pedigree)) {
    return;
  }
  entry.on_disk.start.started = wire::Epoch::none;
  entry.on_disk.start.pedigree = pedigree;
}

void raise_start(Entry& entry, wire::Epoch epoch) {
  entry.on_disk.start.started = std::max(entry.on_disk.start.started, epoch);
}

void take_start(Entry& entry, const replica::StartRecord& record) {
  const wire::Epoch before = std::exchange(entry.on_disk.start, record).started;
  raise_start(entry, before);
}

wire::Memory memory_in(const Record& record) {
  const auto memory = static_cast<wire::Memory>(record.memory);
  return memory <= wire::Memory::last ? memory : wire::Memory::whole;
}

/// Adds the patches that make `stored` equal to `state`. Both begin at `offset`.
void find_changes(ByteView state, ByteView stored, Bytes& patches, std::size_t offset = 0) {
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
    std::size_t first = at;
    while (at < state.size() && differs(at)) at += kPieceBytes;
    if (at == first) continue;
    std::size_t end = std::min(at, state.size());
    while (state[first] == stored[first]) ++first;
    while (state[end - 1] == stored[end - 1]) --end;
    const ByteView run = state.subspan(first, end - first);
    wire::append_patch(patches,
                       {.offset = static_cast<std::uint32_t>(offset + first), .bytes = run});
  }
}

/// Quicker than wire::apply_patches, for those that `find_changes` has made.
void take_changes(ByteView patches, ByteSpan stored) {
  for (wire::Reader reader(patches); reader.more();) {
    wire::Patch patch;
    reader(patch);
    copy_bytes(patch.bytes, &stored[patch.offset]);
  }
}

/// How large a file may grow. A rewrite wears the disk, and a long file slows a host's start.
std::size_t room_for(std::size_t state_bytes) {
  return std::min(8 * state_bytes, 3 * state_bytes + (32U << 20));
}

/// Converts a state of format 1 or 2, once all its changes have been applied. Drops a state whose
/// ledger cannot be read, and then returns false.
bool finish_reading(Entry& entry) {
  if (!entry.has_state() && entry.image.size() >= kOldLedgerBytes) {
    encode_ledger(decode_old_ledger(ByteView(entry.image).first<kOldLedgerBytes>()),
                  entry.ledger_record);
    entry.image.erase(entry.image.begin(), entry.image.begin() + kOldLedgerBytes);
  }
  if (entry.has_state() ? decode_ledger(entry.ledger_record).has_value() : entry.image.empty()) {
    return true;
  }
  entry.image.clear();
  entry.ledger_record.clear();
  return false;
}

std::string id_in(const Record& label) {
  std::string id(label.bytes.begin(), label.bytes.end());
  // It may become part of a file's name.
  std::erase_if(id, [](unsigned char letter) { return std::isxdigit(letter) == 0; });
  return id;
}

}  // namespace

std::string plant_id_in(ByteView head, const std::string& name) {
  std::string id;
  read_frames(head, name, [&](ByteView records) {
    Record record;
    wire::Reader reader(records);
    reader(record);
    if (reader.ok() && record.kind == Record::Kind::label) id = id_in(record);
  });
  return id;
}

replica::Ledger Entry::ledger() const {
  return decode_ledger(ledger_record).value_or(replica::Ledger());
}

Log::Log(Disk& disk, std::size_t slack_bytes, std::string plant_id, std::string host_name,
         Position reached)
    : disk_(disk),
      slack_bytes_(slack_bytes),
      plant_id_(std::move(plant_id)),
      host_name_(std::move(host_name)),
      batch_(kFrameHeaderBytes) {
  const std::optional<Bytes> file = disk_.read();
  is_new_ = !file || file->empty();
  if (!file) return;
  bool sensible = true;
  ByteView last_records;
  const FramesRead found = read_frames(*file, disk_.name(), [&](ByteView records) {
    sensible = replay(last_records = records) && sensible;
  });
  for (auto& [controller, entry] : entries_) sensible = finish_reading(entry) && sensible;
  generation_ = found.generation;
  if (!found_id_.empty() && found_id_ != plant_id_) {
    const std::string text(file->begin(), file->end());
    aside_[fmt::format("retained.foreign-{}-{:.8}", found_id_, hex_digest(text))] = *file;
    entries_.clear();
    origin_ = wire::LogOrigin::unknown;
    is_new_ = was_foreign_ = true;
    found_host_.clear();
    log_id_ = 0;
    return;
  }
  version_ = found.version;
  found_level_ = level_of_format(version_);
  // A host that had nothing to go by may have guessed it.
  if (!moves().empty()) level_ = found_level_;
  condition_ = sensible ? found.condition : Condition::damaged;
  // Hosts made the logs of earlier formats when no folder needed formatting.
  if (found.version < kFirstLabelledVersion) origin_ = wire::LogOrigin::formatted;
  if (host_name_.empty()) host_name_ = found_host_;
  // Its states are real ones, but it lacks whatever only this host's own disk had.
  was_put_back_ = Position{log_id_, generation_, file->size()}.is_behind(reached);
  const bool is_lost = condition_ == Condition::damaged || was_of_another_host() || was_put_back_;
  // An older copy keeps its id and goes on from the note, or the same copy would pass next time.
  if (was_put_back_) generation_ = reached.generation;
  if (is_lost && !was_put_back_) log_id_ = 0;
  if (is_lost) origin_ = wire::LogOrigin::unknown;
  if (condition_ == Condition::intact && !is_lost) {
    if (found_id_ == plant_id_ && found_host_ == host_name_) file_bytes_ = file->size();
    const ByteView frame = ByteView(*file).last(kFrameHeaderBytes + last_records.size());
    inherited_frame_.assign(frame.begin(), frame.end());
    return;
  }
  for (auto& [controller, entry] : entries_) {
    replica::StartRecord& start = entry.on_disk.start;
    entry.on_disk.checkpoint.final = false;
    if (start.memory == wire::Memory::whole) start.memory = wire::Memory::partial;
    if (!is_lost) continue;
    start.memory = wire::Memory::lost;
    start.abandoned = wire::Epoch::none;
  }
}

void Log::raise_level(Level level) {
  for (Level seen = level_; seen < level && !level_.compare_exchange_weak(seen, level);) {
  }
}

void Log::format() {
  const auto refuse_if = [&](bool condition, std::string_view reason) {
    if (!condition) return;
    throw std::runtime_error(fmt::format(
        "{} {}, so nothing was changed. To give it up, move it away first", disk_.name(), reason));
  };
  refuse_if(!aside_.empty(), "belongs to another plant");
  refuse_if(std::ranges::any_of(entries_, [](const auto& each) { return each.second.has_state(); }),
            "has retained state");
  refuse_if(condition_ != Condition::intact, "is damaged, and may have retained state");
  origin_ = wire::LogOrigin::formatted;
  file_bytes_.reset();
  if (const std::error_code error = flush()) throw std::system_error(error, disk_.name());
}

bool Log::replay(ByteView records) {
  bool has_label = false;
  using Kind = Record::Kind;
  bool followed = true;
  wire::Reader reader(records);
  while (reader.more()) {
    Record record;
    reader(record);
    if (!reader.ok()) return false;
    if (record.kind == Kind::label) {
      found_id_ = id_in(record);
      origin_ = record.origin;
      has_label = true;
      continue;
    }
    // Release 0.5.0 kept other ids under this kind, and wrote no label.
    if (record.kind == Kind::ids && has_label) {
      std::istringstream words(std::string(record.bytes.begin(), record.bytes.end()));
      std::getline(words >> log_id_ >> std::ws, found_host_);
    }
    if (record.kind == Kind::stamp || record.kind == Kind::ids) continue;
    Entry& entry = entries_[record.controller];
    record.start.memory = memory_in(record);
    if (record.kind <= Kind::old_whole) entry.on_disk.start.memory = wire::Memory::whole;
    if (record.is_start()) {
      give_birth(entry, record.start.birth, record.start.pedigree);
      take_start(entry, record.start);
      entry.move = record.move;
      continue;
    }
    if (!record.is_patch()) {
      give_birth(entry, record.checkpoint.birth);
      if (!take_whole(record, entry)) return false;
    } else if ((entry.has_state() || !entry.image.empty()) && record.serial == entry.serial + 1) {
      wire::apply_patches(record.bytes, entry.image, [](Region) {});
      wire::apply_patches(record.ledger, entry.ledger_record, [](Region) {});
    } else {
      // The state is beyond reach, but it is still known that a run got as far as this epoch.
      raise_start(entry, record.checkpoint.epoch);
      followed = false;
      continue;
    }
    entry.on_disk.checkpoint = record.checkpoint;
    entry.on_disk.checkpoint.birth = entry.on_disk.start.birth;
    entry.saved_at = record.saved_at;
    entry.serial = record.serial;
  }
  return followed;
}

const Entry* Log::find(std::uint32_t controller) const {
  const auto found = entries_.find(controller);
  return found == entries_.end() ? nullptr : &found->second;
}

void Log::set_aside(std::uint32_t controller) {
  const Entry* const entry = find(controller);
  if (entry == nullptr || !entry->has_state()) return;
  Bytes file = log_of(controller, *entry);
  aside_[fmt::format("retained.aside-{}-{}", controller, entry->saved_at.count())] =
      std::move(file);
}

Bytes Log::log_of(std::uint32_t controller, const Entry& entry) {
  const Level level = level_;
  Bytes file = preamble(format_at(level));
  append_frame(file, 0, 1,
               {start_record(controller, entry), whole_record(controller, entry, level, patches_)});
  return file;
}

void Log::append_start(std::uint32_t controller, const Entry& entry) try {
  append(batch_, start_record(controller, entry));
} catch (const std::bad_alloc&) {
  file_bytes_.reset();  // The entry has changed already, and a rewrite has all of it.
}

Entry& Log::entry_of(std::uint32_t controller, wire::Birth birth, const wire::Pedigree& pedigree) {
  Entry& entry = entries_[controller];
  const bool had_rival = has_rival_start(entry, pedigree);
  if (is_displaced(entry, birth, pedigree)) set_aside(controller);
  give_birth(entry, birth, pedigree);
  // A state's record would not do that when it is read back.
  if (had_rival) append_start(controller, entry);
  return entry;
}

void Log::put_state(std::uint32_t controller, const replica::Checkpoint& checkpoint,
                    Duration saved_at, std::string_view layout, ByteView image,
                    const replica::Ledger& ledger, const std::vector<Region>* parts) {
  // The host may have missed the revision of the commit.
  raise_level(std::min(ledger.level, kNewestLevel));
  saved_at = std::clamp(saved_at, -kLatestTime, kLatestTime);
  Entry& entry = entry_of(controller, checkpoint.birth, ledger.pedigree);
  encode_ledger(ledger, ledger_record_);
  // Each branch takes all its memory before it changes the entry.
  if (entry.layout != layout || entry.image.size() != image.size() ||
      entry.ledger_record.size() != ledger_record_.size()) {
    make_room(entry.layout, layout.size());
    make_room(entry.image, image.size());
    make_room(entry.ledger_record, ledger_record_.size());
    const Record record =
        without_zeros({Record::Kind::whole, controller, checkpoint, entry.serial + 1, saved_at,
                       bytes_of(layout), image, ledger_record_},
                      level_, patches_);
    append(batch_, record);
    entry.layout = layout;
    entry.image.assign(image.begin(), image.end());
    entry.stored_bytes = record.size();
    entry.file_digest.clear();
  } else {
    patches_.clear();
    const Region all{0, static_cast<std::uint32_t>(image.size())};
    for (const auto [offset, size] : parts != nullptr ? std::span(*parts) : std::span(&all, 1)) {
      find_changes(image.subspan(offset, size), ByteView(entry.image).subspan(offset, size),
                   patches_, offset);
    }
    ledger_patches_.clear();
    find_changes(ledger_record_, entry.ledger_record, ledger_patches_);
    append(batch_, {Record::Kind::changes, controller, checkpoint, entry.serial + 1, saved_at,
                    ByteView{}, patches_, ledger_patches_});
    take_changes(patches_, entry.image);
  }
  entry.ledger_record = ledger_record_;
  entry.on_disk.checkpoint = checkpoint;
  entry.on_disk.checkpoint.urgent = false;
  entry.saved_at = saved_at;
  ++entry.serial;
}

void Log::put_start(std::uint32_t controller, const replica::StartRecord& record) {
  if (record.membership) raise_level(Level::k0_8);
  if (record.speedup.cycle != 0) raise_level(Level::k0_9);
  Entry& entry = entry_of(controller, record.birth, record.pedigree);
  take_start(entry, record);
  append_start(controller, entry);
}

void Log::take_seat(std::uint32_t controller, const Past& past, std::size_t seat) {
  recall(controller);
  if (past.move == 0) return;
  Entry& entry = entries_[controller];
  if (entry.move >= past.move) return;
  if (entry.move < past.since(seat)) {
    set_aside(controller);
    // No record takes a state or a start away.
    if (has_run(entry)) file_bytes_.reset();
    entry = {.serial = entry.serial};
  }
  entry.move = past.move;
  entry.on_disk.start.receipt = {};  // Seats may have other numbers now.
  append_start(controller, entry);
}

std::map<std::uint32_t, std::uint64_t> Log::moves() const {
  std::map<std::uint32_t, std::uint64_t> found;
  for (const auto& [controller, entry] : entries_) {
    if (has_run(entry)) found[controller] = entry.move;
  }
  return found;
}

void Log::doubt_all_but(const std::function<bool(std::uint32_t)>& is_seated) {
  for (auto& [controller, entry] : entries_) {
    wire::Memory& memory = entry.on_disk.start.memory;
    if (memory != wire::Memory::whole || is_seated(controller)) continue;
    memory = wire::Memory::partial;
    append_start(controller, entry);
  }
}

void Log::note_recovery(std::span<const std::uint32_t> seated) {
  const auto has_caught_up = [&](std::uint32_t controller) {
    const Entry* const entry = find(controller);
    return entry != nullptr && entry->on_disk.start.memory == wire::Memory::whole;
  };
  if (origin_ != wire::LogOrigin::unknown || !std::ranges::all_of(seated, has_caught_up)) return;
  origin_ = wire::LogOrigin::recovered;
  const Bytes id(plant_id_.begin(), plant_id_.end());
  append(batch_, {.kind = Record::Kind::label, .bytes = id, .origin = origin_});
}

std::error_code Log::write_aside() {
  for (; !aside_.empty(); aside_.erase(aside_.begin())) {
    const auto& [name, bytes] = *aside_.begin();
    if (const std::error_code error = disk_.set_aside(name, bytes)) return error;
    has_set_aside_ = true;
  }
  return {};
}

std::error_code Log::write_batch() {
  if (batch_.size() == kFrameHeaderBytes) return disk_.check();
  seal_frame(batch_, *file_bytes_, generation_);
  *file_bytes_ += batch_.size();
  return disk_.append(batch_);
}

std::error_code Log::flush() {
  std::size_t state_bytes = 0;
  for (const auto& [controller, entry] : entries_) state_bytes += entry.stored_bytes;
  const std::size_t limit = slack_bytes_ + room_for(state_bytes);
  if (version_ != format_at(level_)) file_bytes_.reset();
  const Bytes inherited = std::exchange(inherited_frame_, {});
  if (file_bytes_ && !inherited.empty() && disk_.write_again(inherited)) file_bytes_.reset();
  std::error_code error = write_aside();
  if (!error && file_bytes_) file_removed();
  if (!error) error = !file_bytes_ || *file_bytes_ > limit ? rewrite() : write_batch();
  if (!error) remove_recalled();
  // After a failed sync the kernel may have dropped the pages, and will not say so again.
  if (error) file_bytes_.reset();
  batch_.resize(kFrameHeaderBytes);
  const std::scoped_lock lock(position_mutex_);
  if (!error) position_ = {log_id_, generation_, file_bytes_.value_or(0)};
  return error;
}

Position Log::position() const {
  const std::scoped_lock lock(position_mutex_);
  return position_;
}

std::error_code Log::rewrite() try {
  ++generation_;
  const Level level = level_;
  version_ = format_at(level);
  const Bytes id(plant_id_.begin(), plant_id_.end());
  if (log_id_ == 0 && !host_name_.empty()) {
    std::random_device entropy;
    log_id_ = std::uniform_int_distribution<std::uint64_t>(1)(entropy);
  }
  const std::string words = fmt::format("{} {}", log_id_, host_name_);
  const Bytes host(words.begin(), words.end());
  std::uint64_t offset = 0;
  auto next = entries_.begin();
  // The preamble and a frame with the label, then a frame for each controller, so that
  // damage to one spares the others.
  const std::error_code error = disk_.replace([&]() -> ByteView {
    if (offset != 0 && next == entries_.end()) return {};
    if (offset == 0) {
      batch_ = preamble(version_);
      append_frame(batch_, offset, generation_,
                   {{.kind = Record::Kind::label, .bytes = id, .origin = origin_},
                    {.kind = Record::Kind::ids, .bytes = host}});
    } else {
      auto& [controller, entry] = *next++;
      const Record whole = whole_record(controller, entry, level, patches_);
      entry.stored_bytes = whole.size();
      batch_.clear();
      append_frame(batch_, offset, generation_, {start_record(controller, entry), whole});
    }
    offset += batch_.size();
    return batch_;
  });
  file_bytes_ = offset;
  return error;
} catch (const std::bad_alloc&) {
  return std::make_error_code(std::errc::not_enough_memory);
}

}  // namespace vplc::store
