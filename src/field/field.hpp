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
  /// does not. A controller whose build stays the same is not touched. New couplers get threads of
  /// their own, which do not spin and are not recorded. If this throws, it may be called again.
  void reshape(const plant::Plant& plant);

  /// As Bank::operate.
  bool operate(std::uint32_t controller_id, std::uint64_t couplers, Switch position);

  [[nodiscard]] Counters counters() const;
  /// The real-time rights that were not granted.
  [[nodiscard]] const os::Shortfalls& shortfalls() const { return shortfalls_; }

 private:
  struct Served {
    /// A hash of the controller's build.
    std::size_t build = 0;
    Bank* bank = nullptr;
  };

  void take_up(const plant::Plant& plant, const Options& options);

  std::string name_;
  std::filesystem::path record_folder_;
  std::list<Bank> banks_;
  /// By the controller's id.
  std::map<std::uint32_t, Served> served_;
  /// Every segment since the start, since a retired one keeps its descriptor.
  std::size_t sockets_ = 0;
  os::Shortfalls shortfalls_;
};

}  // namespace vplc::field
