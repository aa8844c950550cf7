// What a recording says of its plant, so that it can be read without the description.
#pragma once

#include "plant/plant.hpp"

namespace vplc::record {

struct Names {
  struct Coupler {
    std::string name;
    std::uint32_t input_bytes = 0;
    Bytes safe_outputs;

    bool operator==(const Coupler&) const = default;
  };
  struct Controller {
    std::string name;
    std::uint32_t id = 0;
    std::int64_t period_ns = 0;
    std::vector<Coupler> couplers;

    bool operator==(const Controller&) const = default;
  };
  struct Host {
    std::string name;
    std::uint32_t ip = 0;
    /// Its lanes are on this port and the next ones.
    std::uint16_t port = 0;
    std::uint32_t lanes = 0;

    bool operator==(const Host&) const = default;
  };

  /// Empty if no host has a lane there.
  [[nodiscard]] std::string_view host_at(Address lane) const;
  bool operator==(const Names&) const = default;

  std::vector<Controller> controllers;
  std::vector<Host> hosts;
};

Names names_of(const plant::Plant& plant);
/// Creates the folder if need be. Throws InputError if it holds another plant's recording.
void write_names(const std::filesystem::path& folder, const Names& names);
/// Throws InputError.
Names read_names(const std::filesystem::path& folder);

}  // namespace vplc::record
