// The streams of changes and of samples that one host serves. Each has a thread of its own.
#pragma once

#include <list>
#include <thread>

#include "api/http.hpp"
#include "client/reply.hpp"
#include "stream/subscription.hpp"

namespace vplc::host {
class Host;
}

namespace vplc::api {

inline constexpr const char* kChangesPath = "/v1/changes";

/// Thread-safe. Its streams go on through deploys.
class Subscriptions {
 public:
  /// Whether a token is still good: `done`, `denied`, or anything else if that is not known.
  using Judge = std::function<client::Result(const std::string& token)>;

  /// `plant` need have only this host's controllers, and `whole` has all.
  Subscriptions(host::Host& host, stream::PlantSource plant, stream::PlantSource whole,
                Judge judge);

  /// Nothing if it is not for one of these streams. Throws InputError.
  std::optional<HttpResponse> answer(const HttpRequest& request, const std::string& token);

 private:
  /// `feeds` are the samples for hosts' panels and MQTT, which clients must not crowd out.
  enum class Kind : std::uint8_t { changes, samples, feeds };
  using Body = std::function<void(Stream&, const std::stop_token&)>;

  struct Running {
    Kind kind = Kind::changes;
    std::string token;
    std::shared_ptr<Stream> stream;
    Instant vouched_at;
    std::jthread thread;
  };

  /// Calls `build` only once the stream has its place, and room for so many tags.
  HttpResponse start(Kind kind, const std::string& token, std::size_t tags,
                     const std::function<Body(stream::Share&)>& build);
  /// Ends the streams whose tokens have been revoked, and lets go of those that have ended.
  void look_after(const std::stop_token& stop);

  host::Host& host_;
  stream::PlantSource plant_;
  stream::PlantSource whole_;
  Judge judge_;
  /// Those being read, for samples and for changes.
  std::array<std::atomic<std::ptrdiff_t>, 2> long_lists_{};
  std::array<std::atomic<std::ptrdiff_t>, 2> huge_lists_{};
  /// By kind: what is left of the room, and how many are being built.
  std::array<stream::Share::Room, 3> rooms_;
  std::array<std::atomic<std::ptrdiff_t>, 3> starting_{};
  std::mutex mutex_;
  /// Only the keeper removes any.
  std::list<Running> running_;
  std::jthread keeper_;
};

}  // namespace vplc::api
