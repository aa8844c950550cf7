#include "store/slot.hpp"

#include <algorithm>
#include <cstring>
#include <utility>

#include "replica/calls/anchor.hpp"
#include "replica/calls/pressing.hpp"
#include "replica/state/ledger.hpp"
#include "st/image/stored_layout.hpp"

namespace vplc::store {

using replica::Checkpoint;
using replica::kLedgerBytes;

/// So that a deploy which adds a few variables makes no lane allocate.
constexpr std::size_t kRoomToGrow = 4 << 10;

namespace {

replica::Ledger ledger_in(ByteView state) {
  replica::Ledger ledger;
  std::memcpy(&ledger, state.data(), sizeof ledger);
  return ledger;
}

/// This is too rare to plan ahead.
void carry_kept_stops(ByteSpan state, const std::string& old_layout, std::size_t old_bytes,
                      const replica::Edition& next) {
  replica::Ledger ledger = ledger_in(state);
  if (ledger.edition == next.id || !replica::keeps_a_stop(ledger)) return;
  replica::carry_kept_stops(ledger, next, plan_for_buttons(old_layout, old_bytes, *next.program));
  std::memcpy(state.data(), &ledger, sizeof ledger);
}

/// A later release may give the same sources another id, so the revision counts too.
bool has_run(const replica::Ledger& ledger, const replica::Edition& edition) {
  return ledger.edition == edition.id ||
         (ledger.revision != 0 && ledger.revision == edition.provenance.revision);
}

}  // namespace

Slot::Slot(std::uint32_t controller, std::shared_ptr<const st::Program> program,
           std::shared_ptr<const Bytes> initial_image, const Log& log, CouplerSet rewired,
           std::shared_ptr<const Settings> settings, const Past& past)
    : controller_(controller),
      editions_(replica::make_edition(std::move(program), std::move(initial_image), rewired,
                                      std::move(settings))),
      prepared_(editions_),
      program_(editions_.newest().program.get()) {
  const st::Program& present = *program_;
  st::warm_restart(present, present);
  state_.reserve(state_bytes() + kRoomToGrow);
  changed_.reserve(state_.capacity());
  prepared_bytes_ = state_.capacity();
  room_ = state_.capacity() - kLedgerBytes;
  const Entry* const entry = log.find(controller);
  on_disk_.origin = log.origin();
  on_disk_.level = log.level();
  if (entry == nullptr) return;
  on_disk_.start = entry->on_disk.start;
  birth_ = on_disk_.start.birth;
  if (!entry->has_state()) return;
  on_disk_.checkpoint = entry->on_disk.checkpoint;
  checkpoint_ = on_disk_.checkpoint;
  saved_at_ = entry->saved_at;
  const replica::Ledger ledger = entry->ledger();
  state_.resize(kLedgerBytes + entry->image.size());
  std::memcpy(state_.data(), &ledger, sizeof ledger);
  copy_bytes(entry->image, state_.data() + kLedgerBytes);
  kept_stops_.note(ledger);
  on_disk_.anchor = replica::anchor_of(ledger);
  on_disk_.revision = ledger.revision;
  on_disk_.pedigree = ledger.pedigree;
  on_disk_.move = ledger.move;
  on_disk_.stored_level = ledger.level;
  std::set<std::string> dropped;
  for (const auto& [name, revision] : past.dropped_in) {
    if (revision > ledger.revision) dropped.insert(name);
  }
  if (dropped.empty() && entry->layout == present.layout() && state_.size() == state_bytes())
    return;
  program_ = nullptr;
  logged_layout_ = dropped.empty() ? entry->layout : st::with_dropped_notes(entry->layout, dropped);
  logged_image_bytes_ = state_.size() - kLedgerBytes;
  warm(&losses_);
}

void Slot::prefault() {
  const std::size_t size = state_.size();
  state_.resize(state_.capacity());
  state_.resize(size);
}

void Slot::prepare_offer(const replica::Request& offer) {
  if (const std::size_t bytes = kLedgerBytes + offer.offered.initial_image->size();
      bytes > prepared_bytes_) {
    Bytes larger;
    larger.reserve(bytes + kRoomToGrow);
    prepared_bytes_ = larger.capacity();
    const std::scoped_lock lock(larger_mutex_);
    larger_.swap(larger);
  }
  const st::Program& before = *prepared_.newest().program;
  prepared_.add(offer.offered, offer.as_newest);
  const st::Program& newest = *prepared_.newest().program;
  // The state may be saved again, under either program, before a run starts from it.
  st::warm_restart(before, newest);
  st::warm_restart(*offer.offered.program, newest);
  plan_for(newest);
}

void Slot::take_offer(replica::Request& request) {
  using Kind = replica::Request::Kind;
  if (request.kind == Kind::offer) editions_.add(request.offered, request.as_newest);
  if (request.kind != Kind::forget) return;
  const replica::Edition* const edition = editions_.find(request.edition);
  if (edition != nullptr && edition->program.get() != program_) {
    request.offered = editions_.remove(request.edition);
  }
}

replica::StartLeave Slot::leave_to_start() {
  if (starts_held_) return replica::StartLeave::not_yet;
  const replica::Edition& newest = editions_.newest();
  const st::Program& next = *newest.program;
  const bool is_accepted = loss_accepted_for_ == newest.id;
  const auto loses_values = [&] {
    return !is_accepted && plan_for(next).endangers(ByteView(state_).subspan(kLedgerBytes),
                                                    has_run(ledger_in(state_), newest));
  };
  const auto loses_stops = [&] {
    return !(is_accepted && kept_stops_.is_loss_accepted()) && loss_of_stops(next).has_value();
  };
  awaits_consent_ = has_state() && program_ != &next && (loses_values() || loses_stops());
  return awaits_consent_ ? replica::StartLeave::needs_consent : replica::StartLeave::given;
}

std::uint64_t Slot::stored_revision() const {
  decltype(replica::Ledger::revision) revision = 0;
  if (has_state())
    std::memcpy(&revision, &state_[offsetof(replica::Ledger, revision)], sizeof revision);
  return revision;
}

std::vector<std::string> Slot::unaccepted_losses(const st::Program& next) const {
  return awaits_consent_ ? risks(next) : std::vector<std::string>();
}

std::vector<std::string> Slot::risks(const st::Program& next) const {
  std::vector<std::string> all = plan_for(next).risks();
  // An alarm shows only the first.
  if (std::optional<std::string> loss = loss_of_stops(next))
    all.insert(all.begin(), std::move(*loss));
  return all;
}

std::optional<std::string> Slot::loss_of_stops(const st::Program& next) const {
  const st::Program* const held = program_;
  if (held == &next) return std::nullopt;
  return held != nullptr ? kept_stops_.loss(held->layout(), held->initial_image().size(), next)
                         : kept_stops_.loss(logged_layout_, logged_image_bytes_, next);
}

const st::CarryPlan& Slot::plan_for(const st::Program& next) const {
  const st::Program* const held = program_;
  return held != nullptr ? st::warm_restart(*held, next)
                         : next.warm_restart(logged_layout_, logged_image_bytes_);
}

Bytes Slot::warm(std::vector<std::string>* losses) const {
  const replica::Edition& newest = editions_.newest();
  Bytes result(state_bytes());
  const ByteSpan image = ByteSpan(result).subspan(kLedgerBytes);
  std::copy_n(state_.begin(), kLedgerBytes, result.begin());
  copy_bytes(*newest.initial_image, image.data());
  plan_for(*newest.program).apply(ByteView(state_).subspan(kLedgerBytes), image, losses);
  return result;
}

bool Slot::save(const Checkpoint& checkpoint, ByteView state, Duration time) {
  std::uint64_t id = 0;
  std::memcpy(&id, &state[offsetof(replica::Ledger, edition)], sizeof id);
  const replica::Edition* const named = editions_.find(id);
  const replica::Edition& edition = named != nullptr ? *named : editions_.newest();
  // A damaged ledger must not put a state on disk under the wrong layout.
  if (named == nullptr && editions_.all().size() > 1) return false;
  if (state.size() != kLedgerBytes + edition.initial_image->size()) return false;
  Turn turn = turn_;
  if (turn == Turn::collecting || !turn_.compare_exchange_strong(turn, Turn::filling)) return false;
  if (!copy_state(state)) {
    turn_ = turn;
    return false;
  }
  program_ = edition.program.get();
  kept_stops_.note(ledger_in(state));
  checkpoint_ = checkpoint;
  birth_ = checkpoint.birth;
  saved_at_ = time;
  turn_ = Turn::waiting;
  return true;
}

bool Slot::copy_state(ByteView state) try {
  if (state.size() > state_.capacity()) {
    const std::unique_lock lock(larger_mutex_, std::try_to_lock);
    if (!lock) return false;
    if (larger_.capacity() >= state.size()) {
      changed_.reserve(larger_.capacity());
      state_ = std::exchange(larger_, {});
    }
  }
  changed_.copy(state, state_);
  return true;
} catch (const std::bad_alloc&) {
  return false;
}

std::optional<replica::Restored> Slot::restore(Duration time) const {
  if (!has_state()) return std::nullopt;
  Bytes state = warm(nullptr);
  const st::Program* const held = program_;
  carry_kept_stops(state, held != nullptr ? held->layout() : logged_layout_,
                   state_.size() - kLedgerBytes, editions_.newest());
  return replica::Restored{std::move(state), time - *saved_at_};
}

void Slot::save_start(const replica::StartRecord& record) {
  // In the log, a state that is waiting would follow the record, and bring its own run back.
  Turn waiting = Turn::waiting;
  const bool had_rival = has_state() && ledger_in(state_).pedigree.rivals(record.pedigree);
  if (std::exchange(birth_, record.birth) != record.birth || had_rival) {
    turn_.compare_exchange_strong(waiting, Turn::idle);
  }
  start_waiting_.leave(record);
}

void Slot::collect(Log& log) {
  if (const std::optional<replica::StartRecord> record = start_waiting_.take()) start_due_ = record;
  if (start_due_) {
    log.put_start(controller_, *start_due_);
    start_collected_ = std::exchange(start_due_, std::nullopt);
  }
  Turn expected = Turn::waiting;
  if (!turn_.compare_exchange_strong(expected, Turn::collecting)) return;
  try {
    put_state(log);
  } catch (const std::bad_alloc&) {
    changed_.mark_all();
    retained_.reset();
    turn_ = Turn::waiting;
    throw;
  }
  room_ = state_.capacity() - kLedgerBytes;
  collected_ = checkpoint_;
  turn_ = Turn::idle;
}

void Slot::put_state(Log& log) {
  const Entry* const entry = log.find(controller_);
  const replica::Ledger ledger = ledger_in(state_);
  if (entry != nullptr && ledger.given_up.has(entry->on_disk.checkpoint.scan.cycle))
    log.set_aside(controller_);
  const st::Program& program = *program_;
  const ByteView image = ByteView(state_).subspan(kLedgerBytes);
  const auto put = [&](ByteView stored, const std::vector<Region>* parts) {
    log.put_state(controller_, checkpoint_, *saved_at_, program.layout(), stored, ledger, parts);
  };
  if (checkpoint_.final) {
    // The end of a run is stored whole, since a later release may take more from it.
    retained_.reset();
    return put(image, nullptr);
  }
  if (retained_ && entry != nullptr && entry->layout == program.layout()) {
    // Only this slot gives the log a state of this controller, and the log takes the whole of one
    // if it has none of that layout.
    const std::vector<Region> parts = changed_.take(*retained_, kLedgerBytes);
    return put(image, &parts);
  }
  // The other variables would be out of date at once. Most of their initial values are zero, and
  // those take no room in the log.
  retained_ = st::warm_restart(program, program).sources();
  Bytes stored(program.initial_image().begin(), program.initial_image().end());
  stored.resize(image.size());
  for (const auto [offset, size] : *retained_)
    copy_bytes(image.subspan(offset, size), &stored[offset]);
  changed_.take({}, kLedgerBytes);
  put(stored, nullptr);
}

bool Slot::confirm() {
  const bool news = collected_ || start_collected_;
  if (collected_) saved_.leave(*collected_);
  if (start_collected_) start_saved_.leave(*start_collected_);
  collected_.reset();
  start_collected_.reset();
  return news;
}

}  // namespace vplc::store
