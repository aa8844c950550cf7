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

struct Type {
  std::uint32_t bytes = 0;
  /// Of the number that it begins with, if that has several.
  std::uint32_t number = 0;
};

Type type_of(pugi::xml_node item) {
  static const std::map<std::string_view, Type> kTypes = [] {
    std::map<std::string_view, Type> types;
    const auto add = [&](Type type, std::initializer_list<std::string_view> names) {
      for (const std::string_view name : names) types[name] = type;
    };
    add({1}, {"Boolean", "Integer8", "Unsigned8", "Unsigned8_S"});
    add({2, 2}, {"Integer16", "Unsigned16", "Integer16_S", "Unsigned16_S", "N2", "V2", "L2", "R2",
                 "T2", "D2", "E2", "X2", "Unipolar2.16"});
    add({4, 4}, {"Integer32", "Unsigned32", "Float32", "N4", "T4", "C4", "X4",
                 "TimeOfDay without date indication", "TimeDifference without date indication"});
    add({8, 8}, {"Integer64", "Unsigned64", "Float64"});
    add({5, 4}, {"Float32+Unsigned8", "Float32+Status8"});
    add({2}, {"Unsigned8+Unsigned8"});
    add({3}, {"OctetString2+Unsigned8"});
    add({6}, {"TimeOfDay with date indication", "TimeDifference with date indication"});
    add({7}, {"Date"});
    add({8}, {"NetworkTime", "NetworkTimeDifference", "TimeStampDifferenceShort"});
    add({12}, {"TimeStamp", "TimeStampDifference"});
    return types;
  }();
  const std::string_view name = item.attribute("DataType").value();
  if (const auto known = kTypes.find(name); known != kTypes.end()) return known->second;
  if (!item.attribute("Length"))
    throw InputError(fmt::format("vplc does not know the size of a '{}'", name));
  return {whole_number(item, "Length", kMaxProfinetFrameBytes)};
}

/// Gives its bytes.
std::uint16_t read_data(pugi::xml_node direction, std::vector<Region>& numbers) {
  std::uint32_t bytes = 0;
  for (const pugi::xml_node item : direction.children("DataItem")) {
    const Type type = type_of(item);
    if (type.number > 0) numbers.push_back({bytes, type.number});
    bytes += type.bytes;
    if (bytes >= kMaxProfinetFrameBytes) throw InputError("it has more data than a frame holds");
  }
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
    submodule.inputs = read_data(item.child("IOData").child("Input"), submodule.input_numbers);
    submodule.outputs = read_data(item.child("IOData").child("Output"), submodule.output_numbers);
    submodule.records = default_records(item, catalog_);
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
