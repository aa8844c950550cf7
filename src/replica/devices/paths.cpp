#include "replica/devices/paths.hpp"

namespace vplc::replica {
namespace {

using Step = wire::Paths::Step;

constexpr Duration kRoutine = 2s;
/// A device that has taken no connection by then is out of reach.
constexpr Duration kLongestTest = 300ms;
/// By the number of urgent rounds, the silence that begins another, in fifths of a period. All but
/// the last are in time for a pause of three periods. That one spares a device which is just slow.
constexpr std::array kSilences{1, 2, 4, 4, 4, 4, 4, 4, 12};
/// A controller's adapters count their rounds together, since a stall silences them all.
constexpr std::array kSilencesOfAdapters{1, 2, 4, 8, 12};
/// A swap that began later would not save a device with the default `watchdog`.
constexpr int kUrgentPeriods = 3;
constexpr int kQuestionsPerPeriod = 16;
/// More find a lossy link sooner, but take more stalls for one. See journal/lossy-host.md.
constexpr int kRetests = 4;
/// Connections in a row. A link that loses one packet in 20 makes so many in one try of 170.
constexpr std::size_t kProofs = 100;
/// The units of a gateway share theirs.
constexpr std::size_t kMostProofsOfATest = 8;
constexpr Duration kBetweenTestsOfProof = 15ms;
/// An urgent round tests so many silent adapters, and as many others. If it tested all, every stall
/// would bring a storm of connections, and that the next stall. See journal/stock-plant.md.
constexpr std::size_t kSample = 2;
/// Once every seat has tried all adapters, so many routine rounds share them.
constexpr std::size_t kRoutinesForAll = 4;
/// For a seat that has handed over since it heard no inputs. See journal/deaf-primary.md.
constexpr Duration kFirstAbsence = 8s;
constexpr Duration kLongestAbsence = 512s;
constexpr int kGrowthOfAbsence = 4;
/// A term whose adapter fell silent later than this had heard it.
constexpr Duration kHeardAfter = 3s;
/// Two scans' outputs have not left by then.
constexpr int kUntakenOrders = 3;

/// At most so many of them, from the number `first` on and round.
CouplerSet some_of(const CouplerSet& devices, std::size_t count, std::size_t first) {
  CouplerSet some = 0;
  for (const CouplerSet& part : {devices & ~all_below(first), devices & all_below(first)}) {
    for (const std::size_t device : Bits(part)) {
      if (count_bits(some) < count) some |= only(device);
    }
  }
  return some;
}

}  // namespace

void DevicePaths::test(const CouplerSet& devices) {
  ++orders_.test;
  orders_.tested = devices;
  port_.order(orders_);
  tested_for_ = std::min(context_.timing.period / 16, kBetweenTestsOfProof);
  tested_at_ = context_.now();
  look_at_ = tested_at_ + tested_for_;
}

CouplerSet DevicePaths::reached() {
  const PathReport& report = port_.paths();
  return report.test == orders_.test ? report.reached : 0;
}

CouplerSet DevicePaths::silent_for(Duration time, Instant now) {
  const PathReport& report = port_.paths();
  CouplerSet silent = 0;
  for (const std::size_t device : Bits(orders_.served)) {
    if (report.silent_since[device] <= now - time) silent |= only(device);
  }
  return silent;
}

CouplerSet DevicePaths::dark(Instant now) {
  if (doubted_ == 0) return 0;
  CouplerSet devices = 0;
  for (const std::size_t device :
       Bits(doubted_ & asked_ & silent_for(kLongestTest, now) & ~reached())) {
    if (reached_at_[device] < port_.paths().silent_since[device]) devices |= only(device);
  }
  return devices;
}

bool DevicePaths::has_news(const CouplerSet& silent, Instant now) {
  const bool are_one = orders_.has_only_adapters;
  const auto silences = are_one ? std::span<const int>(kSilencesOfAdapters) : kSilences;
  bool is_urgent = false;
  for (const std::size_t device : Bits(silent)) {
    std::uint8_t& rounds = urgent_rounds_[are_one ? 0 : device];
    if (port_.paths().silent_since[device] > now - orders_.least_silence() * silences[rounds])
      continue;
    is_urgent = true;
    rounds = std::min<std::size_t>(rounds + 1, silences.size() - 1);
    if (are_one) break;
  }
  return is_urgent;
}

void DevicePaths::note_stall() {
  const std::uint64_t taken = port_.paths().cycle;
  // A thread that is always a little late still sends each scan's outputs.
  if (std::exchange(taken_, taken) != taken || taken >= ordered_) untaken_ = 0;
  if (std::exchange(ordered_, orders_.cycle) != orders_.cycle && taken < orders_.cycle) ++untaken_;
  neglected_ = 0;
  for (const std::size_t device : Bits(untaken_ >= kUntakenOrders ? valid_ : 0)) {
    // The newest has had no time yet, and the oldest may have been due late in its period.
    if ((untaken_ + 1) * orders_.period >= orders_.devices[device].orders.watchdog / 2)
      neglected_ |= only(device);
  }
}

void DevicePaths::look(const CouplerSet& devices, const CouplerSet& valid, Instant now) {
  valid_ = valid;
  term_began_ = std::min(term_began_, now);
  leaves_deaf_ = false;
  if (std::exchange(devices_, devices) != devices) tried_ = 0;
  is_lame_ = false;
  const bool had_stalled = neglected_ != 0;
  note_stall();
  const CouplerSet silent = silent_for(orders_.least_silence(), now) | neglected_;
  doubted_ &= silent;
  if (doubted_ != 0 || better_ != 0) judge();
  const bool is_urgent = (neglected_ != 0 && !had_stalled) || has_news(silent & ~doubted_, now);
  const bool is_routine = now >= routine_at_;
  if (is_routine) {
    routine_at_ = now + kRoutine;
    // Adapters that are often a little late would otherwise begin all their rounds anew each time.
    for (std::uint8_t& rounds : urgent_rounds_)
      rounds = orders_.has_only_adapters && rounds > 0 ? rounds - 1 : 0;
  } else if (!is_urgent) {
    return;
  }
  if (is_urgent) {
    retests_left_ = kRetests;
    urgent_until_ = now + context_.timing.period * kUrgentPeriods;
    ask_at_ = now + context_.timing.period * 2 / kQuestionsPerPeriod;
  }
  doubted_ = silent;
  ticket_ = context_.services.draw();
  choose_devices(is_routine);
  orders_.vouched = 0;
  orders_.vouched_from = asked_at_ = now;
  counts_ = {};
  concluded_ = better_ = 0;
  question_.reset();
  orders_.knocks = false;
  proofs_ = 0;
  prove_at_ = kNever;
  // The first shows the port how long a connection usually takes.
  test(orders_.test == 0 ? devices_ : doubted_ & asked_);
  ask();
}

CouplerSet DevicePaths::choose_for_routine() {
  // A seat that is back after a silence may have lost all that it knew.
  tried_ &= answered_;
  if (std::exchange(answered_, 0) != tried_ || tried_ == 0) return devices_;
  const std::size_t count = std::max(2 * kSample, (count_bits(devices_) - 1) / kRoutinesForAll + 1);
  if ((devices_ & due_) == 0) due_ = devices_;
  CouplerSet some = some_of(devices_ & due_, count, 0);
  due_ &= ~some;
  // Those that were last tested longest ago.
  some |= some_of(devices_ & ~some, count - count_bits(some), 0);
  for (const std::size_t device : Bits(devices_)) {
    if (orders_.devices[device].group != 0) some |= only(device);
  }
  return some;
}

void DevicePaths::choose_devices(bool is_routine) {
  const std::size_t first = ticket_ % std::max<std::size_t>(width_of(devices_), 1);
  // Each Modbus device may have a second address to change to, or a reboot to rule out.
  if (!orders_.has_only_adapters) {
    asked_ = devices_ | doubted_;
  } else {
    asked_ = is_routine ? choose_for_routine() : some_of(devices_ & ~doubted_, kSample, first);
    // Those that are switched off must not crowd out one that a swap could still save.
    const CouplerSet at_stake = some_of(doubted_ & valid_, kSample, first);
    asked_ |= at_stake | some_of(doubted_ & ~valid_, kSample, first) | (missed_ & devices_);
  }
  const CouplerSet sound = asked_ & devices_ & ~doubted_;
  to_prove_ = some_of(sound, kMostProofsOfATest, first) | (missed_ & sound);
  if (is_routine) missed_ = 0;
}

void DevicePaths::ask() {
  std::array<std::uint8_t, kMaxDirectDevices*(1 + sizeof(std::uint32_t))> room;  // NOLINT(*-init)
  wire::Writer groups(room);
  for (const std::uint8_t device : Bits(devices_)) {
    if (const std::uint32_t group = orders_.devices[device].group) groups(device, group);
  }
  const std::uint64_t named =
      suspects_ | ((doubted_ & devices_) != 0 ? bit(context_.spec.seat) : 0);
  for (const SeatIndex seat : Bits(context_.other_seats() & ~concluded_)) {
    context_.to_seat(seat,
                     wire::Paths{context_.spec.seat, ticket_, Step::question, asked_ & devices_,
                                 named | (suspects() & bit(seat)), to_prove_, true,
                                 port_.paths().answers_knocks, groups.written()});
  }
}

void DevicePaths::take_groups(ByteView groups) {
  for (DeviceOrder& order : orders_.devices) order.group = 0;
  for (wire::Reader reader(groups); reader.more();) {
    std::uint8_t device = 0;
    std::uint32_t group = 0;
    reader(device, group);
    if (!reader.ok()) return;
    if (device < orders_.devices.size()) orders_.devices[device].group = group;
  }
}

void DevicePaths::forget() {
  term_began_ = kNever;
  ordered_ = 0;
  neglected_ = 0;
  if (std::exchange(leaves_deaf_, false)) {
    absence_ = std::clamp(absence_ * kGrowthOfAbsence, kFirstAbsence, kLongestAbsence);
    absent_until_ = context_.now() + absence_;
  }
  ticket_ = 0;
  doubted_ = 0;
  better_ = cut_off_ = ousted_ = tried_ = 0;
  hasten();
}

void DevicePaths::on(const wire::Paths& message) {
  if (message.step != Step::question) return take(message);
  if (question_ && question_->ticket == message.ticket) return answer();
  question_ = message;
  take_groups(std::exchange(question_->groups, {}));
  answer_ = {context_.spec.seat, message.ticket, Step::so_far};
  prove_at_ = kNever;
  // If that leads to a swap, the controller must not move straight back.
  suspects_ = message.suspects & context_.other_seats();
  cut_off_ = suspects_ & bit(message.seat);
  orders_.knocks = message.knocks;
  orders_.knocks_answered = message.knocks_answered;
  test(message.devices & context_.spec.io.all());
}

void DevicePaths::answer() {
  context_.to_seat(question_.value().seat, answer_);
}

void DevicePaths::insist(Instant now) {
  const Duration period = context_.timing.period;
  ask_at_ = doubted_ != 0 && now < urgent_until_ ? now + period / kQuestionsPerPeriod : kNever;
  if (ask_at_ == kNever) return;
  ask();
  // A device that suits the period has answered by then.
  const CouplerSet tested = doubted_ & asked_;
  const CouplerSet overdue = tested & silent_for(period * 2 / 3, now);
  if (overdue != 0 && (tested & ~reached()) == 0 && retests_left_-- > 0) test(tested);
}

void DevicePaths::poll(Instant now) {
  if (now >= prove_at_) {
    prove_at_ = kNever;
    test(question_.value().to_prove);
  }
  if (now >= look_at_) follow_test(now);
  if (now >= ask_at_) insist(now);
}

void DevicePaths::follow_test(Instant now) {
  const CouplerSet devices = reached();
  // Its connections may wait for their turns.
  if (const PathReport& report = port_.paths(); report.test == orders_.test && !report.has_waited)
    tested_for_ = std::min(tested_for_, kLongestTest / 4);
  const bool is_last = devices == orders_.tested || tested_for_ >= kLongestTest;
  // A stall of this host is no time that the test has had.
  look_at_ = is_last ? kNever : now + tested_for_;
  tested_for_ *= 2;
  if (!question_) return judge();
  answer_.devices |= devices;
  if (is_last) prove(devices, now);
  answer();
}

void DevicePaths::prove(const CouplerSet& devices, Instant now) {
  const wire::Paths& question = question_.value();
  const bool has_passed = (question.to_prove & ~devices) == 0;
  proofs_ += std::clamp<std::size_t>(count_bits(question.to_prove), 1, kMostProofsOfATest);
  if (!has_passed || !has_bit(question.suspects, context_.spec.seat) || now < absent_until_)
    proofs_ = 0;
  const bool is_proven = proofs_ >= kProofs;
  is_lame_ = !has_passed || (is_lame_ && proofs_ > 0 && !is_proven);
  answer_.step = is_proven ? Step::proven : Step::result;
  if (proofs_ > 0 && !is_proven) prove_at_ = std::max(now, tested_at_ + kBetweenTestsOfProof);
}

void DevicePaths::take(const wire::Paths& answer) {
  if (answer.ticket != ticket_ || answer.seat == context_.spec.seat) return;
  counts_[answer.seat] =
      std::max(counts_[answer.seat], count_bits(answer.devices & devices_ & asked_));
  for (const std::size_t device : Bits(answer.devices & doubted_)) reached_at_[device] = asked_at_;
  if (const CouplerSet news = answer.devices & doubted_ & ~orders_.vouched; news != 0) {
    orders_.vouched |= news;
    port_.order(orders_);
  }
  answered_ |= bit(answer.seat);
  if (answer.step != Step::so_far) {
    if ((devices_ & ~asked_) == 0) tried_ |= bit(answer.seat);
    concluded_ |= bit(answer.seat);
    missed_ |= asked_ & devices_ & ~answer.devices & ~doubted_;
  }
  if (answer.step == Step::proven) {
    suspects_ &= ~bit(answer.seat);
    ousted_ &= ~bit(answer.seat);
  }
  judge();
}

CouplerSet DevicePaths::unheard() {
  const CouplerSet devices = (neglected_ != 0 ? neglected_ : port_.paths().unheard) & doubted_;
  const auto would_trip = [](const DeviceMap& each) {
    return each.enip && each.enip->originator == 0;
  };
  return devices != 0 && std::ranges::none_of(orders_.io->devices, would_trip) ? devices : 0;
}

void DevicePaths::judge() {
  // A device that is only slow takes this host's connection too.
  const CouplerSet compared = devices_ & asked_;
  const CouplerSet silent = compared & doubted_ & silent_for({}, asked_at_);
  for (const std::size_t device : Bits(reached())) reached_at_[device] = asked_at_;
  const PathReport& report = port_.paths();
  const CouplerSet lost =
      report.test == orders_.test && report.has_waited ? silent & ~report.reached : 0;
  const std::size_t own = count_bits(compared & ~lost);
  // One that is out of service may be asked nothing, so it is no measure for the other seats.
  counts_[context_.spec.seat] = count_bits(compared & valid_ & ~lost);
  // If the loss is at the device's end, each further swap only adds to it.
  const bool is_cut = (lost & silent_for(context_.timing.period, context_.now())) != 0;
  const CouplerSet deaf_to = unheard() & compared & ~lost;
  for (const std::size_t device : Bits(neglected_ == 0 ? deaf_to : 0)) {
    if (port_.paths().silent_since[device] - kHeardAfter > term_began_) absence_ = {};
  }
  // For one that is about to trip, any other seat is worth a try.
  const bool is_at_stake = neglected_ == 0 && (deaf_to & valid_) != 0;
  better_ = 0;
  cut_off_ &= ~concluded_;
  for (const SeatIndex seat : Bits(context_.other_seats())) {
    if (counts_[seat] > own && (is_cut || !has_bit(suspects_, seat))) better_ |= bit(seat);
    if (counts_[seat] <= own && counts_[seat] + count_bits(deaf_to) > own &&
        (is_at_stake || !has_bit(suspects(), seat))) {
      better_ |= bit(seat);
      leaves_deaf_ = neglected_ == 0;
    }
    if (counts_[seat] < std::ranges::max(counts_)) cut_off_ |= bit(seat) & concluded_;
  }
  suspects_ |= cut_off_;
  is_lame_ = is_lame_ || better_ != 0;
}

}  // namespace vplc::replica
