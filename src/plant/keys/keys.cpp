#include "plant/keys/keys.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sodium.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <set>
#include <sstream>

#include "base/error.hpp"
#include "base/file.hpp"
#include "base/parallel.hpp"
#include "os/synced_file.hpp"
#include "plant/keys/certificate.hpp"
#include "plant/keys/host_keys.hpp"
#include "plant/keys/key_text.hpp"
#include "plant/keys/signature.hpp"

namespace vplc::plant {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMaxKeyFileBytes = 8U << 20;

/// How the id of a plant begins whose keys were made at that level, from 0.8. The rest is random.
/// Each mark begins with the one before, so an earlier release takes it for its own.
std::string id_mark(Level level) {
  return level == Level::k0_8 ? "76706c6308" : "76706c630876706c6309";
}

fs::path token_file(const Plant& plant, Access access) {
  return plant.keys_folder / (access == Access::operate ? "operate.token" : "read.token");
}

fs::path id_file(const Plant& plant) {
  return plant.keys_folder / "plant.id";
}

void start_sodium() {
  static const int status = sodium_init();
  VPLC_INVARIANT(status >= 0);
}

Key read_key(const fs::path& file) {
  std::string text;
  std::istringstream(read_secret(file)) >> text;
  return from_hex(text, file);
}

/// A file beside `file` that was never readable by anyone else.
fs::path write_draft(const fs::path& file, std::string_view content) {
  std::string draft = file.string() + ".XXXXXX";
  const int descriptor = mkostemp(draft.data(), O_CLOEXEC);
  if (descriptor < 0) throw std::system_error(errno, std::generic_category(), file.string());
  close(descriptor);
  write_file(draft, content);
  return draft;
}

std::string make_key() {
  Key key;
  randombytes_buf(key.data(), key.size());
  return to_hex(key) + '\n';
}

/// If two processes race, both end up using the winner's key.
void create_if_missing(const fs::path& file, const std::function<std::string()>& make = make_key) {
  if (fs::exists(file)) return;
  const fs::path draft = write_draft(file, make());
  os::sync_file(draft);
  std::error_code error;
  fs::create_hard_link(draft, file, error);
  fs::remove(draft);
  if (error && error != std::errc::file_exists) throw std::system_error(error, file.string());
  os::sync_folder(fs::absolute(file).parent_path());
}

Key derive(const Key& from, std::string_view label) {
  start_sodium();
  const Bytes message(label.begin(), label.end());
  Key key;
  crypto_generichash(key.data(), key.size(), message.data(), message.size(), from.data(),
                     from.size());
  return key;
}

/// So that two commands do not each write a field's file without the other's addition.
os::Descriptor lock_keys(const Plant& plant) {
  const int folder = open(plant.keys_folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (folder < 0) throw std::system_error(errno, std::generic_category(), plant.keys_folder);
  // Some network file systems have no such lock, which is no reason to make no keys.
  std::ignore = flock(folder, LOCK_EX);
  return os::Descriptor(folder);
}

/// Only the names are read, so that a damaged key is mended.
std::set<std::string> controllers_in(const fs::path& file) {
  std::set<std::string> names;
  std::istringstream lines(fs::exists(file) ? read_secret(file) : "");
  for (std::string name, key; lines >> name >> key;) names.insert(name.substr(0, name.find('@')));
  return names;
}

/// As on a field's machine that has a copy of the plant's folder, after a rekey.
bool is_from_a_later_key(const fs::path& file, const Plant& plant, const std::string& expected) {
  if (!fs::exists(file) ||
      fs::last_write_time(file) <= fs::last_write_time(host_key_file(plant.keys_folder)))
    return false;
  bool has_any = false;
  std::istringstream lines(read_secret(file));
  for (std::string name, key; lines >> name >> key; has_any = true) {
    const bool is_sound = key.size() == 2 * sizeof(Key) &&
                          key.find_first_not_of("0123456789abcdef") == std::string::npos;
    if (!is_sound || expected.find(key) != std::string::npos) return false;
  }
  return has_any;
}

/// `goes` is asked about each controller that has a key, and is not in the plant.
void write_field_keys(const Plant& plant, const std::function<bool(const std::string&)>& goes) {
  const HostKeys host_keys = read_host_keys(plant.keys_folder);
  std::vector<std::vector<const Controller*>> by_field(plant.fields.size());
  for (const Controller& each : plant.controllers) {
    if (each.field < by_field.size()) by_field[each.field].push_back(&each);
  }
  in_parallel(plant.fields.size(), [&](std::size_t field) {
    const fs::path file = field_key_file(plant.keys_folder, plant.fields[field].name);
    std::set<std::string> others = controllers_in(file);
    std::string expected;
    for (const std::string& name : others)
      expected += field_key_lines(host_keys, {.name = name, .id = controller_id(name)});
    if (is_from_a_later_key(file, plant, expected)) {
      fmt::print(stderr,
                 "warning: {} stays as it is, since it does not match the older host.key. Copy the "
                 "right one of the two here\n",
                 file.string());
      return;
    }
    std::erase_if(others, goes);
    std::string content;
    for (const Controller* controller : by_field[field]) {
      content += field_key_lines(host_keys, *controller);
      others.erase(controller->name);
    }
    for (const std::string& name : others) {
      content += field_key_lines(host_keys, {.name = name, .id = controller_id(name)});
    }
    if (!fs::exists(file) || read_secret(file) != content) write_secret(file, content);
  });
}

}  // namespace

std::string read_secret(const fs::path& file) {
  if (!fs::exists(file)) {
    throw InputError(fmt::format(
        "{}: missing. Copy it from where the plant's keys were made, or make the first keys with "
        "`vplc check`",
        file.string()));
  }
  if ((fs::status(file).permissions() & (fs::perms::group_all | fs::perms::others_all)) !=
      fs::perms::none) {
    throw InputError(fmt::format("{}: open to other users. Use chmod 600", file.string()));
  }
  return std::string(plain_text(read_file(file, kMaxKeyFileBytes), file.string()));
}

void write_secret(const fs::path& file, std::string_view content) {
  const fs::path draft = write_draft(file, content);
  os::sync_file(draft);
  fs::rename(draft, file);
  os::sync_folder(fs::absolute(file).parent_path());
}

bool has_host_key(const Plant& plant) {
  return fs::exists(host_key_file(plant.keys_folder));
}

bool is_clients_machine(const Plant& plant) {
  return !has_host_key(plant) && fs::exists(certificate_file(plant)) &&
         !fs::exists(tls_key_file(plant));
}

void create_keys(const Plant& plant) {
  start_sodium();
  const auto has_keys = [&](const Field& each) {
    return fs::exists(field_key_file(plant.keys_folder, each.name));
  };
  // This is a field's machine. A new host key would match nothing in the plant.
  if (!has_host_key(plant) && std::ranges::any_of(plant.fields, has_keys)) return;
  if (is_clients_machine(plant)) return;
  if (fs::create_directories(plant.keys_folder)) {
    fs::permissions(plant.keys_folder, fs::perms::owner_all);
  }
  // Beside keys that exist, each machine would make an id of its own.
  if (!has_host_key(plant) && !has_token(plant, Access::operate))
    create_if_missing(id_file(plant), [mark = id_mark(kNewestLevel)] {
      return make_key().replace(0, mark.size(), mark);
    });
  create_if_missing(host_key_file(plant.keys_folder));
  create_if_missing(token_file(plant, Access::read_only));
  create_if_missing(token_file(plant, Access::operate));
  if (!plant.etcd.empty() || fs::exists(signers_file(plant))) list_signer(plant);
  if (uses_tls(plant) && !fs::exists(certificate_file(plant))) {
    create_if_missing(tls_key_file(plant), make_tls_key);
    create_if_missing(certificate_file(plant), [&] { return make_certificate(plant); });
  }
  const os::Descriptor lock = lock_keys(plant);
  write_field_keys(plant, [](const std::string&) { return false; });
}

void remove_key(const Plant& plant, const std::string& controller) {
  if (!has_host_key(plant)) return;
  const os::Descriptor lock = lock_keys(plant);
  write_field_keys(plant, [&](const std::string& name) { return name == controller; });
}

void remove_other_keys(const Plant& plant, const std::function<bool()>& is_newest) {
  if (!has_host_key(plant)) return;
  try {
    const os::Descriptor lock = lock_keys(plant);
    if (is_newest()) write_field_keys(plant, [](const std::string&) { return true; });
  } catch (const std::runtime_error&) {
    // What is left over does no harm, and the next deploy tries again.
  }
}

void check_host_keys(const Plant& plant) {
  if (!has_host_key(plant)) {
    throw InputError(fmt::format(
        "{}: missing, and a new one would not match the fields' keys. Copy it from where the "
        "plant's keys were made, or check the plant there",
        host_key_file(plant.keys_folder).string()));
  }
  read_host_key(plant);
  read_token(plant, Access::read_only);
  read_token(plant, Access::operate);
  if (uses_tls(plant)) check_tls_key(plant);
}

void create_plant_id(const Plant& plant) try {
  create_if_missing(id_file(plant), [&] {
    return to_hex(derive(read_key(token_file(plant, Access::read_only)), "vplc plant id")) + '\n';
  });
} catch (const std::runtime_error&) {
  // An id that is not stored would change with the token, and disown every disk.
}

std::string read_plant_id(const Plant& plant) {
  return fs::exists(id_file(plant)) ? to_hex(read_key(id_file(plant))) : "";
}

Level level_of_keys(const Plant& plant) {
  if (!has_token(plant, Access::operate) && !has_host_key(plant)) return kNewestLevel;
  const std::string id = read_plant_id(plant);
  for (const Level level : {Level::k0_9, Level::k0_8}) {
    if (id.starts_with(id_mark(level))) return level;
  }
  return Level::k0_7;
}

Key read_host_key(const Plant& plant) {
  return read_host_keys(plant.keys_folder).own.hosts;
}

Key derive_coupler_key(const Key& host_key, std::uint32_t controller_id) {
  return derive(host_key, fmt::format("vplc coupler key {}", controller_id));
}

std::string key_id(const Key& key) {
  constexpr std::size_t kDigits = 16;
  return to_hex(derive(key, "vplc key id")).substr(0, kDigits);
}

std::vector<Key> read_coupler_keys(const Plant& plant, std::uint32_t field) {
  const fs::path file = field_key_file(plant.keys_folder, plant.fields[field].name);
  const std::map<std::string, CouplerKeys> by_name = read_field_keys(file);
  std::vector<Key> keys(plant.controllers.size());
  for (std::size_t index = 0; index < keys.size(); ++index) {
    const Controller& controller = plant.controllers[index];
    if (controller.field != field) continue;
    keys[index] = key_among(by_name, controller.name, file);
  }
  return keys;
}

void check_secret(const fs::path& file) {
  read_secret(file);
}

void check_tls_key(const Plant& plant) {
  read_secret(tls_key_file(plant));
}

bool has_token(const Plant& plant, Access access) {
  return fs::exists(token_file(plant, access));
}

std::string read_token(const Plant& plant, Access access) {
  return to_hex(read_key(token_file(plant, access)));
}

}  // namespace vplc::plant
