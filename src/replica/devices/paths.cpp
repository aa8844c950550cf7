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
/// A test that is not pressing spreads its connections to Modbus devices over so many periods, or
/// this time. Each host then adds a sixteenth to the devices' packets.
constexpr int kPeriodsOfSpread = 16;
constexpr Duration kLongestSpread = 1s;
/// A Modbus device that is silent for so long is tested in time to rule out a reboot.
constexpr Duration kLongestUntested = device::kShortestReboot / 4;
/// A device need take only the connections of so many seats' tests, beside the primary's own.
constexpr int kSeatsAtOnce = 3;
/// A link that loses one packet in 20 fails so many in a row in one try of 1,000.
constexpr int kFailuresOfACut = 3;
/// A lossy cable at the devices makes that many tries in half a minute.
constexpr int kFailuresBesideLosses = 6;
/// Once every seat has tried all adapters, so many routine rounds share them.
constexpr std::size_t kRoutinesForAll = 4;
/// For a seat that has handed over since it heard no inputs. See journal/deaf-primary.md.
constexpr Duration kFirstAbsence = 8s;
constexpr Duration kLongestAbsence = 512s;
constexpr int kGrowthOfAbsence = 4;
/// A term has worked if its adapter fell silent so much later than it would have with no outputs.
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

