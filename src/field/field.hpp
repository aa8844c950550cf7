// A process that plays the couplers of many controllers, and the machines behind them.
#pragma once

#include <list>

#include "field/bank.hpp"

namespace vplc::field {

/// The plant of an earlier revision. Throws if that cannot be read.
using PastPlant = std::function<plant::Plant(std::uint64_t revision)>;

/// What the place of the revisions says of the field's own.
enum class Currency : std::uint8_t {
  newest,
  /// It cannot be read, or has gone back. If a primary has spoken, what it last confirmed holds
  /// until the next notice.
  unknown,
  /// A host has a later revision than it has, so only notices count.
  doubted,
};

/// How a field stands with the revisions.
struct Position {
  std::uint64_t revision = 0;
  Currency currency = Currency::newest;
  /// As Mandate::released.
  Machines released{};
};

/// For one thread.
class Field {
 public:
  /// Opens a socket for each segment, and starts serving. Throws only if it can serve nothing of
  /// what it should.
  Field(const plant::Plant& plant, std::uint32_t index, const Options& options,
        Position position = {}, PastPlant past = {});
  ~Field();

  /// Sends the real devices safe, all at once, and names those whose outputs may still be on. It
  /// serves nothing afterwards.
  std::vector<std::string> stop();

  /// Takes up the couplers that another plant gives this field, and switches off those that it
  /// does not. A controller whose lasting build stays the same, and whose map is only extended,
  /// carries on. New segments get threads that do not spin. If this throws, it may be called again.
  /// It throws while a primary of another revision drives couplers that this one ends.
  void reshape(const plant::Plant& plant, std::uint64_t revision, Machines released);
  /// Call now and then. It switches off the couplers that a running controller has lost, tries
  /// again those that had to wait, and takes up the next step of a replacement from its key file.
  void sweep();
  /// It counts from the next `sweep` on.
  void set(Currency currency) { position_.currency = currency; }
  /// The released devices that get no more requests from here.
  [[nodiscard]] Machines let_go() const;
  /// Some coupler's outputs follow a host's frames.
  [[nodiscard]] bool is_driven() const { return std::ranges::any_of(banks_, &Bank::is_driven); }
  /// The highest that any primary has lately named.
  [[nodiscard]] std::optional<std::uint64_t> revision_of_primaries();

  /// As Bank::operate.
  Operated operate(std::uint32_t controller_id, std::string_view coupler, Switch position);
  [[nodiscard]] bool has(std::uint32_t controller_id) const {
    return served_.contains(controller_id);
  }

  /// The controllers that only another `reshape` can take up, once a name has an address or the key
  /// file has their keys.
  [[nodiscard]] const Troubles& awaited() const { return awaited_; }
  /// Those, and the ones that `sweep` tries again.
  [[nodiscard]] Troubles troubles() const;
  [[nodiscard]] Counters counters() const;
  /// The real-time rights that were not granted.
  [[nodiscard]] os::Shortfalls shortfalls() const;

 private:
  struct Served {
    std::string name;
    /// By seat.
    std::vector<std::string> hosts;
    /// A hash of the controller's lasting build.
    std::size_t build = 0;
    IoMap io;
    /// Those that it was built with.
    Duration period{};
    plant::ModelChoice model;
    Bank* bank = nullptr;

    [[nodiscard]] bool stays_as(const plant::Plant& plant,
                                const plant::Controller& controller) const;
  };

  /// Before the first revision it goes by a file, whose settings may not be those that the hosts
  /// began with. Couplers that a primary drives all the same take up the revision's history.
  void adopt_first_settings(const plant::Plant& plant);
  /// A host whose copy runs takes no revision that ends its couplers, so the field takes none.
  void require_primaries_at(const plant::Plant& plant, std::uint64_t revision);
  /// Notes it in `awaited_`, if so.
  bool awaits_name(const plant::Controller& controller);
  void follow_permits(const plant::Plant& plant, std::uint64_t revision);
  void follow_keys();
  /// Gives the error, if a key is missing.
  std::exception_ptr take_up(const plant::Plant& plant, const Options& options, LaterCrew* shared);
  void serve();

  std::string name_;
  std::filesystem::path key_file_;
  /// For banks after the first.
  Options later_options_;
  Permits permits_;
  Note safe_note_;
  Machines left_safe_ = safe_note_.take();
  PastPlant past_;
  /// All banks that deploys add share it.
  LaterCrew later_crew_;
  std::list<Bank> banks_;
  /// By the controller's id.
  std::map<std::uint32_t, Served> served_;
  /// Its revision and what that releases are as they were last taken up.
  Position position_;
  /// Those that the plant uses now.
  std::set<Address> addresses_;
  Instant confirmed_at_;
  Troubles awaited_;
  Troubles unserved_;
  bool has_stopped_ = false;
};

}  // namespace vplc::field
