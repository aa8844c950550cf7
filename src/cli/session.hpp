// What the commands that talk to a running plant have in common.
#pragma once

#include "cli/command.hpp"
#include "client/client.hpp"
#include "deploy/agent/own_description.hpp"
#include "deploy/archive/watch.hpp"
#include "deploy/heal/inquiry.hpp"
#include "plant/description/hasty_lookups.hpp"

namespace vplc::cli {

/// When the operator gave this command. Reading the description, or waiting for etcd, can take
/// seconds, and what happens to the plant meanwhile came after the command.
inline const Instant kLaunched = Instant::clock::now();

/// The plant by the newest revision that this machine can read, as healed.
inline plant::Plant running_plant(const std::string& plant_file, const plant::Wanted& wanted) {
  return deploy::as_healed(deploy::in_effect(deploy::read_own(plant_file, wanted).plant, wanted));
}

struct Session {
  /// Goes by the plant that the hosts run. It asks a few of them whether this machine knows that,
  /// and surveys all only if it does not.
  Session(const std::string& plant_file, plant::Access access);
  Session(plant::Plant described, plant::Access access)
      : plant(std::move(described)), client(plant, access, kLaunched) {}

  const plant::Plant plant;
  const client::Client client;
};

/// The exit status for client::Reply::unsaved.
inline constexpr int kNotSaved = 3;

/// Returns the reply if it is done. Otherwise throws what gives the right message and exit status.
client::Reply require_done(client::Reply reply);

}  // namespace vplc::cli
