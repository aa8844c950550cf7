// A process that plays the couplers of many controllers, and the machines behind them.
#pragma once

#include <list>

#include "field/bank.hpp"

namespace vplc::field {

/// For one thread.
class Field {
 public:
  /// Opens a socket for each segment, and starts serving.
  Field(const plant::Plant& plant, std::uint32_t index, const Options& options);

  /// Takes up the couplers that another plant gives this field, and switches off those that it
  /// does not. A controller whose lasting build stays the same, and whose map is only extended,
  /// carries on. New segments get threads of their own, which do not spin. If this throws, it may
  /// be called again.
  void reshape(const plant::Plant& plant);
  /// Call now and then. It switches off the couplers that a running controller has lost, and
  /// takes up the next step of a replacement from its key file.
  void sweep();

  /// As Bank::operate.
  bool operate(std::uint32_t controller_id, CouplerSet couplers, Switch position);

  /// By controller, the name of a segment that has no address to listen at. That controller's
  /// couplers are not taken up, until a `reshape` brings the address.
  [[nodiscard]] const std::map<std::string, std::string>& awaited() const { return awaited_; }
  [[nodiscard]] Counters counters() const;
  /// The real-time rights that were not granted.
  [[nodiscard]] const os::Shortfalls& shortfalls() const { return shortfalls_; }

 private:
  struct Served {
    /// A hash of the controller's lasting build.
    std::size_t build = 0;
    IoMap io;
    Bank* bank = nullptr;
  };

  /// Throws while a device is still with the coupler that it is taken from.
  void require_free_devices(const plant::Plant& plant) const;
  /// Notes it in `awaited_`, if so.
  bool awaits_name(const plant::Controller& controller);
  void follow_keys();
  void take_up(const plant::Plant& plant, const Options& options);

  std::string name_;
  std::filesystem::path key_file_;
  std::filesystem::path record_folder_;
  std::filesystem::path data_folder_;
  std::list<Bank> banks_;
  /// By the controller's id.
  std::map<std::uint32_t, Served> served_;
  /// Every segment since the start, since a retired one keeps its descriptor.
  std::size_t sockets_ = 0;
  os::Shortfalls shortfalls_;
  std::map<std::string, std::string> awaited_;
};

}  // namespace vplc::field
