#include "host/host.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <random>
#include <set>
#include <shared_mutex>

#include "capture/recorder.hpp"
#include "host/drain_mark.hpp"
#include "host/format.hpp"
#include "host/key_ring.hpp"
#include "host/lane_thread.hpp"
#include "host/link.hpp"
#include "host/paths/path_watch.hpp"
#include "host/post_office.hpp"
#include "host/spec.hpp"
#include "host/threads.hpp"
#include "net/arp_memory.hpp"
#include "net/neighbour_keeper.hpp"
#include "net/twin_transport.hpp"
#include "net/xdp/device.hpp"
#include "net/xdp/transport.hpp"
#include "os/memory.hpp"
#include "os/spare_memory.hpp"
#include "plant/description/stand_in.hpp"
#include "plant/keys/keys.hpp"
#include "record/names.hpp"
#include "record/ring.hpp"
#include "store/folder_disk.hpp"

namespace vplc::host {
namespace {

constexpr Duration kPatienceWithLane = std::chrono::seconds(5);
/// For a copy that lags behind a stop, or whose primary has gone, to leave service.
constexpr Duration kPatienceWithCopy = std::chrono::seconds(1);

/// What a host is to be in one controller.
struct Place {
  /// Of the controller, in the plant.
  std::uint32_t index = 0;
  wire::SeatIndex seat = 0;
  std::uint32_t lane = 0;
  /// A seat can carry on only while this stays the same, and its map is only extended.
  std::size_t terms = 0;
  std::shared_ptr<const IoMap> io;
  plant::Loaded loaded;
  std::vector<Peer> peers;
};

/// By the controller's id, and with no program yet.
std::map<std::uint32_t, Place> places_on(const plant::Plant& plant, std::uint32_t host) {
  std::map<std::uint32_t, Place> places;
  for (std::uint32_t index = 0; index < plant.controllers.size(); ++index) {
    const plant::Controller& controller = plant.controllers[index];
    if (std::ranges::count(controller.seats, host) == 0) continue;
    const auto seats = controller.numbered_seats();
    const auto seat = static_cast<wire::SeatIndex>(std::ranges::find(seats, host) - seats.begin());
    const std::uint32_t lane = plant::lane_of(plant.hosts[host], controller);
    const Past past = plant.past_of(controller);
    const std::string terms =
        fmt::format("{} {} {} {} {} {}", seat, past.founders(), lane, plant.hosts[host].cores,
                    past.move, plant::lasting_build_of(plant, controller));
    places[controller.id] = {index, seat, lane, std::hash<std::string>{}(terms),
                             std::make_shared<IoMap>(controller.io)};
    places[controller.id].peers = peers_of(plant, controller);
  }
  return places;
}

void load_programs(const plant::Plant& plant, std::map<std::uint32_t, Place>& places,
                   bool allow_stand_ins = false) {
  std::vector<std::uint32_t> indexes;
  indexes.reserve(places.size());
  for (const auto& [id, place] : places) indexes.push_back(place.index);
  const std::vector<plant::Loaded> programs = allow_stand_ins
                                                  ? plant::load_for_start(plant, indexes)
                                                  : plant::load_programs(plant, indexes);
  auto program = programs.begin();
  for (auto& [id, place] : places) place.loaded = *program++;
}

/// Hosts that share a disk and a load would otherwise all rewrite their logs together.
std::size_t random_slack_bytes() {
  constexpr std::size_t kLeast = 4 << 20;
  return kLeast + std::random_device{}() % kLeast;
}

template <std::size_t kSize>
void add(std::array<std::uint64_t, kSize>& sum, const std::array<std::uint64_t, kSize>& part) {
  std::ranges::transform(sum, part, sum.begin(), std::plus{});
}

/// Long enough for an operator, or a scrape of the metrics, to see it.
bool lately(std::optional<Instant> time) {
  return time && os::now() - *time < std::chrono::minutes(1);
}

void add(Snapshot& sum, const LaneReport& lane) {
  sum.counters.scans += lane.counters.scans;
  sum.counters.degraded_scans += lane.counters.degraded_scans;
  sum.counters.missed_periods += lane.counters.missed_periods;
  sum.counters.datagrams_sent += lane.counters.datagrams_sent;
  sum.counters.replication_bytes += lane.counters.replication_bytes;
  add(sum.counters.received, lane.counters.received);
  add(sum.counters.milestones, lane.counters.milestones);
  sum.sockets.sent += lane.socket.sent;
  sum.sockets.received += lane.socket.received;
  sum.sockets.send_errors += lane.socket.send_errors;
  sum.sockets.overflows += lane.socket.overflows;
  sum.sends_fail |= lately(lane.socket.last_send_error);
  sum.overflowing |= lately(lane.socket.last_overflow);
  if (lately(lane.counters.other_protocol.heard_at)) {
    sum.counters.other_protocol = lane.counters.other_protocol;
  }
}

/// All of a lane's controllers may start at once, and each start reports a whole image.
std::size_t ring_bytes(const LaneSetup& lane) {
  std::size_t images = 0;
  for (const replica::Spec& spec : lane.specs) images += spec.initial_image->size();
  const std::size_t usual = record::kLaneRingBytes / (lane.config.fastest ? 1 : 4);
  return std::max(usual, images + record::kLaneRingBytes / 8);
}

/// Where memory runs out, the kernel may end the host, and every host gets the same deploy. So a
/// host takes no program unless it has the memory for images of so many `bytes`.
void require_memory_for(std::size_t bytes) {
  // A copy holds its image in four buffers, the store in four, and the flight recorder in two.
  // Some of those grow by half.
  constexpr std::size_t kImagesHeld = 12;
  if (bytes == 0) return;
  const std::uint64_t spare = os::spare_memory();
  if (kImagesHeld * bytes <= spare) return;
  throw std::runtime_error(
      fmt::format("the new programs need {} MB of memory, and it has {} MB to spare. Give it more, "
                  "or take the deploy back with --rollback",
                  (kImagesHeld * bytes >> 20) + 1, spare >> 20));
}

}  // namespace

struct Host::Parts {
  struct Seated {
    Place place;
    std::uint64_t first_edition = 0;
    /// Those offered since, by edition. Guarded by `offers_mutex`.
    std::map<std::uint64_t, plant::Loaded> offered;
    /// Those that the seat has given up, and its slot has not.
    std::set<std::uint64_t> withdrawn;

