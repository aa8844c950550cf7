// A station that is described by its vendor's GSDML file. As with EDS files, the description's text
// gets a copy as it is read. That is only an excerpt, since such a file may have megabytes.
#pragma once

#include <map>
#include <memory>

#include "base/profinet_station.hpp"
#include "plant/description/table.hpp"

namespace vplc::plant {

namespace gsdml {
class Catalog;
}

/// By the name under which the description has it.
using GsdmlFiles = std::map<std::string, std::shared_ptr<const gsdml::Catalog>>;

GsdmlFiles read_gsdml_files(const Table& description, Level rules);

/// For a `profinet` table that has a `gsdml`. Gives the station its identity and submodules, and
/// returns the shortest cycle that it takes.
Duration read_from_gsdml(const toml::table& profinet, const GsdmlFiles& files,
                         ProfinetStation& station);

/// What these `profinet` tables need of the file that all of them name, whose content is `bytes`.
std::string excerpt_of_gsdml(const Value& name, const std::string& bytes,
                             const std::vector<const toml::table*>& stations);

}  // namespace vplc::plant
