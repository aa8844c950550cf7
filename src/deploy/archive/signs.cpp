#include "deploy/archive/signs.hpp"

#include <fcntl.h>
#include <fmt/ranges.h>

#include <nlohmann/json.hpp>
#include <sstream>

#include "base/digest.hpp"
#include "deploy/archive/etcd_gateway.hpp"
#include "deploy/archive/watch.hpp"
#include "deploy/revision/base64.hpp"
#include "os/clock.hpp"
#include "os/descriptor.hpp"

namespace vplc::deploy {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::json;

constexpr Duration kShowEvery = std::chrono::milliseconds(500);
constexpr std::chrono::seconds kShortestLease(5);
/// A lease is longer by the time of so many requests. Two fall between one renewal and the next.
constexpr int kRequestsPerLease = 3;
constexpr Duration kRenewEvery = std::chrono::milliseconds(1400);

/// Each sign is a shared lock on one byte of the folder above the revisions, whose own may not
/// exist yet. That needs no right to write, and hinders nobody.
class Locks {
 public:
  explicit Locks(const plant::Plant& local) {
    std::error_code unknown;
    fs::path folder = fs::weakly_canonical(fs::absolute(local.revisions_folder), unknown);
    if (!folder.has_filename()) folder = folder.parent_path();
    name_ = folder.filename();
    above_ = os::Descriptor(open(folder.parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  }

  void show(const Signs& signs) {
    for (const std::string& sign : shown_) {
      if (!signs.contains(sign)) control(F_OFD_SETLK, F_UNLCK, sign);
    }
    for (const std::string& sign : signs) control(F_OFD_SETLK, F_RDLCK, sign);
    shown_ = signs;
  }

  bool is_shown(const std::string& sign) { return control(F_OFD_GETLK, F_WRLCK, sign) == F_RDLCK; }

 private:
  /// Gives the type of lock that the call reports.
  short control(int command, short type, const std::string& sign) {
    constexpr std::size_t kDigitsOfOffset = 15;
    struct flock lock {};
    lock.l_type = type;
    lock.l_start =
        std::stoll(hex_digest(name_ + '/' + sign).substr(0, kDigitsOfOffset), nullptr, 16);
    lock.l_len = 1;
    return fcntl(above_.get(), command, &lock) == 0 ? lock.l_type : short{F_UNLCK};
  }

  std::string name_;
  os::Descriptor above_;
  Signs shown_;
};

std::string prefix_of(const plant::Plant& local) {
  return "/vplc/" + local.name + "/running/";
}

std::string key_of_any_host(const plant::Plant& local) {
  return to_base64("/vplc/" + local.name + "/has-run");
}

/// One key has all the signs of a process. It is written only when they change, since etcd keeps
/// every write until it is compacted.
class Lease {
 public:
  Lease(const plant::Plant& local, const std::string& holder)
      : gateway_(local), key_(to_base64(prefix_of(local) + holder)) {}

  void show(const Signs& signs) {
    if (id_.empty() && signs.empty()) return;
    if (id_.empty() || os::now() >= renew_at_) renew();
    if (shown_ == signs) return;
    shown_.reset();  // A write that fails may have been made.
    const std::string lines = fmt::to_string(fmt::join(signs, "\n"));
    std::ignore = ask("put", {{"key", key_}, {"value", to_base64(lines)}, {"lease", id_}});
    shown_ = signs;
  }

 private:
  [[nodiscard]] Json ask(std::string_view call, const Json& request) {
    const Instant began = os::now();
    Json answer = gateway_.ask(call, request);
    needed_ = kShortestLease + kRequestsPerLease * floor<std::chrono::seconds>(os::now() - began);
    return answer;
  }

  void renew() {
    renew_at_ = os::now() + kRenewEvery;
    const bool fits = needed_ <= granted_ && granted_ < 2 * needed_;
    // The answer for a lease that has lapsed has no time to live.
    if (fits && ask("lease/keepalive", {{"ID", id_}}).at("result").contains("TTL")) return;
    shown_.reset();
    for (granted_ = {}; granted_ < needed_;) {
      const std::chrono::seconds asked = needed_;
      id_ = ask("lease/grant", {{"TTL", asked.count()}}).at("ID");
      granted_ = asked;
    }
  }

  EtcdGateway gateway_;
  std::string key_;
  std::string id_;
  std::chrono::seconds needed_ = kShortestLease;
  std::chrono::seconds granted_{};
  Instant renew_at_;
  std::optional<Signs> shown_;
};

Signs all_in_etcd(const plant::Plant& local) {
  Signs all;
  for (const auto& [holder, signs] : EtcdGateway(local).entries_under(prefix_of(local))) {
    std::istringstream lines(signs);
    for (std::string line; std::getline(lines, line);) all.insert(line);
  }
  return all;
}

template <typename Board>
std::jthread keep_showing(const std::shared_ptr<Board>& board, std::function<Signs()> present) {
  return repeat(
      kShowEvery,
      [board, present = std::move(present)] {
        try {
          board->show(present());
        } catch (const std::exception&) {
          // The hosts have an alarm for an etcd that does not serve.
        }
      },
      true);
}

}  // namespace

std::string sign_of_host(std::string_view host) {
  return fmt::format("host {}", host);
}

std::string sign_of_field(std::string_view field) {
  return fmt::format("field {}", field);
}

std::jthread show_signs(const plant::Plant& local, const std::string& holder,
                        std::function<Signs()> present) {
  if (local.etcd.empty()) return keep_showing(std::make_shared<Locks>(local), std::move(present));
  return keep_showing(std::make_shared<Lease>(local, holder), std::move(present));
}

Signs shown_of(const plant::Plant& local, Signs asked) {
  if (asked.empty()) return asked;
  if (local.etcd.empty()) {
    Locks locks(local);
    std::erase_if(asked, [&](const std::string& sign) { return !locks.is_shown(sign); });
  } else {
    const Signs all = all_in_etcd(local);
    std::erase_if(asked, [&](const std::string& sign) { return !all.contains(sign); });
  }
  return asked;
}

void note_host(const plant::Plant& local) {
  if (!local.etcd.empty() && !has_had_a_host(local))
    EtcdGateway(local).ask("put", {{"key", key_of_any_host(local)}, {"value", ""}});
}

bool has_had_a_host(const plant::Plant& local) {
  return !local.etcd.empty() &&
         EtcdGateway(local).ask("range", {{"key", key_of_any_host(local)}}).contains("kvs");
}

}  // namespace vplc::deploy
