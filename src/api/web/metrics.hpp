#pragma once

#include "client/status.hpp"
#include "history/history.hpp"

namespace vplc::api::web {

/// What one host knows by itself, in Prometheus's text format. docs/monitoring.md lists it.
std::string encode_metrics(const plant::Plant& plant, std::uint32_t host,
                           const client::HostReport& report, history::History* history);

}  // namespace vplc::api::web
