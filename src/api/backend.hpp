// What the API needs of the host that it speaks for.
#pragma once

#include <memory>

#include "client/status.hpp"
#include "host/call.hpp"

namespace vplc::host {
class Host;
}

namespace vplc::deploy {
class Installer;
}

namespace vplc::api {

/// Thread-safe. Controllers are named by id.
class Backend {
 public:
  virtual ~Backend() = default;

  [[nodiscard]] virtual client::HostReport report() const = 0;
  /// It may be some milliseconds old.
  [[nodiscard]] virtual replica::SeatStatus seat(std::uint32_t controller) const = 0;
  /// Null if the controller has no seat here.
  [[nodiscard]] virtual std::shared_ptr<const plant::Loaded> loaded(
      std::uint32_t controller) const = 0;
  /// Waits for the outcome.
  virtual replica::Outcome perform(std::uint32_t controller,
                                   const std::shared_ptr<host::Call>& call) = 0;
  virtual void submit(std::uint32_t controller, const std::shared_ptr<host::Call>& call) = 0;
  virtual void set_draining(bool draining) = 0;
  /// Null if there is no real host behind it.
  [[nodiscard]] virtual host::Host* host() const { return nullptr; }
  /// Null if the host follows no revisions.
  [[nodiscard]] virtual deploy::Installer* installer() const { return nullptr; }
};

/// While a deploy is under way, the description has another.
inline Duration period_in_force(const plant::Controller& controller, const plant::Loaded& loaded) {
  return loaded.settings ? loaded.settings->period : controller.first_period();
}

/// All must outlive the result.
std::unique_ptr<Backend> backend_of(const plant::Plant& plant, host::Host& host,
                                    deploy::Installer* installer = nullptr);

}  // namespace vplc::api
