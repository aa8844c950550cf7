// Requests to an etcd cluster, through the JSON gateway of its v3 API.
#pragma once

#include <atomic>
#include <map>
#include <nlohmann/json_fwd.hpp>

#include "plant/plant.hpp"

namespace vplc::deploy {

inline constexpr const char* kEtcdIsFull =
    "etcd is full, and takes no deploy, rollback or revocation. Delete old revisions with `vplc "
    "deploy --keep-revisions N`. Then run `etcdctl compact REVISION`, "
    "`etcdctl defrag --cluster` and `etcdctl alarm disarm`";

/// A member has refused a request for its size, so nothing was stored.
struct RequestTooLarge : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// Thread-safe. For `https` members it uses `etcd-ca.crt` of the keys folder in place of the
/// system's authorities, and presents `etcd.crt` and `etcd.key`, each if it is there.
class EtcdGateway {
 public:
  explicit EtcdGateway(const plant::Plant& plant) : EtcdGateway(plant, plant.etcd) {}
  /// Asks only those members.
  EtcdGateway(const plant::Plant& plant, std::vector<std::string> members)
      : members_(std::move(members)), keys_folder_(plant.keys_folder), networks_(plant.networks) {}

  /// The first answer of any member. The request must bear repeating, since a member that is slow
  /// is not waited for before the next is asked. Throws ArchiveDown or RequestTooLarge.
  nlohmann::json ask(std::string_view call, const nlohmann::json& request) const;
  /// Gives each key that has the prefix, without that, and its value.
  [[nodiscard]] std::map<std::string, std::string> entries_under(const std::string& prefix,
                                                                 bool keys_only = false) const;
  /// No member has answered a trivial request in that time, nor have all refused it.
  [[nodiscard]] bool is_silent_for(Duration time) const;
  /// Throws as `ask` does.
  [[nodiscard]] bool is_full() const;

 private:
  [[nodiscard]] bool serves_within(Duration time) const;
  /// Empty if `give_up_at` comes first.
  [[nodiscard]] std::string ask_members(std::string_view call, const std::string& request,
                                        Instant give_up_at = kNever) const;

  std::vector<std::string> members_;
  std::filesystem::path keys_folder_;
  Networks networks_;
  /// The member that answered last.
  mutable std::atomic<std::size_t> first_ = 0;
};

}  // namespace vplc::deploy
