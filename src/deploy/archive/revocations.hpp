// The revocations that are noted outside the hosts' data folders, so that old disks undo none. They
// are in the plant's etcd, and in the keys folders of the machine that revoked them and of each
// host.
#pragma once

#include "client/token_list.hpp"
#include "plant/plant.hpp"

namespace vplc::deploy {

/// Each adds the revoked entries of `list`, or throws std::runtime_error.
void note_in_keys_folder(const plant::Plant& plant, const client::TokenList& list);
void note_for_host(const plant::Plant& plant, const std::string& host,
                   const client::TokenList& list);
void note_in_etcd(const plant::Plant& plant, const client::TokenList& list);

/// With a `host`, its own count too.
/// The notes are not signed, so this gives only revoked entries. Throws std::runtime_error.
client::TokenList noted_revocations(const plant::Plant& plant, const std::string& host = "");

/// It goes by the revocations in the keys folder and in the hosts' data folders on this machine.
/// With no such data folder it asks the hosts. See client::TokenEntry::used.
bool is_void(const plant::Plant& plant, std::string_view signature);
inline constexpr std::string_view kWhyVoid =
    "was signed for a token that had been revoked before it was stored. If it is wanted all the "
    "same, run `vplc deploy --sign` with its files, and otherwise delete it";

}  // namespace vplc::deploy
