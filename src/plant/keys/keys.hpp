// A plant's secrets. Hosts hold the host key, from which each controller's coupler key derives.
// A field holds only the coupler keys of its own controllers.
#pragma once

#include <string>

#include "plant/plant.hpp"

namespace vplc::plant {

/// Writes whichever key files are missing, readable by their owner alone, and brings the fields'
/// up to date. It removes no controller's key, since one that `plant` lacks may be running. Does
/// nothing on a field's or a client's machine, where a new host key would match nothing.
void create_keys(const Plant& plant);
/// Leaves the fields only the keys of this plant, unless `is_newest` says that another has replaced
/// it. Does nothing without the host key.
void remove_other_keys(const Plant& plant, const std::function<bool()>& is_newest);
/// For one that `plant` lacks, and that is known not to run.
void remove_key(const Plant& plant, const std::string& controller);
/// It has the plant's certificate, and none of the hosts' secrets.
bool is_clients_machine(const Plant& plant);

/// Throws InputError unless this machine has all that a host needs, in good order.
void check_host_keys(const Plant& plant);

/// Gives keys that have no id one, if their folder can be written. Each machine comes to the same.
void create_plant_id(const Plant& plant);

bool has_host_key(const Plant& plant);

/// Each reader throws InputError if the file is missing, malformed or open to other users.
Key read_host_key(const Plant& plant);
/// Tells this plant's logs from another's. It is empty if the keys have none.
std::string read_plant_id(const Plant& plant);
/// That of the release which made the plant's first keys.
Level level_of_keys(const Plant& plant);
Key derive_coupler_key(const Key& host_key, std::uint32_t controller_id);
/// For comparing keys without giving them away.
std::string key_id(const Key& key);
/// By controller index. Entries of other fields' controllers are zero.
std::vector<Key> read_coupler_keys(const Plant& plant, std::uint32_t field);

std::string read_secret(const std::filesystem::path& file);
/// Whole or not at all, and readable by its owner alone.
void write_secret(const std::filesystem::path& file, std::string_view content);
void check_secret(const std::filesystem::path& file);
void check_tls_key(const Plant& plant);

enum class Access : std::uint8_t { read_only, operate };
bool has_token(const Plant& plant, Access access);
std::string read_token(const Plant& plant, Access access);

}  // namespace vplc::plant
