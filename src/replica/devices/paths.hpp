#pragma once

#include "replica/context.hpp"
#include "replica/devices/losses.hpp"
#include "replica/devices/port.hpp"
#include "wire/device_messages.hpp"

namespace vplc::replica {

/// Which seats reach the devices. In each round the primary asks all seats, itself first, to
/// connect to them. A read would tell more, but might feed a watchdog. None of this bears on
/// safety.
class DevicePaths {
 public:
  DevicePaths(Context& context, DevicePort& port, PortOrders& orders)
      : context_(context), port_(port), orders_(orders) {}

  /// For the primary, whose `devices` those are. Begins a round now and then, and at once if one
  /// that it serves has newly fallen silent.
  void look(const CouplerSet& devices, const CouplerSet& valid, Instant now);
  [[nodiscard]] CouplerSet doubted() const { return doubted_; }
  /// Those that are silent, and have taken no seat's connection either.
  [[nodiscard]] CouplerSet dark(Instant now);
  /// The next `look` begins a routine round.
  void hasten() { routine_at_ = Instant::min(); }
  /// Another copy has been the primary meanwhile.
  void forget();
  /// A seat that `has_copy` could be handed the controller at once.
  void on(const wire::Paths& message, bool has_copy);
  void poll(Instant now);
  [[nodiscard]] Instant deadline() const { return std::min({look_at_, ask_at_, prove_at_}); }

  /// In this round, that seat has reached more devices than this one.
  [[nodiscard]] bool is_better(SeatIndex seat) const { return has_bit(better_, seat); }
  /// The seats that reached fewer devices than another, when they had had all their time.
  [[nodiscard]] std::uint64_t cut_off() const { return cut_off_; }
  /// These must prove their paths before the controller returns to them. One test can pass by luck.
  [[nodiscard]] std::uint64_t suspects() const { return suspects_ | ousted_; }
  /// These have lately left the controller because they heard no inputs, which no test shows. They
  /// are the last choice for a copy, and get the controller only from a host that is leaving.
  [[nodiscard]] std::uint64_t absent() const { return absent_; }
  /// This copy has taken over from that one.
  void note_ousted(SeatIndex seat) { ousted_ = bit(seat); }
  /// How much longer this seat waits before it claims. One that loses packets would take a sound
  /// primary for dead, and a claim is repeated so often that it would win.
  [[nodiscard]] Duration handicap() const { return is_lame_ ? context_.timing.period : Duration(); }

 private:
  /// Unless it `is_pressing`, its connections to Modbus devices are spread out.
  void test(const CouplerSet& devices, bool is_pressing = true, Duration delay = {});
  [[nodiscard]] CouplerSet reached();
  /// Those that have owed an answer for so long.
  [[nodiscard]] CouplerSet silent_for(Duration time, Instant now);
  /// Whether any of those has been silent for long enough to begin an urgent round.
  bool has_news(const CouplerSet& silent, Instant now);
  /// Those in service that are doubted. Every test is pressing while there are any.
  [[nodiscard]] CouplerSet at_stake() const { return doubted_ & valid_ & devices_; }
  /// A device that is out of service says nothing of this seat, unless another reaches it.
  [[nodiscard]] bool suspects_itself() const { return at_stake() != 0 || better_ != 0; }
  /// The Modbus devices that a round must ask for, even if it takes only a sample of the others.
  [[nodiscard]] CouplerSet needing_own_test(Instant now);
  /// Whether the sample of the last round no longer covers what is at stake.
  [[nodiscard]] bool has_outgrown_sample(Instant now);
  /// These two are for the round that begins.
  CouplerSet choose_for_routine();
  void choose_devices(bool is_routine, Instant now);
  void ask(std::uint64_t seats);
  void heed(const wire::Paths& question);
  void take_groups(ByteView groups);
  void insist(Instant now);
  void follow_test(Instant now);
  void answer();
  /// Counts a test that has ended towards a proof.
  void prove(const CouplerSet& devices, Instant now);
  void take(const wire::Paths& answer);
  /// Of the devices that are silent, those that have failed this seat's own test.
  [[nodiscard]] CouplerSet lost();
  /// If another seat loses packets too, the loss may be at the devices' end. This one must then
  /// fail several tests in a row before it takes any other for better.
  [[nodiscard]] bool must_test_again();
  void judge();
  /// Notes how long this term has heard each of those before it fell silent.
  void weigh_try(const CouplerSet& deaf_to);
  /// The port's thread may stand still while the lane runs, and then reports no silence.
  void note_stall();
  /// Of the devices that are silent, those that another host might hear.
  [[nodiscard]] CouplerSet unheard();

