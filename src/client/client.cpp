#include "client/client.hpp"

#include <fmt/core.h>
#include <pwd.h>
#include <unistd.h>

#include "client/caller.hpp"

namespace vplc::client {
namespace {

Call change(Verb verb, std::uint32_t subject, std::vector<std::string> tags = {},
            std::string value = {}) {
  static const std::string user = login_name();
  return {.verb = verb,
          .subject = subject,
          .tags = std::move(tags),
          .value = std::move(value),
          .user = user};
}

}  // namespace

std::string login_name() {
  std::array<char, 4096> buffer{};
  passwd entry{};
  passwd* found = nullptr;
  getpwuid_r(getuid(), &entry, buffer.data(), buffer.size(), &found);
  return found != nullptr ? found->pw_name : std::to_string(getuid());
}

Client::Client(const plant::Plant& plant, plant::Access access, std::optional<Instant> given)
    : caller_(std::make_unique<Caller>(plant, access, given)) {}

Client::~Client() = default;

PlantStatus Client::status(Duration timeout) const {
  return caller_->status(timeout);
}

PlantStatus Client::status_of(std::span<const std::uint32_t> hosts) const {
  return caller_->status_of(hosts, kStatusTimeout);
}

std::optional<HostReport> Client::report(std::uint32_t host, Duration timeout) const {
  return caller_->report(host, timeout);
}

Reply Client::tags(std::uint32_t controller, Duration timeout) const {
  return caller_->call({.verb = Verb::tags, .subject = controller}, timeout);
}

Reply Client::read(std::uint32_t controller, const std::vector<std::string>& tags,
                   Duration timeout) const {
  return caller_->call({.verb = Verb::read, .subject = controller, .tags = tags}, timeout);
}

Reply Client::id(std::uint32_t controller, Duration timeout) const {
  return caller_->call({.verb = Verb::id, .subject = controller}, timeout);
}

Reply Client::write(std::uint32_t controller, const std::string& tag, const std::string& value,
                    const std::string& id, Duration timeout) const {
  Call call = change(Verb::write, controller, {tag}, value);
  call.id = id;
  return caller_->call(std::move(call), timeout);
}

Reply Client::backup(std::uint32_t controller) const {
  return caller_->call({.verb = Verb::backup, .subject = controller}, kCallTimeout);
}

Reply Client::restore(std::uint32_t controller, const std::string& text, bool partial) const {
  const Verb verb = partial ? Verb::restore_partial : Verb::restore;
  return caller_->call(change(verb, controller, {}, text), kCallTimeout);
}

Reply Client::forces(std::uint32_t controller) const {
  return caller_->call({.verb = Verb::forces, .subject = controller}, kCallTimeout);
}

Reply Client::force(std::uint32_t controller, const std::string& tag,
                    const std::string& value) const {
  return caller_->call(change(Verb::force, controller, {tag}, value), kCallTimeout);
}

Reply Client::release(std::uint32_t controller, const std::string& tag) const {
  return caller_->call(change(Verb::release, controller, {tag}), kCallTimeout);
}

Reply Client::release_all(std::uint32_t controller) const {
  return caller_->call(change(Verb::release_all, controller), kCallTimeout);
}

Reply Client::reset(std::uint32_t controller, wire::ScanId seen, const std::string& device) const {
  const std::string value =
      std::to_string(number(seen.epoch)) + ' ' + std::to_string(seen.cycle) + ' ' + device;
  return caller_->call(change(Verb::reset, controller, {}, value), kCallTimeout);
}

Reply Client::stop(std::uint32_t controller, Duration timeout) const {
  return caller_->call(change(Verb::stop, controller), timeout);
}

Reply Client::start(std::uint32_t controller, Duration timeout) const {
  return caller_->call(change(Verb::start, controller), timeout);
}

Reply Client::resume(std::uint32_t controller, Duration timeout, const Resumption& how) const {
  const Verb plain = how.only_if_lost ? Verb::restart : Verb::resume;
  Call call = change(how.force ? Verb::force_restart : plain, controller);
  call.value = how.couplers_off;
  call.only_if_lost = how.force && how.only_if_lost;
  call.starts = how.starts;
  return caller_->call(std::move(call), timeout);
}

Reply Client::programs(std::uint32_t host, Duration timeout) const {
  return caller_->call({.verb = Verb::programs, .subject = host}, timeout);
}

Reply Client::description(std::uint32_t host, Duration timeout) const {
  return caller_->call({.verb = Verb::description, .subject = host}, timeout);
}

Reply Client::prepare(std::uint32_t host, std::uint64_t revision, Duration timeout) const {
  return caller_->call(change(Verb::prepare, host, {}, std::to_string(revision)), timeout);
}

Reply Client::deploy(std::uint32_t controller, std::uint64_t revision) const {
  return caller_->call(change(Verb::deploy, controller, {}, std::to_string(revision)),
                       kCallTimeout);
}

Reply Client::record(std::uint32_t host, const std::string& submission, Duration timeout) const {
  return caller_->call(change(Verb::record, host, {}, submission), timeout);
}

Reply Client::hold(std::uint32_t host, const std::string& controller, Duration timeout) const {
  return caller_->call(change(Verb::hold, host, {}, controller), timeout);
}

Reply Client::keep_hold(std::uint32_t host, const std::string& order, Duration timeout) const {
  return caller_->call(change(Verb::keep_hold, host, {}, order), timeout);
}

Reply Client::drain(std::uint32_t host, Duration timeout) const {
  return caller_->call(change(Verb::drain, host), timeout);
}

Reply Client::shut_down(std::uint32_t host, Duration timeout) const {
  return caller_->call(change(Verb::shutdown, host), timeout);
}

Reply Client::undrain(std::uint32_t host, Duration timeout) const {
  return caller_->call(change(Verb::undrain, host), timeout);
}

}  // namespace vplc::client