void DevicePaths::test(const CouplerSet& devices, bool is_pressing, Duration delay) {
  if (const PathReport& report = port_.paths(); report.test == orders_.test && report.has_waited)
    losses_.note(orders_.tested, report.reached, context_.now());
  const Duration spread = std::min(context_.timing.period * kPeriodsOfSpread, kLongestSpread);
  orders_.before_connections = delay;
  orders_.between_connections =
      is_pressing ? Duration() : spread / std::max<int>(count_bits(devices), 1);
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
  const CouplerSet silent = silent_for(kLongestTest, now) & ~port_.paths().mute_to;
  for (const std::size_t device : Bits(doubted_ & asked_ & silent & ~reached())) {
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

CouplerSet DevicePaths::needing_own_test(Instant now) {
  // The next look may be a period away.
  const CouplerSet for_long = silent_for(kLongestUntested - context_.timing.period, now) & valid_;
  CouplerSet devices = 0;
  for (const std::size_t number : Bits(doubted_)) {
    const DeviceMap& device = *orders_.io->device_of(number);
    if (!device.is_cyclic() && (has_bit(for_long, number) || device.second_address.port != 0))
      devices |= only(number);
  }
  return devices;
}

bool DevicePaths::has_outgrown_sample(Instant now) {
  if (orders_.has_only_adapters || (doubted_ & ~asked_) == 0) return false;
  return (needing_own_test(now) & ~asked_) != 0 || (at_stake() != 0 && (at_stake() & asked_) == 0);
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
  const bool is_urgent = (neglected_ != 0 && !had_stalled) || has_news(silent & ~doubted_, now) ||
                         has_outgrown_sample(now);
  // To connect to all devices at once would only make the late ones later.
  const bool can_wait = !orders_.has_only_adapters && (silent & valid) != 0;
  const bool is_routine = now - (can_wait ? kRoutine : Duration()) >= routine_at_;
  if (is_routine) {
    routine_at_ = now + kRoutine;
    // Adapters that are often a little late would otherwise begin all their rounds anew each time.
    for (std::uint8_t& rounds : urgent_rounds_)
      rounds = orders_.has_only_adapters && rounds > 0 ? rounds - 1 : 0;
  } else if (!is_urgent) {
    // A doubt that has passed must not count against this seat in a later handover.
    if (has_named_itself_ && !suspects_itself()) ask(context_.other_seats());
    return;
  }
  if (is_urgent) {
    retests_left_ = kRetests;
    urgent_until_ = now + context_.timing.period * kUrgentPeriods;
    ask_at_ = now + context_.timing.period * 2 / kQuestionsPerPeriod;
  }
  doubted_ = silent;
  valid_when_asked_ = valid;
  lacks_echo_ = port_.paths().mute_to != 0;
  ticket_ = context_.services.draw();
  choose_devices(is_routine, now);
  failed_tests_ = 0;
  orders_.vouched = 0;
  orders_.vouched_from = asked_at_ = now;
  counts_ = {};
  concluded_ = better_ = 0;
  question_.reset();
  orders_.knocks = false;
  proofs_ = 0;
  prove_at_ = kNever;
  // The first shows the port how long a connection usually takes.
  test(orders_.test == 0 ? devices_ : doubted_ & asked_, at_stake() != 0);
  ask(context_.other_seats());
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

void DevicePaths::choose_devices(bool is_routine, Instant now) {
  const std::size_t first = ticket_ % std::max<std::size_t>(width_of(devices_), 1);
  // One is enough to keep a seat cut off, but all must be tried to end that.
  CouplerSet missed = 0;
  for (const CouplerSet& each : missed_)
    missed |= is_routine ? each & devices_ : some_of(each & devices_, kSample, first);
  if (is_routine && !orders_.has_only_adapters) {
    asked_ = devices_ | doubted_;
  } else {
    asked_ = is_routine ? choose_for_routine() : some_of(devices_ & ~doubted_, kSample, first);
    // Those that are switched off must not crowd out one that a swap could still save.
    asked_ |= some_of(doubted_ & valid_, kSample, first) |
              some_of(doubted_ & ~valid_, kSample, first) | needing_own_test(now) | missed;
  }
  const CouplerSet sound = asked_ & devices_ & ~doubted_;
  to_prove_ = some_of(sound, kMostProofsOfATest, first) | (missed & sound);
}

void DevicePaths::ask(std::uint64_t seats) {
  std::array<std::uint8_t, kMaxDirectDevices*(1 + sizeof(std::uint32_t))> room;  // NOLINT(*-init)
  wire::Writer groups(room);
  for (const std::uint8_t device : Bits(devices_)) {
    if (const std::uint32_t group = orders_.devices[device].group) groups(device, group);
  }
  has_named_itself_ = suspects_itself();
  const std::uint64_t named = suspects_ | (has_named_itself_ ? bit(context_.spec.seat) : 0);
  for (const SeatIndex seat : Bits(seats)) {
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
  const Instant now = context_.now();
  ordered_ = 0;
  neglected_ = 0;
  if (std::exchange(leaves_deaf_, false)) {
    absence_ = std::clamp(absence_ * kGrowthOfAbsence, kFirstAbsence, kLongestAbsence);
    absent_until_ = has_failed_its_try_ ? kNever : now + absence_;
    proves_from_ = now + kFirstAbsence;
  } else if (absent_until_ == kNever && now - kHeardAfter > term_began_) {
    absent_until_ = now;
  }
  term_began_ = kNever;
  has_failed_its_try_ = false;
  ticket_ = 0;
  doubted_ = 0;
  better_ = cut_off_ = ousted_ = tried_ = 0;
  hasten();
}

void DevicePaths::heed(const wire::Paths& question) {
  // If that leads to a swap, the controller must not move straight back.
  suspects_ = question.suspects & context_.other_seats();
  cut_off_ = suspects_ & bit(question.seat);
}

void DevicePaths::on(const wire::Paths& message, bool has_copy) {
  if (message.step != Step::question) return take(message);
  const bool is_pressing = has_bit(message.suspects, message.seat);
  if (question_ && question_->ticket == message.ticket) {
    heed(message);
    // Its own looks at the test get rarer, and the primary's outputs wait for this answer.
    if (answer_.step == Step::so_far) answer_.devices |= reached();
    return answer();
  }
  question_ = message;
  take_groups(std::exchange(question_->groups, {}));
  prove_at_ = kNever;
  heed(message);
  orders_.knocks = message.knocks;
  orders_.knocks_answered = message.knocks_answered;
  // The primary may make a test too.
  const bool gives_way = !has_copy && !orders_.has_only_adapters &&
                         std::popcount(context_.other_seats()) >= kSeatsAtOnce;
  const Duration period = context_.timing.period;
  const Duration delay = std::min(is_pressing ? period / 2 : period * 2, kLongestTest);
  test(message.devices & context_.spec.io.all(), is_pressing, gives_way ? delay : Duration());
  const SeatIndex own = context_.spec.seat;
  answer_ = {.seat = own,
             .ticket = message.ticket,
             .step = Step::so_far,
             .suspects = context_.now() < absent_until_ ? bit(own) : 0,
             .to_prove = losses_.are_frequent(context_.now()) ? message.devices : 0};
}

void DevicePaths::answer() {
  context_.to_seat(question_.value().seat, answer_);
}

void DevicePaths::insist(Instant now) {
  const Duration period = context_.timing.period;
  ask_at_ = doubted_ != 0 && now < urgent_until_ ? now + period / kQuestionsPerPeriod : kNever;
  if (ask_at_ == kNever) return;
  ask(context_.other_seats() & ~concluded_);
  // A device that suits the period has answered by then.
  const CouplerSet tested = doubted_ & asked_;
  const CouplerSet overdue = tested & silent_for(period * 2 / 3, now);
  if (overdue != 0 && (tested & ~reached()) == 0 && retests_left_-- > 0) {
    failed_tests_ = 0;
    test(tested);
  }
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
  if (!question_) {
    if (!must_test_again()) return judge();
    ++failed_tests_;
    return test(lost());
  }
  answer_.devices |= devices;
  if (is_last) prove(devices, now);
  answer();
}

void DevicePaths::prove(const CouplerSet& devices, Instant now) {
  const wire::Paths& question = question_.value();
  const bool has_passed = (question.to_prove & ~devices) == 0;
  proofs_ += std::clamp<std::size_t>(count_bits(question.to_prove), 1, kMostProofsOfATest);
  if (!has_passed || !has_bit(question.suspects, context_.spec.seat) || now < proves_from_)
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
    missed_[answer.seat] |= asked_ & devices_ & ~doubted_;
    missed_[answer.seat] &= ~answer.devices;
  }
  absent_ = (absent_ & ~bit(answer.seat)) | (answer.suspects & bit(answer.seat));
  lossy_ = (lossy_ & ~bit(answer.seat)) | (answer.to_prove != 0 ? bit(answer.seat) : 0);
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

CouplerSet DevicePaths::lost() {
  // A device that is only slow takes this host's connection too.
  const CouplerSet silent = devices_ & orders_.tested & doubted_ & silent_for({}, asked_at_);
  const PathReport& report = port_.paths();
  return report.test == orders_.test && report.has_waited ? silent & ~report.reached : 0;
}

bool DevicePaths::must_test_again() {
  const int needed = lossy_ != 0 ? kFailuresBesideLosses : suspects_ != 0 ? kFailuresOfACut : 1;
  return failed_tests_ + 1 < needed && (lost() & valid_) != 0;
}

void DevicePaths::weigh_try(const CouplerSet& deaf_to) {
  for (const std::size_t device : Bits(deaf_to)) {
    const Instant silent_since = port_.paths().silent_since[device];
    const Duration watchdog = orders_.devices[device].orders.watchdog;
    if (silent_since - 2 * watchdog - kHeardAfter > term_began_) {
      absence_ = {};
      has_failed_its_try_ = false;
    } else if (silent_since - watchdog / 4 > term_began_ && absence_ > Duration()) {
      has_failed_its_try_ = true;
    }
  }
}

void DevicePaths::judge() {
  const CouplerSet compared = devices_ & asked_;
  for (const std::size_t device : Bits(reached())) reached_at_[device] = asked_at_;
  const CouplerSet lost = this->lost() & asked_;
  const std::size_t own = count_bits(compared & ~lost);
  // One that is out of service may be asked nothing, so it is no measure for the other seats. Nor
  // is one that may have been switched on after their tests.
  counts_[context_.spec.seat] = count_bits(compared & valid_ & valid_when_asked_ & ~lost);
  // If the loss is at the device's end, each further swap only adds to it.
  const bool is_cut = (lost & silent_for(context_.timing.period, context_.now())) != 0;
  const CouplerSet deaf_to = unheard() & compared & ~lost;
  if (neglected_ == 0) weigh_try(deaf_to);
  // For one that is about to trip, any other seat is worth a try.
  const bool is_at_stake = (deaf_to & valid_) != 0;
  const bool is_sure = !must_test_again();
  better_ = 0;
  // The device may limit its pings, so this round tells nothing new against the other seats.
  const std::uint64_t blamable = lacks_echo_ ? cut_off_ : context_.other_seats();
  cut_off_ &= ~concluded_;
  for (const SeatIndex seat : Bits(context_.other_seats())) {
    if (counts_[seat] > own && is_sure && (is_cut || !has_bit(suspects_, seat)))
      better_ |= bit(seat);
    if (counts_[seat] <= own && counts_[seat] + count_bits(deaf_to) > own &&
        (is_at_stake || !has_bit(suspects() | absent_, seat))) {
      better_ |= bit(seat);
      leaves_deaf_ = neglected_ == 0;
      // Another seat has failed to hear one that is out already, so this counts as a second time.
      if (leaves_deaf_ && !is_at_stake) absence_ = std::max(absence_, kFirstAbsence);
    }
    if (counts_[seat] < std::ranges::max(counts_)) cut_off_ |= bit(seat) & concluded_ & blamable;
  }
  suspects_ |= cut_off_;
  is_lame_ = is_lame_ || better_ != 0;
  // A successor must know why it gets the controller.
  if (better_ != 0 && !has_named_itself_) ask(context_.other_seats());
}

}  // namespace vplc::replica
