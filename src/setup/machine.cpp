#include "setup/machine.hpp"

#include <fmt/format.h>

#include <thread>

#include "base/error.hpp"
#include "base/file.hpp"
#include "client/client.hpp"
#include "host/format.hpp"
#include "net/tcp_port.hpp"
#include "os/cpus.hpp"
#include "plant/keys/keys.hpp"
#include "setup/etcd_cluster.hpp"
#include "setup/etcd_keys.hpp"
#include "store/log.hpp"
#include "store/memory_disk.hpp"

namespace vplc::setup {
namespace {

namespace fs = std::filesystem;

// The units in packaging/systemd name these too.
constexpr const char* kHome = "/var/lib/vplc";
constexpr const char* kEtcdSettings = "/etc/vplc/etcd.env";
constexpr const char* kEtcdCluster = "/etc/vplc/etcd-cluster.env";
constexpr const char* kEtcdLog = "/var/lib/vplc-etcd/member/wal";

constexpr Duration kLongestEtcdStart = std::chrono::seconds(60);

constexpr const char* kNetworkSettings = R"(net.core.rmem_max = 4194304
net.core.wmem_max = 4194304
net.ipv4.neigh.default.gc_thresh2 = 16384
net.ipv4.neigh.default.gc_thresh3 = 32768
)";

/// As a unit can have it with no quoting.
std::string plain_path(const fs::path& path) {
  std::string text = fs::absolute(path).lexically_normal();
  const auto is_plain = [](unsigned char letter) {
    return std::isalnum(letter) != 0 || std::strchr("/._-", letter) != nullptr;
  };
  if (std::ranges::all_of(text, is_plain)) return text;
  throw InputError(text + ": a service's path may have only ASCII letters, digits and / . _ -");
}

bool is_at_home(const fs::path& path) {
  return plain_path(path).starts_with(std::string(kHome) + '/');
}

fs::path settings_of(const std::string& unit) {
  return fmt::format("/etc/systemd/system/{}.service.d/10-setup.conf", unit);
}

std::ptrdiff_t entries_in(const fs::path& folder) {
  if (!fs::exists(folder)) return 0;
  return std::ranges::count_if(fs::directory_iterator(folder), [](const fs::directory_entry& each) {
    return each.path().filename() != "lost+found";
  });
}

/// As `vplc format` leaves it. A host that runs there adds other files.
bool is_just_formatted(const plant::Plant& plant, const fs::path& folder) {
  constexpr std::size_t kLargestEmptyLog = 65536;
  const fs::path file = folder / "retained.log";
  if (entries_in(folder) != 1 || !fs::exists(file) || fs::file_size(file) > kLargestEmptyLog)
    return false;
  const std::string bytes = read_file(file, kLargestEmptyLog);
  store::MemoryDisk copy;
  copy.file.emplace(bytes.begin(), bytes.end());
  const store::Log log(copy, 0, plant::read_plant_id(plant));
  return log.origin() == wire::LogOrigin::formatted &&
         std::ranges::none_of(plant.all_controllers(),
                              [&](std::uint32_t each) { return log.find(each) != nullptr; });
}

/// It restarts nothing, since that is for a moment of the operator's choice.
void add_unit(Steps& steps, const std::string& unit, const std::string& settings,
              bool has_news = false) {
  const bool is_old = fs::exists(settings_of(unit));
  has_news = steps.write(settings_of(unit), settings) || has_news;
  steps.systemctl({"daemon-reload"});
  if (is_old && has_news) steps.add(unit + " takes its new settings when it next starts");
}

void add_start(Steps& steps, const std::string& unit) {
  steps.systemctl({"enable", "--now", unit + ".service"});
}

void add_network_settings(Steps& steps) {
  steps.write("/etc/sysctl.d/50-vplc-setup.conf", kNetworkSettings);
  steps.systemctl({"restart", "systemd-sysctl.service"});
}

class HostPlan {
 public:
  HostPlan(const plant::Plant& plant, const plant::Host& host, Past past)
      : plant_(plant), host_(host), past_(past), members_(members_of(plant)) {
    if (host.is_unresolved() || net::use_of_port(host.address) == net::PortUse::not_known) {
      throw InputError(
          fmt::format("{} is at {}, and this machine does not have that address", host.name,
                      host.machine.empty() ? format_ip(host.address.ip) : host.machine));
    }
    plant::check_host_keys(plant);
    others_ = client::Client(plant, plant::Access::read_only).status();
    if (others_.refusals.size() > others_.busy.size())
      throw InputError(others_.refusals.front() + ". Copy the keys from a running host");
    const auto own = std::ranges::find(members_, &host, &Member::host);
    if (own != members_.end()) member_ = &*own;
    if (member_ != nullptr && fs::exists(kEtcdLog)) listing_ = listing_of(plant, *member_);
    if (listing_.is_outside && past_ != Past::replaces) {
      throw InputError(
          "this machine was removed from etcd, or has begun another with --new. To join it again, "
          "add --replace");
    }
    if (member_ != nullptr && (!fs::exists(kEtcdLog) || listing_.is_outside))
      standing_ = standing_of(plant, *member_);
    is_first_ = !fs::exists(settings_of(unit())) || fs::exists(held_mark());
    is_formatted_ = is_first_ && is_just_formatted(plant, host.data_folder);
    if (is_formatted_ && past_ == Past::untold) past_ = Past::none;
  }

