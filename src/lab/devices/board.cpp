#include "lab/devices/board.hpp"

#include "base/error.hpp"

namespace vplc::devices {
namespace {

using Switches = std::atomic<std::uint64_t>;
static_assert(kMaxDirectDevices <= 8 * sizeof(Switches));

std::size_t size_for(const plant::Plant& plant) {
  return sizeof(Gauges) + plant.controllers.size() * sizeof(Switches);
}

}  // namespace

Board::Board(const plant::Plant& plant, const std::filesystem::path& file)
    : plant_(plant),
      file_(exists(file) ? record::Mapping(file, record::Mapping::Access::write)
                         : record::Mapping(file, size_for(plant))) {
  if (file_.bytes().size() != size_for(plant))
    throw InputError(file.string() + ": exists, and is not a board for this plant's devices");
}

Gauges& Board::gauges() const {
  return *reinterpret_cast<Gauges*>(file_.bytes().data());
}

Switches& Board::switched_off(const plant::Controller& controller) const {
  return reinterpret_cast<Switches*>(&gauges() + 1)[&controller - plant_.controllers.data()];
}

}  // namespace vplc::devices
