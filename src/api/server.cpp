#include "api/server.hpp"

#include "api/http/later_keys.hpp"
#include "api/routes.hpp"
#include "client/credentials.hpp"
#include "deploy/agent/installer.hpp"
#include "deploy/archive/watch.hpp"

namespace vplc::api {

/// All that is made for one plant. The requests that it is answering keep it alive.
struct Server::Term {
  Term(const plant::Plant& served, std::uint32_t host, std::unique_ptr<Backend> own, bool demo,
       const Lasting& lasting, const Service* earlier = nullptr)
      : plant(served),
        backend(std::move(own)),
        service(served, host, *backend, demo, earlier, lasting) {}

  [[nodiscard]] bool is_for(const deploy::Installer& installer, bool whole) const {
    return whole ? installer.whole_plant().get() == &plant : installer.is_in_effect(plant);
  }

  /// Null for the first.
  std::shared_ptr<const plant::Plant> owner;
  const plant::Plant& plant;
  std::unique_ptr<Backend> backend;
  Service service;
};

Server::Server(const plant::Plant& plant, std::uint32_t host, std::unique_ptr<Backend> backend,
               bool demo, std::vector<std::function<std::string()>> alarms,
               history::History* history, Departure* departure, deploy::Healer* healer)
    : host_name_(plant.hosts[host].name),
      demo_(demo),
      lasting_{.alarms = std::move(alarms),
               .history = history,
               .writes = &writes_,
               .departure = departure,
               .healer = healer} {
  if (host::Host* const real = backend->host()) {
    deploy::Installer* const installer = backend->installer();
    lasting_.listings = &listings_;
    lasting_.subscriptions = &subscriptions_.emplace(
        *real, installer ? [installer] { return installer->plant(); } : stream::fixed(plant),
        installer ? [installer] { return installer->whole_plant(); } : stream::fixed(plant),
        [this](const std::string& token) { return judge(token); });
  }
  term_ = std::make_shared<Term>(plant, host, std::move(backend), demo, lasting_);
  const deploy::Installer* const installer = term_->backend->installer();
  listener_.emplace(plant, plant.hosts[host], handler());
  if (installer == nullptr) return;
  follower_ =
      deploy::repeat(std::chrono::seconds(1), [this, installer] { follow_address(*installer); });
  const std::string pin = client::credentials_of(plant, plant::Access::read_only).pin;
  if (!pin.empty()) client::trust_key(pin);
  token_watcher_ = deploy::repeat(std::chrono::milliseconds(500), [this, pin] {
    if (!pin.empty()) follow_tls_key(pin);
    follow_tokens();
  });
}

void Server::follow_tls_key(const std::string& first_pin) try {
  take_up_tls_key(last_term()->plant, first_pin);
} catch (const std::exception&) {
  // One of the two files has yet to be copied. The next look tries again.
}

void Server::follow_tokens() try {
  const std::shared_ptr<Term> term = present_term();
  if (!term->service.own_tokens().replaced()) return;
  client::renew_kept_credentials(term->plant);
  renew(term);
} catch (const std::exception&) {
  // The files have changed again, or the certificate cannot be read. The next look tries again.
}

HttpHandler Server::handler() {
  return [this](const HttpRequest& request) {
    const std::shared_ptr<Term> term = present_term(&request);
    return term->service.answer(request, term);
  };
}

void Server::follow_address(const deploy::Installer& installer) try {
  if (!next_listener_ && installer.trouble().empty()) return;
  const std::shared_ptr<const plant::Plant> now = installer.plant();
  const plant::Host& own = now->hosts[now->host_index(host_name_)];
  const auto kept = deploy::folder_archive(own.data_folder / "revisions");
  const std::uint64_t newest = kept->newest();
  if (newest == followed_) return;
  const plant::Plant next =
      deploy::plant_of(kept->get(newest, deploy::Share{}), *now, plant::seated_on({}));
  const plant::Host& host = next.hosts[next.host_index(host_name_)];
  if (host.address == own.address || host.is_unresolved()) {
    next_listener_.reset();
  } else if (!next_listener_ || next_listener_->address() != host.address) {
    next_listener_.emplace(next, host, handler());
  }
  followed_ = newest;
} catch (const std::exception&) {
  // The address is in use, or not this machine's yet. The alarm says that it needs a restart.
}

client::Result Server::judge(const std::string& token) {
  try {
    const TokenKeeper::Verdict verdict = present_term()->service.identify(token);
    return verdict.grant ? client::Result::done : verdict.result;
  } catch (const std::exception&) {
    return client::Result::unknown;
  }
}

std::shared_ptr<Server::Term> Server::last_term() {
  const std::scoped_lock lock(mutex_);
  return term_;
}

std::shared_ptr<Server::Term> Server::present_term(const HttpRequest* request) {
  std::shared_ptr<Term> term = last_term();
  const deploy::Installer* const installer = term->backend->installer();
  if (installer == nullptr) return term;
  const bool whole = request != nullptr && needs_whole_plant(*request, *installer->plant());
  return term->is_for(*installer, whole) ? term : renew(term, whole);
}

std::shared_ptr<Server::Term> Server::renew(const std::shared_ptr<Term>& old, bool whole) try {
  const std::scoped_lock renewal(renewal_mutex_);
  std::shared_ptr<Term> last = last_term();
  deploy::Installer* const installer = last->backend->installer();
  if (last != old && last->is_for(*installer, whole)) return last;
  const std::shared_ptr<const plant::Plant> plant =
      whole ? installer->whole_plant() : installer->plant();
  auto next = std::make_shared<Term>(*plant, plant->host_index(host_name_),
                                     backend_of(*plant, installer->host(), installer), demo_,
                                     lasting_, &last->service);
  next->owner = plant;
  next->service.own_tokens().go_on_from(last->service.own_tokens());
  const std::scoped_lock lock(mutex_);
  return term_ = std::move(next);
} catch (const std::exception&) {
  // Its tokens cannot be read just now. The old term serves until they can.
  return old;
}

}  // namespace vplc::api