    [[nodiscard]] const plant::Loaded& loaded(std::uint64_t edition) const {
      const auto found = offered.find(edition);
      return found != offered.end() ? found->second : place.loaded;
    }
  };

  /// The images that other seats have been offered, and have yet to take all their memory for.
  std::size_t bytes_to_come(std::uint32_t but_for) {
    const std::scoped_lock lock(offers_mutex);
    std::size_t bytes = 0;
    for (const auto& [id, seat] : seated) {
      std::size_t largest = 0;
      for (const auto& [edition, loaded] : seat.offered)
        largest = std::max(largest, loaded.initial_image->size());
      if (id != but_for && largest > slots.at(id).room()) bytes += largest;
    }
    return bytes;
  }

  Parts(const plant::Plant& plant, std::uint32_t host_index, Options host_options)
      : options(std::move(host_options)),
        keys_folder(plant.keys_folder),
        keys(plant::read_host_keys(keys_folder)),
        realtime(!options.cpus.empty() || !crowded(plant, host_index)),
        cpus_in_crowd(realtime || !may_run_in_real_time() ? os::CpuList() : os::allowed_cpus()),
        first_lanes(plant.hosts[host_index].lanes()),
        cores(plant.hosts[host_index].cores),
        link(share_of_link(plant, plant.hosts[host_index])),
        networks(plant.networks),
        disk(plant.hosts[host_index].data_folder),
        log(disk, random_slack_bytes(), plant::read_plant_id(plant), plant.hosts[host_index].name,
            options.log_reached),
        flight_recorder(plant.hosts[host_index], options.capture_hooks),
        post_office(
            std::bind_front(&Parts::route_of, this, Address(plant.hosts[host_index].address))) {}
  ~Parts() {
    neighbour_keeper.reset();
    path_watch.reset();
    // Lanes and the flusher call each other, so both stop before either is destroyed.
    for (auto& [number, lane] : lanes) lane.stop();
    flusher.reset();
  }

  /// Only while there is no flusher, since it reads the log.
  std::pair<replica::Spec, store::Slot*> take_seat(const plant::Plant& plant, const Place& place);
  /// `setup` has at least one seat, since a lane prepares its memory by their periods.
  LaneThread& add_lane(const plant::Plant& plant, std::uint32_t host_index, std::uint32_t lane,
                       LaneSetup setup);
  void start_flusher(const plant::Plant& plant);
  void start(const plant::Plant& plant);
  /// Gives the running lanes `keys`.
  void hand_out_keys();
  /// Those that any copy here would have to reach at once, if it took over. A host with no
  /// copy has the hosts that could give it one.
  std::vector<Peer> peers();
  PostOffice::Route route_of(Address own, std::uint32_t controller);
  void watch_network(Address own);
  void follow_networks(const plant::Plant& plant);
  [[nodiscard]] PathHealth path_health() const;

