// Writes that come from SCADA systems and panels.
#pragma once

#include "client/caller.hpp"
#include "plant/plant.hpp"
#include "stream/reading.hpp"

namespace vplc::stream {

/// The value as a literal for a tag of that Reading::elementary type. Throws InputError for
/// nothing, and for a Compound.
std::string literal_of(const Value& value, std::string_view elementary);

/// Returns once it is saved, which may take seconds, so keep it off a Subscription's thread. It is
/// `denied` unless the description lets that tag be written. `user` is for the audit log. Such a
/// client cannot recall a write, so none is begun after its `lease`.
client::Reply write_exposed(const plant::Plant& plant, const plant::TagName& name,
                            const std::string& literal, const std::string& user,
                            const client::Caller::Lease& lease);

}  // namespace vplc::stream