  Context& context_;
  DevicePort& port_;
  PortOrders& orders_;

  // As the primary.
  CouplerSet devices_ = 0;
  CouplerSet valid_ = 0;
  CouplerSet valid_when_asked_ = 0;
  /// The round began while a ping of its own had no answer.
  bool lacks_echo_ = false;
  /// The seats are compared by these in this round, and a suspect proves itself by the second.
  CouplerSet asked_ = 0;
  CouplerSet to_prove_ = 0;
  /// By seat, the sound ones that it did not reach in its last test of them.
  std::array<CouplerSet, kMaxSeats> missed_{};
  /// Those that wait for their turn in a routine round.
  CouplerSet due_ = 0;
  /// The seats that have tried all devices, and those that have answered since the last routine
  /// round began.
  std::uint64_t tried_ = 0;
  std::uint64_t answered_ = 0;
  /// By device, when the last round began in which any seat has reached it.
  std::array<Instant, kMaxDirectDevices> reached_at_{};
  std::uint32_t ticket_ = 0;
  Instant asked_at_;
  Instant routine_at_ = Instant::min();
  /// By device, since the last routine round.
  std::array<std::uint8_t, kMaxDirectDevices> urgent_rounds_{};
  /// An urgent round repeats its question and its own test, since the fault may be a lossy link.
  Instant ask_at_ = kNever;
  Instant urgent_until_ = Instant::min();
  int retests_left_ = 0;
  /// The devices that were silent when the round began, and have been ever since.
  CouplerSet doubted_ = 0;
  std::array<std::size_t, kMaxSeats> counts_{};
  std::uint64_t concluded_ = 0;
  std::uint64_t better_ = 0;
  std::uint64_t cut_off_ = 0;
  std::uint64_t suspects_ = 0;
  /// Its last question said that it is one too.
  bool has_named_itself_ = false;
  std::uint64_t ousted_ = 0;
  std::uint64_t absent_ = 0;
  /// Those that lose a packet now and then.
  std::uint64_t lossy_ = 0;
  int failed_tests_ = 0;
  Losses losses_;
  /// It has reached fewer devices than another seat, and has not proven its paths since.
  bool is_lame_ = false;

  /// The cycles of its newest orders and of the port's at the last look, and how many orders there
  /// have been since the port last took any.
  std::uint64_t ordered_ = 0;
  std::uint64_t taken_ = 0;
  std::int64_t untaken_ = 0;
  /// Those in service that the port has left alone for too long.
  CouplerSet neglected_ = 0;

  // No test shows whether a seat would hear an adapter. So one that has left for that reason is
  // absent for a time, which grows each time that it comes back and hears none.
  Instant term_began_ = kNever;
  bool leaves_deaf_ = false;
  /// It has come back, and an adapter that it heard at first has soon fallen silent again. Such an
  /// adapter gets no outputs from here, so each further try would trip it.
  bool has_failed_its_try_ = false;
  Duration absence_{};
  Instant absent_until_ = Instant::min();
  /// It withholds its proof for the first seconds of that.
  Instant proves_from_ = Instant::min();

  /// Another seat's, while the test is for that.
  std::optional<wire::Paths> question_;
  wire::Paths answer_;
  /// Its connections in a row as a suspect, and when it makes the next.
  std::size_t proofs_ = 0;
  Instant prove_at_ = kNever;
  /// It looks at the test at doubling intervals.
  Instant tested_at_;
  Duration tested_for_{};
  Instant look_at_ = kNever;
};

}  // namespace vplc::replica