  Steps steps() && {
    if (member_ != nullptr) add_authority();
    add_disk();
    steps_.give(kHome, "vplc", "its package");
    add_network_settings(steps_);
    add_host();
    if (member_ != nullptr) add_etcd();
    if (plant_.etcd.empty())
      steps_.add("The description names no etcd, which `vplc deploy` needs on several machines");
    return std::move(steps_);
  }

 private:
  [[nodiscard]] std::string unit() const { return "vplc-host@" + host_.name; }

  /// It is there while the unit has its settings, but has never been let start.
  [[nodiscard]] fs::path held_mark() const { return "/etc/vplc/" + unit() + ".held"; }

  [[nodiscard]] bool has_run(std::uint32_t controller) const {
    const auto has_lost_it = [&](const std::optional<client::HostReport>& host) {
      return host && std::ranges::any_of(host->seats, [&](const client::SeatReport& seat) {
               return seat.status.controller == plant_.controllers[controller].id &&
                      seat.status.role == replica::Role::lost;
             });
    };
    return others_.controllers[controller].epoch != wire::Epoch::none ||
           std::ranges::any_of(others_.hosts, has_lost_it);
  }

  /// A first run waits for all of its hosts, so in a new plant only others' controllers can run.
  [[nodiscard]] bool has_predecessor() const {
    return standing_ == Standing::stranger ||
           std::ranges::any_of(plant_.all_controllers(), [&](std::uint32_t each) {
             return has_run(each) && std::ranges::count(plant_.controllers[each].seats,
                                                        plant_.host_index(host_.name)) != 0;
           });
  }

  [[nodiscard]] bool was_etcd_used() const {
    return std::ranges::any_of(others_.hosts,
                               [](const auto& each) { return each && each->revision != 0; }) ||
           (fs::exists(kEtcdCluster) &&
            plant::read_text(kEtcdCluster).find("STATE=existing") != std::string::npos);
  }

  [[nodiscard]] bool begins_etcd() const {
    return standing_ == Standing::unknown && past_ == Past::none && !was_etcd_used();
  }

  /// Machines that are off or out of reach look just like those that are yet to be set up.
  [[nodiscard]] bool is_disk_in_doubt() const { return past_ == Past::untold && may_format(); }

  [[nodiscard]] bool is_etcd_in_doubt() const {
    return past_ == Past::untold && standing_ == Standing::unknown &&
           (is_disk_in_doubt() || !was_etcd_used());
  }

  /// A formatted folder vouches that it has lost nothing, which only a new plant's can.
  [[nodiscard]] bool may_format() const {
    return is_first_ && entries_in(host_.data_folder) == 0 && !has_predecessor();
  }

  void add_disk() {
    const std::string folder = plain_path(host_.data_folder);
    for (const char* hidden : {"/home/", "/root/", "/tmp/", "/var/tmp/"}) {
      if (folder.starts_with(hidden))
        throw InputError(fmt::format("{}: the service cannot see {}, so give {} other 'data'",
                                     folder, hidden, host_.name));
    }
    if (is_formatted_) {
      steps_.add(fmt::format("Keep {}, which `vplc format` has marked as new", folder));
    } else if (entries_in(folder) != 0) {
      steps_.add(fmt::format("Keep {} as it is", folder));
      // Outside the plant's own folder, only a former machine's data changes its owner.
      if (!is_first_ || !fs::exists(host_.data_folder / "retained.log")) return;
    } else if (is_disk_in_doubt()) {
      steps_.add("Make " + folder, [folder] { fs::create_directories(folder); });
      steps_.hold_back("formatting " + folder);
    } else if (past_ != Past::none || !may_format()) {
      steps_.add(
          fmt::format("Do not format {}: it may replace a lost disk, and will catch up", folder));
    } else {
      steps_.add("Format " + folder, [&plant = plant_, name = host_.name, folder] {
        host::format_data_folder(plant, name, folder);
      });
    }
    if (!is_at_home(folder)) steps_.give(folder, "vplc", "its package");
  }

