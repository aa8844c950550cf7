#include "plant/gsdml/assembly.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.hpp"
#include "plant/gsdml/places.hpp"

namespace vplc::plant::gsdml {
namespace {

/// MinDeviceInterval counts these.
constexpr Duration kTick{31'250};
constexpr std::size_t kMostRecordBytes = 1U << 20;

std::size_t size_of(pugi::xml_node item) {
  static const std::map<std::string_view, std::size_t> kSizes{
      {"Boolean", 1},
      {"Integer8", 1},
      {"Unsigned8", 1},
      {"Integer16", 2},
      {"Unsigned16", 2},
      {"Integer32", 4},
      {"Unsigned32", 4},
      {"Integer64", 8},
      {"Unsigned64", 8},
      {"Float32", 4},
      {"Float64", 8},
      {"Float32+Unsigned8", 5},
      {"Float32+Status8", 5},
      {"Unsigned8+Unsigned8", 2},
      {"OctetString2+Unsigned8", 3},
      {"Unsigned16_S", 2},
      {"Integer16_S", 2},
      {"Unsigned8_S", 1},
      {"Date", 7},
      {"TimeOfDay with date indication", 6},
      {"TimeOfDay without date indication", 4},
      {"TimeDifference with date indication", 6},
      {"TimeDifference without date indication", 4},
      {"NetworkTime", 8},
      {"NetworkTimeDifference", 8},
      {"TimeStamp", 12},
      {"TimeStampDifference", 12},
      {"TimeStampDifferenceShort", 8},
      {"N2", 2},
      {"N4", 4},
      {"V2", 2},
      {"L2", 2},
      {"R2", 2},
      {"T2", 2},
      {"T4", 4},
      {"D2", 2},
      {"E2", 2},
      {"C4", 4},
      {"X2", 2},
      {"X4", 4},
      {"Unipolar2.16", 2},
      {"F_MessageTrailer4Byte", 4},
      {"F_MessageTrailer5Byte", 5}};
  const std::string_view type = item.attribute("DataType").value();
  if (const auto known = kSizes.find(type); known != kSizes.end()) return known->second;
  if (!item.attribute("Length"))
    throw InputError(fmt::format("vplc does not know the size of a '{}'", type));
  return whole_number(item, "Length", kMaxProfinetFrameBytes);
}

std::uint16_t size_of(pugi::xml_node submodule, const char* direction) {
  std::size_t bytes = 0;
  for (const pugi::xml_node item : submodule.child("IOData").child(direction).children("DataItem"))
    bytes += size_of(item);
  if (bytes >= kMaxProfinetFrameBytes) throw InputError("it has more data than a frame holds");
  return bytes;
}

class Assembly {
 public:
  Assembly(const Catalog& catalog, Used& used) : catalog_(catalog), used_(used) {}

  void add_module(std::uint16_t slot, pugi::xml_node module, const Choice& choice) {
    const std::size_t first = fitted_.size();
    try {
      used_.insert(module);
      fit_submodules(slot, module, choice);
      if (fitted_.size() == first) {
        throw InputError("it needs 'submodules'. It takes:" +
                         Places(kSubslots, module, catalog_).listing());
      }
      apply(choice.parameters, std::span(fitted_).subspan(first), catalog_, used_);
    } catch (const InputError& error) {
      throw InputError(
          fmt::format("slot {}, {}: {}", slot, name_of(module, catalog_), error.what()));
    }
  }

  std::vector<ProfinetSubmodule> finish() && {
    std::vector<ProfinetSubmodule> submodules;
    submodules.reserve(fitted_.size());
    for (Fitted& each : fitted_) submodules.push_back(std::move(each.submodule));
    return submodules;
  }

 private:
  void fit_submodules(std::uint16_t slot, pugi::xml_node module, const Choice& choice) {
    Places places(kSubslots, module, catalog_);
    for (const pugi::xml_node item :
         module.child("VirtualSubmoduleList").children("VirtualSubmoduleItem")) {
      if (!item.attribute("FixedInSubslots")) places.build_in(1, item);
      for (const std::uint16_t subslot : all_of(Ranges().add(item, "FixedInSubslots")))
        places.build_in(subslot, item);
    }
    const pugi::xml_node system = module.child("SystemDefinedSubmoduleList");
    for (const pugi::xml_node item : system.children("InterfaceSubmoduleItem"))
      places.build_in(whole_number(item, "SubslotNumber", UINT16_MAX, 0x8000), item);
    for (const pugi::xml_node item : system.children("PortSubmoduleItem"))
      places.build_in(whole_number(item, "SubslotNumber", UINT16_MAX), item);
    for (const auto& [subslot, plugged] : places.fill(choice.submodules, used_)) {
      try {
        fit({.slot = slot,
             .subslot = subslot,
             .module_id = whole_number(module, "ModuleIdentNumber", UINT32_MAX)},
            plugged.item);
        apply(plugged.choice.parameters, std::span(fitted_).last(1), catalog_, used_);
      } catch (const InputError& error) {
        throw InputError(fmt::format("subslot {}: {}", subslot, error.what()));
      }
    }
  }

  void fit(ProfinetSubmodule submodule, pugi::xml_node item) {
    if (item.child("RecordDataList").child("F_ParameterRecordDataItem")) {
      throw InputError(
          "it needs PROFIsafe, which vplc does not speak. Put another in its place, or \"none\"");
    }
    used_.insert(item);
    submodule.api = whole_number(item, "API", UINT32_MAX, 0);
    submodule.submodule_id = whole_number(item, "SubmoduleIdentNumber", UINT32_MAX);
    submodule.inputs = size_of(item, "Input");
    submodule.outputs = size_of(item, "Output");
    submodule.records = default_records(item);
    for (const ProfinetRecord& record : submodule.records) record_bytes_ += record.data.size();
    // Each has a status byte.
    if (fitted_.size() == kMaxProfinetFrameBytes || record_bytes_ > kMostRecordBytes)
      throw InputError("the station has too many submodules or parameters");
    fitted_.push_back({item, std::move(submodule)});
  }

  const Catalog& catalog_;
  Used& used_;
  std::vector<Fitted> fitted_;
  std::size_t record_bytes_ = 0;
};

Duration shortest_cycle(pugi::xml_node access_point) {
  const pugi::xml_node timing = access_point.first_element_by_path(
      "SystemDefinedSubmoduleList/InterfaceSubmoduleItem/ApplicationRelations/TimingProperties");
  const Ranges ratios = Ranges().add(timing, "ReductionRatio").add(timing, "ReductionRatioPow2");
  const Duration least =
      std::max<Duration>(kTick * whole_number(access_point, "MinDeviceInterval", UINT16_MAX, 0),
                         std::chrono::milliseconds(ratios.first_from(1).value_or(1)));
  return std::min(least, kLongestProfinetCycle);
}

}  // namespace

Duration assemble(const Catalog& catalog, const Order& order, ProfinetStation& station,
                  Used& used) {
  const pugi::xml_node head = choose_access_point(catalog, order.access_point.name);
  station.vendor_id = whole_number(catalog.identity(), "VendorID", UINT16_MAX);
  station.device_id = whole_number(catalog.identity(), "DeviceID", UINT16_MAX);
  station.instance = whole_number(head, "ObjectUUID_LocalIndex", UINT16_MAX, 1);
  const std::uint16_t own_slot = Ranges().add(head, "FixedInSlots").first_from(0).value_or(0);
  Places places(kSlots, head, catalog);
  places.build_in(own_slot, head);
  Assembly assembly(catalog, used);
  for (const auto& [slot, plugged] : places.fill(order.modules, used)) {
    if (slot == own_slot && plugged.is_chosen)
      throw InputError(fmt::format("slot {} is the access point's: use 'access_point'", slot));
    assembly.add_module(slot, plugged.item, slot == own_slot ? order.access_point : plugged.choice);
  }
  station.submodules = std::move(assembly).finish();
  return shortest_cycle(head);
}

}  // namespace vplc::plant::gsdml
