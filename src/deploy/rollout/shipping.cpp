#include "deploy/rollout/shipping.hpp"

#include <fmt/core.h>

#include "base/file.hpp"
#include "base/parallel.hpp"
#include "client/credentials.hpp"
#include "deploy/archive/acceptance.hpp"
#include "deploy/archive/revocations.hpp"
#include "deploy/revision/packing.hpp"
#include "plant/keys/signature.hpp"
#include "st/runtime/temporary_folder.hpp"

namespace vplc::deploy {
namespace {

/// Each waits for a disk, here or at etcd.
constexpr std::size_t kStoresAtOnce = 8;

/// That of a revision begins with a slash, so neither can pass for the other.
std::string signed_part(const std::string& plant, const std::string& id, std::string_view packed) {
  return fmt::format("code {} {}\n{}", plant, id, packed);
}

/// The id under which code is stored for one revision alone.
std::string bound_id(const std::string& id, const std::string& digest_of_revision) {
  return id + "for" + digest_of_revision;
}

std::string wrap(const plant::Plant& plant, const std::string& id, std::string_view packed) {
  // With no etcd, the name may be that of a folder, which a rebuilt plant does not have.
  return plant::sign(plant, signed_part(plant.etcd.empty() ? "" : plant.name, id, packed))
      .append(packed);
}

std::string_view packed_in(std::string_view parcel) {
  return parcel.substr(plant::signature_in(parcel).size());
}

bool is_genuine(const plant::Plant& plant, const std::string& id, std::string_view parcel) {
  const auto is_signed_for = [&](const std::string& name) {
    return plant::is_signed(plant, signed_part(name, id, packed_in(parcel)),
                            plant::signature_in(parcel));
  };
  return (plant.etcd.empty() && is_signed_for("")) || is_signed_for(plant.name);
}

bool is_sound(const plant::Plant& plant, const std::string& id, std::string_view parcel) {
  return is_genuine(plant, id, parcel) && !is_void(plant, plant::signature_in(parcel));
}

std::optional<std::string> unwrap(const plant::Plant& plant, const std::string& id,
                                  std::string_view parcel) {
  if (!is_sound(plant, id, parcel)) return std::nullopt;
  return unpack(packed_in(parcel));
}

/// Leaves out the controllers whose code is that of an earlier one.
std::vector<std::uint32_t> first_users_of_code(const plant::Plant& plant,
                                               const Revision& revision) {
  using Files = decltype(Sources::files);
  std::set<std::tuple<const Files&, const std::string&, std::uint32_t, const st::Dialect&, Duration,
                      std::vector<st::InputEvents>>>
      seen;
  using Key = decltype(seen)::value_type;
  std::vector<std::optional<Key>> keys(plant.controllers.size());
  in_parallel(keys.size(), [&](std::size_t index) {
    const plant::Controller& controller = plant.controllers[index];
    const auto found = revision.controllers.find(controller.name);
    if (found == revision.controllers.end()) return;
    const Sources& own = found->second;
    keys[index].emplace(own.files, own.program_name, own.step_budget, own.dialect,
                        controller.period, own.input_events(controller));
  });
  std::vector<std::uint32_t> indexes;
  for (const std::uint32_t index : plant.all_controllers()) {
    if (keys[index] && seen.insert(std::move(*keys[index])).second) indexes.push_back(index);
  }
  return indexes;
}

/// Returns why it failed, if it did.
std::string attempt(const std::function<void()>& action) {
  try {
    action();
    return "";
  } catch (const std::runtime_error& error) {
    return error.what();
  }
}

/// The token may have been revoked while the revision was on its way to the archive. A revocation
/// that this host has yet to hear of will still find the revision there, and count it as used.
void drop_if_void(const Archive& archive, Archive& kept, std::uint64_t number) try {
  std::ignore = archive.get(number, Share{});
} catch (const VoidRevision&) {
  kept.erase(number);
  throw;
} catch (const std::runtime_error&) {
  // It was taken away at once, or the archive is down. The host's copy stands.
}

}  // namespace

void Shipment::add(const plant::Plant& plant, const Revision& revision, Programs compiled) {
  if (client::uses_named_token() && !signer_) {
    // Whoever may not deploy is refused here, before anything is stored.
    submit(plant, "");
    signer_ = std::make_unique<plant::Plant>(
        plant::Plant{.name = plant.name, .keys_folder = plant.keys_folder, .hosts = plant.hosts});
    archive_.put_through([this](const Revision& next) { return record_through_host(next); });
  }
  std::vector<st::MachineCode> fresh;
  std::vector<std::string> failures{attempt([&] {
    const st::TemporaryFolder folder;
    std::vector<std::uint32_t> others = first_users_of_code(plant, revision);
    std::erase_if(others, [&](std::uint32_t index) {
      return compiled.contains(plant.controllers[index].name);
    });
    compiled.merge(compile_accepted(plant, revision, others, folder.path()));
    for (const auto& [name, program] : compiled) {
      if (ids_.insert(program->machine_code().id).second) fresh.push_back(program->machine_code());
    }
  })};
  failures.resize(1 + fresh.size());
  std::vector<std::string> offers(fresh.size());
  const auto store = [&](std::size_t at) {
    failures[1 + at] = attempt([&] {
      const std::string& id = fresh[at].id;
      const std::string packed = pack(read_file(fresh[at].library, kMaxRevisionBytes));
      const std::string stored = archive_.get_code(id);
      if (signer_) {
        if (!is_sound(plant, id, stored)) offers[at] = offer(archive_, packed);
      } else if (const std::string parcel = wrap(plant, id, packed); stored != parcel) {
        // So one that is damaged, or was signed with an earlier token, is replaced.
        archive_.put_code(id, parcel);
      }
    });
  };
  in_parallel(fresh.size(), store, kStoresAtOnce);
  for (std::size_t at = 0; at < fresh.size(); ++at) {
    if (!offers[at].empty()) submission_.code[fresh[at].id] = offers[at];
  }
  for (const std::string& failure : failures) {
    if (failure_.empty()) failure_ = failure;
  }
}

bool Shipment::needs_a_revision() const {
  if (submission_.code.empty()) return false;
  const std::string digest = archive_.digest_of(archive_.newest());
  return std::ranges::any_of(submission_.code, [&](const auto& each) {
    // The holder may have no key to check a signature with, so any parcel counts.
    return archive_.get_code(each.first).empty() &&
           archive_.get_code(bound_id(each.first, digest)).empty();
  });
}

bool Shipment::record_through_host(const Revision& revision) {
  submission_.number = revision.number;
  submission_.revision = offer(archive_, encode(revision));
  try {
    submit(*signer_, encode(submission_));
    return true;
  } catch (const std::runtime_error&) {
    if (archive_.newest() < revision.number) throw;
    // Another deploy has taken the number, or the host's answer was lost.
    return encode(archive_.get(revision.number)) == encode(revision);
  }
}

void Shipment::discard_the_rest() {
  if (!failure_.empty()) return;
  // What is left over does no harm, and the next deploy tries again.
  attempt([&] {
    if (signer_) {
      const std::string digest = archive_.digest_of(submission_.number);
      for (const auto& [id, offered_as] : submission_.code) ids_.insert(bound_id(id, digest));
    }
    ids_.insert(id_of_acceptance(archive_.digest_of(archive_.newest())));
    archive_.keep_only_code(ids_);
  });
}

void sign_and_store(const plant::Plant& plant, Archive& archive, Archive& kept,
                    const Submission& submission) {
  const std::uint64_t newest = kept.newest();
  const Revision revision = decode_revision(offered(archive, submission.revision));
  const std::string digest = archive.digest_of(revision);
  if (newest > 0 && archive.digest_of(newest) == digest) return;
  if (revision.number == submission.number && revision.number == newest + 1) {
    for (const auto& [id, offered_as] : submission.code) {
      const std::string bound = bound_id(id, digest);
      archive.put_code(bound, wrap(plant, bound, offered(archive, offered_as)));
    }
    archive.sign_for(submission.token);
    if (archive.put(revision, &kept)) return drop_if_void(archive, kept, revision.number);
  }
  throw std::runtime_error(fmt::format("revision {} is not the next one", revision.number));
}

void carry_code_over(const plant::Plant& plant, Archive& archive, std::uint64_t number) {
  attempt([&] {
    const std::string before = bound_id("", archive.digest_of(number - 1));
    const std::string digest = archive.digest_of(number);
    for (const std::string& id : archive.code_ids()) {
      if (!id.ends_with(before)) continue;
      const std::string parcel = archive.get_code(id);
      const std::string bound = bound_id(id.substr(0, id.size() - before.size()), digest);
      if (is_sound(plant, id, parcel))
        archive.put_code(bound, wrap(plant, bound, packed_in(parcel)));
    }
  });
}

std::vector<StoredSignature> code_signatures(const plant::Plant& plant, const Archive& archive) {
  std::vector<StoredSignature> all;
  for (const std::string& id : archive.code_ids()) {
    const std::string parcel = archive.get_code(id);
    all.push_back({std::string(plant::signature_in(parcel)), is_genuine(plant, id, parcel),
                   "the code " + id});
  }
  return all;
}

std::string CodeReceiver::fetch(const std::string& id) const {
  std::string parcel = archive_.get_code(id);
  if (is_sound(signer_, id, parcel)) return parcel;
  const std::uint64_t newest = kept_.newest();
  if (newest == 0) return "";
  const std::string bound = bound_id(id, kept_.digest_of(newest));
  parcel = archive_.get_code(bound);
  return is_sound(signer_, bound, parcel) ? wrap(signer_, id, packed_in(parcel)) : "";
}

std::optional<std::string> CodeReceiver::find(const std::string& id) const {
  std::optional<std::string> library;
  attempt([&] { library = unwrap(signer_, id, kept_.get_code(id)); });
  if (library || !archive_up_) return library;
  std::string parcel;
  if (!attempt([&] { parcel = fetch(id); }).empty()) archive_up_ = false;
  return take(id, parcel);
}

void CodeReceiver::sign_again(const std::string& id) const {
  attempt([&] {
    const std::string parcel = kept_.get_code(id);
    if (!is_sound(signer_, id, parcel)) return;
    if (const std::string fresh = wrap(signer_, id, packed_in(parcel)); fresh != parcel)
      kept_.put_code(id, fresh);
  });
}

std::optional<std::string> CodeReceiver::take(const std::string& id,
                                              const std::string& parcel) const {
  std::optional<std::string> library;
  // Code that cannot be kept still runs.
  attempt([&] {
    library = unwrap(signer_, id, parcel);
    if (library) kept_.put_code(id, parcel);
  });
  return library;
}

}  // namespace vplc::deploy