  [[nodiscard]] std::string host_settings() const {
    std::string text =
        fmt::format("[Unit]\nRequiresMountsFor={}\n\n[Service]\nEnvironment=PLANT={}\n",
                    plain_path(host_.data_folder), plain_path(plant_.file));
    if (!is_at_home(host_.data_folder))
      text += fmt::format("ReadWritePaths={}\n", plain_path(host_.data_folder));
    if (member_ != nullptr && cpus_.size() > 1)
      text += fmt::format("CPUAffinity={}\n", fmt::join(std::span(cpus_).subspan(1), " "));
    return text;
  }

  /// A host that ran would fill its folder, so one that is held back is not even enabled.
  void add_host() {
    if (is_disk_in_doubt()) steps_.write(held_mark(), "# It waits for --new or --replace.\n");
    add_unit(steps_, unit(), host_settings());
    if (is_disk_in_doubt()) return steps_.hold_back("starting " + unit());
    if (const fs::path mark = held_mark(); fs::exists(mark))
      steps_.add("Remove " + mark.string(), [mark] { fs::remove(mark); });
    // The next member would take a host with a revision for a sign of a cluster to join.
    const bool joins_new_etcd =
        standing_ == Standing::awaited && past_ == Past::none && !was_etcd_used();
    if ((begins_etcd() || joins_new_etcd) && entries_in(host_.data_folder / "revisions") != 0) {
      steps_.systemctl({"enable", unit() + ".service"});
      return steps_.add(fmt::format(
          "Do not start {}: set up all members, run `vplc deploy --stopped`, and then start it",
          unit()));
    }
    add_start(steps_, unit());
  }

  void add_authority() {
    const bool has_certificate = fs::exists(authority_file(plant_));
    if (has_certificate && fs::exists(authority_key_file(plant_)))
      return plant::check_secret(authority_key_file(plant_));
    // Two machines must not make one each.
    if (has_certificate || member_ != members_.data() || past_ == Past::replaces ||
        fs::exists(kEtcdSettings)) {
      throw InputError(
          fmt::format("{} lacks etcd-ca.crt or etcd-ca.key. Copy the keys from another member of "
                      "etcd. They are "
                      "made when {} is first set up",
                      plant_.keys_folder.string(), members_.front().host->name));
    }
    steps_.add(fmt::format("Make {}/etcd*. Copy those to the other machines before you set them up",
                           plain_path(plant_.keys_folder)),
               [&plant = plant_] { create_etcd_keys(plant); });
  }

  [[nodiscard]] std::string etcd_settings() const {
    // etcd does not start if it cannot bind an address, as when one of two cards has failed.
    const std::string listens = plant_.networks.are_two() ? "0.0.0.0" : format_ip(host_.address.ip);
    return fmt::format(R"(ETCD_NAME={0}
ETCD_LISTEN_CLIENT_URLS=https://{1}:{2}
ETCD_LISTEN_PEER_URLS=https://{1}:{3}
ETCD_ADVERTISE_CLIENT_URLS={4}
ETCD_INITIAL_ADVERTISE_PEER_URLS={5}
)",
                       host_.name, listens, member_->port, member_->port + 1,
                       fmt::join(member_->client_urls, ","), fmt::join(member_->peer_urls, ","));
  }

  static void write_cluster(const char* state, const std::string& cluster,
                            const std::string& token = {}) {
    std::string text =
        fmt::format("ETCD_INITIAL_CLUSTER_STATE={}\nETCD_INITIAL_CLUSTER={}\n", state, cluster);
    if (!token.empty()) text += fmt::format("ETCD_INITIAL_CLUSTER_TOKEN={}\n", token);
    if (!fs::exists(kEtcdCluster) || !plant::read_text(kEtcdCluster).ends_with(text))
      write_settings(kEtcdCluster, text);
  }

  /// The first member is set up first, and the others take its token. Two that each drew one would
  /// never make a cluster.
  [[nodiscard]] bool may_begin_alone() const { return member_ == members_.data(); }

  void require_company() const {
    const auto answers = [&](const Member& each) {
      return &each != member_ && listens(plant_, each);
    };
    if (may_begin_alone() || std::ranges::any_of(members_, answers)) return;
    throw std::runtime_error(fmt::format(
        "no other member of etcd answers, so nothing shows that the plant is new. If it is, set {} "
        "up first, and connect this machine to it. Otherwise start the others, and give --replace",
        members_.front().host->name));
  }

