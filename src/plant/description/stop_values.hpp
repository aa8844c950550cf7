// Only the description can say which of a panel's writes stop a machine: journal/panel-stops.md.
#pragma once

#include "plant/plant.hpp"
#include "st/program.hpp"

namespace vplc::plant {

/// For a description that an earlier release stored: gives each tag that lacks one what `own` says.
void borrow_stop_values(Plant& plant, const Plant& own);

/// Throws InputError with the place of each such tag. Reading a description does not do this, since
/// those that earlier releases stored must open.
void require_stop_values(const Plant& plant);

/// A stop value, as it is written to that tag.
std::string stop_literal_of(const st::Tag& tag, std::int32_t value);

/// Throws InputError if the tag cannot hold it, since no write would then be a stop.
void check_stop_value(const st::Program& program, const st::Tag& tag, std::int32_t value);

}  // namespace vplc::plant
