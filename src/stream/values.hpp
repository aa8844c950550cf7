// Values out of an image, and as JSON.
#pragma once

#include "st/program.hpp"
#include "stream/reading.hpp"

namespace vplc::stream {

/// `bytes` begins with the tag's region.
Value value_of(const st::Tag& tag, ByteView bytes);
/// See Reading::is_latin1.
bool is_latin1(const st::Tag& tag, ByteView bytes);
/// See Reading::elementary.
std::string elementary_of(const st::Tag& tag);

/// JSON has no infinity or NaN, so those become the texts "inf", "-inf" and "nan".
void append_json(std::string& out, const Value& value);
/// Bytes that are not UTF-8 are replaced.
void append_quoted(std::string& out, std::string_view text);

}  // namespace vplc::stream