  static void begin_cluster(const plant::Plant& plant, const Member& member, bool may_be_alone) {
    std::optional<std::string> token = offered_token(plant, member);
    if (!token && !may_be_alone) {
      throw std::runtime_error(
          "no other member of etcd answers. See that this machine has the keys of the first one, "
          "and run this again");
    }
    if (!token) token = draw_cluster_token();
    write_cluster("new", first_cluster(members_of(plant), member, *token), *token);
  }

  /// A member that has lost its log must not come back under its old id, with its votes forgotten.
  void add_membership() {
    if (begins_etcd()) {
      require_company();
      return steps_.add("Begin an etcd cluster, which serves once most members are set up",
                        [&plant = plant_, member = *member_, alone = may_begin_alone()] {
                          begin_cluster(plant, member, alone);
                        });
    }
    steps_.add(standing_ == Standing::awaited
                   ? "Join the etcd cluster"
                   : "Join the etcd cluster, in place of any member that this machine replaces",
               [&plant = plant_, member = *member_] {
                 write_cluster("existing", make_room_for(plant, member));
               });
  }

  /// etcd reads these settings only if it has no log. It then finds nobody to ask, and ends.
  static void bind_to_log(const Member& member) {
    for (const Instant end = Instant::clock::now() + kLongestEtcdStart; !fs::exists(kEtcdLog);) {
      if (Instant::clock::now() > end)
        throw std::runtime_error(
            "etcd has not started. See `journalctl -u vplc-etcd`, and run this again");
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
    }
    write_cluster("existing", first_cluster({member}, member, {}));
  }

  void mend_listing() {
    if (const std::string& id = listing_.id_with_other_urls; !id.empty()) {
      steps_.add("Tell etcd this member's new addresses",
                 [&plant = plant_, id, member = *member_] { update_urls(plant, id, member); });
    }
    if (!listing_.is_outside) return;
    const fs::path data = fs::path(kEtcdLog).parent_path();
    const fs::path aside = data.parent_path() / "removed-member";
    steps_.systemctl({"stop", "vplc-etcd.service"});
    steps_.add("Move the data of its former membership to " + aside.string(), [=] {
      fs::remove_all(aside);
      fs::rename(data, aside);
    });
  }

  void add_etcd() {
    bool has_news = steps_.write(kEtcdSettings, etcd_settings());
    const fs::path trusted = fs::path(kEtcdKeys) / "ca.crt";
    has_news = has_news || !fs::exists(trusted) ||
               plant::read_text(trusted) != plant::read_text(authority_file(plant_));
    if (has_news) {
      steps_.add(fmt::format("Make this member's certificate in {}", kEtcdKeys),
                 [&plant = plant_, &host = host_] {
                   fs::create_directories(kEtcdKeys);
                   certify_member(plant, host, kEtcdKeys);
                 });
    }
    steps_.give(kEtcdKeys, "etcd", "Debian's etcd-server");
    add_unit(steps_, "vplc-etcd", fmt::format("[Service]\nCPUAffinity={}\n", cpus_.front()),
             has_news);
    if (is_etcd_in_doubt()) return steps_.hold_back("starting vplc-etcd");
    mend_listing();
    if (standing_) add_membership();
    add_start(steps_, "vplc-etcd");
    steps_.add("Wait for etcd's data, and let it start only with that from now on",
               [member = *member_] { bind_to_log(member); });
  }

  const plant::Plant& plant_;
  const plant::Host& host_;
  Past past_;
  /// No setup has started this host on this machine.
  bool is_first_ = false;
  /// By the user, before that first start.
  bool is_formatted_ = false;
  std::vector<Member> members_;
  /// This machine's, if it has one.
  const Member* member_ = nullptr;
  /// Of that member, unless it has its data.
  std::optional<Standing> standing_;
  Listing listing_;
  client::PlantStatus others_;
  os::CpuList cpus_ = os::allowed_cpus();
  Steps steps_;
};

}  // namespace

Steps plan_machine(const plant::Plant& plant, const std::string& name, Past past) {
  for (const fs::path& path : {plant.file, plant.keys_folder, plant.cache_folder}) {
    if (is_at_home(path)) continue;
    throw InputError(fmt::format("{} is not in {}, where the services work. Copy the plant there",
                                 plain_path(path), kHome));
  }
  if (std::ranges::count(plant.fields, name, &plant::Field::name) == 0)
    return HostPlan(plant, plant.hosts[plant.host_index(name)], past).steps();
  plant::read_coupler_keys(plant, plant.field_index(name));
  Steps steps;
  steps.give(kHome, "vplc", "its package");
  add_network_settings(steps);
  add_unit(steps, "vplc-field@" + name,
           fmt::format("[Service]\nEnvironment=PLANT={}\n", plain_path(plant.file)));
  add_start(steps, "vplc-field@" + name);
  return steps;
}

}  // namespace vplc::setup
