#pragma once

#include "st/front/builder.hpp"
#include "st/front/xml/xml_file.hpp"

namespace vplc::st {

/// A body in CFC as TwinCAT saves it. What is not supported is reported.
diagram::Diagram read_cfc(const XmlFile& xml, pugi::xml_node body, syntax::Builder& builder);

}  // namespace vplc::st