  const Options options;
  const std::filesystem::path keys_folder;
  /// These two change under `mutex`. There is a ring once a key has been in replacement.
  plant::HostKeys keys;
  std::unique_ptr<replica::KeyRing> key_ring;
  const bool realtime;
  /// Empty without real-time priority, since a pinned lane could not then leave a busy CPU.
  const os::CpuList cpus_in_crowd;
  const Instant began = os::now();
  const std::uint32_t first_lanes;
  /// Those that its lanes were given their CPUs by.
  std::uint32_t cores;
  const Link link;
  /// As when it started.
  const Networks networks;
  net::OnePortSet one_port{networks};
  /// Those, and the machines that such a segment shares with a host.
  net::OnePortSet one_port_segments{networks};
  store::FolderDisk disk;
  store::Log log;
  capture::Recorder flight_recorder;
  PostOffice post_office;
  Standing standing;
  /// Whoever changes the seats, slots, lanes or flusher holds it alone. Lanes never take it. A stop
  /// needs it, so nobody may wait for the disk with it held.
  std::shared_mutex mutex;
  std::map<std::uint32_t, store::Slot> slots;
  std::map<std::uint32_t, Seated> seated;
  std::map<std::uint32_t, std::uint64_t> unseated;
  /// By the card's address. Each has a channel for each lane that the host may get, or is null.
  std::map<std::uint32_t, std::unique_ptr<net::xdp::Device>> xdp;
  std::map<std::uint32_t, LaneThread> lanes;
  std::optional<store::Flusher> flusher;
  std::optional<net::NeighbourKeeper> neighbour_keeper;
  std::optional<PathWatch> path_watch;
  std::atomic<std::size_t> hosts_in_plant = 0;
  std::atomic<bool> tests_full_packets = false;
  std::atomic<bool> has_old_networks = false;
  os::Shortfalls shortfalls;
  std::vector<std::string> retained_losses;
  std::mutex offers_mutex;
  std::atomic<replica::Presence> presence = replica::Presence::serving;
};

std::pair<replica::Spec, store::Slot*> Host::Parts::take_seat(const plant::Plant& plant,
                                                              const Place& place) {
  const plant::Controller& controller = plant.controllers[place.index];
  const auto& [program, image, rewired, settings] = place.loaded;
  const Past past = plant.past_of(controller);
  log.take_seat(controller.id, past, place.seat);
  store::Slot& slot =
      slots.try_emplace(controller.id, controller.id, program, image, log, rewired, settings, past)
          .first->second;
  slot.hold_starts(options.hold_starts);
  standing.hear_of(slot.stored_revision());
  seated[controller.id] = {place, edition_of(place.loaded).id};
  flight_recorder.add_seat(controller);
  flight_recorder.learn(controller.id, seated[controller.id].first_edition, program);
  for (const std::string& loss : slot.losses()) {
    retained_losses.push_back(fmt::format("{}: {}", controller.name, loss));
  }
  replica::Spec spec = make_spec(plant, place.index, place.seat, place.loaded, keys.own.couplers);
  return {std::move(spec), &slot};
}

LaneThread& Host::Parts::add_lane(const plant::Plant& plant, std::uint32_t host_index,
                                  std::uint32_t lane, LaneSetup setup) {
  const plant::Host& host = plant.hosts[host_index];
  std::random_device entropy;
  setup.config.address = {host.address.ip, static_cast<std::uint16_t>(host.address.port + lane)};
  setup.config.host_key = keys.own.hosts;
  setup.config.seed = std::uniform_int_distribution<std::uint64_t>{}(entropy);
  setup.config.link_bits_per_second = link.bits_per_second;
  setup.config.link_sharers = link.sharers;
  setup.config.fastest = plant::class_of_lane(lane) == 0;
  setup.config.share_datagrams = plant.tuning.share_datagrams;
  setup.thread = lane_thread_setup(lane, host.cores, options);
  setup.device_thread = device_thread_setup(lane, host.cores, options);
  if (!realtime) setup.thread.realtime_priority = setup.device_thread.realtime_priority = 0;
  if (const auto cpu = cpu_in_crowd(plant, host_index, lane, cpus_in_crowd);
      cpu && !spins(lane, options)) {
    setup.thread = lane_thread_setup(lane, host.cores, {.cpus = {*cpu}});
  }
  setup.config.networks = networks;
  const auto open = [&](Address address) {
    net::UdpSocket socket(address, {.offload = plant.tuning.offload,
                                    .send_apart = true,
                                    .urgent = setup.config.fastest,
                                    .networks = networks});
    // A card has the channels of the lanes that the host began with.
    net::xdp::Device* const card = lane < first_lanes ? xdp[address.ip].get() : nullptr;
    if (card != nullptr) card->steering().steer(address, lane);
    return net::xdp::join(std::move(socket), card != nullptr ? &card->channel(lane) : nullptr);
  };
  setup.transport = net::open_on(networks, setup.config.address, open, &one_port);
  if (options.wrap_transport) setup.transport = options.wrap_transport(std::move(setup.transport));
  setup.standing = &standing;
  setup.config.mailbox = &post_office;
  setup.config.tape = flight_recorder.add_tape(setup.specs);
  setup.poll = spins(lane, options);
  if (!options.record_folder.empty()) {
    setup.record = std::make_unique<record::RingWriter>(
        options.record_folder,
        record::Source{record::Role::host, record::source_id(host.name), record::process_life()},
        ring_bytes(setup));
  }
  LaneThread& thread = lanes.try_emplace(lane, std::move(setup)).first->second;
  if (presence != replica::Presence::serving) thread.set_presence(presence);
  return thread;
}

void Host::Parts::start_flusher(const plant::Plant& plant) {
  // A controller that the plant lacks runs nowhere, so this disk misses none of its starts.
  log.doubt_all_but(
      [&](std::uint32_t id) { return slots.contains(id) || !plant.has_controller(id); });
  log.file_away([&](std::uint32_t id) { return !slots.contains(id) && !plant.has_controller(id); });
  unseated = log.moves();
  std::erase_if(unseated, [&](const auto& each) { return plant.has_controller(each.first); });
  std::vector<store::Slot*> all_slots;
  all_slots.reserve(slots.size());
  for (auto& [id, slot] : slots) all_slots.push_back(&slot);
  std::vector<LaneThread*> all_lanes;
  all_lanes.reserve(lanes.size());
  for (auto& [number, lane] : lanes) all_lanes.push_back(&lane);
  const auto notify = [all_lanes] {
    for (LaneThread* lane : all_lanes) lane->notify();
  };
  if (flusher) {
    flusher->start(std::move(all_slots), notify);
  } else {
    flusher.emplace(log, std::move(all_slots), notify);
  }
}

void Host::Parts::start(const plant::Plant& plant) {
  start_flusher(plant);
  std::vector<std::future<os::Shortfalls>> started;
  started.reserve(lanes.size());
  for (auto& [number, lane] : lanes) started.push_back(lane.start(*flusher));
  for (std::future<os::Shortfalls>& lane : started) os::merge(shortfalls, lane.get());
}

void Host::Parts::hand_out_keys() {
  if (!key_ring && keys.step == plant::KeyStep::settled) return;
  std::vector<std::uint32_t> ids;
  ids.reserve(seated.size());
  for (const auto& [id, seat] : seated) ids.push_back(id);
  std::unique_ptr<replica::KeyRing> ring = make_key_ring(keys, ids);
  for (auto& [number, lane] : lanes) lane.reseat({.keys = ring.get()});
  key_ring = std::move(ring);
}

std::vector<Peer> Host::Parts::peers() {
  const std::shared_lock lock(mutex);
  std::vector<replica::SeatStatus> seats;
  for (const auto& [number, lane] : lanes) lane.append_seats(seats, Instant::min());
  std::map<std::uint32_t, const replica::SeatStatus*> copies;
  for (const replica::SeatStatus& seat : seats) {
    if (seat.role != replica::Role::vacant) copies[seat.controller] = &seat;
  }
  std::vector<Peer> found;
  std::map<Address, std::size_t> places;
  for (const auto& [id, seat] : seated) {
    const bool has_copy = copies.contains(id);
    if (!has_copy && !copies.empty()) continue;
    for (const Peer& peer : seat.place.peers) {
      if (!has_copy && !peer.is_host()) continue;
      const auto [place, is_new] = places.try_emplace(peer.address, found.size());
      if (is_new) found.push_back(peer);
      found[place->second].is_heard |= has_copy && hears(*copies.at(id), peer);
    }
  }
  return found;
}

PostOffice::Route Host::Parts::route_of(Address own, std::uint32_t controller) {
  const std::shared_lock lock(mutex);
  PostOffice::Route route{own, networks, keys.own.hosts};
  const auto found = seated.find(controller);
  if (found == seated.end()) return route;
  const Place& place = found->second.place;
  for (const Peer& peer : place.peers) {
    if (peer.seats != 0 && !has_bit(peer.seats, place.seat)) route.lanes.push_back(peer.address);
  }
  return route;
}

void Host::Parts::watch_network(Address own) {
  os::merge(shortfalls, net::remember_neighbours(networks, own.ip));
  if (!is_loopback(own)) {
    // With two cards, the route picks the address.
    neighbour_keeper.emplace(networks.twin(own) ? INADDR_ANY : own.ip, [this] {
      std::set<std::uint32_t> ips;
      for (const Peer& peer : peers()) ips.insert(peer.address.ip);
      return ips;
    });
  }
  if (!networks.twin(own)) return;
  path_watch.emplace(networks, own, [this] {
    std::vector<Peer> in_both = peers();
    std::erase_if(in_both, [&](const Peer& peer) {
      return !networks.twin(peer.address) ||
             (!peer.is_host() && one_port_segments.has(peer.address.ip));
    });
    const std::shared_lock lock(mutex);
    return PathWatch::Brief{std::move(in_both), keys.own.couplers, hosts_in_plant,
                            tests_full_packets};
  });
}

void Host::Parts::follow_networks(const plant::Plant& plant) {
  std::set<std::uint32_t> hosts;
  for (const plant::Host& host : plant.hosts) hosts.insert(networks.in(0, host.address.ip));
  std::vector<NamedAddress> machines = plant.one_port;
  std::erase_if(machines,
                [&](const NamedAddress& each) { return hosts.contains(networks.in(0, each.ip)); });
  one_port.assign(machines);
  one_port_segments.assign(plant.one_port);
  hosts_in_plant = plant.hosts.size();
  tests_full_packets = plant.level >= Level::k0_9;
  has_old_networks = plant.networks != networks;
}

PathHealth Host::Parts::path_health() const {
  PathHealth health = path_watch ? path_watch->health() : PathHealth{};
  if (has_old_networks) {
    health.alarms["networks"] = "the description's `networks` have changed: restart it to use them";
  } else if (networks.are_two() && !path_watch) {
    health.alarms["networks"] = "its name has an address outside the description's `networks`";
  }
  return health;
}

Host::Host(const plant::Plant& plant, std::uint32_t host_index, const Options& options)
    : parts_(std::make_unique<Parts>(plant, host_index, options)) {
  if (!parts_->realtime && !cpu_in_crowd(plant, host_index, 0, parts_->cpus_in_crowd)) {
    parts_->shortfalls = {"real-time priority: many hosts share this machine, so give --cpus"};
  }
  os::merge(parts_->shortfalls, parts_->link.shortfalls);
  if (exists(drain_mark(plant.hosts[host_index]))) set_presence(replica::Presence::draining);
  mark_data_folder(plant, plant.hosts[host_index].data_folder);
  parts_->log.raise_level(plant.level);
  std::map<std::uint32_t, Place> places = places_on(plant, host_index);
  load_programs(plant, places, options.allow_stand_ins);
  std::map<std::uint32_t, LaneSetup> setups;
  for (const auto& [id, place] : places) {
    auto [spec, slot] = parts_->take_seat(plant, place);
    if (options.stopped_by.contains(id)) spec.stopped_by = options.stopped_by.at(id);
    setups[place.lane].specs.push_back(std::move(spec));
    setups[place.lane].slots.push_back(slot);
  }
  os::release_idle_libraries();
  // Before the lanes' rings are made, since locking their pages afterwards takes as long again.
  os::merge(parts_->shortfalls, os::lock_memory());
  if (options.xdp) {
    const plant::Host& host = plant.hosts[host_index];
    const std::uint32_t lanes = host.cores * plant::kPeriodClasses;
    for (const std::uint32_t ip :
         std::set{plant.networks.in(0, host.address.ip), plant.networks.in(1, host.address.ip)}) {
      parts_->xdp[ip] = net::xdp::Device::open({ip, lanes, lanes}, parts_->shortfalls);
    }
  }
  parts_->follow_networks(plant);
  for (auto& [lane, setup] : setups) parts_->add_lane(plant, host_index, lane, std::move(setup));
  parts_->start(plant);
  parts_->hand_out_keys();
  parts_->watch_network(plant.hosts[host_index].address);
}

Host::~Host() = default;

void Host::reshape(const plant::Plant& plant, std::uint32_t host_index, bool only_seats) {
  Parts& parts = *parts_;
  parts.follow_networks(plant);
  parts.log.raise_level(plant.level);
  std::map<std::uint32_t, Place> arriving = places_on(plant, host_index);
  const auto stays = [&](std::uint32_t id, const Place& place) {
    const auto found = arriving.find(id);
    return found != arriving.end() && found->second.terms == place.terms &&
           extends(*found->second.io, *place.io);
  };
  // A host that was cut off may come back with a copy that nobody speaks to any more.
  std::set<std::uint32_t> evicted;
  for (const auto& [id, seated] : parts.seated) {
    if (plant.level >= Level::k0_8 && plant.has_controller(id) && !arriving.contains(id))
      evicted.insert(id);
  }
  const Instant give_up = os::now() + kPatienceWithCopy;
  for (const auto& [id, seated] : parts.seated) {
    while (!stays(id, seated.place) && is_needed(seat(id), evicted.contains(id))) {
      if (os::now() > give_up) throw InService(id);
      os::sleep_until(os::now() + kPatienceWithCopy / 50);
    }
  }
  std::map<std::uint32_t, Reseating> changes;
  for (auto& [id, seated] : parts.seated) {
    const auto found = arriving.find(id);
    Reseating& change = changes[seated.place.lane];
    if (!stays(id, seated.place)) {
      change.removed.push_back(id);
      if (evicted.contains(id)) change.evicted.insert(id);
      continue;
    }
    seated.place.io = found->second.io;
    const std::scoped_lock lock(parts.mutex);
    seated.place.peers = found->second.peers;
    const plant::Controller& controller = plant.controllers[found->second.index];
    parts.flight_recorder.add_seat(controller);
    change.moved.emplace_back(id, seat_places(plant, controller));
    change.pasts.emplace_back(id, plant.past_of(controller));
    change.senders.emplace_back(id, senders_of(plant, controller));
    arriving.erase(found);
  }
  load_programs(plant, arriving);
  std::size_t arriving_bytes = 0;
  for (const auto& [id, place] : arriving) arriving_bytes += place.loaded.initial_image->size();
  require_memory_for(arriving_bytes);

  std::unique_lock lock(parts.mutex);
  // The flusher stops while its slots change. Its last flush has what the dropped seats saved.
  std::set<std::uint32_t> removed;
  for (auto& [number, lane] : parts.lanes) {
    for (const std::uint32_t id : lane.reseat(changes[number])) removed.insert(id);
  }
  for (const std::uint32_t id : removed) parts.seated.erase(id);
  // Other hosts wait for this one's layout, so a disk that hangs must not hold up the next.
  const auto removes = [](const auto& each) { return !each.second.removed.empty(); };
  if (only_seats && arriving.empty() && std::ranges::none_of(changes, removes)) return;
  lock.unlock();
  parts.flusher->stop();
  std::exception_ptr failure;
  // This waits for the disk, so `take_seat` must find it done.
  std::erase_if(arriving, [&](const auto& each) {
    try {
      parts.log.recall(each.first);
      return false;
    } catch (const std::exception&) {
      failure = std::current_exception();
      return true;
    }
  });
  lock.lock();
  for (auto& [number, change] : changes) {
    for (const std::uint32_t id : change.removed) {
      if (removed.contains(id)) {
        parts.slots.erase(id);
      } else {
        failure = std::make_exception_ptr(InService(id));
        arriving.erase(id);
      }
    }
    change = {};
  }
  if (parts.cores != plant.hosts[host_index].cores && parts.seated.empty()) {
    parts.cores = plant.hosts[host_index].cores;
    for (auto& [number, lane] : parts.lanes) lane.stop();
    parts.lanes.clear();
  }
  for (const auto& [id, place] : arriving) {
    const bool has_lane = parts.lanes.contains(place.lane);
    try {
      auto [spec, slot] = parts.take_seat(plant, place);
      if (plant::class_of_lane(place.lane) == 0) slot->prefault();
      if (has_lane) {
        changes[place.lane].added.emplace_back(std::move(spec), slot);
      } else {
        parts.add_lane(plant, host_index, place.lane, {.specs = {std::move(spec)}, .slots = {slot}})
            .start(*parts.flusher)
            .get();
      }
    } catch (const std::exception&) {
      failure = std::current_exception();  // The other seats must get their flusher back.
      if (!has_lane) parts.lanes.erase(place.lane);
      parts.seated.erase(id);
      parts.slots.erase(id);
    }
  }
  parts.start_flusher(plant);
  for (auto& [number, lane] : parts.lanes) lane.reseat(std::move(changes[number]));
  parts.hand_out_keys();
  parts.flusher->hurry();
  if (failure) std::rethrow_exception(failure);
}

Snapshot Host::snapshot(Instant since) const {
  const std::shared_lock lock(parts_->mutex);
  Snapshot snapshot{.alarms = parts_->flusher->alarms(), .disk_error = parts_->flusher->error()};
  if (parts_->log.is_new()) snapshot.new_disk_at = parts_->began;
  snapshot.level = parts_->log.level();
  snapshot.paths = parts_->path_health();
  snapshot.is_formatted = parts_->log.origin() == wire::LogOrigin::formatted;
  for (const auto& [number, lane] : parts_->lanes) {
    const std::size_t first = snapshot.seats.size();
    const Duration standstill = lane.standstill();
    lane.append_seats(snapshot.seats, since);
    for (std::size_t seat = first; standstill > Duration() && seat < snapshot.seats.size(); ++seat)
      snapshot.standstills[snapshot.seats[seat].controller] = standstill;
    const LaneReport report = lane.report();
    add(snapshot, report);
    if (!report.work) continue;
    snapshot.work.lanes.resize(plant::kPeriodClasses);
    snapshot.work.lanes[plant::class_of_lane(number)].add(*report.work);
    snapshot.work.background_ns -= report.work->cpu_ns();
  }
  if (!snapshot.work.lanes.empty()) snapshot.work.background_ns += os::process_cpu_time().count();
  return snapshot;
}

replica::SeatStatus Host::seat(std::uint32_t controller) const {
  const std::shared_lock lock(parts_->mutex);
  const auto found = parts_->seated.find(controller);
  if (found == parts_->seated.end()) return {};
  return parts_->lanes.at(found->second.place.lane).seat(controller);
}

std::shared_ptr<const plant::Loaded> Host::loaded(std::uint32_t controller) const {
  const std::shared_lock seats_lock(parts_->mutex);
  const auto found = parts_->seated.find(controller);
  if (found == parts_->seated.end()) return nullptr;
  const Parts::Seated& seated = found->second;
  const std::scoped_lock lock(parts_->offers_mutex);
  if (seated.offered.empty()) return std::make_shared<plant::Loaded>(seated.place.loaded);
  const plant::Loaded& loaded =
      seated.loaded(parts_->lanes.at(seated.place.lane).seat(controller).edition);
  return std::make_shared<plant::Loaded>(loaded);
}

std::shared_ptr<const st::Program> Host::offered(std::uint32_t controller,
                                                 std::uint64_t edition) const {
  const std::shared_lock seats_lock(parts_->mutex);
  const auto seated = parts_->seated.find(controller);
  if (seated == parts_->seated.end()) return nullptr;
  const std::scoped_lock lock(parts_->offers_mutex);
  const auto found = seated->second.offered.find(edition);
  return found != seated->second.offered.end() ? found->second.program : nullptr;
}

std::vector<std::uint64_t> Host::editions() const {
  const std::shared_lock seats_lock(parts_->mutex);
  const std::scoped_lock lock(parts_->offers_mutex);
  std::set<std::uint64_t> ids;
  for (const auto& [id, seated] : parts_->seated) {
    ids.insert(seated.first_edition);
    for (const auto& [edition, loaded] : seated.offered) ids.insert(edition);
  }
  return {ids.begin(), ids.end()};
}

void Host::offer(std::uint32_t controller, const plant::Loaded& loaded, bool as_newest,
                 replica::Provenance provenance) {
  const auto call = std::make_shared<Call>();
  call->kind = Call::Kind::offer;
  call->as_newest = as_newest;
  call->offered = edition_of(loaded);
  call->offered.provenance = provenance;
  const std::uint64_t edition = call->offered.id;
  const bool is_new = !offered(controller, edition);
  store::Slot& slot = parts_->slots.at(controller);
  if (const std::size_t bytes = loaded.initial_image->size(); bytes > slot.room() && is_new)
    require_memory_for(bytes + parts_->bytes_to_come(controller));
  slot.prepare_offer(*call);
  parts_->flight_recorder.learn(controller, edition, loaded.program, as_newest);
  Parts::Seated& seated = parts_->seated.at(controller);
  {
    const std::scoped_lock lock(parts_->offers_mutex);
    // Sources that differ only in their lines are one edition, and faults name the newest's.
    if (as_newest || is_new) seated.offered[edition] = loaded;
    seated.withdrawn.erase(edition);
    call->io = seated.place.io;
  }
  call->deadline = os::now() + kPatienceWithLane;
  const replica::Outcome outcome = submit_and_wait(controller, call);
  if (outcome == replica::Outcome::done) return;
  // After any other outcome, the lane may yet take it.
  if (outcome == replica::Outcome::busy && is_new) {
    const std::scoped_lock lock(parts_->offers_mutex);
    seated.offered.erase(edition);
  }
  throw std::runtime_error("a lane was too busy to take a program, or had no memory for it");
}

void Host::keep_only(const std::set<std::uint64_t>& editions) {
  for (auto& entry : parts_->seated) {
    const std::uint32_t controller = entry.first;
    Parts::Seated& seated = entry.second;
    // What the lane has handed back, if it was done. The call itself lasts until the lane's next.
    const auto ask = [&](Call::Kind kind,
                         std::uint64_t edition) -> std::optional<replica::Edition> {
      const auto call = std::make_shared<Call>();
      call->kind = kind;
      call->edition = edition;
      call->deadline = os::now() + kPatienceWithLane;
      if (submit_and_wait(controller, call) != replica::Outcome::done) return std::nullopt;
      return std::move(call->offered);
    };
    for (auto next = seated.offered.begin(); next != seated.offered.end();) {
      const std::uint64_t edition = next++->first;
      // The seat's description holds the first, so nothing would be gained.
      if (editions.contains(edition) || edition == seated.first_edition) continue;
      if (!ask(Call::Kind::withdraw, edition)) continue;
      seated.withdrawn.insert(edition);
      const std::scoped_lock lock(parts_->offers_mutex);
      seated.offered.erase(edition);
    }
    std::erase_if(seated.withdrawn, [&](std::uint64_t edition) {
      const std::optional<replica::Edition> forgotten = ask(Call::Kind::forget, edition);
      if (!forgotten || forgotten->id == 0) return false;
      const std::scoped_lock lock(parts_->offers_mutex);
      parts_->slots.at(controller).forget_offer(edition);
      return true;
    });
  }
}

void Host::release_starts(const std::set<std::uint32_t>& held) {
  const std::shared_lock lock(parts_->mutex);
  for (auto& [id, slot] : parts_->slots) {
    if (!held.contains(id)) slot.hold_starts(false);
  }
}

Standing& Host::standing() const {
  return parts_->standing;
}

std::vector<std::string> Host::risks_of_start(std::uint32_t controller,
                                              const st::Program& next) const {
  const std::shared_lock seats_lock(parts_->mutex);
  const std::scoped_lock lock(parts_->offers_mutex);
  const auto slot = parts_->slots.find(controller);
  return slot != parts_->slots.end() ? slot->second.risks(next) : std::vector<std::string>();
}

void Host::accept_loss(std::uint32_t controller, std::uint64_t edition) {
  const std::shared_lock lock(parts_->mutex);
  const auto slot = parts_->slots.find(controller);
  if (slot != parts_->slots.end()) slot->second.accept_loss(edition);
}

std::map<std::uint32_t, std::vector<std::string>> Host::unaccepted_losses() const {
  const std::shared_lock seats_lock(parts_->mutex);
  std::map<std::uint32_t, std::vector<std::string>> losses;
  for (const auto& [id, slot] : parts_->slots) {
    if (!slot.awaits_consent() || !parts_->seated.contains(id)) continue;
    const replica::SeatStatus seat = parts_->lanes.at(parts_->seated.at(id).place.lane).seat(id);
    if (seat.role != replica::Role::starting && seat.role != replica::Role::lost) continue;
    const std::scoped_lock lock(parts_->offers_mutex);
    const plant::Loaded& next = parts_->seated.at(id).loaded(seat.edition);
    auto sentences = slot.unaccepted_losses(*next.program);
    if (!sentences.empty()) losses[id] = std::move(sentences);
  }
  return losses;
}

std::map<std::uint32_t, std::uint64_t> Host::unseated() const {
  const std::shared_lock lock(parts_->mutex);
  return parts_->unseated;
}

std::vector<std::string> Host::retained_losses() const {
  const std::shared_lock lock(parts_->mutex);
  return parts_->retained_losses;
}

bool Host::follow_keys() {
  const plant::HostKeys present = keys();
  plant::HostKeys next;
  try {
    next = plant::read_host_keys(parts_->keys_folder);
  } catch (const std::runtime_error&) {
    return false;  // It is being copied, or `vplc rekey` will go on asking for it.
  }
  if (next == present || !present.leads_to(next)) return false;
  const std::scoped_lock lock(parts_->mutex);
  parts_->keys = next;
  parts_->hand_out_keys();
  return true;
}

plant::HostKeys Host::keys() const {
  const std::shared_lock lock(parts_->mutex);
  return parts_->keys;
}

std::map<std::uint32_t, Duration> Host::old_key_ages() const {
  const std::shared_lock lock(parts_->mutex);
  if (!parts_->key_ring) return {};
  return host::old_key_ages(parts_->keys, *parts_->key_ring);
}

capture::Recorder& Host::flight_recorder() const {
  return parts_->flight_recorder;
}

PostOffice& Host::post_office() const {
  return parts_->post_office;
}

const os::Shortfalls& Host::shortfalls() const {
  return parts_->shortfalls;
}

void Host::submit(std::uint32_t controller, const std::shared_ptr<Call>& call) {
  const std::shared_lock lock(parts_->mutex);
  const auto found = parts_->seated.find(controller);
  if (found == parts_->seated.end()) return call->finish(replica::Outcome::not_primary);
  parts_->lanes.at(found->second.place.lane).submit(controller, call);
}

void Host::set_presence(replica::Presence presence) {
  const std::scoped_lock lock(parts_->mutex);
  if (is_stopping(parts_->presence) && presence <= parts_->presence) return;
  parts_->presence = presence;
  for (auto& [number, lane] : parts_->lanes) lane.set_presence(presence);
}

replica::Presence Host::presence() const {
  return parts_->presence;
}

std::error_code Host::await_flush() const {
  return parts_->flusher->await_flush();
}

store::Position Host::log_position() const {
  return parts_->log.position();
}

bool Host::vacated() const {
  const std::shared_lock lock(parts_->mutex);
  return std::ranges::all_of(parts_->lanes, [&](const auto& numbered) {
    const LaneReport report = numbered.second.report();
    return report.presence == presence() && report.vacated;
  });
}

}  // namespace vplc::host
