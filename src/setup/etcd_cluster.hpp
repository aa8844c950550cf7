// Which hosts have a member of etcd beside them, and how a new machine becomes one.
#pragma once

#include "plant/plant.hpp"

namespace vplc::setup {

/// This member's certificates. The unit in packaging/systemd names the folder too.
inline constexpr const char* kEtcdKeys = "/etc/vplc/etcd";

struct Member {
  const plant::Host* host = nullptr;
  /// For clients. The other members use the next.
  std::uint16_t port = 0;
  /// One of each for each network, in order.
  std::vector<std::string> client_urls;
  std::vector<std::string> peer_urls;
};

/// Those of the description's `etcd` that are at hosts' addresses. Throws InputError unless that is
/// all or none.
std::vector<Member> members_of(const plant::Plant& plant);

/// etcd works out all ids from the token, so no member of another cluster counts in this one.
std::string draw_cluster_token();
/// The value of `--initial-cluster` for a cluster that begins. Until the other members have run,
/// their names end in the token, since etcd tells it in no other way.
std::string first_cluster(const std::vector<Member>& members, const Member& own,
                          const std::string& token);
/// That of the cluster which another member has begun, or nothing if none answers. Throws if the
/// place of `own` in it has been taken before.
std::optional<std::string> offered_token(const plant::Plant& plant, const Member& own);

/// Whether its port for the other members is open, as it is long before the cluster serves.
bool listens(const plant::Plant& plant, const Member& member);

enum class Standing : std::uint8_t {
  /// No member serves.
  unknown,
  /// The cluster has a place for it, which nobody has taken.
  awaited,
  /// Another machine had its place, or there is none.
  stranger,
};
/// For a member that has no data. Throws InputError if the description is out of date.
Standing standing_of(const plant::Plant& plant, const Member& member);

/// What the other members say of one that has data. It is empty if they agree, or do not answer.
struct Listing {
  /// It was removed, or its data is of another cluster.
  bool is_outside = false;
  std::string id_with_other_urls;
};
Listing listing_of(const plant::Plant& plant, const Member& member);
void update_urls(const plant::Plant& plant, const std::string& id, const Member& member);

/// Has the running cluster await `member`, in place of the one that had its address, or of the one
/// that the description no longer has. Returns the value of `--initial-cluster`.
std::string make_room_for(const plant::Plant& plant, const Member& member);

}  // namespace vplc::setup
