// What a recording says of its plant, so that it can be read without the description.
#pragma once

#include <map>
#include <optional>

#include "plant/plant.hpp"

namespace vplc::record {

struct Names {
  struct Coupler {
    std::string name;
    std::uint32_t input_bytes = 0;
    Bytes safe_outputs;
    /// Among the controller's. -1 in older recordings, so it is not compared.
    int segment = -1;
    /// Not stored: the names that later plants gave this place, and when, since 1970.
    std::map<Duration, std::string> renamed;

    bool operator==(const Coupler& other) const {
      return name == other.name && input_bytes == other.input_bytes &&
             safe_outputs == other.safe_outputs;
    }
  };
  struct Controller {
    std::string name;
    std::uint32_t id = 0;
    std::int64_t period_ns = 0;
    std::vector<Coupler> couplers;
    /// Not stored: when a later plant first gave it other couplers, since 1970.
    std::optional<Duration> rewired;

    bool operator==(const Controller&) const = default;
  };
  struct Host {
    std::string name;
    std::uint32_t ip = 0;
    /// Its lanes are on this port and the next ones.
    std::uint16_t port = 0;
    std::uint32_t lanes = 0;
    /// Not stored: when a later plant gave it the address, since 1970.
    Duration since{};

    bool operator==(const Host&) const = default;
  };

  /// Empty if no host has a lane there. `time` is since 1970, and decides if several have had.
  [[nodiscard]] std::string_view host_at(Address lane, Duration time) const;
  bool operator==(const Names& other) const {
    return controllers == other.controllers && hosts == other.hosts;
  }

  std::vector<Controller> controllers;
  std::vector<Host> hosts;
  /// Empty in older recordings, so it is not compared.
  std::string plant;
};

/// Stands for a host or field in its batches. Unlike its index, no deploy changes it. No index is
/// as high.
std::uint32_t source_id(std::string_view name);

Names names_of(const plant::Plant& plant);
/// For people: how the controllers of a recording differ from a plant's, which they must.
std::string describe_difference(const Names& recorded, const Names& present);
/// Creates the folder if need be. Throws InputError if it holds a recording of other controllers.
void write_names(const std::filesystem::path& folder, const Names& names);
/// Throws InputError.
Names read_names(const std::filesystem::path& folder);

/// Notes that a deploy has just made these the names.
void write_later_names(const std::filesystem::path& folder, const Names& names);
/// What the plant was when the first of these recorders started. Others may have joined after a
/// deploy. Throws InputError if one is of another plant.
Names first_names(std::span<const std::filesystem::path> folders);
/// `first`, with all that the folders' later names add. Throws InputError.
Names with_later_names(Names first, std::span<const std::filesystem::path> folders);

}  // namespace vplc::record
