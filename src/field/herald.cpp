#include "field/herald.hpp"

#include <random>

#include "net/wire/field_messages.hpp"
#include "plant/host_keys.hpp"

namespace vplc::field {

Herald::Herald(std::string field, bool loopback_only)
    : field_(std::move(field)), loopback_only_(loopback_only) {}

void Herald::follow(const plant::Plant& plant, std::uint64_t revision,
                    const FormerSegments& former) {
  key_file_ = plant::field_key_file(plant.keys_folder, field_);
  revision_ = revision;
  errands_.clear();
  for (const plant::Controller& controller : plant.controllers) {
    const auto found = former.find(controller.name);
    if (found == former.end() || plant.fields[controller.field].name != field_) continue;
    for (const auto& [ip, port] : found->second) {
      const Address address{ip, port};
      if (loopback_only_ && !is_loopback(address)) continue;
      errands_.push_back(
          {controller.name, controller.id, {controller.id, address, std::random_device()()}});
    }
  }
}

void Herald::tell(const std::function<bool(std::uint32_t)>& is_here) {
  if (errands_.empty() || os::now() < next_) return;
  next_ = os::now() + wire::kNoticeEvery;
  std::map<std::string, plant::CouplerKeys> keys;
  try {
    keys = plant::read_field_keys(key_file_);
  } catch (const std::runtime_error&) {
    return;  // The field says so itself, and writes to no device without its key.
  }
  if (!socket_) socket_.emplace(Address{}, net::SocketOptions{.offload = false});
  for (auto& [controller, id, envelope] : errands_) {
    const auto found = keys.find(controller);
    if (found == keys.end() || !is_here(id)) continue;
    wire::Datagram datagram;
    wire::Writer writer(datagram.payload_room());
    wire::write_parcel(writer, envelope.key_name, wire::Notice{.moved_by = revision_});
    envelope.advance();
    wire::seal(datagram, writer.written().size(), envelope, found->second.key);
    socket_->send({&datagram, 1});
  }
}

}  // namespace vplc::field
