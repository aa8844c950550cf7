#include "device/profinet/arp_entry.hpp"

#include <net/ethernet.h>
#include <sys/ioctl.h>

#include <cerrno>
#include <cstring>

#include "device/sockets.hpp"

namespace vplc::profinet {

ArpEntry::ArpEntry(std::uint32_t ip, const std::string& interface)
    : ip_(ip), socket_(device::udp_socket()) {
  const sockaddr_in name = device::name_of({ip, 0});
  std::memcpy(&key_.arp_pa, &name, sizeof name);
  interface.copy(key_.arp_dev, sizeof key_.arp_dev - 1);
}

bool ArpEntry::forget() const {
  arpreq entry = key_;
  if (ioctl(socket_.get(), SIOCGARP, &entry) != 0) return errno == ENXIO;
  return (entry.arp_flags & ATF_PERM) == 0 && ioctl(socket_.get(), SIOCDARP, &key_) == 0;
}

void ArpEntry::ask() const {
  constexpr std::uint16_t kDiscardPort = 9;
  if (device::connect_to(socket_, {ip_, kDiscardPort}) == 0) send(socket_.get(), "", 0, 0);
}

std::optional<std::uint64_t> ArpEntry::holder() const {
  arpreq entry = key_;
  if (ioctl(socket_.get(), SIOCGARP, &entry) != 0 || (entry.arp_flags & ATF_COM) == 0)
    return std::nullopt;
  std::uint64_t mac = 0;
  for (int at = 0; at < ETH_ALEN; ++at)
    mac = mac << 8U | static_cast<std::uint8_t>(entry.arp_ha.sa_data[at]);
  return mac;
}

}  // namespace vplc::profinet
