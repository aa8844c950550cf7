#include "api/http/later_keys.hpp"

#include <gnutls/gnutls.h>
#include <microhttpd.h>

#include <array>
#include <map>
#include <mutex>

#include "base/error.hpp"
#include "base/file.hpp"
#include "base/handle.hpp"
#include "client/credentials.hpp"
#include "plant/keys/certificate.hpp"

namespace vplc::api {
namespace {

using Identity = Handle<gnutls_certificate_credentials_st, gnutls_certificate_free_credentials>;

constexpr std::size_t kMaxPemBytes = 1U << 20;

/// The library's callback has no room for a pointer. No file is read under the mutex.
std::mutex later_mutex;
/// By client::name_of_key. None is ever removed, since a connection may be using it.
std::map<std::string, Identity, std::less<>> later_keys;

gnutls_certificate_credentials_t find_key(std::string_view name) {
  const std::scoped_lock lock(later_mutex);
  const auto found = later_keys.find(name);
  return found != later_keys.end() ? found->second.get() : nullptr;
}

gnutls_datum_t datum_of(std::string& text) {
  return {reinterpret_cast<unsigned char*>(text.data()), static_cast<unsigned>(text.size())};
}

Identity read_identity(const plant::Plant& plant) {
  plant::check_tls_key(plant);
  std::string certificate_text = read_file(plant::certificate_file(plant), kMaxPemBytes);
  std::string key_text = read_file(plant::tls_key_file(plant), kMaxPemBytes);
  const gnutls_datum_t certificate = datum_of(certificate_text);
  const gnutls_datum_t key = datum_of(key_text);
  gnutls_certificate_credentials_t made = nullptr;
  if (gnutls_certificate_allocate_credentials(&made) != 0) throw std::bad_alloc();
  Identity identity(made);
  if (gnutls_certificate_set_x509_key_mem(made, &certificate, &key, GNUTLS_X509_FMT_PEM) < 0)
    throw InputError("api.crt and api.key do not belong together");
  return identity;
}

int choose_key(gnutls_session_t session) {
  std::array<char, 256> name{};
  std::size_t size = name.size() - 1;
  unsigned type = 0;
  if (gnutls_server_name_get(session, name.data(), &size, &type, 0) != 0) return 0;
  auto* const key = find_key(name.data());
  return key != nullptr ? gnutls_credentials_set(session, GNUTLS_CRD_CERTIFICATE, key) : 0;
}

}  // namespace

void take_up_tls_key(const plant::Plant& plant, const std::string& first_pin) {
  const std::string pin = plant::read_certificate_pin(plant);
  client::trust_key(pin);
  const std::string name = client::name_of_key(pin);
  if (pin == first_pin || find_key(name) != nullptr) return;
  Identity identity = read_identity(plant);
  if (plant::read_certificate_pin(plant) != pin) return;
  const std::scoped_lock lock(later_mutex);
  later_keys.try_emplace(name, std::move(identity));
}

void offer_later_keys(MHD_Connection* connection) {
  const std::scoped_lock lock(later_mutex);
  if (later_keys.empty()) return;
  if (const auto* const tls =
          MHD_get_connection_info(connection, MHD_CONNECTION_INFO_GNUTLS_SESSION)) {
    gnutls_handshake_set_post_client_hello_function(static_cast<gnutls_session_t>(tls->tls_session),
                                                    choose_key);
  }
}

}  // namespace vplc::api
