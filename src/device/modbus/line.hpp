// Modbus TCP's framing. libmodbus cannot do this part: see journal/modbus.md.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <utility>

#include "device/connection.hpp"
#include "device/modbus/outcome.hpp"
#include "device/waits.hpp"

namespace vplc::modbus {

class Lines;

/// The one connection that the units at an address share, since many gateways take only one or two.
/// Their requests take turns, but a silent unit does not hold up the rest. A request to a unit that
/// missed its last is a *probe*. Each may hold up a serial line for the gateway's timeout, so
/// probes are spaced out while any other unit uses the line.
class Line {
 public:
  /// One unit's use of the line, with one request at a time. The connection ends with its last
  /// user. After a failure that was no answer, a user is of no more use.
  class User {
   public:
    /// Begins to connect if need be. `timeout` is for that, and for each answer.
    User(Lines& lines, Address address, std::uint8_t unit, Duration timeout, Instant now);
    ~User();
    User(const User&) = delete;
    User& operator=(const User&) = delete;

    /// A request waits at most this long for its turn. Once one has, none waits until the next
    /// call. A probe waits for the earlier probes first. If its unit has missed only once, it waits
    /// no longer than this, except for other such probes on a serial line.
    void set_patience(Duration patience) { patience_ = patience; }
    /// TCP resends a lost handshake only after a second. So another is begun this often, and the
    /// first to end is used. Zero is never. A connection that awaits an answer is given up only
    /// once the device's TCP shows that this has left, or the device could carry that request out
    /// after a newer one. It looks for that after a few of these times.
    void reconnect_after(Duration time) { reconnect_after_ = time; }
    /// It holds for a request that is under way too.
    void set_timeout(Duration timeout) { timeout_ = timeout; }
    /// As device::Driver::lease.
    void lease(Instant until);
    /// Begins a request, of a function code with its data. If that has not arrived by `until`, the
    /// connection is reset, so that it never does.
    void ask(ByteView request, Instant until);
    /// The request ends as Outcome::unsent, unless it has been sent.
    void withdraw() { is_withdrawn_ = true; }

    /// These two are for the time of a request. `step` gives its end, with any answer unjudged. It
    /// adds the answers that nobody awaits to `dropped`.
    void await(device::Waits& waits) const;
    std::optional<Outcome> step(device::Waits& waits, Instant now, std::uint64_t& dropped);

    [[nodiscard]] bool is_connected() const { return line_->connect_by_ == kNever; }
    /// As device::Connection::obstacle.
    [[nodiscard]] std::string obstacle() const;

   private:
    friend class Line;
    enum class Stage : std::uint8_t { idle, connecting, probing, queued, sent, answered };

    [[nodiscard]] Instant due() const;
    [[nodiscard]] Instant probe_due() const;
    [[nodiscard]] bool has_turn() const;
    /// When to try for a new connection.
    [[nodiscard]] Instant relief_due() const;
    void seek_relief(device::Waits& waits, Instant now);
    /// When to look whether the answer has been lost.
    [[nodiscard]] Instant search_due() const;
    void search(const device::Waits& waits);
    /// Sends the present read once more, on the same connection.
    void repeat();
    [[nodiscard]] bool is_repeated() const;
    void enter(Stage stage);
    void begin_probe(Instant now);
    void end_probe(Instant now);
    void queue(Instant now);
    void send(Instant now);
    /// When the request's time is up.
    std::optional<Outcome> look_again(Instant now, std::uint64_t& dropped);
    Outcome conclude(Instant now);

    std::shared_ptr<Line> line_;
    std::uint8_t unit_;
    Duration timeout_;
    Duration patience_{};
    Duration reconnect_after_{};
    Instant lease_ = Instant::min();

    // The rest is of the present request.
    Stage stage_ = Stage::idle;
    Bytes frame_;
    Instant until_ = kNever;
    bool is_withdrawn_ = false;
    bool is_probe_ = false;
    /// It waits no longer than this for other probes, and then for its turn.
    Instant impatient_at_ = kNever;
    Instant sent_at_;
    std::size_t searches_ = 0;
    Instant searched_at_;
    /// The connection that is to replace the line's, and when the last was begun.
    std::unique_ptr<device::Connection> relief_;
    Instant relief_at_ = Instant::min();
    /// Its place among all that were sent, from 1, and the bytes sent up to its end.
    std::uint64_t number_ = 0;
    std::uint64_t end_ = 0;
    Bytes answer_;
    /// The unit that answered in its stead.
    std::optional<std::uint8_t> stranger_;
  };

  Line(device::Filters& filters, Address address, Instant connect_by);

  [[nodiscard]] bool is_open() const { return connection_ != nullptr; }

 private:
  /// Whichever user has a step first does this for all.
  void serve(device::Waits& waits, Instant now, std::uint64_t& dropped);
  void receive(std::uint64_t& dropped);
  void hand_out_answers(std::uint64_t& dropped);
  [[nodiscard]] User* asker_of(std::uint16_t transaction) const;
  /// Null for a stage that has none.
  std::vector<User*>* list_of(User::Stage stage);
  /// Notes whether the unit itself has answered.
  void judge(const User& user, Instant now);
  void give_up(std::uint8_t unit);
  void close(const std::string& cause);

  device::Filters& filters_;
  Address address_;
  /// Null once it is closed, for `cause_`.
  std::unique_ptr<device::Connection> connection_;
  /// kNever once it has connected.
  Instant connect_by_;
  std::string cause_;
  /// The unit whose outputs could have come late, if that is why it was closed.
  std::optional<std::uint8_t> closed_for_;
  /// It was closed for an answer that was lost.
  bool has_lost_answer_ = false;
  /// The requests that it has carried and that have had no answer, even if nobody awaits that now.
  std::uint64_t owed_ = 0;
  /// The transaction that was sent twice, until its second answer has come.
  std::optional<std::uint16_t> repeated_;
  std::multiset<std::uint8_t> users_;
  /// The units that have timed out since anything was last answered.
  std::set<std::uint8_t> silent_;
  /// Those that wait for their turn, and for their answers.
  std::vector<User*> unsent_;
  std::vector<User*> unanswered_;
  /// By unit, how many requests in a row it has missed.
  std::map<std::uint8_t, std::uint64_t> misses_;
  /// The probes that wait, and when the first of them may go.
  std::vector<User*> probes_;
  Instant next_probe_{};
  /// When one may go whose patience has run out.
  Instant next_overdue_{};
  /// A gateway has answered for a unit that it waited for in vain.
  bool is_serial_ = false;
  Bytes received_;
  std::uint64_t sent_ = 0;
};

/// Where the users of one address meet.
class Lines {
 public:
  explicit Lines(device::Filters& filters) : filters_(filters) {}

  std::shared_ptr<Line> open(Address address, Instant connect_by);

 private:
  device::Filters& filters_;
  std::map<Address, std::weak_ptr<Line>> lines_;
};

}  // namespace vplc::modbus
