#include "deploy/revision/packing.hpp"

#include <fmt/core.h>
#include <zstd.h>

#include <bit>
#include <nlohmann/json.hpp>

#include "base/digest.hpp"
#include "base/flat_bytes.hpp"
#include "base/handle.hpp"
#include "deploy/revision/io_map_json.hpp"

namespace vplc::deploy {
namespace {

static_assert(std::endian::native == std::endian::little);

/// Initial values stand in the description, and again megabytes later.
constexpr int kWindowLog = 24;

template <typename Part, typename Type>
concept Is = std::same_as<std::remove_const_t<Part>, Type>;

/// The stored format: a change to it needs a new number.
struct Bulk {
  static void visit(Is<Sources> auto& part, auto& io) {
    io(part.files, part.program_name, part.step_budget, part.initial_values, part.io);
  }

  static void visit(Is<Placement> auto& part, auto& io) {
    io(part.seats, part.pinned, part.period_class, part.phase_ns, part.order, part.closed);
  }

  static void visit(Is<Revision> auto& part, auto& io) {
    io(part.description, part.controllers, part.placements, part.texts);
  }

  static void visit(const std::optional<IoMap>& map, FlatWriter<Bulk>& writer) {
    writer(map ? json_of(*map).dump() : std::string());
  }

  static void visit(std::optional<IoMap>& map, FlatReader<Bulk>& reader) {
    std::string text;
    reader(text);
    if (!text.empty()) map = io_map_of(nlohmann::json::parse(text));
  }
};

std::string flat_of(const auto& part) {
  FlatWriter<Bulk> writer;
  writer(part);
  return std::move(writer.bytes);
}

/// These follow the rest, and are empty until a seat has changed live. Release 0.7.0 lacks them.
std::string live_seats_of(const Placement& placement) {
  if (placement.founding == 0) return "";
  return flat_of(placement.founding) + flat_of(placement.uncounted) + flat_of(placement.seated_in);
}

std::string live_seats_of(const Revision& revision) {
  std::map<std::string, std::string> all;
  for (const auto& [name, placement] : revision.placements) {
    if (placement.founding != 0) all[name] = live_seats_of(placement);
  }
  return all.empty() ? "" : flat_of(all);
}

void take_live_seats(std::string_view flat, Placement& placement) {
  if (!flat.empty())
    FlatReader<Bulk>{flat}(placement.founding, placement.uncounted, placement.seated_in);
}

}  // namespace

std::string flatten(const Revision& revision) {
  return flat_of(revision) + live_seats_of(revision);
}

std::string flatten(const Sources& sources) {
  return flat_of(sources);
}

std::string flatten(const Placement& placement) {
  return flat_of(placement) + live_seats_of(placement);
}

void require_room(std::size_t bytes) {
  if (ZSTD_compressBound(bytes) <= kMaxRevisionBytes) return;
  throw std::runtime_error(fmt::format(
      "the description and the distinct sources come to {} MB, and a revision holds under {} MB",
      bytes >> 20, kMaxRevisionBytes >> 20));
}

std::string pack(std::string_view flat, Effort effort) {
  require_room(flat.size());
  const Handle<ZSTD_CCtx, ZSTD_freeCCtx> context(ZSTD_createCCtx());
  if (!context) throw std::bad_alloc();
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, static_cast<int>(effort));
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_windowLog, kWindowLog);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_enableLongDistanceMatching, 1);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  std::string packed(ZSTD_compressBound(flat.size()), '\0');
  const std::size_t size =
      ZSTD_compress2(context.get(), packed.data(), packed.size(), flat.data(), flat.size());
  if (ZSTD_isError(size) != 0) throw std::runtime_error(ZSTD_getErrorName(size));
  return packed.substr(0, size);
}

std::string unpack(std::string_view packed) {
  // Its values for an error and for an unknown size are over the limit too.
  const std::uint64_t size = ZSTD_getFrameContentSize(packed.data(), packed.size());
  std::string flat(size <= kMaxRevisionBytes ? size : 0, '\0');
  if (size > kMaxRevisionBytes ||
      ZSTD_decompress(flat.data(), flat.size(), packed.data(), packed.size()) != size) {
    throw std::runtime_error("it is damaged: it does not match its checksum");
  }
  return flat;
}

void unflatten(std::string_view flat, Revision& revision) {
  FlatReader<Bulk> reader{flat};
  reader(revision);
  std::map<std::string, std::string> live_seats;
  if (!reader.rest().empty()) reader(live_seats);
  for (const auto& [name, part] : live_seats) take_live_seats(part, revision.placements[name]);
}

void unflatten(std::string_view flat, Sources& sources) {
  FlatReader<Bulk>{flat}(sources);
}

void unflatten(std::string_view flat, Placement& placement) {
  FlatReader<Bulk> reader{flat};
  reader(placement);
  take_live_seats(reader.rest(), placement);
}

std::string layout_digest(const Revision& revision) {
  FlatWriter<Bulk> writer;
  writer(hex_digest(revision.description), revision.placements);
  for (const auto& [name, sources] : revision.controllers) {
    if (sources.io) writer(name, sources.io);
  }
  for (const auto& [name, moves] : revision.moves)
    writer(name, moves.move, moves.replaced_in, moves.restarts_since);
  writer.bytes += live_seats_of(revision);
  if (revision.level != Level::k0_7) writer(revision.level, revision.rules);
  return hex_digest(writer.bytes);
}

}  // namespace vplc::deploy
