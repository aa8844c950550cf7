// Turns the parts of a Plant into bytes and back. The bytes are only for the program that wrote
// them, and must be known to be intact before they are read.
#pragma once

#include <type_traits>

#include "base/flat_bytes.hpp"
#include "plant/plant.hpp"

namespace vplc::plant {

template <typename Optional>
void visit_optional(Optional& optional, auto& io) {
  bool has_value = optional.has_value();
  io(has_value);
  if constexpr (!std::is_const_v<Optional>) {
    if (has_value) optional.emplace();
  }
  if (optional) io(*optional);
}

/// The bindings stop compiling when a type gains a member, so none can be left out unnoticed.
template <typename Part>
void visit_members(Part& part, auto& io) {
  using Type = std::remove_const_t<Part>;
  if constexpr (std::is_same_v<Type, Host>) {
    auto& [name, rack, address, cores, link, data, link_stated, machine, witness] = part;
    io(name, rack, address, cores, link, data, link_stated, machine, witness);
  } else if constexpr (std::is_same_v<Type, Field>) {
    auto& [name] = part;
    io(name);
  } else if constexpr (std::is_same_v<Type, CouplerMap>) {
    auto& [name, inputs, outputs, safe, substitute, watchdog, status, latched, stay_safe, hold] =
        part;
    io(name, inputs, outputs, safe, substitute, watchdog, status, latched, stay_safe, hold);
  } else if constexpr (std::is_same_v<Type, NamedAddress>) {
    io(part.ip, part.port, part.machine);
  } else if constexpr (std::is_same_v<Type, DeviceMap>) {
    auto& [coupler, address, unit, poll, reads, writes, setup, watchdog, watchdog_value,
           register_function, coil_function, second_address, enip, profinet] = part;
    io(coupler, address, unit, poll, reads, writes, setup, watchdog, watchdog_value,
       register_function, coil_function, second_address);
    visit_optional(enip, io);
    visit_optional(profinet, io);
  } else if constexpr (std::is_same_v<Type, ProfinetStation>) {
    auto& [name, vendor, device, instance, mac, cycle, hold_factor, submodules] = part;
    io(name, vendor, device, instance, mac, cycle, hold_factor, submodules);
  } else if constexpr (std::is_same_v<Type, ProfinetSubmodule>) {
    auto& [api, slot, subslot, module_id, submodule_id, inputs, outputs, records, input_numbers,
           output_numbers] = part;
    io(api, slot, subslot, module_id, submodule_id, inputs, outputs, records, input_numbers,
       output_numbers);
  } else if constexpr (std::is_same_v<Type, EnipConnection>) {
    auto& [originator, rpi, timeout, path, output_header, input_header, multicast] = part;
    io(originator, rpi, timeout, path, output_header, input_header, multicast);
  } else if constexpr (std::is_same_v<Type, IoMap>) {
    auto& [couplers, segments, devices, added, removed, settings] =
        part;  // No outline needs those.
    io(couplers, segments, devices, added, removed);
  } else if constexpr (std::is_same_v<Type, Controller>) {
    auto& [name, id, line, period, phase, period_class, files, program, steps, dialect, unwired,
           given_events, deployed, values, standbys, stop, restarts, cost, bytes, wiring, watchdogs,
           field, model, seats, source_line, pinned, empty, numbers, closed, uncounted, founding,
           seated_in, links, ring, flows] = part;
    io(name, id, line, period, phase, period_class, files, program, steps, dialect, unwired, values,
       standbys, stop, restarts, cost, bytes, wiring, watchdogs, field, model, seats, source_line,
       pinned, empty, numbers, closed, uncounted, founding, seated_in, links, ring, flows);
  } else if constexpr (std::is_same_v<Type, st::Dialect>) {
    auto& [addresses, wired_tags, rules, tool, order, strings, left_out, slices] = part;
    io(addresses, wired_tags, rules, tool, order, strings, left_out, slices);
  } else if constexpr (std::is_same_v<Type, IncomingLink>) {
    auto& [sender, from, to, valid, substitute, hold, watchdog, period, ring, initial, line] = part;
    io(sender, from, to, valid, substitute, hold, watchdog, period, ring, initial, line);
  } else if constexpr (std::is_same_v<Type, Plant>) {
    auto& [name, file, keys, cache, tuning, hosts, fields, controllers, revisions, etcd, scada,
           networks, one_port, code_source, ids_left_out, outlines_left_out, pasts, rules, level,
           heal_after, trusts_disks] = part;
    io(name, file, keys, cache, tuning, hosts, fields, controllers, revisions, etcd, scada,
       networks, one_port, rules, level, heal_after, trusts_disks);
  } else if constexpr (std::is_same_v<Type, Scada>) {
    auto& [tags, modbus, mqtt, lines] = part;
    if constexpr (std::is_const_v<Part>) {
      io(tags);
    } else {
      std::uint32_t count = 0;
      io(count);
      ExposedTags::Builder list;
      for (Exposed each; list.size() < count; list.add(each)) io(each);
      tags = std::move(list).finish();
    }
    io(modbus, mqtt, lines);
  } else if constexpr (std::is_same_v<Type, Mqtt>) {
    auto& [machine, port, tls, user, group, node, primary_host, interval] = part;
    io(machine, port, tls, user, group, node, primary_host, interval);
  } else if constexpr (std::is_same_v<Type, Exposed>) {
    auto& [name, writable, momentary, stop_value, is_setpoint, modbus] = part;
    io(name, writable, momentary, stop_value, is_setpoint, modbus);
  } else {
    auto& [first, second] = part;
    io(first, second);
  }
}

struct ArchiveFormat {
  static void visit(auto& part, auto& io) { visit_members(part, io); }
};

using ArchiveWriter = FlatWriter<ArchiveFormat>;
using ArchiveReader = FlatReader<ArchiveFormat>;

}  // namespace vplc::plant
